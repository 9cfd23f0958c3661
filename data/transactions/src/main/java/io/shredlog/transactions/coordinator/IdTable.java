package io.shredlog.transactions.coordinator;

import io.shredlog.env.Codec;
import io.shredlog.env.Nothing;
import io.shredlog.env.StoredFormat;
import io.shredlog.raft.Entry;
import io.shredlog.raft.Replica;
import io.shredlog.raft.StateMachine;
import java.io.IOException;
import java.io.InputStream;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** The replicated state of one shard: its transactional ids. It belongs to the replica's loop. */
final class IdTable implements StateMachine<Nothing> {
  /** A command and, with nothing to forget, a snapshot. */
  record Change(List<IdState> put, List<String> forget) {}

  static final StoredFormat<Change> FORMAT =
      new StoredFormat<>("SLTX", 1, Codec.cbor(Change.class));

  /** Makes the coordinator for a term in which this replica leads. */
  interface Office {
    Coordinator take(IdTable table, Replica<Nothing> replica, long term);
  }

  private final Office office;

  /** Least recently used first. */
  private final SequencedMap<String, IdState> ids = new LinkedHashMap<>();

  private final AtomicLong heapBytes = new AtomicLong();
  private @Nullable Replica<Nothing> replica;
  private volatile @Nullable Coordinator coordinator;

  IdTable(Office office) {
    this.office = office;
  }

  /** Present while this replica leads. Any thread may ask. */
  @Nullable Coordinator coordinator() {
    return coordinator;
  }

  @Nullable IdState get(String id) {
    return ids.get(id);
  }

  /** Least recently used first. */
  Collection<IdState> all() {
    return ids.values();
  }

  long heapBytes() {
    return heapBytes.get();
  }

  @Override
  public void attach(Replica<Nothing> own) {
    replica = own;
  }

  @Override
  public Nothing apply(Entry command) {
    make(FORMAT.decode("A transaction shard's command", command.payload()));
    return Nothing.NOTHING;
  }

  private void make(Change change) {
    change
        .put()
        .forEach(
            state ->
                heapBytes.addAndGet(state.heapBytes() - weightOf(ids.putLast(state.id(), state))));
    change.forget().forEach(id -> heapBytes.addAndGet(-weightOf(ids.remove(id))));
  }

  private static long weightOf(@Nullable IdState state) {
    return state == null ? 0 : state.heapBytes();
  }

  @Override
  public Snapshot snapshot() {
    var whole = new Change(List.copyOf(ids.values()), List.of());
    return out -> out.write(FORMAT.encode(whole));
  }

  @Override
  public Runnable restore(long index, InputStream in) throws IOException {
    Change whole = FORMAT.decode("A transaction shard's snapshot", in.readAllBytes());
    return () -> {
      ids.clear();
      heapBytes.set(0);
      make(whole);
    };
  }

  @Override
  public void becameLeader(long term) {
    coordinator = office.take(this, Objects.requireNonNull(replica), term);
  }

  @Override
  public void becameFollower() {
    Coordinator last = coordinator;
    coordinator = null;
    if (last != null) {
      last.resign();
    }
  }
}
