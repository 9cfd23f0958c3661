package io.shredlog.transactions.coordinator;

import io.shredlog.env.Budget;
import io.shredlog.transactions.TransactionShards;
import java.time.Duration;

/**
 * How much one shard takes on.
 *
 * @param idBytes the memory for its ids, past which it refuses new ones
 * @param mostOpen how many of its transactions may be unfinished
 */
public record TransactionLimits(long idBytes, int mostOpen, Duration idleFor) {
  static final int LONGEST_ID = 512;
  static final int MOST_PARTICIPANTS = 4096;

  /** Flink asks for this much by default. */
  static final Duration LONGEST_TIMEOUT = Duration.ofHours(1);

  /** Each shard gets an equal part of the budget of a node with that much memory. */
  public static TransactionLimits within(long nodeMemoryBytes) {
    return new TransactionLimits(
        Budget.TRANSACTIONAL_IDS.ceilingBytes(nodeMemoryBytes) / TransactionShards.COUNT,
        2000,
        Duration.ofDays(7));
  }
}
