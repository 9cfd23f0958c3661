package io.shredlog.imports;

import io.shredlog.cluster.Image;
import io.shredlog.cluster.LostOffsets;
import io.shredlog.cluster.Metadata;
import io.shredlog.partitions.SourceStarts;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.OffsetSpec;

/** Lets retention here go as far as the source's has. */
record SourceStartWatch(SourceTopic source, LedPartitions led, Metadata metadata)
    implements ImportTask {
  @Override
  public void step() throws InterruptedException {
    Import row = led.row();
    String streamId = Objects.requireNonNull(row.streamId());
    Image image = metadata.image();
    // A takeover marks a stream too, but leaves it a row.
    boolean sourceLost =
        LostOffsets.marked(image, streamId) && image.get(SourceStarts.TABLE, streamId) == null;
    if (led.now().containsKey(0) && !sourceLost) {
      List<Long> earliest = source.offsets(row.startOffsets().size(), OffsetSpec.earliest());
      source.requireUnchanged(row);
      List<Long> ends = row.finalOffsets();
      var starts =
          new SourceStarts(
              IntStream.range(0, earliest.size())
                  .mapToObj(
                      n ->
                          ends != null && earliest.get(n) >= ends.get(n)
                              ? SourceStarts.NONE
                              : earliest.get(n).longValue())
                  .toList());
      if (!starts.equals(metadata.image().get(SourceStarts.TABLE, streamId))) {
        source.await(
            metadata.update(
                tx -> {
                  if (row.equals(tx.get(Import.TABLE, row.stream()))) {
                    tx.put(SourceStarts.TABLE, streamId, starts);
                  }
                }));
      }
    }
    Thread.sleep(Duration.ofSeconds(5));
  }

  @Override
  public void reset() {}
}
