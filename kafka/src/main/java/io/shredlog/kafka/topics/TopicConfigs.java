package io.shredlog.kafka.topics;

import static org.apache.kafka.common.record.TimestampType.CREATE_TIME;
import static org.apache.kafka.common.record.TimestampType.LOG_APPEND_TIME;

import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.Streams.NewStream;
import io.shredlog.log.Appender;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.apache.kafka.common.errors.InvalidConfigurationException;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopic;

/** A stream's settings, under Kafka's names. One that we can't honour is refused, not ignored. */
public final class TopicConfigs {
  private static final String RETENTION_MILLIS = "retention.ms";
  private static final String RETENTION_BYTES = "retention.bytes";
  private static final String TIMESTAMP_TYPE = "message.timestamp.type";
  private static final Map<String, String> FIXED =
      Map.of(
          "cleanup.policy", "delete",
          "max.message.bytes", Integer.toString(Appender.MAX_BATCH_BYTES),
          "min.insync.replicas", "2",
          "unclean.leader.election.enable", "false");

  private TopicConfigs() {}

  /** Every setting of the stream, by name. */
  public static SortedMap<String, String> of(StreamInfo stream) {
    SortedMap<String, String> configs = new TreeMap<>(FIXED);
    configs.put(RETENTION_MILLIS, show(stream.retentionMillis()));
    configs.put(RETENTION_BYTES, show(stream.retentionBytes()));
    configs.put(TIMESTAMP_TYPE, (stream.appendTime() ? LOG_APPEND_TIME : CREATE_TIME).name);
    return configs;
  }

  /** Whether the stream's creator chose this value. */
  static boolean chosen(String name, String value) {
    return !FIXED.containsKey(name) && !value.equals("-1") && !value.equals(CREATE_TIME.name);
  }

  /** The plaintext stream that a client asks for. */
  static NewStream parse(CreatableTopic topic) {
    long retentionMillis = 0;
    long retentionBytes = 0;
    boolean appendTime = false;
    for (var config : topic.configs()) {
      String name = config.name();
      String value = String.valueOf(config.value());
      switch (name) {
        case RETENTION_MILLIS -> retentionMillis = parseLimit(name, value);
        case RETENTION_BYTES -> retentionBytes = parseLimit(name, value);
        case TIMESTAMP_TYPE -> appendTime = parseAppendTime(value);
        default -> requireFixed(name, value);
      }
    }
    return new NewStream(
        topic.name(),
        topic.numPartitions() == -1 ? 1 : topic.numPartitions(),
        StreamInfo.Contents.PLAINTEXT,
        null,
        retentionMillis,
        retentionBytes,
        appendTime);
  }

  private static boolean parseAppendTime(String value) {
    if (!value.equals(LOG_APPEND_TIME.name) && !value.equals(CREATE_TIME.name)) {
      throw new InvalidConfigurationException(
          TIMESTAMP_TYPE + " must be CreateTime or LogAppendTime.");
    }
    return value.equals(LOG_APPEND_TIME.name);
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
