package io.shredlog.partitions.replica;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonTypeName;
import io.shredlog.env.Codec;
import io.shredlog.env.StoredFormat.NewerFormatException;
import io.shredlog.partitions.PartitionState;
import io.shredlog.partitions.PartitionState.AttachedPolicy;
import io.shredlog.partitions.StoredBatch;
import io.shredlog.partitions.StoredPage;
import io.shredlog.partitions.compaction.CompactionState;
import io.shredlog.partitions.compaction.Sieve;
import io.shredlog.raft.Entry;
import io.shredlog.sealing.ids.KeyId;
import io.shredlog.transactions.Ending;
import io.shredlog.transactions.Opening;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A command that takes no offsets. One that is repeated, or out of order, changes nothing. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
public sealed interface StateChange {
  byte TYPE = 2;

  /** The type of a command that starts a file, which the store must tell without decoding. */
  byte FIRST_IN_FILE_TYPE = 3;

  Codec<StateChange> CODEC = Codec.cbor(StateChange.class);

  /** The state after this command. Many change only what the replica keeps beside it. */
  default PartitionState applyTo(PartitionState state) {
    return state;
  }

  /** Whether everything before the command is meant to be deleted, now or later. */
  default boolean startsFile() {
    return this instanceof Boundary
        || this instanceof Compact
        || (this instanceof Trim trim && trim.all());
  }

  default byte[] encode() {
    byte[] body = CODEC.encode(this);
    byte type = startsFile() ? FIRST_IN_FILE_TYPE : TYPE;
    return ByteBuffer.allocate(1 + body.length).put(type).put(body).array();
  }

  static StateChange in(Entry entry) {
    byte[] payload = entry.payload();
    if (payload[0] != TYPE && payload[0] != FIRST_IN_FILE_TYPE) {
      throw new NewerFormatException("A partition's command", payload[0], FIRST_IN_FILE_TYPE);
    }
    return CODEC.decode(Arrays.copyOfRange(payload, 1, payload.length));
  }

  static <T> List<T> plus(List<T> list, T more) {
    return Stream.concat(list.stream(), Stream.of(more)).toList();
  }

  record Attach(AttachedPolicy policy) implements StateChange {
    @Override
    public PartitionState applyTo(PartitionState state) {
      AttachedPolicy newest = state.policy();
      int ahead = policy.generation() - state.generation();
      if (ahead < 0 || ahead > 1 || (newest != null && newest.version() >= policy.version())) {
        return state;
      }
      return state.withPolicies(plus(state.policies(), policy.at(state.appendedEnd())));
    }
  }

  /** Ends a generation. The manual calls its offset the marker. */
  @JsonTypeName("Marker")
  record Boundary(int generation) implements StateChange {
    @Override
    public PartitionState applyTo(PartitionState state) {
      if (generation != state.generation() + 1 || state.policyOf(generation) == null) {
        return state;
      }
      return state.withBoundaries(plus(state.boundaries(), state.appendedEnd()));
    }
  }

  record Retire(int before) implements StateChange {
    @Override
    public PartitionState applyTo(PartitionState state) {
      if (before <= state.oldestGeneration() || before > state.generation()) {
        return state;
      }
      return state.retiredBefore(before);
    }
  }

  /**
   * Drops the events before an offset, but for those that were kept, unless a migration is reading
   * them.
   *
   * @param index no entry before this one holds a later offset
   * @param all whether it was the log's end when the trim was decided
   */
  record Trim(long offset, long index, boolean all) implements StateChange {
    /** Drops nothing, and starts a file. */
    public static final Trim NEW_FILE = new Trim(-1, 0, true);

    boolean fits(PartitionState state) {
      return offset >= state.expiredOffset() && offset <= state.stableEnd() && !state.migrating();
    }

    @Override
    public PartitionState applyTo(PartitionState state) {
      return fits(state) ? state.expiring(state.startOffset(), offset) : state;
    }
  }

  /**
   * Drops the events from one offset up to another, all but the sealed batches given. It leaves no
   * unexpired events before it, and starts inside no earlier copy.
   */
  record Keep(int generation, long from, long to, byte[] batches) implements StateChange {
    boolean fits(PartitionState state) {
      return generation == state.oldestGeneration()
          && from <= state.expiredOffset()
          && to <= state.stableEnd()
          && !state.migrating();
    }

    @Override
    public PartitionState applyTo(PartitionState state) {
      return fits(state)
          ? state.expiring(state.startOffset(), Math.max(to, state.expiredOffset()))
          : state;
    }

    @Nullable KeptEvents keptAt(long index) {
      List<StoredBatch> all = stored();
      return all.isEmpty()
          ? null
          : new KeptEvents(
              all.getFirst().baseOffset(), all.getLast().endOffset(), index, batches.length, 0, 0);
    }

    List<StoredBatch> stored() {
      return StoredPage.ofSealed(batches, to).batches();
    }
  }

  /** Begins a pass of compaction up to an offset, or takes the present one that far. */
  record Compact(long goal) implements StateChange {}

  /**
   * Saves the time by which tombstones age, so that a new leader goes on from it. See {@link
   * CompactionState}.
   */
  record Led(long millis, CompactionState.@Nullable Dirt dirt) implements StateChange {}

  /**
   * Ends a round of compaction, all of whose survivors are in the log. See {@link CompactionState}.
   *
   * @param index no entry before this one holds an offset from {@code through} on
   * @param spentBelow the tombstones below this have had their time
   * @param timedFrom those from this offset on begin their time now, if they had begun it before
   * @param last the pass ends here, short of its goal. Releases before 0.5.0 would go on.
   */
  record Compacted(
      long through,
      long atMillis,
      long index,
      long mapFrom,
      long firstTombstone,
      long spentBelow,
      long timedFrom,
      int keptFor,
      Sieve.@Nullable Young young,
      boolean last)
      implements StateChange {}

  /**
   * Says, before events are dropped, from which offset on none of each of some entity types is, up
   * to another. See {@code DeletedTypes}.
   *
   * @param fromByConsumer the same for what each consumer wanted when it was dropped, by its {@code
   *     filterKey}. It is null before 0.5.0.
   */
  record Absent(Map<String, Long> fromByType, long to, @Nullable Map<String, Long> fromByConsumer)
      implements StateChange {
    static final Absent NOTHING_KNOWN = new Absent(Map.of(), 0, null);

    /**
     * The lowest offset from which a consumer of these types is known to have missed nothing before
     * an end.
     */
    public long since(@Nullable String filterKey, List<String> types, long end) {
      long byType =
          types.stream().mapToLong(type -> fromByType.getOrDefault(type, end)).max().orElse(end);
      long own =
          fromByConsumer == null || filterKey == null
              ? end
              : fromByConsumer.getOrDefault(filterKey, end);
      return end <= to ? Math.min(Math.min(byType, own), end) : end;
    }
  }

  /** Says that the offsets below one were an earlier stream's, and never had an event here. */
  record Begin(long offset) implements StateChange {}

  /**
   * Forgets the idempotent producers whose last batch began below an offset. Releases before 0.3.0
   * know of nothing more.
   *
   * @param shelfMillis if not 0, they are first kept on the {@code ProducerShelf} for this long
   * @param passedMillis the time that has passed for those already there
   */
  record Forget(long offset, long shelfMillis, long passedMillis) implements StateChange {}

  /**
   * Says whose a quarantined event is. See {@link Assignments}.
   *
   * @param batch the event alone, sealed under their keys
   */
  record Assign(int generation, long offset, List<KeyId> owners, byte[] batch)
      implements StateChange {}

  /** See {@link OpenTransactions}. */
  record Open(Opening opening) implements StateChange {}

  record End(Ending ending) implements StateChange {}

  /** For the partition's history. */
  record Note(byte[] bytes) implements StateChange {}
}
