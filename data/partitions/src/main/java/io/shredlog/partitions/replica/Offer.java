package io.shredlog.partitions.replica;

import io.shredlog.partitions.Appender;
import io.shredlog.partitions.PartitionState.AttachedPolicy;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A producer's batch, on its way to the leader's log. */
public record Offer(Origin origin, Content content) {
  /** What preparing the batch came to. */
  public sealed interface Content permits Ready, Declined {}

  /**
   * Ready to be written, if the partition still seals by this policy; null means plaintext.
   *
   * @param heeded what was {@linkplain ComingPolicy#expected expected} when it was prepared
   */
  public record Ready(EventsEntry entry, @Nullable AttachedPolicy sealedBy, @Nullable String heeded)
      implements Content {
    public Ready(EventsEntry entry, @Nullable AttachedPolicy sealedBy) {
      this(entry, sealedBy, null);
    }
  }

  /** Not to be written. The leader still looks, because the batch may be in its log already. */
  public record Declined(Appender.Result result) implements Content {}

  /**
   * What the connection knows of the batch's producer.
   *
   * @param mayBeginAnywhere if the partition has forgotten it, this batch is truly its next
   * @param mayRenumber it answers {@code OUT_OF_ORDER} by numbering its batches afresh, and none of
   *     them is still on its way into the log
   * @param retriesEarliest it may begin anywhere, and repeats the earliest batch that was refused,
   *     so it has settled all before that, on any connection
   */
  public record Sender(
      boolean mayBeginAnywhere,
      boolean mayRenumber,
      boolean retriesEarliest,
      Resumption resumption) {}

  /**
   * What to do at a gap, if the producer has aborted a transaction in this epoch, and has sent this
   * batch twice, so that it holds no earlier one.
   */
  public enum Resumption {
    /** It has not. */
    NONE,
    /** It is told to abort again, and to take a new epoch. */
    IN_NEW_EPOCH,
    /** The batch is written. Told to take a new epoch, Java would retry until it timed out. */
    ACROSS_GAP
  }

  /** What the leader made of an offer. */
  public sealed interface Reply permits Answered, SealAgain {}

  /**
   * The batch is in the log, or is refused.
   *
   * @param repeat whether the log had it already
   * @param knownProducer whether the leader remembered any earlier batch of its producer
   */
  public record Answered(
      CompletableFuture<Appender.Result> result, boolean repeat, boolean knownProducer)
      implements Reply {}

  /** A boundary or an amendment came first, so the batch must be prepared again. */
  public record SealAgain() implements Reply {}

  /** The same batch, not to be written. */
  public Offer declined(Appender.Result result) {
    return new Offer(origin, new Declined(result));
  }
}
