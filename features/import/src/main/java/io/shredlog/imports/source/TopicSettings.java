package io.shredlog.imports.source;

import static org.apache.kafka.common.config.TopicConfig.CLEANUP_POLICY_COMPACT;
import static org.apache.kafka.common.config.TopicConfig.CLEANUP_POLICY_CONFIG;
import static org.apache.kafka.common.config.TopicConfig.CLEANUP_POLICY_DELETE;
import static org.apache.kafka.common.config.TopicConfig.DELETE_RETENTION_MS_CONFIG;
import static org.apache.kafka.common.config.TopicConfig.MESSAGE_TIMESTAMP_TYPE_CONFIG;
import static org.apache.kafka.common.config.TopicConfig.RETENTION_BYTES_CONFIG;
import static org.apache.kafka.common.config.TopicConfig.RETENTION_MS_CONFIG;

import io.shredlog.cluster.Cleanup;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.StreamInfo.Contents;
import io.shredlog.cluster.Streams.NewStream;
import io.shredlog.cluster.streams.StreamLimits;
import io.shredlog.imports.MissingFeature;
import io.shredlog.kafka.topics.TopicConfigs;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.ConfigEntry.ConfigSource;
import org.apache.kafka.common.record.TimestampType;
import org.jspecify.annotations.Nullable;

/**
 * The settings of a source's topic, and what a stream can make of them.
 *
 * @param config null if the source won't show them
 */
public record TopicSettings(@Nullable Config config) {
  /** These matter even when the topic has them from its brokers. */
  private static final Set<String> WEIGHTY =
      Set.of(
          CLEANUP_POLICY_CONFIG,
          MESSAGE_TIMESTAMP_TYPE_CONFIG,
          RETENTION_BYTES_CONFIG,
          RETENTION_MS_CONFIG);

  /**
   * The stream for a topic with these settings. {@code keepAll} leaves out its retention and
   * compaction.
   */
  public NewStream newStream(
      String name,
      int partitions,
      @Nullable Contents contents,
      @Nullable String policy,
      boolean keepAll) {
    return new NewStream(
        name,
        partitions,
        contents,
        policy,
        keepAll ? 0 : retentionMillis(),
        keepAll ? 0 : retentionBytes(),
        appendTime(),
        isCompacted() && !keepAll ? compaction() : null);
  }

  private Map<String, String> compaction() {
    var settings = new TreeMap<>(Cleanup.DEFAULTS);
    settings.replaceAll(this::value);
    // This is how Redpanda says that it never drops a tombstone.
    settings.replace(DELETE_RETENTION_MS_CONFIG, "-1", Long.toString(Long.MAX_VALUE));
    settings.entrySet().removeAll(Cleanup.DEFAULTS.entrySet());
    return settings;
  }

  public long retentionMillis() {
    return limit(RETENTION_MS_CONFIG);
  }

  public long retentionBytes() {
    return limit(RETENTION_BYTES_CONFIG);
  }

  boolean appendTime() {
    return value(MESSAGE_TIMESTAMP_TYPE_CONFIG, "").equals(TimestampType.LOG_APPEND_TIME.name);
  }

  public boolean isCompacted() {
    return config != null && mayCompact();
  }

  public boolean areHidden() {
    return config == null;
  }

  public boolean mayCompact() {
    return value(CLEANUP_POLICY_CONFIG, CLEANUP_POLICY_COMPACT).contains(CLEANUP_POLICY_COMPACT);
  }

  /** What the topic's applications would miss in that stream. */
  public List<MissingFeature> missingFrom(StreamInfo stream) {
    var missing = new ArrayList<MissingFeature>();
    if (isCompacted() && !stream.compacted()) {
      missing.add(MissingFeature.COMPACTION);
    }
    if (StreamLimits.isTighter(stream.keptMillis(), retentionMillis())
        || StreamLimits.isTighter(stream.keptBytes(), retentionBytes())
        || (stream.compacted() && isCompactedLaterThan(Cleanup.of(stream.topicSettings())))) {
      missing.add(MissingFeature.RETENTION);
    }
    return missing;
  }

  private boolean isCompactedLaterThan(Cleanup ours) {
    if (!isCompacted()) {
      return true;
    }
    Cleanup theirs = Cleanup.of(compaction());
    return ours.leastLagMillis() < theirs.leastLagMillis()
        || ours.tombstoneMillis() < theirs.tombstoneMillis();
  }

  /** A sentence for each setting that the stream doesn't share. */
  public List<String> notCarriedTo(StreamInfo stream) {
    if (config == null) {
      return List.of(
          "The source denies the import DescribeConfigs on the topic, so its settings are unknown. To carry them over, allow that and import into a new stream.");
    }
    Map<String, String> ours = TopicConfigs.of(stream);
    return config.entries().stream()
        .filter(e -> WEIGHTY.contains(e.name()) || e.source() == ConfigSource.DYNAMIC_TOPIC_CONFIG)
        .filter(e -> deletes() || !e.name().startsWith("retention."))
        .filter(e -> e.value() != null && !e.value().equals(ours.get(e.name())))
        .map(
            e ->
                "The source's %s=%s is not carried over. %s"
                    .formatted(e.name(), e.value(), instead(e.name(), ours)))
        .sorted()
        .toList();
  }

  private static String instead(String name, Map<String, String> ours) {
    String here = ours.get(name);
    if (TopicConfigs.onlyTunesKafka(name) && (here == null || !Cleanup.compacts(ours))) {
      return "It would have no effect here.";
    }
    return here == null ? "Shredlog has no such setting." : "Here it is " + here + ".";
  }

  /** Kafka applies no retention to a topic that is only compacted. */
  private boolean deletes() {
    return value(CLEANUP_POLICY_CONFIG, CLEANUP_POLICY_DELETE).contains(CLEANUP_POLICY_DELETE);
  }

  /** To Kafka no limit is -1, and to a stream 0. */
  private long limit(String name) {
    long limit = Long.parseLong(value(name, "-1"));
    return limit < 0 || !deletes() ? 0 : Math.max(1, limit);
  }

  private String value(String name, String otherwise) {
    ConfigEntry entry = config == null ? null : config.get(name);
    return entry == null || entry.value() == null ? otherwise : entry.value();
  }
}
