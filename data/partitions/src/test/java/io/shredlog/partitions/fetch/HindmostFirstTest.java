package io.shredlog.partitions.fetch;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import org.junit.jupiter.api.Test;

class HindmostFirstTest {
  @Test
  void oneIsMadeAtATimeFromTheLowestOffsetThoughSomeFail() {
    var queue = new HindmostFirst(Runnable::run);
    var started = new LinkedHashMap<Long, CompletableFuture<String>>();
    for (long offset : List.of(50L, 90L, 10L, 30L)) {
      queue.add(offset, () -> started.computeIfAbsent(offset, _ -> new CompletableFuture<>()));
    }
    assertThat(started.keySet()).containsExactly(50L);

    started.lastEntry().getValue().complete("page");
    started.lastEntry().getValue().cancel(false);
    assertThat(started.keySet()).containsExactly(50L, 10L, 30L);

    started.lastEntry().getValue().complete("page");
    assertThat(started.keySet()).containsExactly(50L, 10L, 30L, 90L);
  }

  @Test
  void aReaderAheadIsServedThoughOthersKeepAskingFromBehind() {
    var tasks = new ArrayDeque<Runnable>();
    var queue = new HindmostFirst(tasks::add);
    var served = new ArrayList<Long>();
    LongConsumer ask =
        offset -> queue.add(offset, () -> CompletableFuture.completedFuture(served.add(offset)));
    ask.accept(0);
    ask.accept(900);

    for (int behind = 1; behind <= 4; behind++) {
      ask.accept(behind);
      tasks.remove().run();
    }

    assertThat(served).containsExactly(0L, 1L, 2L, 900L, 3L);
  }
}
