package io.shredlog.kafka.groups;

import io.shredlog.cluster.Metadata;
import io.shredlog.cluster.recovery.GivenUpLogs;
import io.shredlog.env.Loop;
import io.shredlog.env.Nothing;
import io.shredlog.env.Refusal;
import io.shredlog.kafka.groups.GroupRecords.Row;
import io.shredlog.raft.Entry;
import io.shredlog.raft.Replica;
import io.shredlog.raft.StateMachine;
import io.shredlog.raft.core.Terms;
import io.shredlog.transactions.Turns;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The replicated state of some consumer groups: the last value of each of the coordinator's keys,
 * in the order of those last writes. That is what Kafka's own log holds once it is compacted, so
 * the coordinator can replay it.
 */
final class GroupShard implements StateMachine<Nothing> {
  /** Told, on the shard's loop, when this replica starts and stops leading. */
  interface Office {
    void take(GroupShard shard, ShardTerm tenure);

    void leave();
  }

  /**
   * About how much memory some rows take, and how much of that is for members, or for groups as
   * such.
   */
  record Weight(long bytes, long memberBytes, long groupBytes) {
    static final Weight NONE = new Weight(0, 0, 0);

    Weight plus(Weight other) {
      return new Weight(
          bytes + other.bytes, memberBytes + other.memberBytes, groupBytes + other.groupBytes);
    }

    Weight minus(Weight other) {
      return new Weight(
          bytes - other.bytes, memberBytes - other.memberBytes, groupBytes - other.groupBytes);
    }
  }

  /** What a row takes beyond its bytes, with a share of the leader's second copy. */
  private static final int ROW_OVERHEAD_BYTES = 300;

  private final Office office;
  private final Metadata metadata;
  private SequencedMap<ByteBuffer, Row> rows = new LinkedHashMap<>();
  private volatile Weight weight = Weight.NONE;
  private volatile PendingRows pending = new PendingRows();
  private @Nullable Turns<Long> turns;
  private @Nullable Replica<Nothing> replica;
  private @Nullable ShardTerm tenure;

  /** Its log counts only while {@link GivenUpLogs#mayAnswer} by that metadata. */
  GroupShard(Office office, Metadata metadata) {
    this.office = office;
    this.metadata = metadata;
  }

  @Override
  public void attach(Replica<Nothing> own) {
    replica = own;
    turns = new Turns<>(own.loop());
  }

  @Override
  public Nothing apply(Entry command) {
    try {
      Weight grown =
          putAll(
              rows,
              pending,
              GroupRecords.read(new ByteArrayInputStream(command.payload())),
              Terms.recoveries(command.term()));
      weight = weight().plus(grown);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return Nothing.NOTHING;
  }

  @Override
  public Snapshot snapshot() {
    List<Row> copy = List.copyOf(rows.values());
    GroupRecords.Steps open = pending.saved();
    return out -> GroupRecords.write(copy, open, out);
  }

  @Override
  public Runnable restore(long index, InputStream in) throws IOException {
    var restored = new LinkedHashMap<ByteBuffer, Row>();
    var open = new PendingRows();
    Weight all = putAll(restored, open, GroupRecords.read(in), 0);
    return () -> {
      rows = restored;
      pending = open;
      weight = all;
    };
  }

  @Override
  public void becameLeader(long term) {
    tenure =
        new ShardTerm(
            Objects.requireNonNull(replica),
            term,
            List.copyOf(rows.values()),
            pending.saved().pending(),
            this::renew,
            this::mayAnswer);
    office.take(this, tenure);
  }

  @Override
  public void becameFollower() {
    if (tenure != null) {
      tenure.end();
      tenure = null;
      office.leave();
    }
  }

  /** Looks at the rows, on the shard's loop, once they hold every acknowledged write. */
  <T> CompletableFuture<T> read(Function<Collection<Row>, T> reader) {
    Replica<Nothing> own = Objects.requireNonNull(replica);
    return own.confirmLeadership()
        .thenApplyAsync(
            _ -> {
              if (!mayAnswer()) {
                throw Refusal.notLeader(null);
              }
              return reader.apply(rows.values());
            },
            own.loop());
  }

  private boolean mayAnswer() {
    return GivenUpLogs.mayAnswer(metadata, Objects.requireNonNull(replica));
  }

  PendingRows pending() {
    return pending;
  }

  /** Transactional producers' turns, which outlast a tenure. */
  Turns<Long> turns() {
    return Objects.requireNonNull(turns);
  }

  Loop loop() {
    return Objects.requireNonNull(replica).loop();
  }

  /** Any thread may ask. */
  Weight weight() {
    return weight;
  }

  /** Replaces a tenure within its term. Everything that it proposed has been applied. */
  private void renew(long term) {
    becameFollower();
    becameLeader(term);
  }

  /** Gives how much more memory the rows now take. */
  private static Weight putAll(
      SequencedMap<ByteBuffer, Row> into,
      PendingRows pending,
      GroupRecords.Contents changes,
      long recoveries) {
    changes.rows().forEach(pending::supersededBy);
    return putAll(into, changes.rows())
        .plus(putAll(into, pending.take(changes.steps(), recoveries)));
  }

  private static Weight putAll(SequencedMap<ByteBuffer, Row> into, List<Row> changes) {
    Weight grown = Weight.NONE;
    for (Row row : changes) {
      ByteBuffer key = ByteBuffer.wrap(row.key());
      Row before = row.value() == null ? into.remove(key) : into.putLast(key, row);
      grown = grown.plus(weightOf(row)).minus(weightOf(before));
    }
    return grown;
  }

  private static Weight weightOf(@Nullable Row row) {
    if (row == null || row.value() == null) {
      return Weight.NONE;
    }
    long bytes = ROW_OVERHEAD_BYTES + 2L * (row.key().length + row.value().length);
    if (row.isOffset()) {
      return new Weight(bytes, 0, 0);
    }
    return row.outlivesMembers() ? new Weight(bytes, 0, bytes) : new Weight(bytes, bytes, 0);
  }
}
