package io.shredlog.partitions.append;

import io.shredlog.env.Refusal;
import io.shredlog.partitions.Appender;
import io.shredlog.partitions.Appender.RecordError;
import io.shredlog.partitions.Appender.Result;
import io.shredlog.partitions.Outcome;
import io.shredlog.partitions.PartitionId;
import io.shredlog.partitions.RefusalCause;
import io.shredlog.partitions.Unanswered;
import io.shredlog.partitions.replica.LocalPartition;
import io.shredlog.partitions.replica.Offer;
import io.shredlog.partitions.replica.Origin;
import io.shredlog.partitions.replica.Sequence;
import io.shredlog.records.BatchHeader;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One batch of a request, from arrival to answer. One thread at a time works on it. */
final class Submission {
  private static final Result UNPREPARED =
      Result.failed(Outcome.TRY_AGAIN, "The batch was not written. Try again.");

  final PartitionId id;

  /** Replaced only by {@link #sift}. */
  ByteBuffer bytes;

  final @Nullable Unanswered unanswered;

  /** Null if this node has no replica. */
  final @Nullable LocalPartition partition;

  final CompletableFuture<Result> result = new CompletableFuture<>();

  /** Until the batch has been checked it has no producer, so it can't pass for a repeat. */
  private Offer offer;

  private boolean invalid;

  /** Why it is not even to be prepared. */
  final @Nullable Result refusal;

  /** Whether its client answers a gap by numbering its batches afresh. */
  boolean renumbers;

  /** See {@link Appender.Batch}. */
  final @Nullable String transactionalId;

  /** Whether its client is Java's, which sends again only the earliest of its unsettled batches. */
  boolean fromJava;

  /** Whether its transaction knows of it. It is offered twice if it must be sealed again. */
  boolean noted;

  Offer.Resumption resumption = Offer.Resumption.NONE;

  /** See {@link Appender#load(Appender.Load, BooleanSupplier)}. */
  BooleanSupplier wanted = () -> true;

  /** Until when it may wait for its leader's lease, or for the check of the clock. */
  long heldUntilNanos;

  /** Whether other batches of its request were offered while it had to be prepared again. */
  boolean leftBehind;

  /** See {@link Offer.Ready#heeded}. */
  @Nullable String heeded;

  /** During a migration, the number in the batch of each entity type's last event. */
  Map<String, Integer> lastByType = Map.of();

  /** Whether the batch is in the partition's stored form already. */
  final boolean stored;

  Submission(Appender.Batch batch, @Nullable LocalPartition partition) {
    this(batch, partition, Sequence.NONE, false);
  }

  Submission(
      Appender.Batch batch, @Nullable LocalPartition partition, Origin origin, boolean stored) {
    this.stored = stored;
    offer = new Offer(origin, new Offer.Declined(UNPREPARED));
    id = batch.partition();
    bytes = batch.bytes();
    transactionalId = batch.transactionalId();
    unanswered = batch.unanswered();
    this.partition = partition;
    refusal = batch.refusal();
    if (refusal != null) {
      identifyIfSound();
      offer = offer.declined(refusal);
    }
  }

  Offer offer() {
    return offer;
  }

  long entryBytes() {
    return offer.content() instanceof Offer.Ready ready ? ready.entry().sizeBytes() : 0;
  }

  boolean isLoad() {
    return offer.origin() instanceof Origin.Stretch;
  }

  Sequence sequence() {
    return offer.origin() instanceof Sequence sequence ? sequence : Sequence.NONE;
  }

  /** Takes the producer from a header whose checksum holds. */
  void identify() {
    var sequence =
        new Sequence(
            BatchHeader.producerId(bytes),
            BatchHeader.producerEpoch(bytes),
            BatchHeader.baseSequence(bytes),
            BatchHeader.count(bytes));
    offer = new Offer(sequence, new Offer.Declined(UNPREPARED));
  }

  /** The same, for a batch that is refused whatever it holds. */
  void identifyIfSound() {
    if (BatchHeader.isSound(bytes)) {
      identify();
    }
  }

  void ready(Offer.Ready ready) {
    offer = new Offer(offer.origin(), ready);
  }

  /** The batch itself is at fault, so its whole request is refused. */
  void reject(Result why) {
    offer = offer.declined(why);
    invalid = true;
  }

  /** The same, if any of its events are among these. Gives whether. */
  boolean rejectAny(IntStream events, String why) {
    List<RecordError> errors =
        events.limit(mostErrors(1)).mapToObj(event -> new RecordError(event, why)).toList();
    if (!errors.isEmpty()) {
      reject(errors);
    }
    return !errors.isEmpty();
  }

  void reject(List<RecordError> errors) {
    reject(new Result(Outcome.INVALID_RECORD, -1, -1, errors.getFirst().message(), errors));
  }

  /** The same, with a refusal that names no event to a producer that hears it. */
  boolean rejectAny(IntStream events, Result why) {
    if (unanswered != null) {
      return rejectAny(events, Objects.requireNonNull(why.message()));
    }
    boolean any = events.findAny().isPresent();
    if (any) {
      reject(why);
    }
    return any;
  }

  /** How many bad events a refusal names: so many, or all if they are to be left out. */
  int mostErrors(int forAnAnswer) {
    return unanswered == null ? forAnAnswer : Integer.MAX_VALUE;
  }

  boolean waitsForSchemas() {
    return unanswered == null || unanswered.waitsForSchemas();
  }

  /** Whether it is refused for events that are to be left out. */
  boolean needsSifting() {
    return unanswered != null
        && offer.content() instanceof Offer.Declined(Result why)
        && !why.recordErrors().isEmpty();
  }

  /** Leaves those out, and gives whether there is a rest, which is then to be prepared. */
  boolean sift() {
    Result why = ((Offer.Declined) offer.content()).result();
    ByteBuffer rest = Sifting.without(bytes, why.recordErrors());
    if (rest == null) {
      reject(Result.failed(why.outcome(), Objects.requireNonNull(why.message())));
      return false;
    }
    Objects.requireNonNull(unanswered).dropped().accept(why);
    bytes = rest;
    invalid = false;
    offer = new Offer(Sequence.NONE, new Offer.Declined(UNPREPARED));
    return true;
  }

  /** The batch may be sent again. */
  void postpone(String why) {
    postpone(Result.failed(Outcome.TRY_AGAIN, why));
  }

  /** The same, since its keys have not come. */
  void lacksKeys(Refusal why) {
    postpone(Result.failed(Outcome.TRY_AGAIN, why.getMessage()).because(RefusalCause.KEYS));
  }

  void postpone(Result answer) {
    if (!invalid) {
      offer = offer.declined(answer);
    }
  }

  void finish(Result answer) {
    if (partition != null && answer.outcome() == Outcome.OK && offer.origin() instanceof Sequence) {
      for (Map.Entry<String, Integer> last : lastByType.entrySet()) {
        partition.noteLatest(last.getKey(), answer.baseOffset() + last.getValue());
      }
    }
    result.complete(answer);
  }

  boolean invalid() {
    return invalid;
  }
}
