package io.shredlog.consensus.host;

/** What all of a node's replicas share. */
record Commons(
    Transport transport, SharedVotes votes, ElectionLimit elections, FitnessExchange fitness) {}
