package io.shredlog.imports;

import io.shredlog.cluster.MetadataEdit;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.Table;
import java.util.List;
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
 * @param holes absent if release 0.3.0 may have written the row
 */
public record CheckProgress(
    String streamId,
    int partition,
    long through,
    Map<String, Long> events,
    long skipped,
    @Nullable Mark last,
    @Nullable Holes holes) {

  /**
   * The gaps here that the source's compaction made, any of which may have been a tombstone.
   *
   * @param end all are below this offset
   * @param harmlessTo those below this one have left no deleted row here
   * @param unjudged but for rows that the source had trimmed, of which nothing can tell
   */
  public record Holes(long end, long harmlessTo, boolean unjudged) {
    public Holes(long end, long harmlessTo) {
      this(end, harmlessTo, false);
    }

    public boolean areInDoubt() {
      return harmlessTo < end;
    }
  }

  /**
   * What tells one of the source's events from another that has since taken its offset.
   *
   * @param leaderEpoch null if the source keeps none
   */
  public record Mark(long offset, @Nullable Integer leaderEpoch, long timestamp) {
    public static Mark of(ConsumerRecord<?, ?> event) {
      return new Mark(event.offset(), event.leaderEpoch().orElse(null), event.timestamp());
    }
  }

  /** By {@link #key}. */
  public static final Table<CheckProgress> TABLE =
      new Table<>("import-checks", CheckProgress.class);

  public static CheckProgress of(Rows rows, Import row, int partition) {
    var start =
        new CheckProgress(
            String.valueOf(row.streamId()),
            partition,
            row.startOffsets().get(partition),
            Map.of(),
            0,
            null,
            null);
    CheckProgress stored = rows.get(TABLE, start.key());
    // Release 0.1.0 kept no mark, so nothing shows that the source still has what it compared.
    return stored == null
            || (stored.last == null && !stored.events.isEmpty() && row.finalOffsets() == null)
        ? start
        : stored;
  }

  public String key() {
    return streamId + "/" + partition;
  }

  /** Whether any of the offsets that were compared has no event here. */
  boolean metGaps(Import row) {
    long found = events.values().stream().mapToLong(Long::longValue).sum();
    return through - row.startOffsets().get(partition) > found + skipped;
  }

  /** Release 0.3.0 didn't tell holes from transactions' gaps, so all that it met count. */
  public Holes holesOf(Import row) {
    Holes all = holes != null ? holes : new Holes(metGaps(row) ? through : 0, 0);
    long limit = row.limit(partition);
    return all.end <= limit ? all : new Holes(limit, all.harmlessTo, all.unjudged);
  }

  /** For each partition whose holes are in doubt, a comparison that has yet to begin. */
  public static List<CheckProgress> doubtsOf(Rows rows, Import row) {
    return Reach.recorded(rows, row).checks().stream()
        .filter(checked -> checked.holesOf(row).areInDoubt())
        .map(checked -> checked.begunAgain(row))
        .toList();
  }

  /** With nothing compared, and the same holes. */
  CheckProgress begunAgain(Import row) {
    return new CheckProgress(
        streamId, partition, row.startOffsets().get(partition), Map.of(), 0, null, holesOf(row));
  }

  /** Whether it vouches for offsets past a log's end. */
  public boolean isAheadOf(Import row, long logEnd) {
    return Math.max(through, holesOf(row).harmlessTo)
        > Math.max(logEnd, row.startOffsets().get(partition));
  }

  /** Adds to what is known of the holes. */
  public CheckProgress knowing(Import row, Holes more) {
    Holes known = holesOf(row);
    return with(
        new Holes(
            Math.max(known.end, more.end),
            Math.max(known.harmlessTo, more.harmlessTo),
            known.unjudged || more.unjudged));
  }

  private CheckProgress with(@Nullable Holes other) {
    return new CheckProgress(streamId, partition, through, events, skipped, last, other);
  }

  /** As {@link #through}, but short of the last hole while that holds up promotion. */
  long vouchedThrough(Import row) {
    return row.finalOffsets() == null && holesOf(row).areInDoubt() ? holesOf(row).end - 1 : through;
  }

  public void store(MetadataEdit tx) {
    tx.put(TABLE, key(), this);
  }

  /** Starts afresh for a log that now ends there, whose holes are in doubt again. */
  public void forget(MetadataEdit tx, Import row, long logEnd) {
    tx.delete(TABLE, key());
    long holesEnd = Math.min(holesOf(row).end, logEnd);
    if (holesEnd > 0) {
      of(tx, row, partition).knowing(row, new Holes(holesEnd, 0)).store(tx);
    }
  }

  public CheckProgress advanced(
      long offset, Map<String, Long> more, long unmatched, @Nullable Mark newest) {
    Map<String, Long> sum = new TreeMap<>(events);
    more.forEach((type, count) -> sum.merge(type, count, Long::sum));
    return new CheckProgress(
        streamId,
        partition,
        offset,
        sum,
        skipped + unmatched,
        newest == null ? last : newest,
        holes);
  }

  public CheckProgress skippedTo(long offset) {
    return offset <= through
        ? this
        : new CheckProgress(
            streamId, partition, offset, events, skipped + offset - through, last, holes);
  }

  static void remove(MetadataEdit tx, String key) {
    tx.delete(TABLE, key);
  }
}
