package io.shredlog.consensus.core;

import io.shredlog.runtime.Clock;
import io.shredlog.runtime.NodeId;

/** What every role of a replica works with. */
record Context(NodeId self, Clock clock, RaftLog log, Promises promises, Effects effects) {
  long now() {
    return clock.nanos();
  }
}
