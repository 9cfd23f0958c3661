package io.shredlog.transactions;

/** Tells a participant the outcome of a transaction. */
public record Ending(TransactionNumber number, ProducerEpoch producer, boolean committed) {
  /** Whether it is that transaction's. A late or repeated one ends no other. */
  public boolean ends(Opening opening) {
    return number.equals(opening.number()) && producer.equals(opening.producer());
  }
}
