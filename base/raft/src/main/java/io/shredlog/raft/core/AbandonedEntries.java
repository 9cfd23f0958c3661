package io.shredlog.raft.core;

import io.shredlog.raft.core.CommittedEntries.Mark;

/**
 * The entries that a replica logged as leader, and had not committed when it stopped leading. It
 * acknowledged none of them, and a successor may have put others in their place. Release 0.3.0
 * marked them while that one could be of a release that left no succession. A recovery drops them.
 */
public final class AbandonedEntries {
  private final RaftLog log;
  private Mark first = Mark.NONE;

  AbandonedEntries(RaftLog log) {
    this.log = log;
  }

  /** Takes up what an earlier run knew. */
  public void recall(Mark earlier) {
    first = earlier;
  }

  /** The first of them, or {@link Mark#NONE} once a leader has settled them all. */
  public Mark first() {
    if (first.index() > 0 && !log.isBusy() && log.lastTerm() != first.term()) {
      first = Mark.NONE;
    }
    return first;
  }

  /** The last index to keep, given the last entry known to be committed. */
  long lastStanding(long committed) {
    long end = log.lastIndex();
    return first().index() == 0 ? end : Math.min(end, Math.max(first.index() - 1, committed));
  }
}
