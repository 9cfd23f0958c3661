package io.shredlog.platform;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Phaser;
import org.junit.jupiter.api.Test;

class BulkPoolTest {
  private final BulkPool pool = new BulkPool(4, Urgency.ORDINARY.threads("bulk"));

  @Test
  void usesOnlyAsManyThreadsAsTheLimitAndAllOnceItIsLifted() throws Exception {
    runOnEveryThread(() -> pool.limit(0.9));
    Set<Thread> used = ConcurrentHashMap.newKeySet();
    var done = new CountDownLatch(1000);
    for (int task = 0; task < 1000; task++) {
      pool.execute(
          () -> {
            used.add(Thread.currentThread());
            done.countDown();
          });
    }
    assertTrue(done.await(30, SECONDS));
    assertEquals(1, used.size());

    pool.limit(4);
    runOnEveryThread(() -> {});
  }

  @Test
  void theLastThreadRestsForTheFraction() {
    assertEquals(0, BulkPool.restNanos(1.25, 0, 1000));
    assertEquals(3000, BulkPool.restNanos(1.25, 1, 1000));
    assertEquals(SECONDS.toNanos(1), BulkPool.restNanos(0.01, 0, SECONDS.toNanos(1)));
  }

  @Test
  void cannotBeStopped() {
    assertThrows(IllegalArgumentException.class, () -> pool.limit(0));
  }

  private void runOnEveryThread(Runnable whileAllAreBusy) throws Exception {
    var all = new Phaser(5);
    for (int task = 0; task < 4; task++) {
      pool.execute(
          () -> {
            all.arriveAndAwaitAdvance();
            all.arriveAndAwaitAdvance();
          });
    }
    all.awaitAdvanceInterruptibly(all.arrive(), 30, SECONDS);
    whileAllAreBusy.run();
    all.awaitAdvanceInterruptibly(all.arrive(), 30, SECONDS);
  }
}
