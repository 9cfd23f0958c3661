package io.shredlog.transactions;

/** One instance of a transactional producer. */
public record ProducerEpoch(long id, short epoch) {}
