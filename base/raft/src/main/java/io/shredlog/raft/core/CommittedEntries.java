package io.shredlog.raft.core;

import io.shredlog.raft.Entry;
import io.shredlog.raft.core.Message.Append;

/**
 * The entries that a replica knows to be committed, in this run or an earlier one. Only a leader
 * that was elected by a forgetful disk can contradict them.
 */
public final class CommittedEntries {
  /** A committed entry. */
  public record Mark(long index, long term) {
    public static final Mark NONE = new Mark(0, 0);
  }

  private final RaftLog log;
  private Mark mark = Mark.NONE;

  CommittedEntries(RaftLog log) {
    this.log = log;
  }

  /** Takes up what an earlier run knew. It holds only while the log has that entry. */
  public void recall(Mark earlier) {
    mark = earlier;
  }

  /** The latest that is also synced, which a later run can recall. */
  public Mark latest() {
    long index = Math.min(log.commitIndex(), log.syncedIndex());
    if (index > mark.index() && index >= log.firstIndex() && !log.isBusy()) {
      mark = new Mark(index, log.term(index));
    }
    return mark;
  }

  long lastIndex() {
    boolean recalled = mark.index() > log.commitIndex() && log.holds(mark.index(), mark.term());
    return recalled ? mark.index() : log.commitIndex();
  }

  boolean areContradictedBy(Append append) {
    long last = lastIndex();
    // An operator's recovery is meant to overrule them.
    if (append.previousIndex() > last || Terms.recoveredBetween(log.term(last), append.term())) {
      return false;
    }
    boolean differs = differs(append.previousIndex(), append.previousTerm());
    for (Entry entry : append.entries()) {
      differs |= entry.index() <= last && differs(entry.index(), entry.term());
    }
    return differs;
  }

  private boolean differs(long index, long term) {
    long base = log.firstIndex() - 1;
    return index < base ? term > log.term(base) : term != log.term(index);
  }
}
