package io.shredlog.partitions.replica;

import io.shredlog.env.Codec;
import io.shredlog.env.StoredFormat;
import io.shredlog.partitions.PartitionHistory;
import io.shredlog.partitions.PartitionState;
import io.shredlog.partitions.producers.ProducerBudget;
import io.shredlog.partitions.producers.ProducerWindow;
import io.shredlog.partitions.producers.Producers;
import io.shredlog.raft.Entry;
import io.shredlog.raft.LogStore;
import io.shredlog.raft.Replica;
import io.shredlog.raft.StateMachine;
import io.shredlog.raft.Succession;
import io.shredlog.transactions.Ending;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Applies a partition's commands. The events themselves stay in the log, and are served from it.
 */
public final class PartitionMachine implements StateMachine<PartitionState> {
  /** What the machine tells its partition, on the loop. */
  interface Owner {
    PartitionHistory history();

    void attached(Replica<PartitionState> replica);

    void committed(EventsEntry events);

    void ended(Ending ending);

    /** Something other than the end offset has changed. */
    void changed(PartitionState state);

    void leading(long term, boolean handedOver);

    void following();

    /** Called on any thread. */
    CompletableFuture<List<Succession>> successions();
  }

  private record Saved(
      Applied applied,
      List<ProducerWindow> producers,
      byte[] history,
      boolean forgotProducers,
      @Nullable List<StateChange.Assign> assignments,
      Producers.@Nullable Tenure tenure,
      StateChange.@Nullable Absent absent,
      @Nullable Long firstOffset,
      @Nullable List<long[]> shelvedProducers,
      @Nullable List<OpenTransactions.Open> transactions,
      @Nullable List<String> recentIds) {}

  private static final StoredFormat<Saved> SAVED =
      new StoredFormat<>("PART", 2, Codec.cbor(Saved.class));

  /** For a partition with no transactions to hide, whose snapshot release 0.3.0 can take. */
  private static final StoredFormat<Saved> FIRST_SAVED =
      new StoredFormat<>(SAVED.magic(), 1, SAVED.codec());

  private final Owner owner;
  private volatile Applied applied;
  private volatile StateChange.Absent absent = StateChange.Absent.NOTHING_KNOWN;
  private volatile long firstOffset;
  private volatile Assignments assignments = new Assignments(List.of());
  private final AtomicLong assignmentChanges = new AtomicLong();
  private final Producers producers;
  private final OpenTransactions transactions = new OpenTransactions();

  PartitionMachine(Owner owner, Applied initial, ProducerBudget room) {
    producers = new Producers(room);
    this.owner = owner;
    applied = initial;
  }

  /** Any thread may ask. */
  public Applied applied() {
    return applied;
  }

  /** Any thread may ask. */
  public Assignments assignments() {
    return assignments;
  }

  /** Any thread may ask. It rises after the change. */
  long assignmentChanges() {
    return assignmentChanges.get();
  }

  /** Any thread may ask. */
  public StateChange.Absent absent() {
    return absent;
  }

  /** No event ever had a lower offset. Any thread may ask. */
  public long firstOffset() {
    return firstOffset;
  }

  /** Any thread may ask. */
  OpenTransactions transactions() {
    return transactions;
  }

  public Producers producers() {
    return producers;
  }

  @Override
  public void attach(Replica<PartitionState> replica) {
    owner.attached(replica);
  }

  @Override
  public PartitionState apply(Entry command) {
    Applied before = applied;
    if (EventsEntry.is(command)) {
      EventsEntry events = EventsEntry.in(command);
      if (events.isSurvivors()) {
        applied = before.afterSurvivors(command.index(), events);
        owner.changed(applied.state());
        return applied.state();
      }
      producers.add(events, command.term());
      applied = transactions.after(events, before.after(command.index(), command.term(), events));
      owner.committed(events);
      return applied.state();
    }
    StateChange control = StateChange.in(command);
    if (control instanceof StateChange.Note note) {
      owner.history().apply(note.bytes());
    } else if (control instanceof StateChange.Assign assign) {
      assignments.add(assign, before.state());
      assignmentChanges.incrementAndGet();
    } else if (control instanceof StateChange.Absent found) {
      absent = found;
    } else if (control instanceof StateChange.Begin begin) {
      firstOffset = begin.offset();
    } else if (control instanceof StateChange.Forget forget) {
      producers.forget(forget);
    } else if (control instanceof StateChange.End(Ending ending)) {
      owner.ended(ending);
    }
    applied = transactions.after(control, command.term(), before.after(command.index(), control));
    if (!(control instanceof StateChange.End) && !applied.state().equals(before.state())) {
      assignments.prune(applied.state());
      owner.changed(applied.state());
    }
    return applied.state();
  }

  @Override
  public Snapshot snapshot() {
    List<String> recentIds = transactions.recent.all();
    var saved =
        new Saved(
            applied,
            producers.all(),
            owner.history().snapshot(),
            producers.mayHaveForgotten(),
            assignments.all(),
            producers.tenure(),
            absent,
            firstOffset == 0 ? null : firstOffset,
            producers.shelved(),
            transactions.all(),
            recentIds.isEmpty() ? null : recentIds);
    boolean hides = !transactions.all().isEmpty() || !applied.aborted().isEmpty();
    return out -> out.write((hides ? SAVED : FIRST_SAVED).encode(saved));
  }

  @Override
  public Runnable restore(long index, InputStream in) throws IOException {
    Saved saved = SAVED.decode("A partition's snapshot", in.readAllBytes());
    return () -> {
      producers.restore(saved.producers(), saved.forgotProducers(), saved.tenure());
      producers.restoreShelf(Objects.requireNonNullElse(saved.shelvedProducers(), List.of()));
      assignments = new Assignments(saved.assignments() == null ? List.of() : saved.assignments());
      assignmentChanges.incrementAndGet();
      absent = Objects.requireNonNullElse(saved.absent(), StateChange.Absent.NOTHING_KNOWN);
      firstOffset = Objects.requireNonNullElse(saved.firstOffset(), 0L);
      transactions.restore(Objects.requireNonNullElse(saved.transactions(), List.of()));
      Objects.requireNonNullElse(saved.recentIds(), List.<String>of())
          .forEach(transactions.recent::note);
      applied = saved.applied();
      owner.history().restore(saved.history());
      owner.changed(saved.applied().state());
    };
  }

  @Override
  public void becameLeader(long term, boolean handedOver) {
    owner.leading(term, handedOver);
  }

  @Override
  public CompletableFuture<List<Succession>> successions() {
    return owner.successions();
  }

  @Override
  public List<String> doubts(LogStore log, long committed, long kept) {
    return RecoveryDoubts.of(log, committed, kept);
  }

  @Override
  public void becameFollower() {
    owner.following();
  }

  @Override
  public long keepFrom() {
    return applied.keepFrom();
  }

  /** Replaying a command reads only its header, so snapshots can be far apart. */
  @Override
  public long snapshotEveryBytes() {
    return 64 << 20;
  }
}
