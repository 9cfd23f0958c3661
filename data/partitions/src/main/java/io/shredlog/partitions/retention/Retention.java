package io.shredlog.partitions.retention;

import io.shredlog.cluster.StreamInfo;
import io.shredlog.partitions.Appender;
import io.shredlog.partitions.PartitionHistory;
import io.shredlog.partitions.PartitionState;
import io.shredlog.partitions.replica.Applied;
import io.shredlog.partitions.replica.KeptEvents;
import io.shredlog.partitions.replica.StateChange;
import io.shredlog.segmentlog.Layout;
import io.shredlog.segmentlog.Span;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;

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

  /**
   * No trim goes past the last entry that is settled, or this offset.
   *
   * @param restoredEnd events below it came from a backup, which doesn't say which were history
   */
  record Reach(long index, long offset, long restoredEnd) {}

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
    undated.noteRefused(stream.keptMillis() > 0);
    if (stream.keptMillis() <= 0) {
      return stream.keptBytes() == 0 && !applied.trimOwed()
          ? Optional.empty()
          : due(stream, applied, reach, files, history, Expiry.NEVER);
    }
    long cutoff = epochMillis - stream.keptMillis();
    long future = epochMillis + Appender.FURTHEST_AHEAD.toMillis();
    Duration period = Duration.ofMillis(stream.keptMillis());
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

    /** Whether events that end at an offset, with that highest timestamp, have all expired. */
    boolean covers(long endOffset, long maxTime, boolean misdated) {
      return (misdated ? endOffset <= aged : maxTime < cutoff) && endOffset <= limit;
    }
  }

  private static Optional<StateChange.Trim> due(
      StreamInfo stream,
      Applied applied,
      Reach reach,
      List<Span> files,
      PartitionHistory history,
      Expiry expiry) {
    PartitionState state = applied.state();
    long limit = stream.keptBytes() > 0 ? stream.keptBytes() : Long.MAX_VALUE;
    long boundary = state.boundary(state.generation());
    long offset = state.expiredOffset();
    // Held events don't count toward a limit of size, or they would push live ones out.
    long[] appended = applied.appendedBytes(files);
    long base = state.expiredOffset();
    for (int n = 0;
        n < appended.length && base < Math.max(state.movedOffset(), reach.restoredEnd);
        n++) {
      // Nor does a file that may still have what compaction has dropped.
      appended[n] = 0;
      base = Math.max(base, files.get(n).endOffset());
    }
    // Nor does a migration's history, which sealing alone may have made larger than the limit.
    ToLongFunction<KeptEvents> counted =
        copy -> copy.from() < Math.max(boundary, reach.restoredEnd) ? 0 : copy.unheldBytes();
    long bytes =
        LongStream.of(appended).sum() + applied.survivors().stream().mapToLong(counted).sum();
    for (KeptEvents copy : applied.survivors()) {
      bytes -= counted.applyAsLong(copy);
      boolean misdated = copy.maxTimestamp() > expiry.future || copy.maxTimestamp() < 0;
      if (copy.to() > reach.offset
          || !(expiry.covers(copy.to(), copy.maxTimestamp(), misdated) || bytes >= limit)) {
        return offset > state.expiredOffset() || applied.trimOwed()
            ? Optional.of(upTo(offset, applied, reach.index, files))
            : Optional.empty();
      }
      offset = copy.to();
    }
    if (Math.max(offset, state.movedOffset()) < boundary && expiry.cutoff != Layout.NONE) {
      long unexpired = history.offsetNear(state.generation(), expiry.cutoff);
      boolean misdated = unexpired == history.offsetNear(state.generation(), expiry.future);
      long expired = misdated && expiry.aged >= boundary ? boundary : unexpired;
      offset =
          Math.clamp(Math.min(expired, Math.min(expiry.limit, reach.offset)), offset, boundary);
    }
    long index = applied.keepFrom();
    for (int n = 0; n < appended.length; n++) {
      Span file = files.get(n);
      bytes -= appended[n];
      long passed = Math.max(offset, state.movedOffset());
      boolean misdated =
          file.maxTime() > expiry.future || (file.maxTime() < 0 && file.endOffset() > passed);
      boolean expired =
          passed >= boundary && expiry.covers(file.endOffset(), file.maxTime(), misdated);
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
            .takeWhile(
                file ->
                    file.lastIndex() <= settledIndex
                        && file.endOffset() <= Math.max(offset, applied.state().movedOffset()))
            .mapToLong(file -> file.lastIndex() + 1)
            .reduce(applied.keepFrom(), Math::max);
    return new StateChange.Trim(offset, index, offset == applied.state().appendedEnd());
  }
}
