package io.shredlog.policytools.survey;

import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;

/** What English field names usually mean. Each set holds singular words in lower case. */
public final class Vocabulary {
  /** Words for a person that do not say what part they play, and so are often renamed. */
  public static final Set<String> ANYONE =
      of("user customer account member client person people uid profile");

  public static final Set<String> PARTS =
      of(
          """
          buyer seller author owner visitor courier driver rider recipient sender receiver patient
          employee staff guest host subscriber reporter suspect bidder voter actor agent payer payee
          reviewer follower followee friend student teacher doctor passenger player shopper
          contact applicant candidate participant attendee assignee creator merchant vendor by
          committer pusher requester invitee inviter manager purchaser borrower lender""");

  /** People who serve the others, and so are often numbered in a series of their own. */
  public static final Set<String> WORKERS =
      of("courier driver employee staff agent teacher doctor merchant vendor");

  /** What names someone until it is known who they are. */
  public static final Set<String> STAND_INS =
      of("visitor guest anonymous anon session cookie device");

  /** Someone whose details are kept in another person's record. */
  public static final Set<String> THIRD_PARTIES =
      of("spouse partner guardian emergency kin manager referee beneficiary friend invitee");

  /** Maps that are usually keyed by person. */
  public static final Set<String> BALLOTS =
      of("vote rating reaction like rsvp score answer response consent");

  public static final Set<String> ID = of("id uuid guid uid ref");

  /** What a person has one of, and seldom changes. */
  public static final Set<String> CONTACT_DETAILS = of("email mail phone mobile tel telephone");

  public static final Set<String> NAMES = of("name firstname lastname surname fullname username");

  /** Words that may come before "name" in a person's name. */
  public static final Set<String> NAME_PARTS = of("first last full given family middle display");

  public static final Set<String> PERSONAL =
      of(
          """
          name firstname lastname surname fullname username nickname login handle email mail phone
          mobile tel telephone fax address addr street city zip postcode postal ship shipping billing
          birth birthday birthdate dob age gender sex ssn passport license licence iban card pan ip
          device cookie session lat latitude lon lng longitude location geo bio photo avatar password
          token salary income health diagnosis note comment message text body search query pii
          national social marital""");

  public static final Set<String> TIMES = of("at time timestamp ts date created updated");

  public static final Set<String> MEASURES =
      of(
          """
          amount total subtotal price cost fee tax discount quantity qty count cent seq sequence
          version index star duration""");

  public static final Set<String> CODES =
      of("type kind status state currency sku category version schema source channel unit action");

  /** Goods and places in a shop, whose names and descriptions are nobody's. */
  public static final Set<String> GOODS = of("product item lot category page referrer route plan");

  /** What has an id and may go with one person, and is not a person. */
  public static final Set<String> DEALINGS =
      of(
          """
          order payment charge invoice subscription transaction session cart ticket booking device
          request shipment contract case event message trace correlation""");

  /** Words in a type's or an object's name that do not say what it is about. */
  public static final Set<String> FILLER =
      of(
          """
          event data payload object record row value before after body detail meta metadata header
          envelope attribute property create update delete insert upsert change snapshot new old cdc""");

  /** Names of the field that holds the entity type, likeliest first. */
  public static final List<String> TYPE_FIELDS =
      List.of(
          "ce type",
          "x git hub event",
          "x github event",
          "type",
          "event type",
          "detail type",
          "entity type",
          "event name",
          "entity",
          "event",
          "kind",
          "message type",
          "action");

  private static final Set<String> NOBODY =
      Set.of(
          "guest",
          "anonymous",
          "anon",
          "unknown",
          "undefined",
          "[object object]",
          "none",
          "null",
          "(null)",
          "nil",
          "<nil>",
          "nan",
          "n/a",
          "-",
          "-1",
          "system",
          "deleted",
          "00000000-0000-0000-0000-000000000000");

  private static final Pattern BOUNDARY =
      Pattern.compile("[^\\p{L}\\p{N}]+|(?<=\\p{Ll})(?=\\p{Lu})");

  private Vocabulary() {}

  /** A name's words: both buyerIds and buyer_id give buyer, id. */
  public static List<String> split(String name) {
    return BOUNDARY
        .splitAsStream(name)
        .filter(word -> !word.isEmpty())
        .map(word -> word.toLowerCase(Locale.ROOT).replaceFirst("(?<=.[^su])s$", ""))
        .toList();
  }

  public static boolean isPerson(String word) {
    return ANYONE.contains(word) || PARTS.contains(word);
  }

  public static boolean anyIn(List<String> words, Set<String> set) {
    return words.stream().anyMatch(set::contains);
  }

  /** Whether the text is one of the usual ways to write that there is no id. */
  static boolean meansNobody(String text) {
    boolean possible = text.length() <= "[object Object]".length() || text.startsWith("00000000-");
    return possible && NOBODY.contains(text.toLowerCase(Locale.ROOT));
  }

  /** Whether a field of this name may hold someone's id. */
  static boolean mayBeId(String name) {
    List<String> words = split(name);
    return !words.isEmpty() && (ID.contains(words.getLast()) || isPerson(words.getLast()));
  }

  private static Set<String> of(String words) {
    return Set.copyOf(Arrays.asList(words.split("\\s+")));
  }
}
