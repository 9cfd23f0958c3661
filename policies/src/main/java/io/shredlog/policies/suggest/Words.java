package io.shredlog.policies.suggest;

import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;

/** What English field names usually mean. Each set holds singular words in lower case. */
final class Words {
  /** Words for a person that do not say what part they play, and so are often renamed. */
  static final Set<String> ANYONE =
      of("user customer account member client person people uid profile");

  static final Set<String> PARTS =
      of(
          """
          buyer seller author owner visitor courier driver rider recipient sender receiver patient
          employee staff guest host subscriber reporter suspect bidder voter actor agent payer payee
          reviewer follower followee friend student teacher doctor tenant passenger player shopper
          contact applicant candidate participant attendee assignee creator merchant vendor by""");

  /** Maps that are usually keyed by person. */
  static final Set<String> BALLOTS =
      of("vote rating reaction like rsvp score answer response consent");

  static final Set<String> ID = of("id uuid guid uid ref");

  static final Set<String> PERSONAL =
      of(
          """
          name firstname lastname surname fullname username nickname login handle email mail phone
          mobile tel telephone fax address addr street city zip postcode postal ship shipping billing
          birth birthday birthdate dob age gender sex ssn passport license licence iban card pan ip
          device cookie session lat latitude lon lng longitude location geo bio photo avatar password
          token salary income health diagnosis note comment message text body search query pii""");

  static final Set<String> TIMES = of("at time timestamp ts date created updated");

  static final Set<String> MEASURES =
      of(
          "amount total subtotal price cost fee tax discount quantity qty count cent seq sequence version index star duration");

  static final Set<String> CODES =
      of("type kind status state currency sku category version schema source channel unit");

  /** Names of the field that holds the entity type, likeliest first. */
  static final List<String> TYPE_FIELDS =
      List.of(
          "type",
          "event type",
          "entity type",
          "ce type",
          "event name",
          "entity",
          "event",
          "kind",
          "message type",
          "action");

  private static final Pattern BOUNDARY =
      Pattern.compile("[^\\p{L}\\p{N}]+|(?<=\\p{Ll})(?=\\p{Lu})");

  private Words() {}

  /** A name's words: both buyerIds and buyer_id give buyer, id. */
  static List<String> split(String name) {
    return BOUNDARY
        .splitAsStream(name)
        .filter(word -> !word.isEmpty())
        .map(word -> word.toLowerCase(Locale.ROOT).replaceFirst("(?<=.[^su])s$", ""))
        .toList();
  }

  static boolean isPerson(String word) {
    return ANYONE.contains(word) || PARTS.contains(word);
  }

  static boolean anyIn(List<String> words, Set<String> set) {
    return words.stream().anyMatch(set::contains);
  }

  private static Set<String> of(String words) {
    return Set.copyOf(Arrays.asList(words.split("\\s+")));
  }
}
