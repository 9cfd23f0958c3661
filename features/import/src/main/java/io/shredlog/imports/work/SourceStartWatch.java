package io.shredlog.imports.work;

import io.shredlog.cluster.Image;
import io.shredlog.cluster.Metadata;
import io.shredlog.cluster.marks.LostOffsets;
import io.shredlog.imports.Import;
import io.shredlog.imports.Setbacks;
import io.shredlog.imports.Sighting;
import io.shredlog.imports.source.Source;
import io.shredlog.partitions.SourceStarts;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.OffsetSpec;

/** Lets retention here go as far as the source's has, and notes which brokers have each topic. */
record SourceStartWatch(Source source, LedPartitions led, Metadata metadata) implements ImportTask {
  @Override
  public void step(Setbacks setbacks) throws InterruptedException {
    Image image = metadata.image();
    List<Import> rows =
        led.firstOf().stream().filter(row -> !hasLostItsSource(image, row)).toList();
    var earliest = source.offsets(Import.topicsOf(rows), OffsetSpec.earliest());
    Map<Import, SourceStarts> news = new HashMap<>();
    setbacks.attemptEach(rows, row -> news.put(row, startsOf(row, earliest.apply(row.topic()))));
    // It also stops each import whose topic is not the one that it began with.
    Sighting.refresh(metadata, source, rows, setbacks);
    news.entrySet()
        .removeIf(
            e ->
                setbacks.has(e.getKey())
                    || e.getValue().equals(image.get(SourceStarts.TABLE, idOf(e.getKey()))));
    if (!news.isEmpty()) {
      source.await(
          metadata.update(
              tx ->
                  news.forEach(
                      (row, starts) -> {
                        if (row.equals(tx.get(Import.TABLE, row.stream()))) {
                          starts.saveIn(tx, idOf(row));
                        }
                      })));
    }
    Thread.sleep(Duration.ofSeconds(5));
  }

  /** A takeover marks a stream too, but leaves it a row. */
  private static boolean hasLostItsSource(Image image, Import row) {
    return LostOffsets.marked(image, idOf(row)) && image.get(SourceStarts.TABLE, idOf(row)) == null;
  }

  private static SourceStarts startsOf(Import row, List<Long> earliest) {
    List<Long> ends = row.finalOffsets();
    return new SourceStarts(
        IntStream.range(0, earliest.size())
            .mapToObj(
                n ->
                    ends != null && earliest.get(n) >= ends.get(n)
                        ? SourceStarts.NONE
                        : earliest.get(n).longValue())
            .toList());
  }

  private static String idOf(Import row) {
    return Objects.requireNonNull(row.streamId());
  }
}
