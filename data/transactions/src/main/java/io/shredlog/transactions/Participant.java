package io.shredlog.transactions;

import io.shredlog.raft.GroupId;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A log that transactions write to: a partition, or a shard of the consumer groups. A producer has
 * at most one transaction open in it. Thread-safe. Changes need the leader, complete once they are
 * committed, and can be repeated.
 */
public interface Participant {
  /**
   * An open transaction.
   *
   * @param written whether it has events or offsets here, and so holds readers up
   */
  record Held(Opening opening, boolean written) {}

  /** This node's participants of one kind. */
  interface Directory {
    Optional<Participant> find(GroupId group);

    /** Those that this node leads. */
    List<Participant> led();

    /** The {@link RecentIds} of every replica here, led or not. */
    Stream<String> recentIds();
  }

  /** Opens a transaction, unless its producer has one open. Gives the one that is then open. */
  CompletableFuture<Opening> open(Opening opening);

  /** Ends a transaction, if it is open. */
  CompletableFuture<Void> end(Ending ending);

  /**
   * Whether a producer's open transaction has events here, none of them sent twice, and no other
   * leader has been here since that producer began. Only a partition can tell.
   */
  default CompletableFuture<Boolean> vouchesFor(ProducerEpoch producer, Duration age) {
    return CompletableFuture.completedFuture(false);
  }

  /** The transactions that are open. */
  List<Held> held();

  /** What an operator would call it, within a sentence. */
  String name();

  /** A partition's stream. */
  @Nullable String stream();
}
