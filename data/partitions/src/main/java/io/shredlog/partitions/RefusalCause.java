package io.shredlog.partitions;

/** Why a batch was not acknowledged, as a node's metrics count it. */
public enum RefusalCause {
  /** The node doesn't lead the partition, as after a handover. */
  NOT_LEADER,
  /** The replica still leads, but no majority answered its heartbeats in time. */
  LEADER_LEASE,
  /** Other nodes' clocks didn't show in time that this one has not been paused. */
  CLOCK_CHECK,
  /** The node has no lease from the keepers, or on the metadata. */
  NODE_LEASE,
  /** The keepers have yet to note where a new leader began. */
  NEW_LEADER,
  /** The key shards didn't answer. */
  KEYS,
  /** The batch was logged, and its leader then lost its majority or its lease. */
  IN_DOUBT,
  /** An earlier batch of its producer is missing or in doubt. */
  EARLIER_BATCH,
  DISK_FULL,
  /** The batch names a schema that the cluster lacks. Other batches can pass meanwhile. */
  SCHEMA,
  /** Anything else that passes, such as a stream that is catching up. */
  NOT_READY,
  /** The batch or its producer is at fault. */
  REJECTED;

  /** The cause where no more is known. */
  static RefusalCause of(Outcome outcome) {
    return switch (outcome) {
      case NOT_LEADER, UNKNOWN_PARTITION -> NOT_LEADER;
      case TIMED_OUT -> IN_DOUBT;
      case DISK_FULL -> DISK_FULL;
      case TRY_AGAIN -> NOT_READY;
      default -> REJECTED;
    };
  }
}
