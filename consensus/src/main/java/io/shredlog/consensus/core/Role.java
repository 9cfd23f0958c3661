package io.shredlog.consensus.core;

/** What a replica is doing. Each term, and each ballot in it, gets a new one. */
sealed interface Role permits Follower, Ballot, Leader {}
