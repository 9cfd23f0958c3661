package io.shredlog.raft.core;

import io.shredlog.env.Budget;
import io.shredlog.env.NodeId;
import io.shredlog.env.NodeMemory;
import io.shredlog.env.Room;
import io.shredlog.raft.Entry;
import io.shredlog.raft.LogStore;
import io.shredlog.raft.Membership;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * A log store, with what Raft knows about it: how far it is synced and committed, and the members.
 *
 * <p>Invariant: {@code baseIndex <= commitIndex <= lastIndex}, and {@code baseIndex <=
 * snapshot.index}. The snapshot may be ahead of the log.
 *
 * <p>Truncating, resetting and saving members wait on the disk, so they run elsewhere. Meanwhile
 * the log is <em>busy</em>: it can be read, and whatever would change it waits in {@link
 * #whenIdle}.
 */
public final class RaftLog {
  /**
   * Tasks held while the log is busy. More messages are dropped, as the network might drop them.
   */
  private static final int MAX_WAITING = 1024;

  private static final int MESSAGE_OVERHEAD_BYTES = 128;

  private final LogStore store;
  private final Effects effects;
  private final Tail tail;

  /** All of a node's logs share it, for the messages that they hold while busy. */
  private final Room deferred;

  private long deferredBytes;
  private SnapshotPoint snapshot;
  private Membership membership;

  // Saved before their entries are appended, so the log need not be read to find them. Those of
  // truncated entries stay, because a crash can undo a truncation.
  private List<MembershipChange> changes;

  // Raised before the store drops entries, so that nothing asks the store for what is leaving it.
  private long baseIndex;
  private long baseTerm;

  private long commitIndex;
  private long syncedIndex;
  private long syncingIndex;
  private boolean syncing;
  private Runnable onSynced = () -> {};

  private boolean busy;
  private final ArrayDeque<Runnable> waiting = new ArrayDeque<>();

  // The log's end while the store is still dropping what follows it.
  private long ceiling = Long.MAX_VALUE;

  /**
   * Takes up a store that has just been opened, finishing any interrupted install of a snapshot.
   */
  public RaftLog(
      LogStore store,
      Effects effects,
      SnapshotPoint snapshot,
      List<MembershipChange> changes,
      NodeMemory memory) {
    tail = new Tail(memory.room(Budget.LOG_TAILS));
    deferred = memory.room(Budget.DEFERRED_MESSAGES);
    this.store = store;
    this.effects = effects;
    this.snapshot = snapshot;
    this.changes = changes;
    baseIndex = store.firstIndex() - 1;
    baseTerm = store.term(baseIndex);
    syncedIndex = store.lastIndex();
    if (!holds(snapshot.baseIndex(), snapshot.baseTerm())) {
      restartAtSnapshotBase();
      store.reset(baseIndex, baseTerm);
    }
    commitIndex = Math.min(snapshot.index(), lastIndex());
    membership = membershipAt(lastIndex());
  }

  public long firstIndex() {
    return baseIndex + 1;
  }

  public long lastIndex() {
    return ceiling == Long.MAX_VALUE ? store.lastIndex() : ceiling;
  }

  public boolean isBusy() {
    return busy;
  }

  /** Runs the task now or, in its turn, once the log is no longer busy. */
  public void whenIdle(Runnable task) {
    if (busy) {
      waiting.add(task);
    } else {
      task.run();
    }
  }

  /**
   * Keeps the log busy during some slow work, which calls back when it is done. The next step then
   * comes before all that has waited.
   */
  public void holdDuring(Consumer<Runnable> work, Runnable next) {
    requireIdle();
    busy = true;
    work.accept(
        () -> {
          busy = false;
          ceiling = Long.MAX_VALUE;
          next.run();
          while (!busy && !waiting.isEmpty()) {
            waiting.remove().run();
          }
          sync();
        });
  }

  /** Holds the handling of a message, which has these entries, until the log is idle. */
  void defer(List<Entry> entries, Runnable handling) {
    if (waiting.size() < MAX_WAITING && !deferred.isFull()) {
      waiting.add(counted(entries, handling));
    }
  }

  private Runnable counted(List<Entry> entries, Runnable handling) {
    long bytes = MESSAGE_OVERHEAD_BYTES + Tail.weight(entries);
    countDeferred(bytes);
    return () -> {
      countDeferred(-bytes);
      handling.run();
    };
  }

  private void countDeferred(long change) {
    deferredBytes += change;
    deferred.add(change);
  }

  /** Call it once the replica has taken its last step. */
  public void giveBackMemory() {
    tail.dropFrom(0);
    waiting.clear();
    countDeferred(-deferredBytes);
  }

  public long commitIndex() {
    return commitIndex;
  }

  public long syncedIndex() {
    return syncedIndex;
  }

  /** The latest members, committed or not. */
  public Membership membership() {
    return membership;
  }

  /** The latest members, and those of any change whose entry lies past the end of the log. */
  List<NodeId> knownMembers() {
    var known = new ArrayList<>(membership.all());
    changes.stream()
        .filter(change -> change.index() > lastIndex())
        .forEach(change -> known.addAll(change.membership().all()));
    return known;
  }

  public SnapshotPoint snapshot() {
    return snapshot;
  }

  SnapshotPoint pointAt(long index, long term) {
    return new SnapshotPoint(
        index, term, membershipAt(index), baseIndex, baseTerm, LastRecovery.upTo(this, index));
  }

  /** See {@link LastRecovery}. */
  public long lastRecovery() {
    return LastRecovery.upTo(this, lastIndex());
  }

  /** Whether the log has that entry, or had it before it was dropped. */
  public boolean holds(long index, long term) {
    return index < baseIndex || (index <= lastIndex() && term(index) == term);
  }

  /** Entries from memory, or none if the first must be read from the store. */
  public List<Entry> recent(long from, long to, int maxBytes) {
    return tail.slice(from, to, maxBytes);
  }

  /** A snapshot of entries that are committed and synced here is durable. */
  public void snapshotTaken(SnapshotPoint taken) {
    snapshot = taken;
  }

  /** Stops using entries before the index, as far as the snapshot allows. Gives the first kept. */
  public long forgetBefore(long index) {
    long base = Math.min(index - 1, Math.min(snapshot.index(), commitIndex));
    if (base > baseIndex) {
      baseTerm = term(base);
      baseIndex = base;
    }
    return firstIndex();
  }

  void install(SnapshotPoint fetched, Runnable installed) {
    snapshot = fetched;
    restartAtSnapshotBase();
    ceiling = baseIndex;
    commitIndex = baseIndex;
    membership = membershipAt(lastIndex());
    holdDuring(done -> effects.reset(baseIndex, baseTerm, done), installed);
  }

  long term(long index) {
    return index == baseIndex ? baseTerm : store.term(index);
  }

  public long lastTerm() {
    return term(lastIndex());
  }

  /** Whether the entry is from a recovered history that has dropped something committed here. */
  boolean isOverruledBy(long index, long term, long leaderTerm) {
    if (index > commitIndex || !Terms.recoveredBetween(term(commitIndex), leaderTerm)) {
      return false;
    }
    return index < baseIndex ? Terms.recoveredBetween(baseTerm, term) : term(index) != term;
  }

  /** The last entry up to the index whose term is no later than the one given; else the base. */
  long lastAtMost(long index, long term) {
    long low = baseIndex;
    long high = Math.min(index, lastIndex());
    while (low < high) {
      long middle = (low + high + 1) >>> 1;
      if (term(middle) <= term) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return low;
  }

  boolean membershipIsCommitted() {
    return changes.stream().noneMatch(change -> inForce(change) && change.index() > commitIndex);
  }

  void onSynced(Runnable listener) {
    onSynced = listener;
  }

  /**
   * Whether the entries can be appended now. If not, this starts to drop the entries in their way,
   * or to save their members, and the caller's retry runs once that is done.
   */
  boolean makeRoomFor(List<Entry> entries, Runnable retry) {
    long first = entries.getFirst().index();
    if (first <= lastIndex()) {
      truncateFrom(first, retry);
      return false;
    }
    List<MembershipChange> unsaved = unsavedChanges(entries);
    if (!unsaved.isEmpty()) {
      remember(unsaved, retry);
    }
    return unsaved.isEmpty();
  }

  /** The same for a leader's message, which is dropped if the node can't hold it meanwhile. */
  boolean makeRoomForSent(List<Entry> entries, List<Entry> wholeMessage, Runnable retry) {
    return (entries.getFirst().index() > lastIndex() && unsavedChanges(entries).isEmpty())
        || (!deferred.isFull() && makeRoomFor(entries, counted(wholeMessage, retry)));
  }

  /** Appends entries for which there is room. */
  void append(List<Entry> entries) {
    append(entries, false);
  }

  /** See {@link LogStore#appendAwaited}. */
  void append(List<Entry> entries, boolean awaited) {
    requireIdle();
    boolean changed = false;
    for (Entry entry : entries) {
      changed |= entry.kind() == Entry.Kind.MEMBERSHIP;
    }
    if (changed && !unsavedChanges(entries).isEmpty()) {
      throw new IllegalStateException("members must be saved before their entry is appended");
    }
    if (awaited) {
      store.appendAwaited(entries);
    } else {
      store.append(entries);
    }
    tail.add(entries);
    if (changed) {
      membership = membershipAt(lastIndex());
    }
    sync();
  }

  void truncateFrom(long index, Runnable truncated) {
    if (index <= commitIndex) {
      throw new IllegalStateException("a leader contradicts committed entry " + index);
    }
    ceiling = index - 1;
    tail.dropFrom(index);
    syncedIndex = Math.min(syncedIndex, index - 1);
    syncingIndex = Math.min(syncingIndex, index - 1);
    membership = membershipAt(lastIndex());
    holdDuring(done -> effects.truncate(index, done), truncated);
  }

  void commit(long index) {
    commitIndex = Math.max(commitIndex, index);
  }

  void release(long index) {
    tail.dropThrough(index);
  }

  private void sync() {
    if (busy || syncing || syncedIndex == lastIndex()) {
      return;
    }
    syncing = true;
    syncingIndex = lastIndex();
    effects.sync(
        () -> {
          syncing = false;
          syncedIndex = Math.max(syncedIndex, syncingIndex);
          sync();
          onSynced.run();
        });
  }

  private void restartAtSnapshotBase() {
    baseIndex = snapshot.baseIndex();
    baseTerm = snapshot.baseTerm();
    tail.dropFrom(0);
    syncedIndex = baseIndex;
    syncingIndex = baseIndex;
  }

  private void requireIdle() {
    if (busy) {
      throw new IllegalStateException("the log is busy");
    }
  }

  private List<MembershipChange> unsavedChanges(List<Entry> entries) {
    var unsaved = new ArrayList<MembershipChange>();
    for (Entry entry : entries) {
      if (entry.kind() == Entry.Kind.MEMBERSHIP && !changes.contains(MembershipChange.of(entry))) {
        unsaved.add(MembershipChange.of(entry));
      }
    }
    return unsaved;
  }

  /** Saves the changes. The caller must then append their entries, or none in that term. */
  void remember(List<MembershipChange> added, Runnable saved) {
    var kept = new ArrayList<>(changes);
    kept.removeIf(old -> old.index() <= baseIndex);
    kept.addAll(added);
    holdDuring(
        done -> effects.save(kept, done),
        () -> {
          changes = kept;
          saved.run();
        });
  }

  private boolean inForce(MembershipChange change) {
    return change.index() > snapshot.index() && holds(change.index(), change.term());
  }

  private Membership membershipAt(long index) {
    long latest = 0;
    Membership found = snapshot.membership();
    for (MembershipChange change : changes) {
      if (change.index() > latest && change.index() <= index && inForce(change)) {
        latest = change.index();
        found = change.membership();
      }
    }
    return found;
  }
}
