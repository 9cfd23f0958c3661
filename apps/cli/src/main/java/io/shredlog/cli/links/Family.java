package io.shredlog.cli.links;

import io.shredlog.cli.links.Evidence.Span;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The ids that may be one listed person's.
 *
 * @param rows the first is the id that was asked for
 * @param unfollowed those of them whose own links are too many to be rows
 */
record Family(List<Row> rows, Set<String> unfollowed) {
  /**
   * One id that may be a person's.
   *
   * @param through the id that led to it
   * @param doubts words, some with a count that makes one more rival or life a new doubt
   * @param foundAt the policy's link, or how else it came up
   */
  record Row(
      String person,
      String id,
      String through,
      List<String> doubts,
      String foundAt,
      @Nullable Span seen) {
    boolean isOwn() {
      return id.equals(person);
    }

    Row doubting(String doubt) {
      List<String> all = Stream.concat(doubts.stream(), Stream.of(doubt)).distinct().toList();
      return new Row(person, id, through, all, foundAt, seen);
    }
  }

  Row own() {
    return rows.getFirst();
  }

  String person() {
    return own().person;
  }

  List<String> ids() {
    return rows.stream().map(Row::id).toList();
  }

  /** Whether any of its ids, doubtful or not, has an event since then, or one with no date. */
  boolean isSeenSince(long millis) {
    return rows.stream()
        .map(Row::seen)
        .anyMatch(seen -> seen != null && (seen.last() >= millis || Span.isNoDate(seen.first())));
  }
}
