package io.shredlog.partitions.replica;

import io.shredlog.cluster.StreamInfo;
import io.shredlog.partitions.Appender;
import io.shredlog.partitions.PartitionHistory;
import io.shredlog.partitions.PartitionState;
import io.shredlog.segmentlog.Layout;
import io.shredlog.segmentlog.Span;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/**
 * Decides how much of a partition has outlived its stream's retention. It drops whole files. One
 * with an event that has no timestamp, or one far in the future, goes by how long it has been here
 * instead.
 */
final class Retention {
  private final OffsetAge age = new OffsetAge();
  private final UndatedEvents undated;

  Retention(UndatedEvents undated) {
    this.undated = undated;
  }

  /** No trim goes past the last entry that is settled, or this offset. */
  record Reach(long index, long offset) {}

  /** The trim that is due, if any. */
  Optional<StateChange.Trim> due(
      StreamInfo stream,
      Applied applied,
      Reach reach,
      List<Span> files,
      PartitionHistory history,
      long epochMillis,
      long nanos) {
    PartitionState state = applied.state();
    undated.noteRefused(stream.retentionMillis() > 0);
    if (stream.retentionMillis() <= 0) {
      return stream.retentionBytes() == 0 && !applied.trimOwed()
          ? Optional.empty()
          : due(stream, applied, reach, files, history, Expiry.NEVER);
    }
    long cutoff = epochMillis - stream.retentionMillis();
    long future = epochMillis + Appender.FURTHEST_AHEAD.toMillis();
    Duration period = Duration.ofMillis(stream.retentionMillis());
    long aged = age.olderThan(period, nanos, state.appendedEnd());
    return due(
            stream,
            applied,
            reach,
            files,
            history,
            new Expiry(cutoff, future, aged, Long.MAX_VALUE))
        .map(wanted -> undated.datedThrough(Math.max(aged, state.expiredOffset()), wanted.offset()))
        .flatMap(
            dated ->
                due(
                    stream,
                    applied,
                    reach,
                    files,
                    history,
                    new Expiry(cutoff, future, aged, dated)));
  }

  /**
   * What has expired by time.
   *
   * @param cutoff earlier timestamps are too old
   * @param future later ones are not believed
   * @param aged the events before this offset have been here for the period
   * @param limit nothing from this offset on has expired
   */
  private record Expiry(long cutoff, long future, long aged, long limit) {
    static final Expiry NEVER = new Expiry(Layout.NONE, Long.MAX_VALUE, 0, Long.MAX_VALUE);
  }

  private static Optional<StateChange.Trim> due(
      StreamInfo stream,
      Applied applied,
      Reach reach,
      List<Span> files,
      PartitionHistory history,
      Expiry expiry) {
    PartitionState state = applied.state();
    long limit = stream.retentionBytes() > 0 ? stream.retentionBytes() : Long.MAX_VALUE;
    long boundary = state.boundary(state.generation());
    long offset = state.expiredOffset();
    if (offset < boundary && expiry.cutoff != Layout.NONE) {
      long unexpired = history.offsetNear(state.generation(), expiry.cutoff);
      boolean misdated = unexpired == history.offsetNear(state.generation(), expiry.future);
      long expired = misdated && expiry.aged >= boundary ? boundary : unexpired;
      offset =
          Math.clamp(Math.min(expired, Math.min(expiry.limit, reach.offset)), offset, boundary);
    }
    long index = applied.keepFrom();
    long bytes =
        files.stream().mapToLong(Span::bytes).sum()
            - applied.copies().mapToLong(KeptEvents::bytes).sum();
    for (Span file : files) {
      bytes -= file.bytes() - keptBytes(applied, file);
      boolean misdated =
          file.maxTime() > expiry.future || (file.maxTime() < 0 && file.endOffset() > offset);
      boolean old = misdated ? file.endOffset() <= expiry.aged : file.maxTime() < expiry.cutoff;
      boolean expired = offset >= boundary && old && file.endOffset() <= expiry.limit;
      if (file.lastIndex() > reach.index
          || file.endOffset() > reach.offset
          || !(expired || bytes >= limit)) {
        break;
      }
      offset = Math.max(offset, file.endOffset());
      index = file.lastIndex() + 1;
    }
    return offset > state.expiredOffset() || applied.trimOwed()
        ? Optional.of(new StateChange.Trim(offset, index, offset == state.appendedEnd()))
        : Optional.empty();
  }

  /** The trim that drops the events below a committed offset, and the files that have no others. */
  static StateChange.Trim upTo(long offset, Applied applied, long settledIndex, List<Span> files) {
    long index =
        files.stream()
            .takeWhile(file -> file.lastIndex() <= settledIndex && file.endOffset() <= offset)
            .mapToLong(file -> file.lastIndex() + 1)
            .reduce(applied.keepFrom(), Math::max);
    return new StateChange.Trim(offset, index, offset == applied.state().appendedEnd());
  }

  /** Held events don't count toward a limit of size, or they would push live ones out. */
  private static long keptBytes(Applied applied, Span file) {
    return applied
        .copies()
        .filter(kept -> kept.index() >= file.firstIndex() && kept.index() <= file.lastIndex())
        .mapToLong(KeptEvents::bytes)
        .sum();
  }
}
