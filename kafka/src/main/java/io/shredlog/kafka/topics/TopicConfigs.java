package io.shredlog.kafka.topics;

import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.Streams.NewStream;
import io.shredlog.log.Appender;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.apache.kafka.common.errors.InvalidConfigurationException;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopic;

/** A stream's settings, under Kafka's names. One that we can't honour is refused, not ignored. */
final class TopicConfigs {
  private static final String RETENTION_MILLIS = "retention.ms";
  private static final String RETENTION_BYTES = "retention.bytes";
  private static final Map<String, String> FIXED =
      Map.of(
          "cleanup.policy", "delete",
          "max.message.bytes", Integer.toString(Appender.MAX_BATCH_BYTES),
          "message.timestamp.type", "CreateTime",
          "min.insync.replicas", "2",
          "unclean.leader.election.enable", "false");

  private TopicConfigs() {}

  static SortedMap<String, String> of(StreamInfo stream) {
    SortedMap<String, String> configs = new TreeMap<>(FIXED);
    configs.put(RETENTION_MILLIS, show(stream.retentionMillis()));
    configs.put(RETENTION_BYTES, show(stream.retentionBytes()));
    return configs;
  }

  /** Whether the stream's creator chose this value. */
  static boolean chosen(String name, String value) {
    return !FIXED.containsKey(name) && !value.equals("-1");
  }

  /** The plaintext stream that a client asks for. */
  static NewStream parse(CreatableTopic topic) {
    long retentionMillis = 0;
    long retentionBytes = 0;
    for (var config : topic.configs()) {
      String name = config.name();
      String value = String.valueOf(config.value());
      switch (name) {
        case RETENTION_MILLIS -> retentionMillis = parseLimit(name, value);
        case RETENTION_BYTES -> retentionBytes = parseLimit(name, value);
        default -> requireFixed(name, value);
      }
    }
    return new NewStream(
        topic.name(),
        topic.numPartitions() == -1 ? 1 : topic.numPartitions(),
        StreamInfo.Contents.PLAINTEXT,
        null,
        retentionMillis,
        retentionBytes);
  }

  private static void requireFixed(String name, String value) {
    String fixed = FIXED.get(name);
    if (fixed == null) {
      throw new InvalidConfigurationException(
          "Shredlog has no setting " + name + ". Leave it out.");
    }
    if (!fixed.equals(value)) {
      throw new InvalidConfigurationException(
          "Shredlog offers only %s=%s. Leave it out.".formatted(name, fixed));
    }
  }

  private static long parseLimit(String name, String value) {
    if (!value.matches("-1|[1-9][0-9]{0,17}")) {
      throw new InvalidConfigurationException(name + " must be a positive number, or -1.");
    }
    return Math.max(0, Long.parseLong(value));
  }

  private static String show(long limit) {
    return limit == 0 ? "-1" : Long.toString(limit);
  }
}
