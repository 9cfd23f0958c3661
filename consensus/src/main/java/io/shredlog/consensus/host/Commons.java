package io.shredlog.consensus.host;

import io.shredlog.runtime.RecentTimes;

/** What all of a node's replicas share. */
record Commons(
    Transport transport,
    SharedVotes votes,
    ElectionLimit elections,
    FitnessExchange fitness,
    RecentTimes syncTimes) {}
