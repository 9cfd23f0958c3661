package io.shredlog.imports;

import io.shredlog.cluster.Alarm;
import io.shredlog.cluster.Alarms;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;

/** After promotion, raises an alarm if anyone is still writing to the source. */
record LateWriteWatch(SourceTopic source, LedPartitions led, List<Long> finalOffsets, Alarms alarms)
    implements ImportTask {

  @Override
  public void step() throws InterruptedException {
    if (led.now().containsKey(0)) {
      // A producer makes a deleted topic again, and then none of its events are here.
      TopicDescription topic = source.describe();
      int copied = led.row().isOf(topic) ? finalOffsets.size() : 0;
      List<Long> ends = source.offsets(topic.partitions().size(), OffsetSpec.latest());
      long stranded =
          IntStream.range(0, ends.size())
              .mapToLong(
                  index ->
                      Math.max(0, ends.get(index) - (index < copied ? finalOffsets.get(index) : 0)))
              .sum();
      if (stranded > 0) {
        String message =
            "The source has grown by %d since promotion, and those events are not here. Move its producers to this cluster."
                .formatted(stranded);
        alarms.raise(Alarm.of("source-written", message).onStream(led.row().stream()));
      }
    }
    Thread.sleep(Duration.ofSeconds(2));
  }

  @Override
  public void reset() {}
}
