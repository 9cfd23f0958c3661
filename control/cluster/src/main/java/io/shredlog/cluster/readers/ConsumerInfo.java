package io.shredlog.cluster.readers;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.shredlog.cluster.MetadataEdit;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.Table;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A consumer of one stream: a principal or, on an open cluster, a client id.
 *
 * @param declared false for one that is known only because it fetched or committed
 * @param types the entity types that it wants; none means all
 * @param generation the generation that it has been moved to; it never reads below the oldest
 * @param habits what its declaration says of how it reads and commits
 * @param filterId drawn when it is first given types, and {@link #NEVER_FILTERED} until then. It is
 *     null in a row that was made before the switch to 0.5.0.
 */
public record ConsumerInfo(
    String name,
    String streamId,
    boolean declared,
    Reads reads,
    List<String> types,
    long maxStallMillis,
    int generation,
    Habits habits,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String filterId) {

  /** By {@link #keyOf}. */
  public static final Table<ConsumerInfo> TABLE = new Table<>("consumers", ConsumerInfo.class);

  public static final long DEFAULT_MAX_STALL_MILLIS = 45_000;

  /** The entity type that every policy gives a record with no value. */
  public static final String TOMBSTONES = "no_value";

  public static final String NEVER_FILTERED = "";

  /** Below every generation, so that the consumer counts as unmoved. */
  private static final int MOVED_BEFORE_TAKEOVER = -1;

  /** The form in which a consumer gets personal values. */
  public enum Reads {
    OPEN,
    SEALED
  }

  /** Where a consumer's group begins in a partition in which it has no position. */
  public enum Start {
    EARLIEST,
    LATEST
  }

  /** What a consumer's program can decompress, and wants its batches in. */
  public enum Compression {
    NONE,
    GZIP,
    LZ4,
    ZSTD
  }

  /**
   * What the cluster can't tell from a consumer's requests.
   *
   * @param somePartitions it is meant to leave some of the stream's partitions unread
   * @param commitConfirmsPurge it commits on the erasure topic only once it has purged
   * @param compression null leaves it to the node
   */
  public record Habits(
      @Nullable Start start,
      boolean somePartitions,
      boolean commitConfirmsPurge,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Compression compression) {
    public static final Habits NONE = new Habits(null, false, false, null);
  }

  /** Rows and backups from before 0.4.0 have no habits. */
  public ConsumerInfo {
    habits = Objects.requireNonNullElse(habits, Habits.NONE);
  }

  /** A consumer as releases before 0.5.0 made them. */
  public ConsumerInfo(
      String name,
      String streamId,
      boolean declared,
      Reads reads,
      List<String> types,
      long maxStallMillis,
      int generation,
      Habits habits) {
    this(name, streamId, declared, reads, types, maxStallMillis, generation, habits, null);
  }

  /** A consumer that has declared no habits. */
  public ConsumerInfo(
      String name,
      String streamId,
      boolean declared,
      Reads reads,
      List<String> types,
      long maxStallMillis,
      int generation) {
    this(name, streamId, declared, reads, types, maxStallMillis, generation, Habits.NONE);
  }

  public static String keyOf(String streamId, String name) {
    return streamId + "/" + name;
  }

  /** Every known consumer of a stream, by name. */
  public static List<ConsumerInfo> of(Rows rows, StreamInfo stream) {
    return rows.withPrefix(TABLE, keyOf(stream.id(), ""));
  }

  public String key() {
    return keyOf(streamId, name);
  }

  /** What partitions note its filter's past under. A namesake that was removed had another. */
  public String filterKey() {
    return filterId == null ? name : name + "\n" + filterId;
  }

  public ConsumerInfo withFilterId(@Nullable String id) {
    return new ConsumerInfo(
        name, streamId, declared, reads, types, maxStallMillis, generation, habits, id);
  }

  /** As a row that is new, and so has nothing of an earlier one of its name. */
  public ConsumerInfo asNew() {
    return withFilterId(NEVER_FILTERED);
  }

  /** With the types that it is served. A filter never hides the deletion of a table's row. */
  public ConsumerInfo asServedBy(@Nullable StreamInfo stream) {
    if (types.isEmpty() || stream == null || !stream.compacted() || types.contains(TOMBSTONES)) {
      return this;
    }
    List<String> served = Stream.concat(types.stream(), Stream.of(TOMBSTONES)).sorted().toList();
    return new ConsumerInfo(
        name, streamId, declared, reads, served, maxStallMillis, generation, habits, filterId);
  }

  /** The same, by the stream that these rows have. */
  public ConsumerInfo asServed(Rows rows) {
    return types.isEmpty() ? this : asServedBy(StreamInfo.withId(rows, streamId));
  }

  /** Whether the stream's newest generation answers it. */
  public boolean moved(StreamInfo stream) {
    return Math.max(generation, stream.oldestGeneration()) >= stream.newestGeneration();
  }

  public ConsumerInfo movedTo(int newGeneration) {
    return new ConsumerInfo(
        name, streamId, declared, reads, types, maxStallMillis, newGeneration, habits, filterId);
  }

  /** Whether it has had its cutover from the stream's plaintext, if only before a takeover. */
  public boolean hasLeftPlaintext(StreamInfo stream) {
    return stream.policy() != null
        && (stream.contents() == StreamInfo.Contents.SEALED
            || Math.min(generation, stream.newestGeneration()) > stream.oldestGeneration()
            || generation == MOVED_BEFORE_TAKEOVER);
  }

  /** Whether a takeover has put it back on a generation that it had left. */
  public boolean wentBack(StreamInfo stream) {
    return generation == MOVED_BEFORE_TAKEOVER && stream.migrating();
  }

  /** The newest generation that may have answered it, if only before a takeover. */
  public int lastCutover(StreamInfo stream) {
    return wentBack(stream)
        ? stream.newestGeneration()
        : Math.clamp(generation, stream.oldestGeneration(), stream.newestGeneration());
  }

  /**
   * The old cluster's declaration, on a restored stream that has had no cutover.
   *
   * @param goesBack whether it had moved to a later generation than the backup's
   */
  public ConsumerInfo inheritedBy(StreamInfo restored, boolean goesBack) {
    return new ConsumerInfo(
        name,
        restored.id(),
        declared,
        reads,
        types,
        maxStallMillis,
        goesBack ? MOVED_BEFORE_TAKEOVER : 0,
        habits,
        filterId);
  }

  public ConsumerInfo undeclared() {
    return new ConsumerInfo(
        name, streamId, false, reads, types, maxStallMillis, generation, habits, filterId);
  }

  public ConsumerInfo declaredAs(Reads newReads) {
    return new ConsumerInfo(
        name, streamId, true, newReads, types, maxStallMillis, generation, habits, filterId);
  }

  public void saveIn(MetadataEdit tx) {
    tx.put(TABLE, key(), this);
  }

  public static void remove(MetadataEdit tx, String key) {
    tx.delete(TABLE, key);
  }
}
