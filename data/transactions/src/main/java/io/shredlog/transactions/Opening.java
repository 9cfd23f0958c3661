package io.shredlog.transactions;

/**
 * Lets a transaction write to a participant.
 *
 * @param id the transactional id
 * @param aborts how many transactions the producer has aborted in this epoch. After each, requests
 *     that it gave up may still arrive.
 */
public record Opening(String id, TransactionNumber number, ProducerEpoch producer, int aborts) {
  /** This transaction's end. */
  public Ending ending(boolean committed) {
    return new Ending(number, producer, committed);
  }
}
