package io.shredlog.partitions.compaction;

import io.shredlog.cluster.Cleanup;
import io.shredlog.partitions.PartitionState;
import io.shredlog.partitions.replica.Applied;
import io.shredlog.partitions.replica.KeptEvents;
import io.shredlog.segmentlog.Span;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Decides when a partition is due a pass of compaction, and how far that goes. */
final class CompactionSchedule {
  private final long fileBytes;
  private final LongSupplier ledMillis;

  CompactionSchedule(long fileBytes, LongSupplier ledMillis) {
    this.ledMillis = ledMillis;
    this.fileBytes = fileBytes;
  }

  /**
   * The goal of the pass that is due, if one is.
   *
   * @param limit the first offset that is too young
   * @param ageMillis see {@link DirtAge}
   */
  OptionalLong due(
      Cleanup cleanup,
      boolean isLimitedInSize,
      Applied applied,
      List<Span> files,
      long historyBytes,
      long limit,
      long ageMillis) {
    PartitionState state = applied.state();
    CompactionState compaction = applied.compaction();
    long clean = DirtAge.firstDirty(applied);
    long boundary = state.boundary(state.generation());
    long age = limit > clean ? ageMillis : -1;
    if (age >= cleanup.mostLagMillis()) {
      return OptionalLong.of(limit);
    }
    // If what is held put a pass off, old versions would fill the limit and push rows out.
    long cleanBytes =
        isLimitedInSize
            ? applied.survivors().stream().mapToLong(KeptEvents::unheldBytes).sum()
            : applied.kept().stream().mapToLong(KeptEvents::bytes).sum();
    long dirtyBytes = 0;
    long goal = clean;
    if (boundary <= clean) {
      cleanBytes += historyBytes;
    } else if (boundary <= limit) {
      dirtyBytes += historyBytes;
      goal = boundary;
    }
    boolean closesAll = age >= cleanup.fileMillis();
    long[] bytes = applied.appendedBytes(files);
    for (int n = 0; n < bytes.length - (closesAll ? 0 : 1) && goal < limit; n++) {
      long end = files.get(n).endOffset();
      if (end > goal && (end <= limit || closesAll)) {
        dirtyBytes += bytes[n];
        goal = Math.min(end, limit);
      }
    }
    // Each pass closes a file, which must not by itself bring on the next.
    boolean enough = closesAll || dirtyBytes >= fileBytes / 2;
    boolean dirty =
        goal > clean && enough && dirtyBytes >= cleanup.dirtyRatio() * (dirtyBytes + cleanBytes);
    boolean spent =
        compaction.hasTombstoneCoveredBy(ledMillis.getAsLong() - cleanup.tombstoneMillis());
    return dirty || spent ? OptionalLong.of(goal) : OptionalLong.empty();
  }

  /**
   * Whether the covered records that a raised least lag has kept are due a pass. One serves them
   * all, unless the greatest lag comes first.
   */
  static boolean haveComeOfAge(Sieve.@Nullable Young young, Cleanup cleanup, long nowMillis) {
    return young != null
        && (young.latestMillis() < nowMillis - cleanup.leastLagMillis()
            || young.earliestMillis()
                < nowMillis - Math.max(cleanup.leastLagMillis(), cleanup.mostLagMillis()));
  }
}
