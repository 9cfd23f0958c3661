package io.shredlog.imports;

import io.shredlog.cluster.Rows;
import io.shredlog.cluster.Table;
import java.util.Map;
import java.util.TreeMap;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;

/**
 * How far one imported partition has been compared with its source.
 *
 * @param through every offset below this has been compared, or counted in {@code skipped}
 * @param events how many events of each entity type were found equal
 * @param skipped offsets that retention or compaction removed before they could be compared
 * @param last the last event that was compared, if any
 */
public record CheckProgress(
    String streamId,
    int partition,
    long through,
    Map<String, Long> events,
    long skipped,
    @Nullable Mark last) {

  /**
   * What tells one of the source's events from another that has since taken its offset.
   *
   * @param leaderEpoch null if the source keeps none
   */
  public record Mark(long offset, @Nullable Integer leaderEpoch, long timestamp) {
    static Mark of(ConsumerRecord<?, ?> event) {
      return new Mark(event.offset(), event.leaderEpoch().orElse(null), event.timestamp());
    }
  }

  /** By {@link #key}. */
  static final Table<CheckProgress> TABLE = new Table<>("import-checks", CheckProgress.class);

  static CheckProgress of(Rows rows, Import row, int partition) {
    var start =
        new CheckProgress(
            String.valueOf(row.streamId()),
            partition,
            row.startOffsets().get(partition),
            Map.of(),
            0,
            null);
    CheckProgress stored = rows.get(TABLE, start.key());
    // Release 0.1.0 kept no mark, so nothing shows that the source still has what it compared.
    return stored == null
            || (stored.last == null && !stored.events.isEmpty() && row.finalOffsets() == null)
        ? start
        : stored;
  }

  String key() {
    return streamId + "/" + partition;
  }

  /** Whether any of the offsets that were compared has no event here. */
  boolean metGaps(Import row) {
    long found = events.values().stream().mapToLong(Long::longValue).sum();
    return through - row.startOffsets().get(partition) > found + skipped;
  }

  CheckProgress advanced(
      long offset, Map<String, Long> more, long unmatched, @Nullable Mark newest) {
    Map<String, Long> sum = new TreeMap<>(events);
    more.forEach((type, count) -> sum.merge(type, count, Long::sum));
    return new CheckProgress(
        streamId, partition, offset, sum, skipped + unmatched, newest == null ? last : newest);
  }

  CheckProgress skippedTo(long offset) {
    return offset <= through
        ? this
        : new CheckProgress(streamId, partition, offset, events, skipped + offset - through, last);
  }
}
