package io.shredlog.partitions.replica;

import io.shredlog.env.Futures;
import io.shredlog.partitions.replica.TermNotes.Note;
import io.shredlog.raft.GroupId;
import io.shredlog.raft.Succession;
import io.shredlog.raft.core.Terms;
import io.shredlog.segmentlog.SegmentLog;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One replica's use of {@link TermNotes}.
 *
 * <p>Invariant: no producer's event takes an offset at which an earlier leader may have logged
 * another, until the keepers have a note that tells that leader so. Loads and other commands need
 * none, since they put no other event at an offset. Thread-safe.
 */
final class Successions {
  /** Within the time that a recovery waits for its survivor, and most clients for an answer. */
  private static final Duration PATIENCE = Duration.ofSeconds(2);

  private final Replicas host;
  private final GroupId group;
  private final SegmentLog log;

  /** The note that this replica's last leadership has yet to leave. */
  private volatile @Nullable Note owed;

  private CompletableFuture<Void> leaving = Futures.done();

  Successions(Replicas host, GroupId group, SegmentLog log) {
    this.host = host;
    this.group = group;
    this.log = log;
  }

  /** A leadership begins, and has proposed nothing yet. Call it on the replica's loop. */
  synchronized void leading(long term, boolean handedOver, Applied applied) {
    long startIndex = log.lastIndex();
    long termBefore = log.term(startIndex - 1);
    // A recovery skips every offset that was used before it.
    boolean first = startIndex == 1 || Terms.recoveries(termBefore) != Terms.recoveries(term);
    // One that took appends had seen to the leaders before it.
    boolean seenTo = handedOver && applied.appendTerm() == termBefore;
    owed =
        first || seenTo ? null : new Note(group, term, startIndex, applied.state().appendedEnd());
    leaving = Futures.done();
  }

  /** Whether producers' events must wait for the note. */
  boolean isOwed() {
    return owed != null;
  }

  /** Completes once no note is owed, or the keepers have had time enough. It never fails. */
  synchronized CompletableFuture<?> settle() {
    Note note = owed;
    if (note == null) {
      return Futures.done();
    }
    if (leaving.isDone()) {
      leaving = host.termNotes.leave(note).thenRun(() -> left(note));
    }
    return patiently(leaving, "").exceptionally(_ -> null);
  }

  private synchronized void left(Note note) {
    if (note.equals(owed)) {
      owed = null;
    }
  }

  /** What the leaders' notes mean for this replica's log. */
  CompletableFuture<List<Succession>> all() {
    return patiently(
            host.termNotes.of(group),
            "The keepers must say whether a later leader replaced any of this replica's events. See `shredlog keeper status`, and try again.")
        .thenApplyAsync(
            notes -> notes.stream().map(this::inThisLog).toList(),
            host.node.env().threads().disk());
  }

  /**
   * The cut is at the first event that the leader did not inherit. What comes before that may have
   * been committed, and what follows can't have been.
   */
  private Succession inThisLog(Note note) {
    long lastTerm = log.term(log.lastIndex());
    boolean rival =
        note.term() > lastTerm && Terms.recoveries(note.term()) == Terms.recoveries(lastTerm);
    long lastCommand =
        rival
            ? new LogReader(log, host.keys::hasherForReads).lastIndexBefore(note.endOffset())
            : Long.MAX_VALUE;
    return new Succession(note.term(), lastCommand, note.startIndex());
  }

  private <T> CompletableFuture<T> patiently(CompletableFuture<T> answer, String otherwise) {
    return host.node.env().threads().sharedLoop().within(PATIENCE, answer, otherwise);
  }
}
