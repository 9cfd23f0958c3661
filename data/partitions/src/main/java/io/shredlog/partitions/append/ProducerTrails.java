package io.shredlog.partitions.append;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.shredlog.env.Clock;
import io.shredlog.partitions.Appender.Result;
import io.shredlog.partitions.Outcome;
import io.shredlog.partitions.PartitionId;
import io.shredlog.partitions.replica.Offer;
import io.shredlog.partitions.replica.Sequence;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * What one connection has told each idempotent producer of its batches. Clients read every answer
 * as news of the batches before it: a success acknowledges them, and a final error renumbers them.
 * So neither may be given while one of those is in doubt. Thread-safe.
 */
final class ProducerTrails {
  /** More than the partitions that a node can hold. */
  private static final int MOST = 8192;

  private static final Offer.Sender UNNUMBERED =
      new Offer.Sender(true, false, false, Offer.Resumption.NONE);

  record Producer(PartitionId partition, long id) {
    static Producer of(Submission batch) {
      return new Producer(batch.id, batch.sequence().producerId());
    }
  }

  /**
   * A sequence that was left unacknowledged.
   *
   * @param streamId null if this node had no replica
   */
  private record Hole(int sequence, @Nullable String streamId, long atNanos) {}

  /**
   * Batches with consecutive sequences, all acknowledged. The offsets are those of their starts.
   */
  private record Run(Sequence last, long firstOffset, long lastOffset) {
    static Run after(@Nullable Run before, Sequence sequence, long offset) {
      long first = before != null && before.leadsTo(sequence) ? before.firstOffset : offset;
      return new Run(sequence, first, offset);
    }

    private boolean leadsTo(Sequence next) {
      return last.epoch() == next.epoch()
          && Sequence.distance(last.first(), next.first()) == last.count();
    }
  }

  private static final class Trail {
    Sequence last;
    int unanswered;

    /** Whether the last batch, and all before it that the client still holds, were acknowledged. */
    CompletableFuture<Boolean> acknowledged = completedFuture(true);

    /** The earliest. */
    @Nullable Hole hole;

    /** The latest, which may be of an earlier epoch. */
    @Nullable Run run;

    Trail(Sequence first, @Nullable Trail ofEarlierEpoch) {
      last = first;
      run = ofEarlierEpoch == null ? null : ofEarlierEpoch.run;
    }
  }

  private final LinkedHashMap<Producer, Trail> trails = new LinkedHashMap<>();
  private final Clock clock;
  private final long holeLastsNanos;

  /** An older hole may have been filled through another node, by a producer now forgotten. */
  ProducerTrails(Clock clock, Duration holeLasts) {
    this.clock = clock;
    holeLastsNanos = holeLasts.toNanos();
  }

  /**
   * A client that can renumber never begins in mid-sequence: its earlier batch may be on another
   * connection, and starting afresh costs it one retry.
   */
  synchronized Offer.Sender senderOf(Submission batch) {
    Sequence sequence = batch.sequence();
    if (!sequence.idempotent()) {
      return UNNUMBERED;
    }
    Trail trail = trailOf(batch);
    boolean open = trail != null && trail.unanswered > 0;
    boolean renumbers = batch.renumbers && !sequence.mayBeReused();
    Hole hole = trail == null ? null : holeOf(trail);
    boolean pastHole = hole != null && Sequence.distance(hole.sequence(), sequence.first()) > 0;
    boolean anywhere = !renumbers && !open && !pastHole;
    boolean retry = hole != null && hole.sequence() == sequence.first();
    return new Offer.Sender(anywhere, renumbers && !open, anywhere && retry, batch.resumption);
  }

  /**
   * Whether this connection has acknowledged the producer's batch at an offset. A client that gives
   * up waiting for an answer closes its connection, so one that goes on here has had that answer.
   */
  synchronized boolean hasAcknowledged(Producer producer, long offset) {
    Trail trail = trails.get(producer);
    Run run = trail == null ? null : trail.run;
    return run != null && run.firstOffset() <= offset && offset <= run.lastOffset();
  }

  /**
   * Notes a batch that has been offered.
   *
   * @param known whether the partition may hold earlier batches of its producer
   * @return whether the client will know that all of those are stored, before it hears of this one
   */
  synchronized CompletableFuture<Boolean> add(
      Submission batch, CompletableFuture<Result> answer, boolean known) {
    Sequence sequence = batch.sequence();
    if (!sequence.idempotent()) {
      return completedFuture(true);
    }
    Trail before = trailOf(batch);
    CompletableFuture<Boolean> earlier = earlierAcknowledged(before, sequence, known);
    Trail trail = before == null ? new Trail(sequence, trails.get(Producer.of(batch))) : before;
    String streamId = batch.partition == null ? null : batch.partition.streamId();
    trail.last = sequence;
    trail.unanswered++;
    trail.acknowledged =
        answer
            .thenApply(result -> answered(trail, sequence, streamId, result))
            .thenCombine(earlier, Boolean::logicalAnd);
    trails.putLast(Producer.of(batch), trail);
    if (trails.size() > MOST) {
      trails.pollFirstEntry();
    }
    return earlier;
  }

  private static CompletableFuture<Boolean> earlierAcknowledged(
      @Nullable Trail trail, Sequence sequence, boolean known) {
    if (sequence.mayBeReused()) {
      // Such a client has one request in flight, and renumbers nothing.
      return completedFuture(true);
    }
    if (trail == null) {
      // The batch before it may lie with a silent leader.
      return completedFuture(sequence.first() == 0 || !known);
    }
    int step = Sequence.distance(trail.last.first(), sequence.first());
    if (step <= 0) {
      // A client begins its retries with its earliest unsettled batch.
      return completedFuture(true);
    }
    return step == trail.last.count() ? trail.acknowledged : completedFuture(false);
  }

  /**
   * A client that hears of its stream's deletion gives its batches up, and goes on past their
   * sequences. So a hole in another stream holds back only the first batch after it.
   */
  private synchronized boolean answered(
      Trail trail, Sequence sequence, @Nullable String streamId, Result result) {
    trail.unanswered--;
    boolean stored = result.outcome() == Outcome.OK;
    if (stored) {
      trail.run = Run.after(trail.run, sequence, result.baseOffset());
    }
    Hole hole = holeOf(trail);
    int past = hole == null ? -1 : Sequence.distance(hole.sequence(), sequence.first());
    boolean elsewhere = hole != null && streamId != null && !streamId.equals(hole.streamId());
    if (stored && past >= 0) {
      trail.hole = null;
    } else if (!stored && (past <= 0 || elsewhere)) {
      trail.hole = new Hole(sequence.first(), streamId, clock.nanos());
    }
    return stored;
  }

  private @Nullable Trail trailOf(Submission batch) {
    Sequence sequence = batch.sequence();
    Trail trail = trails.get(Producer.of(batch));
    return trail != null && trail.last.epoch() == sequence.epoch() ? trail : null;
  }

  private @Nullable Hole holeOf(Trail trail) {
    Hole hole = trail.hole;
    return hole != null && clock.nanos() - hole.atNanos() < holeLastsNanos ? hole : null;
  }
}
