package io.shredlog.kafka.source;

import io.shredlog.cluster.Rows;
import io.shredlog.cluster.Table;
import java.util.Map;
import java.util.TreeMap;

/**
 * How far one imported partition has been compared with its source.
 *
 * @param through every offset below this has been compared, or counted in {@code skipped}
 * @param events how many events of each entity type were found equal
 * @param skipped offsets that retention or compaction removed before they could be compared
 */
public record Checked(
    String streamId, int partition, long through, Map<String, Long> events, long skipped) {

  /** By {@link #key}. */
  static final Table<Checked> TABLE = new Table<>("import-checks", Checked.class);

  static Checked of(Rows rows, Import row, int partition) {
    var start =
        new Checked(
            String.valueOf(row.streamId()),
            partition,
            row.startOffsets().get(partition),
            Map.of(),
            0);
    Checked stored = rows.get(TABLE, start.key());
    return stored == null ? start : stored;
  }

  String key() {
    return streamId + "/" + partition;
  }

  Checked advanced(long offset, Map<String, Long> more, long unmatched) {
    Map<String, Long> sum = new TreeMap<>(events);
    more.forEach((type, count) -> sum.merge(type, count, Long::sum));
    return new Checked(streamId, partition, offset, sum, skipped + unmatched);
  }

  Checked skippedTo(long offset) {
    return offset <= through
        ? this
        : new Checked(streamId, partition, offset, events, skipped + offset - through);
  }
}
