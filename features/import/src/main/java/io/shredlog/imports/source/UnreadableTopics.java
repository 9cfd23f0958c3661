package io.shredlog.imports.source;

import java.time.Duration;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;

/**
 * Finds the topic for which a consumer fails, by halving. Of a damaged batch, Kafka's client names
 * the topic only in prose. The consumer's thread uses this.
 */
final class UnreadableTopics {
  private static final Duration SILENCE = Duration.ofMillis(500);

  private final Consumer<?, ?> consumer;

  /** Each is tried again every second, so these are suspected first. */
  private final Set<String> known = new HashSet<>();

  UnreadableTopics(Consumer<?, ?> consumer) {
    this.consumer = consumer;
  }

  /** Gives one that can't be read from those positions, and leaves the consumer at them. */
  Optional<String> find(Map<TopicPartition, Long> positions) {
    Set<TopicPartition> paused = Set.copyOf(consumer.paused());
    List<String> all = positions.keySet().stream().map(TopicPartition::topic).distinct().toList();
    Optional<String> found =
        among(all.stream().filter(known::contains).toList(), positions)
            .or(() -> among(all, positions));
    found.ifPresent(known::add);
    positions.forEach(consumer::seek);
    consumer.resume(positions.keySet());
    consumer.pause(paused);
    return found;
  }

  private Optional<String> among(List<String> topics, Map<TopicPartition, Long> positions) {
    if (!fails(Set.copyOf(topics), positions)) {
      return Optional.empty();
    }
    int half = topics.size() / 2;
    return half == 0
        ? Optional.of(topics.getFirst())
        : among(topics.subList(0, half), positions)
            .or(() -> among(topics.subList(half, topics.size()), positions));
  }

  /** Reads each partition of those topics until it gives something. */
  private boolean fails(Collection<String> topics, Map<TopicPartition, Long> positions) {
    positions.forEach(consumer::seek);
    consumer.pause(positions.keySet());
    consumer.resume(positions.keySet().stream().filter(of -> topics.contains(of.topic())).toList());
    try {
      for (boolean heard = true; heard && consumer.paused().size() < positions.size(); ) {
        Set<TopicPartition> read = consumer.poll(SILENCE).nextOffsets().keySet();
        consumer.pause(read);
        heard = !read.isEmpty();
      }
      return false;
    } catch (KafkaException e) {
      if (!Source.mayBeOneTopics(e)) {
        throw e;
      }
      return true;
    }
  }
}
