package io.shredlog.imports;

import io.shredlog.cluster.Alarm;
import io.shredlog.cluster.Alarms;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;

/** After promotion, raises an alarm if anyone is still writing to the source. */
record LateWriteWatch(Source source, LedPartitions led, Alarms alarms) implements ImportTask {

  @Override
  public void step(Setbacks setbacks) throws InterruptedException {
    List<Import> promoted =
        led.firstOf().stream().filter(row -> row.finalOffsets() != null).toList();
    var topics = source.describe(Import.topicsOf(promoted).keySet());
    Map<String, Integer> partitions = new HashMap<>();
    setbacks.attemptEach(
        promoted,
        row -> partitions.put(row.topic(), topics.apply(row.topic()).partitions().size()));
    var ends = source.offsets(partitions, OffsetSpec.latest());
    setbacks.attemptEach(
        promoted, row -> compare(row, topics.apply(row.topic()), ends.apply(row.topic())));
    Thread.sleep(Duration.ofSeconds(2));
  }

  private void compare(Import row, TopicDescription topic, List<Long> ends) {
    // A producer makes a deleted topic again, and then none of its events are here.
    List<Long> copied = row.isOf(topic) ? Objects.requireNonNull(row.finalOffsets()) : List.of();
    long stranded =
        IntStream.range(0, ends.size())
            .mapToLong(n -> Math.max(0, ends.get(n) - (n < copied.size() ? copied.get(n) : 0)))
            .sum();
    if (stranded > 0) {
      String message =
          "The source has grown by %d since promotion, and those events are not here. Move its producers to this cluster."
              .formatted(stranded);
      alarms.raise(Alarm.of("source-written", message).onStream(row.stream()));
    }
  }
}
