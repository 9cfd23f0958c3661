package io.shredlog.transactions;

/** Tells a transaction from the others of its id. A later one has a higher number. */
public record TransactionNumber(long term, long serial) {
  /** Whether this transaction began before the other. */
  public boolean isBefore(TransactionNumber other) {
    return term != other.term ? term < other.term : serial < other.serial;
  }
}
