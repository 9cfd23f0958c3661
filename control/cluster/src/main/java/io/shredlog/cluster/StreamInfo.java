package io.shredlog.cluster;

import io.shredlog.env.Refusal;
import io.shredlog.raft.GroupId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A stream, which clients see as a topic.
 *
 * <p>Each migration makes a new <em>generation</em> of it. Outside a migration the oldest and the
 * newest are the same; from its first step until retirement the newest is one higher.
 *
 * @param id 32 hexadecimal digits, never reused; also the Kafka topic id
 * @param foundingPolicy the policy that sealed it from its first event, if any
 * @param policy the policy now attached, if any; a partition goes by the one in its own log
 * @param retentionMillis how long events are kept, or 0 for ever
 * @param retentionBytes how much each partition keeps, or 0 for everything
 * @param appendTime whether an event's timestamp is when it was appended, not its producer's
 * @param topicSettings the other settings that it was given through Kafka's admin API
 * @param additions the partitions that it gained after it was made, oldest first
 */
public record StreamInfo(
    String name,
    String id,
    int partitions,
    Contents contents,
    @Nullable String foundingPolicy,
    @Nullable String policy,
    int oldestGeneration,
    int newestGeneration,
    long retentionMillis,
    long retentionBytes,
    boolean appendTime,
    Map<String, String> topicSettings,
    List<Origin> additions) {

  /** Release 0.1.0 stored neither of the last two. */
  public StreamInfo {
    topicSettings =
        Collections.unmodifiableMap(
            new TreeMap<>(Objects.requireNonNullElse(topicSettings, Map.of())));
    additions = Objects.requireNonNullElse(additions, List.of());
  }

  /** The generation and policy with which the partitions from one on began. It never changes. */
  public record Origin(int firstPartition, int generation, @Nullable String policy) {}

  /** By name. */
  public static final Table<StreamInfo> TABLE = new Table<>("streams", StreamInfo.class);

  /** What the names of the cluster's own streams start with. Users only read them. */
  public static final String OWN_PREFIX = "shredlog-";

  /** Refuses to let a user make, change or delete one of the cluster's own streams. */
  public static void requireUsers(String name) {
    if (name.startsWith(OWN_PREFIX)) {
      throw Refusal.invalid(
          "Streams named " + OWN_PREFIX + "* are the cluster's own. Choose another name.");
    }
  }

  /** What the oldest generation holds. */
  public enum Contents {
    /** Possibly personal data in the clear. */
    PLAINTEXT,
    /** Only sealed events. */
    SEALED,
    /** Nothing personal, by the operator's word. */
    NO_PERSONAL_DATA
  }

  /** The stream with that name, or a refusal. */
  public static StreamInfo require(Rows rows, String name) {
    StreamInfo stream = rows.get(TABLE, name);
    if (stream == null) {
      throw Refusal.notFound("There is no stream '" + name + "'. See `shredlog stream list`.");
    }
    return stream;
  }

  /** The stream with that id, if any. Looks at every stream. */
  public static @Nullable StreamInfo withId(Rows rows, String id) {
    return rows.all(TABLE).stream().filter(s -> s.id().equals(id)).findAny().orElse(null);
  }

  /** Names a stream in a message. */
  public static String describe(Rows rows, String id) {
    StreamInfo stream = withId(rows, id);
    return stream == null ? "a deleted stream" : "stream " + stream.name();
  }

  public GroupId group(int partition) {
    return GroupKind.partition(id, partition);
  }

  public List<GroupId> groups() {
    return IntStream.range(0, partitions).mapToObj(this::group).toList();
  }

  /** How one of its partitions began. */
  public Origin originOf(int partition) {
    return additions.reversed().stream()
        .filter(added -> added.firstPartition() <= partition)
        .findFirst()
        .orElseGet(() -> new Origin(0, foundingPolicy == null ? 0 : 1, foundingPolicy));
  }

  /** Whether it is one of the cluster's own. */
  public boolean isOwn() {
    return name.startsWith(OWN_PREFIX);
  }

  /** Whether retention or compaction deletes its events by itself. */
  public boolean expires() {
    return retentionMillis > 0 || retentionBytes > 0 || compacted();
  }

  /** Whether it is a table, of which only each key's last record need be kept. */
  public boolean compacted() {
    return Cleanup.compacts(topicSettings);
  }

  /** The limit of time that is in force: none, if it is only compacted. */
  public long keptMillis() {
    return Cleanup.deletes(topicSettings) ? retentionMillis : 0;
  }

  /** The same, of size. */
  public long keptBytes() {
    return Cleanup.deletes(topicSettings) ? retentionBytes : 0;
  }

  public boolean mayHoldPersonalData() {
    return contents != Contents.NO_PERSONAL_DATA || policy != null;
  }

  public boolean migrating() {
    return newestGeneration > oldestGeneration;
  }

  /** With a policy attached and a new generation begun. */
  public StreamInfo migratingTo(String newPolicy) {
    return with(contents, newPolicy, oldestGeneration, oldestGeneration + 1);
  }

  /** With an amended policy. */
  public StreamInfo amended(String newPolicy) {
    return with(contents, newPolicy, oldestGeneration, newestGeneration);
  }

  /** With the old generation gone. */
  public StreamInfo retired() {
    return with(Contents.SEALED, policy, newestGeneration, newestGeneration);
  }

  public StreamInfo classified(Contents newContents) {
    return with(newContents, policy, oldestGeneration, newestGeneration);
  }

  /**
   * With at least that many partitions, which begin in its present generation, and these settings.
   */
  public StreamInfo altered(int atLeast, long millis, long bytes, Map<String, String> settings) {
    var added = new ArrayList<>(additions);
    if (atLeast > partitions) {
      // Only a takeover adds any during a migration, which is then the stream's first here.
      added.add(new Origin(partitions, oldestGeneration, migrating() ? foundingPolicy : policy));
    }
    return new StreamInfo(
        name,
        id,
        Math.max(partitions, atLeast),
        contents,
        foundingPolicy,
        policy,
        oldestGeneration,
        newestGeneration,
        millis,
        bytes,
        appendTime,
        settings,
        List.copyOf(added));
  }

  private StreamInfo with(
      Contents newContents, @Nullable String newPolicy, int oldest, int newest) {
    return new StreamInfo(
        name,
        id,
        partitions,
        newContents,
        foundingPolicy,
        newPolicy,
        oldest,
        newest,
        retentionMillis,
        retentionBytes,
        appendTime,
        topicSettings,
        additions);
  }

  public void saveIn(MetadataEdit tx) {
    tx.put(TABLE, name, this);
  }

  public static void remove(MetadataEdit tx, String name) {
    tx.delete(TABLE, name);
  }
}
