package io.shredlog.policytools.evidence;

import static io.shredlog.policytools.survey.Vocabulary.anyIn;

import io.shredlog.policytools.survey.FieldSummary;
import io.shredlog.policytools.survey.Trait;
import io.shredlog.policytools.survey.Vocabulary;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** What one field's name and the look of its values suggest that it is. */
public final class Signs {
  private static final int MOST_CHOICES = 32;
  private static final Set<String> LABELS = Set.of("name", "title", "description", "label");

  private Signs() {}

  /** Whether it holds strings or numbers. */
  public static boolean couldBeId(Field field) {
    FieldSummary shape = field.shape();
    return shape.scalars() > shape.count(Trait.PLACEHOLDER)
        && shape.count(Trait.BOOLEAN) == 0
        && Stream.of(Trait.NAME, Trait.PROSE, Trait.TIME).noneMatch(shape::mostly)
        && !field.toString().equals("header:*");
  }

  /** Whether it is called just {@code id} or the like, and so identifies the object it is in. */
  public static boolean isOwnId(Field field) {
    return !field.name().isEmpty()
        && field.words().size() == 1
        && Vocabulary.ID.contains(field.lastWord())
        && !field.lastWord().equals("ref")
        && couldBeId(field);
  }

  /** The words that say who an id is: buyer, for each of buyer, buyer_id and data.buyer.id. */
  public static List<String> stemOf(Field id) {
    List<String> words = id.pathWords();
    return !words.isEmpty() && Vocabulary.ID.contains(words.getLast())
        ? words.subList(0, words.size() - 1)
        : words;
  }

  public static boolean isNumbered(Field id) {
    return id.shape().mostly(Trait.NUMBER) || id.shape().mostly(Trait.DIGITS);
  }

  /** Whether it lists what sort of event this is, which consumers go by after an erasure too. */
  public static boolean namesEventType(Field field) {
    List<String> words = field.words();
    boolean named =
        (words.size() > 1
                && Set.of("type", "kind").contains(field.lastWord())
                && Set.of("message", "event").contains(words.get(words.size() - 2)))
            || (words.equals(List.of("event", "name")) && isChoice(field));
    return named
        && field.step() != Field.Step.NAMES
        && field.children().isEmpty()
        && !hasPersonalValues(field)
        && !isUnreadable(field);
  }

  /** Whether it identifies the row of a change event, whose other values are meant to change. */
  public static boolean identifiesRow(Field id) {
    return (isOwnId(id) || isContact(id))
        && id.pathWords().size() == id.words().size()
        && id.withAncestors().anyMatch(Signs::isRow);
  }

  public static boolean isRow(Field field) {
    return field.name().equals("before") || field.name().equals("after");
  }

  /** Whether every value is a made-up id, which says nothing of its person. */
  public static boolean isOpaque(Field field) {
    FieldSummary shape = field.shape();
    return !hasPersonalValues(field)
        && shape.inside() == null
        && 10 * (shape.count(Trait.OPAQUE) + shape.count(Trait.PLACEHOLDER)) >= 8 * shape.scalars();
  }

  public static boolean hasPersonalValues(Field field) {
    FieldSummary shape = field.shape();
    return shape.count(Trait.EMAIL) + shape.count(Trait.PHONE) + shape.count(Trait.IP_ADDRESS) > 0
        || (shape.count(Trait.NAME) > 0 && !describesGoods(field));
  }

  public static boolean soundsPersonal(Field field) {
    List<String> words = field.words();
    boolean taxNumber = words.contains("tax") && Vocabulary.ID.contains(field.lastWord());
    return (anyIn(words, Vocabulary.PERSONAL) || taxNumber) && !describesGoods(field);
  }

  public static boolean seemsPersonal(Field field) {
    return hasPersonalValues(field) || soundsPersonal(field);
  }

  /** An email address or a phone number, which two people seldom share. */
  public static boolean isContact(Field field) {
    FieldSummary shape = field.shape();
    return shape.mostly(Trait.EMAIL)
        || shape.mostly(Trait.PHONE)
        || (Vocabulary.CONTACT_DETAILS.contains(field.lastWord()) && hasText(field));
  }

  /** A contact or a person's name: something that stays the same from one event to the next. */
  public static boolean isIdentity(Field field) {
    if (!Vocabulary.NAMES.contains(field.lastWord()) || !hasText(field) || describesGoods(field)) {
      return isContact(field);
    }
    List<String> path = field.pathWords();
    String before = path.size() < 2 ? "first" : path.get(path.size() - 2);
    return field.shape().mostly(Trait.NAME)
        || Vocabulary.NAME_PARTS.contains(before)
        || Vocabulary.isPerson(before);
  }

  private static boolean hasText(Field field) {
    FieldSummary shape = field.shape();
    return shape.count(Trait.STRING) + shape.count(Trait.NUMBER) > shape.count(Trait.PLACEHOLDER);
  }

  /** Whether a survey could not tell what it holds. */
  public static boolean isUnreadable(Field field) {
    FieldSummary shape = field.shape();
    boolean encodedId = Vocabulary.ID.contains(field.lastWord());
    return shape.count(Trait.UNREAD) > 0
        || (!encodedId && shape.count(Trait.ENCODED) * 20 > shape.scalars())
        || (field.step() == Field.Step.HEADER && shape.inside() != null)
        || field.words().contains("base64");
  }

  /** Whether it takes a few values, each many times. */
  public static boolean isChoice(Field field) {
    FieldSummary shape = field.shape();
    return shape.distinct() <= MOST_CHOICES && 4 * shape.distinct() <= shape.scalars();
  }

  /** A product's title, a page and the like. */
  public static boolean describesGoods(Field field) {
    List<String> path = field.pathWords().stream().filter(word -> !word.equals("*")).toList();
    int subject = path.size() - (LABELS.contains(field.lastWord()) ? 2 : 1);
    // A referrer is a page, but one with a name is a person.
    return subject >= 0
        && Vocabulary.GOODS.contains(path.get(subject))
        && !(path.get(subject).equals("referrer") && field.lastWord().equals("name"));
  }

  /** Whether its name and its values agree that it is a code, an id, a time or an amount. */
  public static boolean isHarmless(Field field) {
    FieldSummary shape = field.shape();
    if (seemsPersonal(field)
        || isUnreadable(field)
        || shape.count(Trait.PROSE) > 0
        || (shape.containers() > 0 && field.children().isEmpty())) {
      return false;
    } else if (field.step() == Field.Step.KEY) {
      return isOpaque(field);
    }
    boolean noText = shape.count(Trait.STRING) == 0 || isOpaque(field);
    String last = field.step() == Field.Step.NAMES ? "" : field.lastWord();
    return Vocabulary.CODES.contains(last)
        || Vocabulary.ID.contains(last)
        || (Vocabulary.TIMES.contains(last) && (noText || shape.mostly(Trait.TIME)))
        || (isMeasure(field) && noText && shape.scalars() > 0);
  }

  /**
   * Whether it is a code or an id of something that we have no word for, as {@code hiv_status} is.
   */
  public static boolean isCodeOfTheUnknown(Field field) {
    List<String> words = field.words();
    return words.size() > 1
        && (Vocabulary.CODES.contains(field.lastWord()) || Vocabulary.ID.contains(field.lastWord()))
        && words.subList(0, words.size() - 1).stream()
            .noneMatch(
                word ->
                    Vocabulary.isPerson(word)
                        || Stream.of(
                                Vocabulary.DEALINGS,
                                Vocabulary.GOODS,
                                Vocabulary.FILLER,
                                Vocabulary.CODES)
                            .anyMatch(known -> known.contains(word)));
  }

  public static boolean isMeasure(Field field) {
    return anyIn(field.words(), Vocabulary.MEASURES);
  }
}
