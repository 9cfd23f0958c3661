package io.shredlog.platform;

import java.util.concurrent.locks.LockSupport;

/** A paced loop that also serves sockets, so that a message needs no other thread on its way. */
final class RaftLoop extends TurnLoop {
  private final Pace pace;
  private long turnStartNanos = System.nanoTime();

  RaftLoop(int cores) {
    super("raft");
    pace = new Pace(cores);
  }

  @Override
  int beginTurn() {
    LockSupport.parkNanos(pace.restNanos(System.nanoTime() - turnStartNanos));
    int handled = readSockets();
    turnStartNanos = System.nanoTime();
    return handled;
  }
}
