package io.shredlog.keeper.ledger;

import io.shredlog.sealing.ids.KeyIds;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.lang.management.BufferPoolMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Prints what a large ledger takes. It erases that many people with ids of eight digits, writes a
 * snapshot to a file, installs it over the running state, and then reads it as a restart does. Run
 * it with a keeper's limits: {@code -Xmx1024m -XX:MaxDirectMemorySize=2048m}.
 */
public final class LedgerMemory {
  private static final int REQUEST = 250_000;
  private static final int NOTICE_BYTES_EACH = 9;

  private LedgerMemory() {}

  public static void main(String[] args) throws IOException {
    Path file = Path.of(args[1]);
    LedgerState state = filled(Integer.parseInt(args[0]));
    long start = System.nanoTime();
    try (var out = Files.newOutputStream(file)) {
      state.freeze().writeTo(out);
    }
    report("snapshot of " + (Files.size(file) >> 20) + " MB written", start);
    state = read(file, state);
    System.out.println(state.end() + " tombstones");
    state = new LedgerState();
    System.out.println(read(file, state).end() + " tombstones");
    Files.delete(file);
  }

  private static LedgerState filled(int people) {
    var state = new LedgerState();
    state.apply(new Command.Found("registry", "owner", 3, new Custody(List.of())));
    var random = new SplittableRandom(1);
    long start = System.nanoTime();
    long slowest = 0;
    for (int done = 0; done < people; done += REQUEST) {
      var notice = new Command.Notice("day", new byte[12], new byte[REQUEST * NOTICE_BYTES_EACH]);
      var erase =
          new Command.Erase(
              new KeyIds(random.longs(2L * REQUEST).toArray()),
              null,
              "officer",
              new Command.Context(notice, false));
      long before = System.nanoTime();
      state.apply(new Command.Asked("owner", 0, erase));
      slowest = Math.max(slowest, System.nanoTime() - before);
    }
    report("filled, the slowest request in " + slowest / 1_000_000 + " ms", start);
    return state;
  }

  private static LedgerState read(Path file, LedgerState old) throws IOException {
    long start = System.nanoTime();
    try (var in = new BufferedInputStream(Files.newInputStream(file))) {
      LedgerState state = LedgerState.read(in, old);
      report("read over a state of " + old.end(), start);
      return state;
    }
  }

  private static void report(String what, long startNanos) {
    long millis = (System.nanoTime() - startNanos) / 1_000_000;
    System.gc();
    System.out.printf(
        "%s: %,d ms; heap %,d MB, off the heap %,d MB%n",
        what,
        millis,
        ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed() >> 20,
        ManagementFactory.getPlatformMXBeans(BufferPoolMXBean.class).stream()
                .mapToLong(BufferPoolMXBean::getMemoryUsed)
                .sum()
            >> 20);
  }
}
