package io.shredlog.sealing;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.shredlog.env.Refusal;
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
  private static final Pattern UUID_AT_END =
      Pattern.compile("(?<=^|:)\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}\\z");

  private static final Pattern WHOLE_NUMBER = Pattern.compile("((?:[^:]*:)?-?\\d+)\\.0+");

  public PersonId {
    if (text.length() >= 36) {
      text = UUID_AT_END.matcher(text).replaceFirst(uuid -> uuid.group().toLowerCase(Locale.ROOT));
    }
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
   * 17. The last form is the one that every way of naming them reaches.
   */
  public List<PersonId> forms() {
    Matcher whole = WHOLE_NUMBER.matcher(text);
    return text.endsWith("0") && whole.matches()
        ? List.of(this, new PersonId(whole.group(1)))
        : List.of(this);
  }

  /** The id with a question mark for each half of a surrogate pair, as release 0.1.0 read it. */
  public PersonId withQuestionMarks() {
    return new PersonId(new String(text.getBytes(UTF_8), UTF_8));
  }

  static boolean isUuid(String text) {
    return UUID_AT_END.matcher(text).matches();
  }

  /** Whether an id that differs from this one only in letter case can be someone else's. */
  public boolean hasCase() {
    return !text.toLowerCase(Locale.ROOT).equals(text.toUpperCase(Locale.ROOT)) && !isUuid(text);
  }

  /** Leaves the id out, so that it cannot reach a log by accident. */
  @Override
  public String toString() {
    return "PersonId";
  }
}
