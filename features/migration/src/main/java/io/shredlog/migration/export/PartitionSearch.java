package io.shredlog.migration.export;

import io.shredlog.migration.api.ExportRoutes.Exported;
import io.shredlog.migration.api.ExportRoutes.Found;
import io.shredlog.partitions.EventPage;
import io.shredlog.records.Event;
import io.shredlog.records.EventBatch;
import io.shredlog.sealing.SealPlan;
import io.shredlog.sealing.ids.KeyId;
import io.shredlog.sealing.schema.Schemas;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Keeps each listed person's share of some of one partition. */
final class PartitionSearch extends PartitionScan {
  /** What an exported event takes beyond its own bytes. */
  private static final int BYTES_PER_FIND = 256;

  private record Find(Event event, String type) {}

  private final EventText text;
  private final boolean takesLarge;
  private final List<Exported> found = new ArrayList<>();
  private final List<Integer> foundFor = new ArrayList<>();
  private EventBatch masked = new EventBatch();
  private @Nullable Find onlyFind;
  private long foundBytes;

  PartitionSearch(Job job, Schemas schemas) {
    super(job);
    text = new EventText(schemas, rules);
    takesLarge = job.order().place().coversOneOffset();
  }

  @Override
  boolean hasEnough() {
    return foundBytes >= ENOUGH_BYTES || onlyFind != null;
  }

  @Override
  void pageWasRead() {
    if (takesLarge) {
      page.spare().release();
    }
  }

  @Override
  boolean take(EventBatch events, int event, boolean isUnclear) {
    SortedMap<Integer, List<KeyId>> listed = isUnclear ? new TreeMap<>() : listedIn(event);
    for (var person : listed.tailMap(nextPerson).entrySet()) {
      nextPerson = person.getKey();
      if (hasEnough()) {
        return false;
      }
      if (!keep(events, event, person.getValue())) {
        // A large find gets a place of its own, where the event is also counted.
        leave(next + 1);
        return true;
      }
    }
    lost += listed.isEmpty() && hasLostValues(events, event) ? 1 : 0;
    unattributed += isUnclear || plan.names(event, rules.quarantineKey()) ? 1 : 0;
    return true;
  }

  /** Keeps the next person's share of an event, unless it is too large for this answer. */
  private boolean keep(EventBatch events, int event, List<KeyId> listed) {
    if (!takesLarge && events.bodyLength(event) > ENOUGH_BYTES) {
      return false;
    }
    List<KeyId> theirs = withFormerIds(listed, event);
    maskAllBut(theirs, event);
    if (takesLarge) {
      onlyFind = new Find(masked.event(0), plan.type(event));
    } else {
      Exported find = text.of(partition, masked.event(0), plan.type(event));
      long bytes = masked.bodyLength(0) + decodedChars(find);
      if (bytes > ENOUGH_BYTES) {
        return false;
      }
      found.add(find);
      foundBytes += BYTES_PER_FIND + bytes;
    }
    foundFor.add(nextPerson);
    shownKeys.addAll(theirs);
    return true;
  }

  /** Someone whom an earlier release named otherwise has values that need both keys. */
  private List<KeyId> withFormerIds(List<KeyId> listed, int event) {
    if (plan.rowsAPerson(event) == 1) {
      return listed;
    }
    var all = new ArrayList<>(listed);
    List<KeyId> named = plan.named(event);
    // The pairs come last, after any aliases.
    for (int second = named.size() - 1; second > 0; second -= 2) {
      KeyId former = named.get(second);
      if (listed.contains(named.get(second - 1))
          && plan.names(event, former)
          && !former.equals(rules.quarantineKey())) {
        all.add(former);
      }
    }
    return all;
  }

  private void maskAllBut(List<KeyId> theirs, int event) {
    int[] entries =
        theirs.stream()
            .mapToInt(id -> people.indexOf(id.hi(), id.lo()))
            .filter(entry -> entry >= 0)
            .toArray();
    for (int entry : entries) {
      people.setNotErased(entry);
    }
    plan.maskOne(event, masked.clear());
    for (int entry : entries) {
      people.setErased(entry, Long.MAX_VALUE);
    }
  }

  /** Each batch is a copy of a find that may be large, so they go before its text is made. */
  private void finishOnlyFind() {
    page = new EventPage();
    masked = new EventBatch();
    plan = SealPlan.forWindows();
    if (onlyFind != null) {
      found.add(text.of(partition, onlyFind.event(), onlyFind.type()));
      onlyFind = null;
    }
  }

  /** What a schema decodes may be far longer than its bytes. */
  private static long decodedChars(Exported event) {
    return (event.keySchema() == null ? 0L : String.valueOf(event.key()).length())
        + (event.valueSchema() == null ? 0 : String.valueOf(event.value()).length());
  }

  @Override
  Found filled(Found empty) {
    finishOnlyFind();
    return empty.with(found, foundFor);
  }
}
