package io.shredlog.partitions;

import static io.shredlog.cluster.readers.ConsumerInfo.Reads.SEALED;
import static io.shredlog.partitions.FetchCodec.NONE;
import static io.shredlog.partitions.LogWorld.batch;
import static io.shredlog.partitions.LogWorld.order;
import static java.util.Collections.nCopies;
import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.env.Budget;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

/** What a reader that lags keeps in the cache, where each young collection must copy it. */
class PassedPagesTest {
  private final LogWorld log = LogWorld.sealed(1);
  private final AtomicBoolean gone = new AtomicBoolean();

  /** Has a reader fetch once and stand still, while one on the open view reads on. */
  private long cachedBytesBehind(String laggard) {
    List<Follower> prompt = List.of(Follower.eager(log, "prompt", NONE));
    var wants = List.of(new Fetch.Want(LogWorld.ORDERS, 0, 1 << 20));
    log.fetch(new Fetch(new Fetch.Reader(laggard, true), wants, 1, 1, Duration.ZERO, gone::get));
    log.offer(batch(nCopies(500, order("ada")).toArray(String[]::new)));
    Follower.run(log, prompt, 300);
    assertThat(prompt.getFirst().values).hasSize(500);
    return cachedBytes();
  }

  private long cachedBytes() {
    return log.cluster.context(log.leader()).memory().room(Budget.TAIL_PAGES).usedBytes();
  }

  @Test
  void itKeepsThePagesOfItsOwnViewUntilItDisconnects() {
    assertThat(cachedBytesBehind("laggard")).isPositive();

    gone.set(true);
    log.world.runFor(Duration.ofMillis(150));
    assertThat(cachedBytes()).isZero();
  }

  @Test
  void itKeepsNoneOfAnotherView() {
    log.declare("laggard", SEALED, 1);

    assertThat(cachedBytesBehind("laggard")).isZero();
  }
}
