package io.shredlog.raft;

import java.util.List;

/**
 * What a leader has told someone outside its group before it proposed anything. A replica that
 * never heard from it can learn from this which of its own entries were replaced.
 *
 * @param lastCommand the index of the last command that it inherited
 * @param committed an index that it had committed itself
 */
public record Succession(long term, long lastCommand, long committed) {
  /**
   * The last index at which a log may have a command that no later leader replaced.
   *
   * @param lastTerm the term of the log's last entry
   * @param knownCommitted how far the log is known to be committed
   */
  public static long lastStanding(List<Succession> all, long lastTerm, long knownCommitted) {
    // Terms are used again after a restore. A log that was committed as far without that leader is
    // of another history.
    return all.stream()
        .filter(later -> later.term > lastTerm && later.committed > knownCommitted)
        .mapToLong(later -> Math.max(later.lastCommand, knownCommitted))
        .min()
        .orElse(Long.MAX_VALUE);
  }
}
