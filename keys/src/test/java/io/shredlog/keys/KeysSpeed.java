package io.shredlog.keys;

import io.shredlog.keys.Keys.Need;
import io.shredlog.keys.Keys.Urgency;
import io.shredlog.sealing.KeyBatch;
import java.lang.management.ManagementFactory;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Prints the CPU time a person of each kind of look-up. The simulator runs every node on this one
 * thread, so the time covers all three replicas, but no real disk, socket or entropy.
 */
final class KeysSpeed {
  private static final int PEOPLE = 3_000_000;
  private static final int BATCH = 5000;

  private final Registry registry = new Registry(1, 2L << 30);

  void main() {
    time("make", batch -> registry.keys(1).resolve(batch, Need.CREATE, Urgency.BULK));
    time("unwrap", batch -> registry.keys(2).resolve(batch, Need.FIND, Urgency.BULK));
    time("cached", batch -> registry.keys(2).resolve(batch, Need.FIND, Urgency.BULK));
    time("confirm", batch -> registry.keys(2).confirm(batch));
  }

  private void time(String name, Function<KeyBatch, CompletableFuture<?>> lookUp) {
    var batch = new KeyBatch();
    var random = new SplittableRandom(name.hashCode());
    long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    // A step that is coprime to the count visits everyone once, in another order each time.
    long step = 30L * random.nextInt(PEOPLE / 30) + 1;
    for (long n = 0; n < PEOPLE; ) {
      for (batch.clear(); batch.size() < BATCH; n++) {
        long person = n * step % PEOPLE;
        batch.add(person * 0x9E3779B97F4A7C15L, person);
      }
      registry.world.await(lookUp.apply(batch));
    }
    long nanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos;
    System.out.printf("%s: %d ns%n", name, nanos / PEOPLE);
  }
}
