package io.shredlog.imports;

import io.shredlog.cluster.NodeContext;
import io.shredlog.env.Refusal;
import io.shredlog.imports.source.Source;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;

/** What deleting promoted imports' topics would lose. Its calls block. */
public record Leftovers(Source source, Function<String, TopicDescription> topics) {
  /** By how many offsets each topic has grown since its promotion. */
  public Map<Import, Long> growth(List<Import> promoted, Setbacks setbacks) {
    Map<String, Integer> partitions = new HashMap<>();
    setbacks.attemptEach(
        promoted,
        row -> partitions.put(row.topic(), topics.apply(row.topic()).partitions().size()));
    var ends = source.offsets(partitions, OffsetSpec.latest());
    Map<Import, Long> growth = new HashMap<>();
    setbacks.attemptEach(promoted, row -> growth.put(row, growthOf(row, ends.apply(row.topic()))));
    return growth;
  }

  private long growthOf(Import row, List<Long> ends) {
    // A producer makes a deleted topic again, and then none of its events are here.
    List<Long> copied = isRemade(row) ? List.of() : Objects.requireNonNull(row.finalOffsets());
    return IntStream.range(0, ends.size())
        .mapToLong(n -> Math.max(0, ends.get(n) - (n < copied.size() ? copied.get(n) : 0)))
        .sum();
  }

  private boolean isRemade(Import row) {
    return !row.isOf(topics.apply(row.topic()));
  }

  /** For each whose topic should not be deleted yet, why. */
  public Map<Import, String> reasonsToKeep(NodeContext node, List<Import> promoted) {
    Map<List<String>, String> followers = new HashMap<>();
    Import.started(node.metadata().image()).stream()
        .filter(row -> row.finalOffsets() == null)
        .forEach(row -> followers.put(List.of(row.topic(), row.topicId()), row.stream()));
    Map<Import, String> reasons = new HashMap<>();
    var unanswered =
        new Setbacks(
            (row, cause) -> {
              Refusal refusal = source.explain(row.topic(), cause);
              if (refusal.kind() != Refusal.Kind.NOT_FOUND) {
                reasons.put(row, refusal.getMessage());
              }
            });
    Map<Import, Long> growth = growth(promoted, unanswered);
    Map<Import, Shortfall> shortfalls = Shortfall.ask(node, List.copyOf(growth.keySet()));
    growth.forEach(
        (row, offsets) -> {
          String follower = followers.get(List.of(row.topic(), row.topicId()));
          Shortfall shortfall = shortfalls.getOrDefault(row, Shortfall.UNHEARD);
          if (isRemade(row)) {
            reasons.put(
                row,
                "The topic was deleted and made again, and nothing of the new one is here. Import that into a new stream before you delete it.");
          } else if (follower != null) {
            reasons.put(
                row,
                "Stream '%s' still follows the topic. Promote or delete that before you delete the topic."
                    .formatted(follower));
          } else if (offsets > 0) {
            reasons.put(
                row,
                "The topic has events that are not here. Send them here before you delete it.");
          }
          if (shortfall != Shortfall.NONE && !isRemade(row)) {
            reasons.merge(row, shortfall.advice(), (one, other) -> one + " " + other);
          }
        });
    return reasons;
  }
}
