package io.shredlog.kafka.groups;

import io.shredlog.kafka.groups.GroupRecords.Pending;
import io.shredlog.kafka.groups.GroupRecords.Row;
import io.shredlog.kafka.groups.GroupRecords.Steps;
import io.shredlog.transactions.Ending;
import io.shredlog.transactions.Opening;
import io.shredlog.transactions.Participant;
import io.shredlog.transactions.RecentIds;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * A shard's open transactions, and the offsets that they have written. As in Kafka, a key's latest
 * write wins, whenever it is committed. It belongs to the shard's loop, unless it says otherwise.
 */
final class PendingRows {
  private record Open(Opening opening, long recoveries) {}

  final RecentIds recent = new RecentIds();

  private final Map<Long, Open> open = new ConcurrentHashMap<>();
  private final Map<Long, Set<ByteBuffer>> keysByProducer = new ConcurrentHashMap<>();

  /** Each key's writes since its last committed one, in order, and one at most for a producer. */
  private final Map<ByteBuffer, List<Pending>> byKey = new LinkedHashMap<>();

  /** Any thread may ask. */
  @Nullable Opening openingOf(long producerId) {
    Open one = open.get(producerId);
    return one == null ? null : one.opening;
  }

  /** Whether a recovery may have lost the end of a producer's open transaction. */
  boolean predatesRecovery(long producerId, long recoveries) {
    Open one = open.get(producerId);
    return one != null && one.recoveries != recoveries;
  }

  /** Any thread may ask. */
  List<Participant.Held> held() {
    return open.values().stream()
        .map(Open::opening)
        .map(
            opening ->
                new Participant.Held(opening, keysByProducer.containsKey(opening.producer().id())))
        .toList();
  }

  /** What a producer's open transaction has written. */
  List<Row> rowsOf(long producerId) {
    return keysByProducer.getOrDefault(producerId, Set.of()).stream()
        .flatMap(key -> byKey.getOrDefault(key, List.of()).stream())
        .filter(write -> write.producer().id() == producerId)
        .map(Pending::row)
        .toList();
  }

  /** The steps that lead to this state. */
  Steps saved() {
    return new Steps(
        open.values().stream().map(Open::opening).toList(),
        byKey.values().stream().flatMap(List::stream).toList(),
        List.of(),
        open.values().stream().map(Open::recoveries).toList(),
        recent.all());
  }

  /**
   * Takes the steps, after so many recoveries unless they say, and gives the rows that they commit.
   */
  List<Row> take(Steps steps, long recoveries) {
    steps.recentIds().forEach(recent::note);
    for (int n = 0; n < steps.opened().size(); n++) {
      Opening opening = steps.opened().get(n);
      recent.note(opening.id());
      open.putIfAbsent(
          opening.producer().id(),
          new Open(opening, steps.recoveries().isEmpty() ? recoveries : steps.recoveries().get(n)));
    }
    steps.pending().forEach(this::add);
    return steps.ended().stream().flatMap(ending -> end(ending).stream()).toList();
  }

  /** A row has been committed outside any transaction. */
  void supersededBy(Row row) {
    if (!byKey.isEmpty()) {
      byKey.remove(ByteBuffer.wrap(row.key()));
    }
  }

  private void add(Pending write) {
    ByteBuffer key = ByteBuffer.wrap(write.row().key());
    List<Pending> writes = byKey.computeIfAbsent(key, _ -> new ArrayList<>());
    writes.removeIf(earlier -> earlier.producer().equals(write.producer()));
    writes.add(write);
    keysByProducer.computeIfAbsent(write.producer().id(), _ -> new LinkedHashSet<>()).add(key);
  }

  private List<Row> end(Ending ending) {
    long producerId = ending.producer().id();
    Opening opening = openingOf(producerId);
    if (opening == null || !ending.ends(opening)) {
      return List.of();
    }
    open.remove(producerId);
    List<Row> committed = new ArrayList<>();
    for (ByteBuffer key :
        Objects.requireNonNullElse(keysByProducer.remove(producerId), Set.<ByteBuffer>of())) {
      List<Pending> writes = byKey.getOrDefault(key, List.of());
      int own = writes.stream().map(Pending::producer).toList().indexOf(ending.producer());
      if (own >= 0 && ending.committed()) {
        committed.add(writes.get(own).row());
        writes.subList(0, own + 1).clear();
      } else if (own >= 0) {
        writes.remove(own);
      }
      byKey.remove(key, List.of());
    }
    return committed;
  }
}
