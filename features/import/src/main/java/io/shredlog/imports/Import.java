package io.shredlog.imports;

import io.shredlog.cluster.Alarm;
import io.shredlog.cluster.MetadataEdit;
import io.shredlog.cluster.PlaintextCopy;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.SealedSettings;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.Table;
import io.shredlog.env.Refusal;
import io.shredlog.imports.work.TableChecker;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.TopicDescription;
import org.jspecify.annotations.Nullable;

/**
 * A stream that follows a topic of another Kafka cluster.
 *
 * <p>The row is committed with its stream, so no node knows the stream without knowing that it
 * takes no appends. It goes, credentials and all, with the stream, or once the stream is promoted
 * and its source is written off.
 *
 * @param streamId null if a release before 0.5.0 wrote the row ahead of its stream
 * @param topicId empty if it was restored from a backup that lacked it, until it is resumed
 * @param startOffsets where each of the source's partitions began when the import did
 * @param stopped why copying has stopped
 * @param stoppedForGood whether an operator can't resume it
 * @param finalOffsets where each partition ended at promotion; null before that
 * @param mismatchedType the entity type that differs from the source, if that is why it stopped
 * @param limits where a cluster that was taken over had promoted it. That gave the later offsets to
 *     events of its own, so the source's are not copied.
 */
public record Import(
    String stream,
    @Nullable String streamId,
    long claimedAtMillis,
    Address source,
    String topicId,
    List<Long> startOffsets,
    @Nullable String stopped,
    boolean stoppedForGood,
    @Nullable List<Long> finalOffsets,
    Groups groups,
    @Nullable String mismatchedType,
    @Nullable List<Long> limits) {

  public Import {
    groups = Objects.requireNonNullElse(groups, Groups.UNTOLD);
    if (stopped != null && stopped.contains(TableChecker.UNJUDGED_IN_0_4)) {
      stopped =
          "Rows that the source has trimmed have yet to be compared. Run `shredlog stream import` again.";
      stoppedForGood = false;
    }
  }

  /**
   * Which groups go on from their positions here when the source's can't be learnt.
   *
   * @param allAccepted all do, on the operator's word
   * @param accepted these do, on the operator's word
   * @param leftBehind these had members or unread events at the source at promotion, so it vouched
   *     for none
   */
  public record Groups(boolean allAccepted, List<String> accepted, List<String> leftBehind) {
    public static final Groups UNTOLD = new Groups(false, List.of(), List.of());

    public boolean accepts(String group) {
      return allAccepted || accepted.contains(group);
    }

    public Groups accepting(boolean all, List<String> more) {
      List<String> both = Stream.concat(accepted.stream(), more.stream()).distinct().toList();
      return new Groups(allAccepted || all, both, leftBehind);
    }

    Groups leaving(List<String> reading) {
      return new Groups(allAccepted, accepted, reading);
    }
  }

  /** By stream name. */
  public static final Table<Import> TABLE = new Table<>("imports", Import.class);

  /** The topic, and the Java client's settings that reach it, if it ever needed any. */
  public record Address(String servers, String topic, @Nullable SealedSettings credentials) {
    @Override
    public String toString() {
      return "topic '" + topic + "' at " + servers;
    }
  }

  /** The import that feeds the stream now called by this name, if any. */
  public static @Nullable Import of(Rows rows, String name) {
    Import row = rows.get(TABLE, name);
    StreamInfo stream = row == null ? null : rows.get(StreamInfo.TABLE, name);
    return row != null
            && stream != null
            && (row.streamId == null || row.streamId.equals(stream.id()))
        ? row
        : null;
  }

  /** The row of a stream that is about to be made. */
  public static Import claim(
      String stream,
      long nowMillis,
      Address source,
      TopicDescription topic,
      List<Long> startOffsets) {
    return new Import(
        stream,
        null,
        nowMillis,
        source,
        topic.topicId().toString(),
        startOffsets,
        null,
        false,
        null,
        Groups.UNTOLD,
        null,
        null);
  }

  /** Every import whose stream has been made, and is still there. */
  public static List<Import> started(Rows rows) {
    return rows.all(TABLE).stream()
        .filter(row -> row.streamId != null && of(rows, row.stream) != null)
        .toList();
  }

  /** The import that feeds the stream now called by this name, or a refusal. */
  public static Import require(Rows rows, String name) {
    Import row = of(rows, name);
    if (row == null) {
      throw Refusal.notFound(
          "No import feeds a stream '" + name + "'. See `shredlog stream list`.");
    }
    return row;
  }

  /** Whether the stream is an import that has not been promoted. */
  public static boolean refusesAppends(Rows rows, String stream) {
    Import row = of(rows, stream);
    return row != null && row.finalOffsets == null;
  }

  /**
   * The id of the topic that such a stream copies. It is empty text if that isn't known, or a
   * cluster that was taken over gave the stream events of its own.
   */
  public static Optional<String> originOf(Rows rows, String stream) {
    return Optional.ofNullable(of(rows, stream))
        .filter(row -> row.finalOffsets == null)
        .map(row -> row.limits == null ? row.topicId : "");
  }

  /** A position at the source, as one here. Past the promotion, offsets name other events. */
  public long positionHere(int partition, long offset) {
    return Math.min(offset, finalOffsets == null ? limit(partition) : finalOffsets.get(partition));
  }

  /** The offset from which nothing of the source's partition is copied. */
  public long limit(int partition) {
    return limits == null
        ? Long.MAX_VALUE
        : Math.max(offsetIn(limits, partition), offsetIn(startOffsets, partition));
  }

  private static long offsetIn(List<Long> offsets, int partition) {
    return partition < offsets.size() ? offsets.get(partition) : 0;
  }

  /** How far partitions that end there at the source are to be copied. */
  public List<Long> withinLimits(List<Long> ends) {
    return IntStream.range(0, ends.size()).mapToObj(n -> Math.min(ends.get(n), limit(n))).toList();
  }

  /** Whether the same import still has a row, however that has changed. */
  public boolean isStillIn(Rows rows) {
    Import now = rows.get(TABLE, stream);
    return now != null && Objects.equals(now.streamId, streamId);
  }

  /** The key of a group's rows in the tables about this import. */
  public String keyOf(String group) {
    return streamId + "/" + group;
  }

  /** The id of the source in the list of plaintext copies. */
  public String copyId() {
    return PlaintextCopy.idOfSource(String.valueOf(streamId));
  }

  /** Whether that may be the topic that the import began with. */
  public boolean isOf(TopicDescription topic) {
    return topicId.isEmpty() || topic.topicId().toString().equals(topicId);
  }

  /** Stops the import unless that is the topic that it began with. */
  public void requireOf(TopicDescription topic) {
    if (!isOf(topic)) {
      throw new ImportStopped(
          "The source's topic was deleted and made again. Import it into a new stream.");
    }
  }

  /** The same, and refuses for now if the topic has partitions that the stream lacks. */
  public void requireAllOf(TopicDescription topic) {
    requireOf(topic);
    if (topic.partitions().size() > startOffsets.size()) {
      throw Refusal.conflict(
          "The source's topic has new partitions. The stream gets them in a moment or, if it is being migrated, after `shredlog migrate retire`.");
    }
  }

  /** What the imports have in common that one client of the source can serve. */
  public record Link(String servers, @Nullable SealedSettings credentials, String renamedTo) {}

  /**
   * A client reads a topic only once, and only a renamed stream can share its topic with another.
   */
  public Link link() {
    return new Link(source.servers, source.credentials, stream.equals(topic()) ? "" : stream);
  }

  public boolean isCopying() {
    return finalOffsets == null && stopped == null;
  }

  public String topic() {
    return source.topic;
  }

  /** The topics of imports that share a {@link #link}, with how many partitions each has here. */
  public static Map<String, Integer> topicsOf(Collection<Import> rows) {
    return rows.stream().collect(Collectors.toMap(Import::topic, row -> row.startOffsets.size()));
  }

  public static Map<Link, List<Import>> byLink(Collection<Import> rows) {
    return rows.stream()
        .collect(Collectors.groupingBy(Import::link, LinkedHashMap::new, Collectors.toList()));
  }

  public Import following(String id, Address address, String presentTopicId) {
    String topic = topicId.isEmpty() ? presentTopicId : topicId;
    return new Import(
        stream,
        id,
        claimedAtMillis,
        address,
        topic,
        startOffsets,
        null,
        false,
        null,
        groups,
        null,
        limits);
  }

  public Import at(Address address, List<Long> starts) {
    return new Import(
        stream,
        streamId,
        claimedAtMillis,
        address,
        topicId,
        starts,
        stopped,
        stoppedForGood,
        finalOffsets,
        groups,
        mismatchedType,
        limits);
  }

  public Import limitedTo(@Nullable List<Long> ends) {
    return new Import(
        stream,
        streamId,
        claimedAtMillis,
        source,
        topicId,
        startOffsets,
        stopped,
        stoppedForGood,
        finalOffsets,
        groups,
        mismatchedType,
        ends);
  }

  public Import stoppedBy(ImportStopped cause) {
    return with(cause.getMessage(), cause.forGood(), finalOffsets, groups, cause.entityType());
  }

  /** What to raise for as long as this row stands. */
  public List<Alarm> alarms() {
    if (stopped == null) {
      return List.of();
    }
    Alarm alarm = Alarm.of("import-stopped", stopped).onStream(stream);
    return mismatchedType == null
        ? List.of(alarm)
        : List.of(
            alarm, Alarm.of("import-mismatch", stopped).onStream(stream).onType(mismatchedType));
  }

  public Import promotedAt(List<Long> ends, Groups settled) {
    return with(null, false, ends, settled, null);
  }

  Import accepting(boolean all, List<String> named) {
    return with(
        stopped, stoppedForGood, finalOffsets, groups.accepting(all, named), mismatchedType);
  }

  private Import with(
      @Nullable String why,
      boolean forGood,
      @Nullable List<Long> ends,
      Groups told,
      @Nullable String type) {
    return new Import(
        stream,
        streamId,
        claimedAtMillis,
        source,
        topicId,
        startOffsets,
        why,
        forGood,
        ends,
        told,
        type,
        limits);
  }

  public void saveIn(MetadataEdit tx) {
    tx.put(TABLE, stream, this);
  }

  public static void remove(MetadataEdit tx, String stream) {
    tx.delete(TABLE, stream);
  }
}
