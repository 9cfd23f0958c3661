package io.shredlog.sealing.ids;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.shredlog.env.Refusal;
import io.shredlog.sealing.json.JsonText;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A person as an operator names them: {@code 17}, or {@code courier:17} in another id space.
 *
 * <p>A person is their whole text, so the id 17 of kind {@code courier} and the id {@code
 * courier:17} of no kind are one person, and an id with a colon in it needs no escaping. A UUID is
 * kept in lower case.
 */
public record PersonId(String text) {
  private static final String UUID_SHAPE = "00000000-0000-0000-0000-000000000000";

  private static final Pattern WHOLE_NUMBER = Pattern.compile("((?:[^:]*:)?-?\\d+)\\.0+");
  private static final Pattern KIND_AND_QUOTED =
      Pattern.compile("([a-z][a-z0-9_-]*:)?(\".*\")", Pattern.DOTALL);

  public PersonId {
    int start = text.length() - UUID_SHAPE.length();
    if (start == 0 && isUuidFrom(text, 0)) {
      text = text.toLowerCase(Locale.ROOT);
    } else if (start > 0 && text.charAt(start - 1) == ':' && isUuidFrom(text, start)) {
      text = text.substring(0, start) + text.substring(start).toLowerCase(Locale.ROOT);
    }
  }

  // With a pattern, this was a quarter of what a long list of UUIDs cost its node.
  private static boolean isUuidFrom(String text, int start) {
    for (int at = 0; at < UUID_SHAPE.length(); at++) {
      char next = text.charAt(start + at);
      if (UUID_SHAPE.charAt(at) == '-' ? next != '-' : !HexFormat.isHexDigit(next)) {
        return false;
      }
    }
    return true;
  }

  /** Reads an id as typed. */
  public static PersonId parse(String text) {
    if (text.isEmpty()) {
      throw Refusal.invalid("An id is empty. Give an id such as 17 or courier:17.");
    }
    return new PersonId(text);
  }

  /**
   * Whom an operator means by this id. {@code 17.0} is that text and also, as a JSON number, person
   * 17, and {@code "a"} is also person a. The last form is the one that every way of naming them
   * reaches.
   */
  public List<PersonId> forms() {
    PersonId plain = text.endsWith("0") ? asWholeNumber() : unquoted();
    return plain.text.equals(text) ? List.of(this) : List.of(this, plain);
  }

  private PersonId asWholeNumber() {
    if (!text.contains(".0")) {
      return this;
    }
    Matcher whole = WHOLE_NUMBER.matcher(text);
    return whole.matches() ? new PersonId(whole.group(1)) : this;
  }

  /** The id with a question mark for each half of a surrogate pair, as release 0.1.0 read it. */
  public PersonId withQuestionMarks() {
    return new PersonId(new String(text.getBytes(UTF_8), UTF_8));
  }

  /**
   * The ids that earlier releases gave this person where a record key or header was a JSON string.
   */
  public List<PersonId> inQuotes() {
    int kindEnd = text.lastIndexOf(':') + 1;
    var ids = new ArrayList<PersonId>(2);
    for (int start : kindEnd == 0 ? new int[] {0} : new int[] {0, kindEnd}) {
      var quoted = new StringBuilder(text.substring(0, start));
      JsonText.quote(text.substring(start), quoted);
      var id = new PersonId(quoted.toString());
      if (start == 0 ? !text.isEmpty() : id.unquoted().equals(this)) {
        ids.add(id);
      }
    }
    return ids;
  }

  /** The person whom a record key of this text names: if it is a JSON string, what that holds. */
  private PersonId unquoted() {
    if (!text.endsWith("\"")) {
      return this;
    }
    Matcher parts = KIND_AND_QUOTED.matcher(text);
    byte[] string = parts.matches() ? JsonText.bytesOf(parts.group(2)) : new byte[0];
    return string.length > 2 && JsonText.isString(string, 0, string.length)
        ? new PersonId(text.substring(0, parts.start(2)) + JsonText.of(string, 0, string.length))
        : this;
  }

  /**
   * The spelling whose own key is this person's where case is ignored, or else this one. Text with
   * no letter case and only one canonical form has no separate key there.
   */
  public PersonId sharingItsKey() {
    String plain = CaseFolding.fold(text);
    if (plain.equals(text)) {
      return this;
    }
    var folded = new PersonId(plain);
    return folded.hasCaseBlindKey() ? this : folded;
  }

  /** For a folded id. */
  boolean hasCaseBlindKey() {
    return hasCase() || CaseFolding.decomposes(text);
  }

  public static boolean isUuid(String text) {
    return text.length() == UUID_SHAPE.length() && isUuidFrom(text, 0);
  }

  /** Whether an id that differs from this one only in letter case can be someone else's. */
  public boolean hasCase() {
    return hasCasedLetter() && !isUuid(text);
  }

  private boolean hasCasedLetter() {
    for (int at = 0; at < text.length(); at++) {
      char next = text.charAt(at);
      if (next >= 0x80) {
        return !LetterCase.lower(text).equals(LetterCase.upper(text));
      } else if (Character.isLetter(next)) {
        return true;
      }
    }
    return false;
  }

  /** Leaves the id out, so that it cannot reach a log by accident. */
  @Override
  public String toString() {
    return "PersonId";
  }
}
