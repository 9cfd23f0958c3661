package io.shredlog.benchmark.appends;

import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.benchmark.operator.Time;
import io.shredlog.benchmark.traffic.Event;
import io.shredlog.benchmark.traffic.Traffic;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class ApplicationTest {
  private record SilentSender(List<Long> sent) implements Sender {
    @Override
    public void send(Event event) {
      sent.add(event.number());
    }

    @Override
    public void close() {}
  }

  @Test
  void givesUpEventsWhileItsBacklogIsFull() {
    var traffic = new Traffic(7, 0, 1_000, 2);
    var receipts = new Receipts(traffic);
    var sender = new SilentSender(new CopyOnWriteArrayList<>());
    var spell = new Application.Spell(100_000, 3);
    try (var application =
        new Application(traffic, new AtomicLong()::getAndIncrement, receipts, _ -> sender)) {
      application.offer(spell);
      assertThat(Time.within(AppendTrial.PATIENCE, () -> spell.givenUp.sum() > 0)).isTrue();
      assertThat(sender.sent()).containsExactly(0L, 1L, 2L);

      application.acknowledged(1, 0, 0);

      assertThat(Time.within(AppendTrial.PATIENCE, () -> sender.sent().size() > 3)).isTrue();
      application.stop();
      assertThat(sender.sent()).containsExactly(0L, 1L, 2L, 3L);
      assertThat(receipts.count()).isEqualTo(1);
      assertThat(spell.latencies.count()).isEqualTo(1);
      assertThat(application.isAnswered()).isFalse();
    }
  }
}
