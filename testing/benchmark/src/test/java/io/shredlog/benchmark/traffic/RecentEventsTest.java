package io.shredlog.benchmark.traffic;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RecentEventsTest {
  private final Traffic traffic = new Traffic(7, 1_000, 5_000, 6);

  private static List<Object> everythingIn(Event event) {
    var all = new ArrayList<Object>(List.of(event.number(), event.timestamp(), event.type()));
    for (byte[] bytes :
        Arrays.asList(event.key(), event.source(), event.device(), event.copyOfValue())) {
      all.add(Arrays.toString(bytes));
    }
    IntStream.range(0, event.seats()).forEach(seat -> all.add(event.person(seat)));
    IntStream.range(0, event.spans())
        .forEach(i -> all.add(List.of(event.spanStart(i), event.spanEnd(i), event.spanSeat(i))));
    return all;
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 40, 4_000})
  void givesWhatTheGeneratorDoesWhileTheWriterOvertakesItsReaders(int rate) throws Exception {
    var recent = new RecentEvents(traffic, rate);
    var written = new AtomicLong();
    var done = new AtomicBoolean();
    Thread writer =
        Thread.ofPlatform()
            .start(
                () -> {
                  for (var event = new Event(); !done.get(); written.incrementAndGet()) {
                    recent.keep(traffic.generate(written.get(), event));
                  }
                });
    try {
      IntStream.range(0, 3)
          .parallel()
          .forEach(seed -> readNear(written, rate, recent, new Random(seed)));
    } finally {
      done.set(true);
      writer.join();
    }
  }

  private void readNear(AtomicLong written, int rate, RecentEvents recent, Random random) {
    Layout layout = traffic.layout();
    var empty = new RecentEvents(traffic, 1);
    var got = new Event();
    var made = new Event();
    for (int step = 0; step < 30_000; step++) {
      long number = Math.max(0, written.get() + 5 - random.nextInt(8 * rate));
      int partition = layout.partition(number);
      long offset = layout.offset(number);
      assertEquals(
          everythingIn(recent.generate(partition, offset, got)),
          everythingIn(traffic.generate(number, made)));
      int types = random.nextInt(256);
      assertEquals(
          empty.firstAmong(types, partition, offset, offset + 30),
          recent.firstAmong(types, partition, offset, offset + 30));
    }
  }
}
