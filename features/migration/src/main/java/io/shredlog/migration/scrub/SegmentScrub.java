package io.shredlog.migration.scrub;

import io.shredlog.cluster.NodeContext;
import io.shredlog.env.Disk;
import io.shredlog.env.Futures;
import io.shredlog.env.Refusal;
import io.shredlog.env.Workers;
import io.shredlog.keyshards.Keys;
import io.shredlog.migration.history.FolderGate;
import io.shredlog.migration.history.History;
import io.shredlog.partitions.BatchScrubber;
import io.shredlog.partitions.Partition;
import io.shredlog.partitions.ScrubStamp;
import io.shredlog.partitions.StoredBatch;
import io.shredlog.partitions.quarantine.Quarantines;
import io.shredlog.raft.GroupId;
import io.shredlog.sealing.KeyBatch;
import io.shredlog.sealing.StreamRules;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * Makes one plaintext file of a replica's log clean of everyone erased up to a ledger position. It
 * is rewritten only if its filter may name one of them or, with no filter, if reading finds a
 * value.
 */
final class SegmentScrub {
  /** How a scrub of a file ended. */
  enum Result {
    /** It has nothing of those people, and its stamp has yet to say so. */
    NEEDS_STAMP,
    REWRITTEN,
    /** It has findings, so it is not clean, though all else in it has been scrubbed. */
    UNATTRIBUTED
  }

  /** A file cannot be called clean while nobody knows whose one of its events is. */
  private static final class UnattributedException extends RuntimeException {}

  private final Quarantines quarantines;
  private final Partition partition;
  private final GroupId group;
  private final int policyVersion;
  private final StreamRules rules;
  private final Partition.Segment segment;
  private final ScrubStamp stamp;
  private final long position;
  private final boolean enrolling;
  private final BooleanSupplier yielding;
  private final Keys keys;
  private final Disk disk;
  private final FolderGate gate;
  private final Workers bulk;

  SegmentScrub(
      NodeContext node,
      Keys keys,
      ScrubPass.Dirty file,
      ScrubStamp stamp,
      boolean enrolling,
      BooleanSupplier yielding) {
    this.keys = keys;
    this.disk = node.env().disk();
    this.bulk = node.env().threads().bulk();
    this.quarantines = new Quarantines(node, keys);
    this.partition = file.partition();
    this.gate = ((History) partition.history()).rangeFiles().gate();
    this.group = partition.replica().id();
    this.policyVersion = file.policy().version();
    this.rules = partition.rules(file.policy());
    this.segment = file.segment();
    this.stamp = stamp;
    this.position = stamp.position();
    this.enrolling = enrolling;
    this.yielding = yielding;
  }

  /** Blocks on the disk. */
  CompletableFuture<Result> run() {
    requireWanted();
    PeopleFilter known =
        PeopleFilter.read(disk, group, segment, policyVersion, rules.release()).orElse(null);
    if (known != null
        && !known.mayNameErased(
            keys, segment.stamp().cleanThrough(stamp.policyVersion()), position)) {
      return declareIf(known.namesNobody()).thenApply(_ -> Result.NEEDS_STAMP);
    }
    return partition
        .largeEvents()
        .run(bulk, limit -> known == null ? inspect(limit) : rewrite(new Reading(limit)));
  }

  /** Reading stops at the first batch that would change. */
  private CompletableFuture<Result> inspect(int largestEventBytes) {
    var reading = new Reading(largestEventBytes);
    return partition
        .files()
        .readWhile(
            segment,
            largestEventBytes,
            page ->
                reading
                    .scrub(page)
                    .thenApply(result -> result.equals(page) && !reading.metUnattributed()))
        .thenComposeAsync(
            clean -> {
              if (!clean) {
                return rewrite(new Reading(largestEventBytes));
              }
              save(reading.filter, segment);
              return CompletableFuture.completedFuture(Result.NEEDS_STAMP);
            },
            bulk);
  }

  private CompletableFuture<Result> rewrite(Reading reading) {
    return partition
        .files()
        .rewrite(segment, stamp, reading.largestEventBytes, reading::scrubAttributed)
        .thenApplyAsync(
            _ -> {
              partition.files().segmentsBelow(partition.state().boundary(1)).stream()
                  .filter(this::isRewritten)
                  .forEach(file -> save(reading.filter, file));
              return Result.REWRITTEN;
            },
            bulk)
        .exceptionallyCompose(
            error ->
                Futures.cause(error) instanceof UnattributedException
                    ? partition
                        .files()
                        .rewrite(
                            segment, segment.stamp(), reading.largestEventBytes, reading::scrub)
                        .thenApply(_ -> Result.UNATTRIBUTED)
                    : CompletableFuture.failedFuture(error));
  }

  /**
   * A repair may have replaced the file again, but only with the same events, at least as clean.
   */
  private boolean isRewritten(Partition.Segment file) {
    return file.firstIndex() == segment.firstIndex()
        && file.endOffset() == segment.endOffset()
        && file.stamp().covers(stamp);
  }

  private void save(PeopleFilter filter, Partition.Segment file) {
    gate.runIfOpen(() -> filter.write(disk, group, file, policyVersion, rules.release()));
  }

  private void requireWanted() {
    if (yielding.getAsBoolean()) {
      throw Refusal.unavailable("The scrub gives way.");
    }
  }

  /** No scrub reaches an event that names nobody, so something else must hold erasures for it. */
  private CompletableFuture<?> declareIf(boolean namesNobody) {
    return namesNobody
        ? quarantines.declareStored(partition.streamId(), rules.quarantineKey())
        : Futures.done();
  }

  /** One reading of the file, which makes its filter from the very ids that are looked up. */
  private final class Reading {
    final PeopleFilter filter = new PeopleFilter(segment);
    private final StreamRules noting = filter.noting(rules, position);
    final int largestEventBytes;
    private final Enrolment enrolment = new Enrolment();
    private final BatchScrubber scrubber;

    Reading(int largestEventBytes) {
      this.largestEventBytes = largestEventBytes;
      scrubber = new BatchScrubber(keys, largestEventBytes, this::met).through(position);
    }

    private void met(KeyBatch people) {
      filter.add(people, position);
      if (enrolling) {
        enrolment.add(people);
      }
    }

    boolean metUnattributed() {
      return scrubber.metUnattributed();
    }

    CompletableFuture<List<StoredBatch>> scrub(List<StoredBatch> page) {
      requireWanted();
      List<StoredBatch> result =
          page.stream()
              .map(
                  batch ->
                      BatchScrubber.afterEarlierScrubs(partition, keys, batch, largestEventBytes))
              .map(batch -> scrubber.scrub(noting, batch, partition.state().startOffset()))
              .toList();
      if (scrubber.metNobodysEvent()) {
        filter.noteNobodysEvent();
      }
      return declareIf(filter.namesNobody())
          .thenCompose(_ -> enrolment.makeKeys(keys))
          .thenApply(_ -> result);
    }

    CompletableFuture<List<StoredBatch>> scrubAttributed(List<StoredBatch> page) {
      return scrub(page)
          .thenApply(
              result -> {
                if (metUnattributed()) {
                  throw new UnattributedException();
                }
                return result;
              });
    }
  }
}
