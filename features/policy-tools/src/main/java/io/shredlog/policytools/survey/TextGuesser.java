package io.shredlog.policytools.survey;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Base64;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Guesses what a piece of text is. A character count keeps most text from any pattern. */
final class TextGuesser {
  private static final int MOST_CHARS_READ = 2000;
  private static final int LONGEST_SHORT_FORM = 64;
  private static final Pattern EMAIL =
      Pattern.compile(
          "[\\p{L}\\p{N}_.+-](@|%40)[\\p{L}\\p{N}-]++(\\.[\\p{L}\\p{N}-]++)++(?<=\\p{L})(?!:[\\w.-]++/)");
  private static final Pattern PHONE_INSIDE =
      Pattern.compile("(?<![\\w:])\\+\\d[\\d ()-]{7,18}\\d");
  private static final Pattern PHONE =
      Pattern.compile("0\\d{8,13}|\\(?\\d{2,5}\\)?([ ./-]\\d{2,8}){1,4}");
  private static final Pattern TIME =
      Pattern.compile("\\d{4}-\\d\\d-\\d\\d([T ]\\d\\d:[\\d:.,]+(Z|[+-][\\d:]+)?)?");
  private static final Pattern IP_ADDRESS =
      Pattern.compile("\\d{1,3}(\\.\\d{1,3}){3}|(\\p{XDigit}{0,4}:){3,7}\\p{XDigit}{1,4}");
  private static final Pattern DECIMAL = Pattern.compile("\\d+\\.\\d+");
  private static final Pattern NAME =
      Pattern.compile("\\p{Lu}[\\p{L}'’.-]*+( \\p{Lu}[\\p{L}'’.-]*+){1,3}");
  private static final Pattern FIELD_NAME =
      Pattern.compile("[\\p{L}_$@][\\p{L}\\p{N}_$.:/ -]{0,63}");
  private static final Pattern NUMBERED = Pattern.compile("\\d.*\\d.*\\d|[-:]\\d");
  private static final Pattern BASE64 = Pattern.compile("[\\w+/\\r\\n-]{16,}+={0,2}");
  private static final Pattern HEX = Pattern.compile("\\p{XDigit}{130,}+");

  /** How Avro's and Protobuf's bytes are spelt, when there are more than a UUID has. */
  private static final Pattern BYTES = Pattern.compile("0x\\p{XDigit}{33,}+");

  private static final Pattern WEB_TOKEN = Pattern.compile("eyJ[\\w-]++\\.[\\w-]++\\.[\\w-]*+");

  private TextGuesser() {}

  /** Whether bytes that were read as UTF-8 are something other than text. */
  static boolean isBinary(String decoded) {
    for (int at = 0; at < decoded.length(); at++) {
      if (decoded.charAt(at) < ' ' || decoded.charAt(at) == '\uFFFD') {
        return true;
      }
    }
    return false;
  }

  /** Made-up ids use base64's letters too, so short text counts only if padded or recognised. */
  private static boolean isEncoded(String text) {
    if (text.startsWith("0x") && BYTES.matcher(text).matches()) {
      return true;
    } else if (text.startsWith("eyJ") || text.startsWith("H4sI")) {
      return BASE64.matcher(text).matches() || WEB_TOKEN.matcher(text).matches();
    } else if (text.length() < 16 || text.indexOf(' ') >= 0 || !BASE64.matcher(text).matches()) {
      return text.startsWith("<") && text.contains("</");
    }
    boolean mixed =
        text.chars().filter(Character::isUpperCase).count() > text.length() / 5
            && text.chars().anyMatch(Character::isLowerCase);
    return text.endsWith("=")
        || HEX.matcher(text).matches()
        || (mixed && (text.length() > LONGEST_SHORT_FORM || decodesToText(text)));
  }

  private static boolean decodesToText(String text) {
    try {
      return !isBinary(new String(Base64.getDecoder().decode(text), UTF_8));
    } catch (IllegalArgumentException notBase64) {
      return false;
    }
  }

  static @Nullable Trait of(String whole) {
    String text = whole.length() > MOST_CHARS_READ ? whole.substring(0, MOST_CHARS_READ) : whole;
    int sign = whole.indexOf('@') > 0 ? whole.indexOf('@') : whole.indexOf("%40");
    if (sign > 0 && EMAIL.matcher(whole).find(sign - 1)) {
      return Trait.EMAIL;
    }
    if (text.indexOf('+') >= 0 && PHONE_INSIDE.matcher(text).find()) {
      return Trait.PHONE;
    }
    boolean spaced = text.indexOf(' ') >= 0;
    if (isEncoded(text)) {
      return Trait.ENCODED;
    } else if (text.length() > LONGEST_SHORT_FORM) {
      return spaced ? Trait.PROSE : null;
    }
    int digits = 0;
    for (int at = 0; at < text.length(); at++) {
      digits += text.charAt(at) >= '0' && text.charAt(at) <= '9' ? 1 : 0;
    }
    boolean punctuated = digits < text.length();
    if (digits >= 8 && punctuated && TIME.matcher(text).matches()) {
      return Trait.TIME;
    } else if (digits >= 4 && punctuated && IP_ADDRESS.matcher(text).matches()) {
      return Trait.IP_ADDRESS;
    } else if (digits >= 7
        && digits <= 15
        && (punctuated ? !Character.isLetter(text.charAt(0)) : text.charAt(0) == '0')
        && PHONE.matcher(text).matches()
        && !DECIMAL.matcher(text).matches()) {
      return Trait.PHONE;
    } else if (spaced) {
      return Character.isUpperCase(text.codePointAt(0)) && NAME.matcher(text).matches()
          ? Trait.NAME
          : Trait.PROSE;
    }
    return digits > 0 ? Trait.OPAQUE : null;
  }

  /**
   * Whether a member's name is likely a programmer's word, and so may be shown, rather than data.
   */
  static boolean isFieldName(String name) {
    return name.equals("+1")
        || name.equals("-1")
        || (FIELD_NAME.matcher(name).matches()
            && !NUMBERED.matcher(name).find()
            && !NAME.matcher(name).matches());
  }
}
