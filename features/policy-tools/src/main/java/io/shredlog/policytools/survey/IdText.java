package io.shredlog.policytools.survey;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.shredlog.sealing.ids.CaseFolding;
import java.math.BigInteger;
import java.util.Base64;
import java.util.HexFormat;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Reads an id's text for the plainer id that it wraps or encodes. */
final class IdText {
  private static final int LONGEST = 200;
  private static final Pattern EMAIL = Pattern.compile("[\\p{L}\\p{N}_.+'&-]++@[\\p{L}\\p{N}.-]++");
  private static final Pattern UUID =
      Pattern.compile(
          "(?<!\\p{XDigit})(\\p{XDigit}{8})-?(\\p{XDigit}{4})-?(\\p{XDigit}{4})-?(\\p{XDigit}{4})-?(\\p{XDigit}{12})(?!\\p{XDigit})");
  private static final Pattern DIGITS = Pattern.compile("-?\\d+");
  private static final Pattern LAST_NUMBER =
      Pattern.compile("(?<!\\d)0*(\\d+?)(\\W++\\p{Alpha}++)?\\W*+\\z");

  /** A made-up id after a prefix, as in {@code auth0|5f7c8ec7c33c}. Its last digits say nothing. */
  private static final Pattern LAST_TOKEN =
      Pattern.compile("[\\W_](?=\\p{Alnum}*\\d\\p{Alpha})(\\p{Alnum}{10,}+)\\W*+\\z");

  /** What a program's own way of printing an object leaves around an id, or a path to one. */
  private static final Pattern WRAPPING =
      Pattern.compile(
          "[{}<>\\[\\]\"]|\\w=[^=]|\\w%(2F|3A|7C)\\w|\\w\\(.*\\)\\z|'\\z|^\\h|\\s\\z|(^urn:.*:|\\p{L}/)(\\d+|[\\p{XDigit}-]{32,36})\\z");

  private static final Pattern BASE64 =
      Pattern.compile("([\\p{Alnum}+/]{4})*+([\\p{Alnum}+/]{2}==|[\\p{Alnum}+/]{3}=)?");

  /**
   * Three bytes need no padding. A positive number's start with one of these, and a word's don't.
   */
  private static final Pattern THREE_BYTES =
      Pattern.compile("(?=.*[a-z+/])(?=.*[A-Z])(?![A-Z][a-z]++\\d*+\\z)[A-Za-f]...");

  private static final Pattern FEW_BYTES = Pattern.compile("0x(\\p{XDigit}{2}){1,8}");

  /** Two made-up ids seldom begin with so many of the same letters, and differ in length. */
  private static final int SHORTEST_BEGINNING = 12;

  private static final Pattern NO_DIGIT = Pattern.compile("\\D");

  private IdText() {}

  /** {@link Trait#WRAPPED_ID} or {@link Trait#ENCODED_ID}, if nobody would type it so. */
  static @Nullable Trait disguiseOf(String text, boolean hasEmail) {
    if (text.length() > LONGEST || TextGuesser.isBinary(text.strip())) {
      return null;
    } else if (hasEmail) {
      return EMAIL.matcher(text).matches() ? null : Trait.WRAPPED_ID;
    } else if (decoded(text) != null) {
      return Trait.ENCODED_ID;
    }
    return WRAPPING.matcher(text).find() ? Trait.WRAPPED_ID : null;
  }

  /**
   * The address, UUID, token or number that it holds, in its plainest form, or else the text
   * itself.
   */
  static String coreOf(String text) {
    if (text.length() > LONGEST) {
      return text;
    }
    String decoded = decoded(text);
    String plain = decoded == null ? text.replace("%40", "@") : decoded;
    Matcher token = LAST_TOKEN.matcher(plain);
    Matcher email = EMAIL.matcher(plain);
    Matcher uuid = UUID.matcher(plain);
    Matcher number = LAST_NUMBER.matcher(plain);
    if (plain.indexOf('@') > 0 && email.find()) {
      return email.group();
    } else if (uuid.find()) {
      return UUID.matcher(uuid.group()).replaceFirst("$1-$2-$3-$4-$5");
    } else if (token.find()) {
      return token.group(1);
    }
    return number.find() ? number.group(1) : plain;
  }

  /** What is left without letter case, wrapping or a phone number's punctuation. */
  static String plainOf(String text, boolean isPhone) {
    if (isPhone) {
      return "+" + NO_DIGIT.matcher(text).replaceAll("");
    }
    // Unrelated series share small numbers, so a number keeps its prefix.
    String core = coreOf(text);
    return CaseFolding.fold(DIGITS.matcher(core).matches() ? text : core);
  }

  /** A made-up id without an ending of that length, which may be a checksum, or else the text. */
  static String shortened(String text, int cut) {
    int end = text.length() - cut;
    if (end < SHORTEST_BEGINNING || !sortOf(text).equals("text")) {
      return text;
    }
    String beginning = text.substring(0, end);
    // In a counted series, customer-00123 begins with another person's customer-0012.
    boolean cutsANumber = DIGITS.matcher(text.substring(end - 1)).matches();
    return cutsANumber || beginning.chars().noneMatch(Character::isDigit) ? text : beginning;
  }

  /** Ids of different sorts come from different series. */
  static String sortOf(String text) {
    if (DIGITS.matcher(text).matches()) {
      return "number";
    }
    return text.indexOf('@') > 0 ? "address" : UUID.matcher(text).matches() ? "uuid" : "text";
  }

  private static @Nullable String decoded(String text) {
    if (FEW_BYTES.matcher(text).matches()) {
      return new BigInteger(text.substring(2), 16).toString();
    } else if (text.isEmpty() || !BASE64.matcher(text).matches()) {
      return null;
    }
    byte[] bytes = Base64.getDecoder().decode(text);
    String asText = new String(bytes, UTF_8);
    if (bytes.length > 3 && asText.chars().allMatch(c -> c >= ' ' && c <= '~')) {
      return asText;
    } else if (!text.endsWith("=") && !THREE_BYTES.matcher(text).matches()) {
      return null;
    }
    return bytes.length == 16 ? HexFormat.of().formatHex(bytes) : new BigInteger(bytes).toString();
  }
}
