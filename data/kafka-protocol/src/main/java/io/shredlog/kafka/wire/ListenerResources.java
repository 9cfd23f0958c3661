package io.shredlog.kafka.wire;

import io.shredlog.env.Budget;

/** What all of a node's connections share, with a part of each for every principal. */
record ListenerResources(
    Limits limits, ConnectionCounts connectionCounts, RequestMemory requests, ReplyMemory replies) {
  ListenerResources(Limits limits) {
    this(
        limits,
        new ConnectionCounts(limits.connectionsEach()),
        new RequestMemory(limits.rooms()),
        new ReplyMemory(limits.rooms().apply(Budget.UNREAD_REPLIES)));
  }
}
