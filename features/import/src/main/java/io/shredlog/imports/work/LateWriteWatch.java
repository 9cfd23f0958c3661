package io.shredlog.imports.work;

import io.shredlog.cluster.Alarm;
import io.shredlog.cluster.Alarms;
import io.shredlog.imports.Import;
import io.shredlog.imports.Leftovers;
import io.shredlog.imports.Setbacks;
import io.shredlog.imports.restore.LostPromotions;
import io.shredlog.imports.source.Source;
import java.time.Duration;
import java.util.List;

/** After promotion, raises an alarm if anyone is still writing to the source. */
record LateWriteWatch(Source source, LedPartitions led, Alarms alarms) implements ImportTask {

  @Override
  public void step(Setbacks setbacks) throws InterruptedException {
    List<Import> promoted =
        led.firstOf().stream()
            .map(LostPromotions::asItWas)
            .filter(row -> row.finalOffsets() != null)
            .toList();
    var topics = source.describe(Import.topicsOf(promoted).keySet());
    new Leftovers(source, topics).growth(promoted, setbacks).forEach(this::report);
    Thread.sleep(Duration.ofSeconds(2));
  }

  private void report(Import row, long stranded) {
    if (stranded > 0) {
      String message =
          "The source has grown by %d since promotion, and those events are not here. Move its producers to this cluster."
              .formatted(stranded);
      alarms.raise(Alarm.of("source-written", message).onStream(row.stream()));
    }
  }
}
