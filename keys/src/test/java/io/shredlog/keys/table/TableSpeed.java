package io.shredlog.keys.table;

import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.util.SplittableRandom;
import java.util.function.IntPredicate;
import java.util.function.ObjIntConsumer;
import java.util.stream.LongStream;

/**
 * Prints the CPU time of a random look-up among three million people, with and without prefetch.
 */
final class TableSpeed {
  private static final int PEOPLE = Integer.getInteger("people", 3_000_000);
  private static final int LOOK_UPS = 1 << 23;

  private TableSpeed() {}

  static void main() {
    var cache = new KeyCache(256 << 20);
    var table = new RowTable(56);
    byte[] key = new byte[KeyCache.KEY_BYTES];
    for (long id = 0; id < PEOPLE; id++) {
      cache.put(id, ~id, key, 0, (_, _) -> true);
      table.append(ByteBuffer.allocate(56).putLong(id).putLong(~id).array(), 0);
    }
    long[] ids =
        new SplittableRandom(1)
            .longs(LOOK_UPS, 0, PEOPLE)
            .flatMap(id -> LongStream.of(id, ~id))
            .toArray();
    IntPredicate cached = i -> cache.get(ids[2 * i], ids[2 * i + 1], key, 0);
    IntPredicate found = i -> table.find(ids[2 * i], ids[2 * i + 1]) != RowTable.ABSENT;
    var prefetch = new Prefetch();
    for (int round = 0; round < 3; round++) {
      time("cache", ids, (_, _) -> {}, cached);
      time(
          "cache, prefetched",
          ids,
          (all, i) -> cache.prefetch(all, i, Prefetch.GROUP, prefetch),
          cached);
      time("table", ids, (_, _) -> {}, found);
      time("table, prefetched", ids, (all, i) -> prefetch(table, all, i, prefetch), found);
    }
    System.out.printf("the table takes %d bytes a person%n", table.bytes() / PEOPLE);
  }

  private static void prefetch(RowTable table, long[] ids, int first, Prefetch prefetch) {
    for (int i = first; i < first + Prefetch.GROUP; i++) {
      table.wantCell(ids[2 * i], ids[2 * i + 1], prefetch);
    }
    prefetch.fetch();
    for (int i = first; i < first + Prefetch.GROUP; i++) {
      table.wantRow(ids[2 * i], ids[2 * i + 1], prefetch);
    }
    prefetch.fetch();
  }

  private static void time(
      String name, long[] ids, ObjIntConsumer<long[]> prefetch, IntPredicate lookUp) {
    long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    int hits = 0;
    for (int i = 0; i < LOOK_UPS; i++) {
      if (i % Prefetch.GROUP == 0) {
        prefetch.accept(ids, i);
      }
      hits += lookUp.test(i) ? 1 : 0;
    }
    long nanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos;
    System.out.printf(
        "%-18s %4d ns, %.2f%% hits%n", name, nanos / LOOK_UPS, 100.0 * hits / LOOK_UPS);
  }
}
