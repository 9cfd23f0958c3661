package io.shredlog.raft.host;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a {@link DiskCounter} stores.
 *
 * @param era 0 until the first rollback, and random after it
 * @param partitionEra the same for partitions, which any witness can end; if 0, they use the other
 * @param inDoubt the disk has started, and is neither trusted nor known to be old
 * @param trustedCount while in doubt, no count above this has been reported without the doubt
 * @param refuted while in doubt, an outsider has shown it to be old, so nobody can vouch for it
 * @param everOld it was once shown to be old, though no new era may have begun
 * @param run the run that wrote it; 0 after a clean stop, and before release 0.3.0
 * @param runsInDoubt the runs that have begun since the doubt did, or null if those are not known
 * @param generation see {@link ServingDisks}
 */
record StoredCount(
    long count,
    long era,
    long partitionEra,
    boolean inDoubt,
    long trustedCount,
    boolean refuted,
    boolean everOld,
    @JsonProperty("company") CommitPeers commitPeers,
    long run,
    @Nullable List<Start> runsInDoubt,
    long generation) {
  private static final int MOST_RUNS = 64;

  /** A run, and the count at which the one before had left this disk. */
  record Start(long run, long foundCount) {}

  /** Release 0.1.0 stored no company. */
  StoredCount {
    commitPeers = Objects.requireNonNullElse(commitPeers, CommitPeers.NONE);
  }

  static StoredCount first(long count, long era, long generation) {
    return new StoredCount(
        count, era, 0, false, 0, false, false, CommitPeers.NONE, 0, List.of(), generation);
  }

  long eraOfPartitions() {
    return partitionEra == 0 ? era : partitionEra;
  }

  StoredCount started(boolean doubted, long newRun) {
    long from = Math.max(0, count);
    long trusted = inDoubt ? trustedCount : from;
    return new StoredCount(
        from,
        era,
        partitionEra,
        doubted,
        trusted,
        refuted,
        everOld,
        commitPeers,
        newRun,
        runsWith(new Start(newRun, from)),
        generation);
  }

  private @Nullable List<Start> runsWith(Start newRun) {
    if (!inDoubt) {
      return List.of(newRun);
    }
    return runsInDoubt == null || runsInDoubt.size() >= MOST_RUNS
        ? null
        : Stream.concat(runsInDoubt.stream(), Stream.of(newRun)).toList();
  }

  /** Whether that count, from that run, is of a state that this disk has never been in. */
  boolean lacks(long otherRun, long otherCount) {
    if (otherRun == 0 || otherCount <= trustedCount || runsInDoubt == null) {
      return false;
    }
    int index = runsInDoubt.stream().map(Start::run).toList().indexOf(otherRun);
    return index < 0
        || (index + 1 < runsInDoubt.size() && otherCount > runsInDoubt.get(index + 1).foundCount());
  }

  StoredCount stopped() {
    return new StoredCount(
        count,
        era,
        partitionEra,
        inDoubt,
        trustedCount,
        refuted,
        everOld,
        commitPeers,
        0,
        runsInDoubt,
        generation);
  }

  StoredCount next(CommitPeers now, long leastGeneration) {
    return new StoredCount(
        count + 1,
        era,
        partitionEra,
        inDoubt,
        trustedCount,
        refuted,
        everOld,
        now,
        run,
        runsInDoubt,
        Math.max(generation, leastGeneration));
  }

  StoredCount atLeast(long least) {
    return new StoredCount(
        Math.max(count, least),
        era,
        partitionEra,
        inDoubt,
        trustedCount,
        refuted,
        everOld,
        commitPeers,
        run,
        runsInDoubt,
        generation);
  }

  StoredCount judged(long judgedEra) {
    return new StoredCount(
        count,
        judgedEra,
        partitionEra,
        false,
        0,
        false,
        everOld,
        commitPeers,
        run,
        List.of(),
        generation);
  }

  /** A witness has heard that count from a later state of the disk. */
  StoredCount shownOld(long laterCount, long newPartitionEra) {
    long accountedFor = Math.max(trustedCount, laterCount);
    return new StoredCount(
        count,
        era,
        newPartitionEra,
        inDoubt,
        accountedFor,
        inDoubt,
        true,
        commitPeers,
        run,
        runsInDoubt,
        generation);
  }
}
