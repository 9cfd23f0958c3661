package io.shredlog.partitions;

/** How one partition's part of a request ended. */
public enum Outcome {
  OK(0),
  /** Not written now, but its events may be stored already. No client sends it again. */
  PERHAPS_STORED(-1),
  /** The offset is below the log's start. Never used for a copy that lags. */
  OFFSET_OUT_OF_RANGE(1),
  /** The batch fails its checksum or cannot be decoded. */
  CORRUPT_BATCH(2),
  /** This node knows of no such partition. Nothing was written. */
  UNKNOWN_PARTITION(3),
  /** This node does not lead the partition. Nothing was written. */
  NOT_LEADER(6),
  /** The batch may or may not have been written. */
  TIMED_OUT(7),
  TOO_LARGE(10),
  /** Not written, try again: the registry is unreachable, or an earlier batch was refused. */
  TRY_AGAIN(19),
  /** The consumer may not read this stream. */
  REFUSED(29),
  /** An event is stamped too far in the future for a stream that keeps events for a time. */
  INVALID_TIMESTAMP(32),
  OUT_OF_ORDER(45),
  OLD_PRODUCER_EPOCH(47),
  /** The disk is nearly full. Nothing was written. */
  DISK_FULL(56),
  /** Not written. A transactional producer aborts, and asks for a new epoch. */
  NEW_EPOCH_NEEDED(59),
  /** The offset cannot be looked up yet. */
  OFFSET_NOT_AVAILABLE(78),
  /** The batch breaks the policy, or uses a feature that is not offered. */
  INVALID_RECORD(87);

  private final short kafkaCode;

  Outcome(int kafkaCode) {
    this.kafkaCode = (short) kafkaCode;
  }

  /** Whether a producer gives its batch up for this. */
  public boolean isFinal() {
    return this == TOO_LARGE
        || this == INVALID_TIMESTAMP
        || this == INVALID_RECORD
        || this == PERHAPS_STORED;
  }

  /** The Kafka error code that stock clients handle safely in this case. */
  public short kafkaCode() {
    return kafkaCode;
  }
}
