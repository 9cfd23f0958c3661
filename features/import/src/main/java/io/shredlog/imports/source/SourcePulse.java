package io.shredlog.imports.source;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.DescribeClusterOptions;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;

/**
 * What a source says of itself at one moment, at whichever address it is asked. It lacks whatever
 * the source hides or doesn't have.
 *
 * @param counters none goes back in one cluster
 */
public record SourcePulse(Map<String, String> facts, Map<String, Long> counters) {
  private static final int PATIENCE_MILLIS = 4000;

  /** It blocks, and refuses if the source is silent. */
  static SourcePulse of(Source source, Admin admin, Map<String, Integer> topics) {
    var cluster = admin.describeCluster(new DescribeClusterOptions().timeoutMs(PATIENCE_MILLIS));
    var brokers =
        source.await(cluster.nodes()).stream()
            .map(node -> new ConfigResource(ConfigResource.Type.BROKER, node.idString()))
            .toList();
    var quorum = admin.describeMetadataQuorum().quorumInfo();
    var settings = admin.describeConfigs(brokers).values();
    var partitions =
        topics.keySet().stream()
            .flatMap(topic -> Source.partitionsOf(topic, topics))
            .collect(Collectors.toSet());
    var ends =
        source.askForEnds(
            partitions, IsolationLevel.READ_UNCOMMITTED, Duration.ofMillis(PATIENCE_MILLIS));
    var pulse = new SourcePulse(new HashMap<>(), new HashMap<>());
    if (!source.failsWith(quorum, KafkaException.class)) {
      pulse.counters.put("the controllers' epoch", source.await(quorum).leaderEpoch());
      pulse.counters.put("the controllers' log", source.await(quorum).highWatermark());
    }
    settings.forEach(
        (broker, answer) -> {
          if (!source.failsWith(answer, KafkaException.class)) {
            Optional.ofNullable(source.await(answer).get("advertised.listeners"))
                .map(ConfigEntry::value)
                .ifPresent(listeners -> pulse.facts.put(broker.name(), listeners));
          }
        });
    for (TopicPartition partition : partitions) {
      ends.apply(partition)
          .handle((end, _) -> Optional.ofNullable(end))
          .join()
          .ifPresent(end -> pulse.counters.put(partition.toString(), end));
    }
    return pulse;
  }

  /** Whether the cluster that gave those two may have given this one between them. */
  public boolean mayLieBetween(SourcePulse before, SourcePulse after) {
    return facts.entrySet().stream()
            .allMatch(
                fact ->
                    Stream.of(before, after)
                        .anyMatch(
                            other ->
                                other
                                    .facts
                                    .getOrDefault(fact.getKey(), fact.getValue())
                                    .equals(fact.getValue())))
        && counters.entrySet().stream()
            .allMatch(
                count ->
                    before.counters.getOrDefault(count.getKey(), Long.MIN_VALUE) <= count.getValue()
                        && count.getValue()
                            <= after.counters.getOrDefault(count.getKey(), Long.MAX_VALUE));
  }
}
