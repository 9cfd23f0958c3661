package io.shredlog.partitions.replica;

import io.shredlog.partitions.LogCut;
import io.shredlog.partitions.PartitionState;
import io.shredlog.raft.core.Terms;
import io.shredlog.transactions.Ending;
import io.shredlog.transactions.Opening;
import io.shredlog.transactions.RecentIds;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A partition's open transactions, by producer. A batch belongs to one if its producer has one open
 * where it stands in the log, so entries need no mark. Changed on the loop, and read anywhere.
 */
public final class OpenTransactions {
  /**
   * One of them.
   *
   * @param openedAt where the log then ended
   * @param firstOffset that of its first event, if it has any
   * @param recoveries how often the partition had been recovered. Another recovery may have lost
   *     its end, so that the producer's batches belong to a later one.
   */
  record Open(Opening opening, long openedAt, @Nullable Long firstOffset, long recoveries) {}

  final RecentIds recent = new RecentIds();

  private final Map<Long, Open> byProducer = new ConcurrentHashMap<>();

  @Nullable Open of(long producerId) {
    return byProducer.isEmpty() ? null : byProducer.get(producerId);
  }

  List<Open> all() {
    return List.copyOf(byProducer.values());
  }

  void restore(List<Open> saved) {
    byProducer.clear();
    saved.forEach(open -> byProducer.put(open.opening.producer().id(), open));
  }

  /** Completes the state after some appended events. */
  Applied after(EventsEntry events, Applied applied) {
    Open open = byProducer.isEmpty() ? null : byProducer.get(events.sequence().producerId());
    if (open == null || open.firstOffset != null) {
      return applied;
    }
    byProducer.put(
        open.opening.producer().id(),
        new Open(open.opening, open.openedAt, events.baseOffset(), open.recoveries));
    return applied.state().firstOpenOffset() == null
        ? applied.hiding(applied.state().openFrom(events.baseOffset()), applied.aborted())
        : applied;
  }

  /** Completes the state after any other command. */
  Applied after(StateChange change, long term, Applied applied) {
    PartitionState state = applied.state();
    if (change instanceof StateChange.Open(Opening opening)) {
      recent.note(opening.id());
      byProducer.putIfAbsent(
          opening.producer().id(),
          new Open(opening, state.appendedEnd(), null, Terms.recoveries(term)));
    } else if (change instanceof StateChange.End(Ending ending)) {
      return end(ending, applied);
    }
    return applied.hiding(state, applied.aborted().past(state.inPlaceFrom()));
  }

  private Applied end(Ending ending, Applied applied) {
    long producerId = ending.producer().id();
    Open open = byProducer.get(producerId);
    if (open == null || !ending.ends(open.opening)) {
      return applied;
    }
    byProducer.remove(producerId);
    Long first = open.firstOffset;
    if (first == null) {
      return applied;
    }
    PartitionState state =
        first.equals(applied.state().firstOpenOffset())
            ? applied.state().openFrom(firstOffset())
            : applied.state();
    return applied.hiding(
        state,
        ending.committed()
            ? applied.aborted()
            : applied.aborted().plus(producerId, first, state.appendedEnd(), state.stableEnd()));
  }

  private @Nullable Long firstOffset() {
    return byProducer.values().stream()
        .map(Open::firstOffset)
        .filter(Objects::nonNull)
        .min(Long::compare)
        .orElse(null);
  }

  /** The partition as it is now. Call it on the loop. */
  LogCut cut(PartitionState state) {
    return new LogCut(
        state.appendedEnd(),
        byProducer.values().stream()
            .flatMap(
                open ->
                    Stream.ofNullable(open.firstOffset)
                        .map(first -> new LogCut.Open(open.opening.producer().id(), first)))
            .toList());
  }

  /** A state in which reads see the partition as it was at a cut. */
  public static Applied asOf(LogCut cut, Applied applied) {
    PartitionState state = applied.state();
    if (cut.end() > state.appendedEnd()) {
      throw LogReader.lacking();
    }
    return applied.hiding(state.openFrom(cut.end()), applied.aborted().and(cut.open()));
  }
}
