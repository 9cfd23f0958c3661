package io.shredlog.partitions.fetch;

import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.env.NodeId;
import io.shredlog.envsim.SimWorld;
import io.shredlog.partitions.ViewPage;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class AwaitedPagesTest {
  private final SimWorld world = new SimWorld(1);
  private final List<CompletableFuture<OpenedPage>> pages =
      Stream.generate(CompletableFuture<OpenedPage>::new).limit(3).toList();
  private final AtomicInteger rounds = new AtomicInteger();

  private int roundsAfter(int page, int bytes) {
    var made = new ViewPage(0, 1, ByteBuffer.allocate(bytes), List.of(), null);
    pages.get(page).complete(new OpenedPage(made, 1, List.of()));
    world.runFor(Duration.ofMillis(10));
    return rounds.get();
  }

  @Test
  void aFetchGoesOnOnceOrdinaryPagesWouldFillItsAnswer() {
    var loop = world.machine(new NodeId(1)).boot().threads().sharedLoop();
    var _ = new AwaitedPages(loop, pages, 3_000_000, rounds::incrementAndGet);

    assertThat(roundsAfter(0, 2_000_000)).isZero();
    assertThat(roundsAfter(1, 2_000_000)).isOne();
  }

  @Test
  void aFetchGoesOnAtTheFirstLargePageAndOnlyOnce() {
    var loop = world.machine(new NodeId(1)).boot().threads().sharedLoop();
    var _ = new AwaitedPages(loop, pages, 2 << 20, rounds::incrementAndGet);

    assertThat(roundsAfter(0, 100_000)).isZero();
    assertThat(roundsAfter(1, 15 << 20)).isOne();
    assertThat(roundsAfter(2, 100_000)).isOne();
  }
}
