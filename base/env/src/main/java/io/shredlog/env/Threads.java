package io.shredlog.env;

/** A node's threads. Logic never makes its own, and never blocks waiting for another. */
public interface Threads {
  /** The loop of every Raft group. It also carries {@link Method.Lane#APPEND}. */
  Loop raftLoop();

  /** One of the few loops that other busy state shares, handed out in turn. */
  Loop sharedLoop();

  /** The loop for light, urgent work, such as leases and metadata. */
  Loop controlLoop();

  /** Starts a loop for state whose tasks can be long. It runs behind the others. */
  default Loop ownLoop(String name) {
    return sharedLoop();
  }

  /** For computation that a client is waiting for, such as sealing an append. */
  Workers live();

  /**
   * For such computation when it is too short to be worth waking a thread. It may run within the
   * call, if that is made on a producer's own thread.
   */
  default Workers nearby() {
    return live();
  }

  /**
   * For answering consumers at the tail. It comes in bursts, which appends must not queue behind.
   */
  default Workers serving() {
    return live();
  }

  /** The loop that owns every fetch. Like {@link #serving}, it runs behind appends. */
  default Loop servingLoop() {
    return sharedLoop();
  }

  /** For background computation and its file access. Runs at a lower priority. */
  Workers bulk();

  /**
   * Holds {@link #bulk} to this many cores, which may be a fraction but not none. It changes
   * nothing where computation takes no time, as in the simulator.
   */
  default void limitBulk(double cores) {}

  /**
   * The share of this node's cores that no program has used since this was last asked, or 0 if
   * unknown.
   */
  default double idleShare() {
    return 0;
  }

  /** For calls that wait on the disk, such as a sync. */
  Workers disk();

  /** How many cores the node may use. */
  int cores();
}
