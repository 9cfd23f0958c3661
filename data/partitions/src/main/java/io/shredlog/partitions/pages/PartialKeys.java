package io.shredlog.partitions.pages;

import io.shredlog.partitions.EventPage;
import io.shredlog.partitions.replica.StateChange;
import io.shredlog.records.Event;
import io.shredlog.records.EventBatch;
import io.shredlog.sealing.KeyBatch;
import io.shredlog.sealing.Opening;
import io.shredlog.sealing.blanks.RowMarks;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Finds the rows of a table's page that are served with only part of their key, and so could pass
 * for another row.
 */
final class PartialKeys {
  /** The offsets of those whose key is quarantined, whether or not their reader may open it. */
  private final Set<Long> quarantined = new HashSet<>();

  void clear() {
    quarantined.clear();
  }

  /** Looks at sealed events, which the opening has collected. */
  void noteSealed(EventBatch sealed, Opening opening) {
    note(sealed, row -> Opening.isQuarantined(sealed, row) && opening.sealsKey(row));
  }

  /** Looks at events before and after what nobody owns was withheld. */
  void noteWithheld(EventBatch before, EventBatch after) {
    note(
        after,
        row ->
            RowMarks.isWithheld(after, row)
                && !Arrays.equals(before.event(row).key(), after.event(row).key()));
  }

  private void note(EventBatch rows, IntPredicate test) {
    IntStream.range(0, rows.count()).filter(test).forEach(row -> quarantined.add(rows.offset(row)));
  }

  boolean lacksPart(EventBatch served, int row) {
    return RowMarks.isKeyBroken(served, row)
        || (!quarantined.isEmpty()
            && quarantined.contains(served.offset(row))
            && RowMarks.isWithheld(served, row));
  }

  /** Marks the sealed rows that the reader library may open to part of a key. */
  static void markForLibrary(EventPage page, Opening opening, KeyBatch people) {
    EventBatch sealed = page.events();
    opening.collect(sealed, people.clear());
    people.clear();
    IntPredicate partly =
        row ->
            sealed.keyLength(row) >= 0
                && (opening.sealsKey(row) || RowMarks.isKeyBroken(sealed, row));
    if (IntStream.range(0, sealed.count()).noneMatch(partly)) {
      return;
    }
    EventBatch marked = page.spare();
    for (int row = 0; row < sealed.count(); row++) {
      if (partly.test(row)) {
        Event event = sealed.event(row);
        marked.add(
            new Event(
                event.offset(),
                event.timestamp(),
                event.key(),
                event.value(),
                StateChange.plus(event.headers(), RowMarks.markFor(event))));
      } else {
        marked.add(sealed, row);
      }
    }
    page.swap();
  }
}
