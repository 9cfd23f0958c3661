package io.shredlog.imports.source;

import io.shredlog.cluster.StreamInfo;
import io.shredlog.env.Refusal;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;

/** One topic of a source. Calls block. */
public record SourceTopic(Source source, String name) {
  public TopicDescription describe() {
    return source.describe(List.of(name)).apply(name);
  }

  public TopicSettings settings() {
    return source.settingsOf(List.of(name)).apply(name);
  }

  /** Whether the topic may be a table, of which that stream keeps even the rows that it trims. */
  public boolean isOutlivedBy(StreamInfo stream) {
    return stream.keptMillis() == 0 && stream.keptBytes() == 0 && settings().mayCompact();
  }

  public List<Long> starts(int partitions) {
    return source.offsets(Map.of(name, partitions), OffsetSpec.earliest()).apply(name);
  }

  /** As {@link Source#ends}. */
  List<Long> ends(int partitions) {
    return source.ends(Map.of(name, partitions)).apply(name);
  }

  /**
   * Refuses, for now, if one broker's word that a partition lacks an offset is not the source's.
   */
  public void requireLacking(int partition, long offset) {
    if (offset <= ends(partition + 1).get(partition)
        && offset >= starts(partition + 1).get(partition)) {
      throw Refusal.unavailable(
          "The source's brokers disagree about partition %d of topic '%s'. Check that each reaches its controller."
              .formatted(partition, name));
    }
  }
}
