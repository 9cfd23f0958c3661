package io.shredlog.transactions.coordinator;

/** A coordinator's answer to a producer. */
public enum Verdict {
  OK,
  /** Look for the coordinator again. The request may have been carried out. */
  NOT_COORDINATOR,
  /** Ask again, on the same connection. */
  ASK_AGAIN,
  /** Ask again: a participant has yet to open this transaction, or to end the last. */
  BUSY,
  /** A later instance has the id, or the transaction was aborted for its producer. */
  FENCED,
  /** The id has expired, or was lost. */
  UNKNOWN_ID,
  /** No transaction is open, and the last did not end that way. */
  WRONG_STATE,
  BAD_TIMEOUT,
  BAD_ID,
  /** There are as many ids, open transactions or participants as may be. */
  OVER_LIMIT
}
