package io.shredlog.partitions;

import io.shredlog.env.Refusal;
import io.shredlog.raft.GroupId;
import io.shredlog.sealing.StreamRules;
import io.shredlog.transactions.coordinator.Transactions;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;

/**
 * The partitions on this node. Only a leader that holds its lease serves clients, and only with
 * committed events. Thread-safe; futures complete on any thread.
 */
public interface Partitions {
  /** For {@link #offsetAt}: where the log ends for its readers. */
  long LATEST = -1;

  /** For {@link #offsetAt}: the first offset that can be read. */
  long EARLIEST = -2;

  /** For {@link #offsetAt}: the first event with the highest timestamp. */
  long MAX_TIMESTAMP = -3;

  /** The coordinators of transactions on this node. */
  Transactions transactions();

  /**
   * The producers that have lately written to a partition. It fails unless this node leads that, or
   * follows its leader.
   */
  CompletableFuture<List<ProducerView>> producers(PartitionId partition);

  /** Where partitions start and end, whichever node leads them. */
  LogBounds bounds();

  /** A new ordered source of appends. */
  Appender appender();

  /** Compares events read from a replica here with those that were sent to it. */
  ServedEvents servedEvents(Partition partition);

  /** Completes once {@link #servedEvents} knows of every erasure that masked an earlier read. */
  CompletableFuture<Void> learnOfErasures();

  /**
   * Succeeds once other nodes have shown that this one's clock, and so its leases, can be believed.
   * Whatever rests on a lease waits for this after its request has come.
   */
  CompletableFuture<Void> confirmAwake();

  /** The same, but sooner, and at the cost of calls that no other request shares. */
  CompletableFuture<Void> confirmAwakeAtOnce();

  /**
   * Reads the view that the consumer is routed to. If any partition is {@link Outcome#REFUSED}, all
   * are. Missing keys give no events and no error. The future never fails; cancel it to stop
   * waiting.
   */
  CompletableFuture<Fetch.Answer> fetch(Fetch fetch);

  /**
   * The first event at or after a timestamp, or one of the constants above. The future never fails.
   */
  default CompletableFuture<FoundOffset> offsetAt(PartitionId partition, long timestamp) {
    return offsetAt(partition, timestamp, false);
  }

  /** The same. With {@code pastOpen}, the log doesn't end at its first open transaction. */
  CompletableFuture<FoundOffset> offsetAt(PartitionId partition, long timestamp, boolean pastOpen);

  /**
   * The lowest offset from which a consumer may fetch. With a filter, that can be below the log's
   * start. Sarama resets a position below this without trying it.
   */
  CompletableFuture<FoundOffset> earliestFor(String consumer, PartitionId partition);

  /** The longest that an append took on this node in the last 100 to 200 ms, or 0. */
  long recentAppendNanos();

  /** As {@link Partition#rules}, for a stream of which this node need have no replica. */
  StreamRules rules(String streamId, List<String> earlier, String policy);

  /** This node's totals, for metrics. */
  Counters counters();

  /** From now on tells a timer, which must not block, each append request's nanoseconds. */
  void timeAppends(LongConsumer timer);

  /** From now on no append makes a skip that this falls short of. */
  void recordSkipsIn(SkipRecord record);

  /** This node's replica of a partition, whether or not it leads. */
  Optional<Partition> find(PartitionId partition);

  /** The same, by the partition's group. */
  Optional<Partition> find(GroupId group);

  /** The same, or a refusal unless it {@linkplain Partition#speaksForLog speaks for its log}. */
  default Partition requireLed(GroupId group) {
    return find(group).filter(Partition::speaksForLog).orElseThrow(() -> Refusal.notLeader(null));
  }

  /** Every replica on this node. */
  List<Partition> hosted();

  /** A look-up's result. What is absent or unknown is -1. */
  record FoundOffset(Outcome outcome, long offset, long timestamp) {}
}
