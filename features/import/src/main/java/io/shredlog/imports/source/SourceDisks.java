package io.shredlog.imports.source;

import io.shredlog.env.Refusal;
import io.shredlog.imports.Sighting;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a source's brokers say is on their disks. One that is down keeps a deleted topic's files
 * until it returns.
 *
 * @param topics those that any of them has files of
 * @param answered the brokers that said
 * @param registered all its brokers, up or down; null before Kafka 4.0, which doesn't tell
 */
public record SourceDisks(
    Set<String> topics, Set<Integer> answered, @Nullable List<Integer> registered) {
  /** Refuses unless every broker that may have had the topic is among those that answered. */
  public void requireAnswersFor(Sighting seen) {
    if (registered == null) {
      throw Refusal.conflict(
          "Before Kafka 4.0, a source doesn't say which of its brokers are down, and such a one may still have the topic's files. Check that all of the source's are up, and see `shredlog copy write-off`.");
    }
    List<Integer> silent =
        Stream.concat(Stream.of(registered), Stream.ofNullable(seen.brokers()))
            .flatMap(List::stream)
            .filter(broker -> !answered.contains(broker))
            .distinct()
            .sorted()
            .toList();
    if (!silent.isEmpty()) {
      throw Refusal.conflict(
          "The source's brokers %s are down, and may still have its topic's files. Start them. If one is gone for good, destroy its disks, and see `shredlog copy write-off`."
              .formatted(silent));
    }
  }
}
