package io.shredlog.policytools.check;

import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A sign that erasing someone by the id that a request names would miss some of their values.
 *
 * @param id the path of the id that it is about
 * @param beside the other paths that show it, as the message ends, and never a value
 * @param otherStream the stream with which the checked one was compared to find it, or nothing
 * @param links those that would answer it, if the checked stream's events show any
 */
public record IdWarning(
    String type,
    Sign sign,
    String id,
    String beside,
    String otherStream,
    @Nullable List<Link> links) {
  /**
   * An entry for {@code also_known_as}.
   *
   * @param person the path of their id, in that entity
   * @param forever whether the other id is one that they had before, as after a merge
   */
  public record Link(String type, String person, String id, boolean forever) {}

  IdWarning(String type, Sign sign, String id, String beside, String otherStream) {
    this(type, sign, id, beside, otherStream, null);
  }

  IdWarning with(Link link) {
    List<Link> all =
        Stream.concat(Stream.ofNullable(links).flatMap(List::stream), Stream.of(link))
            .distinct()
            .toList();
    return new IdWarning(type, sign, id, beside, otherStream, all);
  }

  /** What the events show. */
  public enum Sign {
    TWO_IDS(
        "The same email addresses or phone numbers come with different ids. This may be a second id for the same person, and erasing by one would miss the other"),
    TWO_SPELLINGS(
        "One id seems to be written in two ways, which name two people, and erasing by one would miss the other"),
    TWO_SORTS(
        "Ids of this name are of two sorts, such as numbers and UUIDs. A person may have one of each, and erasing by one would miss the other"),
    SECOND_ID(
        "This names people in some events, and stands beside another id in others. It may be a second id for the same person, and erasing by the other would miss those events"),
    SUCCEEDED(
        "Some ids fall silent where another takes over, as when accounts are merged. Erasing by the new id would miss the old one's events"),
    NOT_THEIR_KEY(
        "A record with no value is named by its key, but other events with those keys belong to another id. The key may be a row's, or a second id for the same person"),
    WRAPPED("This id wraps or encodes another, and erasing by the plain one would reach nothing"),
    FEW_VALUES(
        "This id has few values for the personal details that it owns. It may be an application's or an organisation's");

    private final String text;

    Sign(String text) {
      this.text = text;
    }
  }

  /** One line for the policy's author. */
  public String message() {
    return "%s: %s: %s%s".formatted(type, sign.text, id, beside);
  }

  /** What someone who has looked into it gives to {@code policy check --accept}. */
  public String name() {
    return sign.name().toLowerCase(Locale.ROOT).replace('_', '-')
        + ":"
        + id
        + (otherStream.isEmpty() ? "" : "@" + otherStream);
  }
}
