package io.shredlog.migration;

import static io.shredlog.migration.Customers.BY_KEY;
import static io.shredlog.migration.Customers.CLEAR_KEYS;
import static io.shredlog.migration.Customers.row;
import static io.shredlog.migration.Customers.tombstone;
import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.records.Event;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Passes among holds, changes of settings, interruptions and quarantined keys, in a random order.
 * The table is read after each step and between a pass's entries, and every record that has gone
 * must have been free to. {@code -Dwalk.first} and {@code -Dwalk.count} choose other walks.
 */
class CompactionModelTest {
  private static final int PEOPLE = 6;
  private static final long TOMBSTONE_MILLIS = 15_000;
  private static final long LAG_MILLIS = 40_000;
  private static final String QUARANTINE = "unattributed: quarantine\n";

  static LongStream seeds() {
    return LongStream.iterate(Long.getLong("walk.first", 1), seed -> seed + 1)
        .limit(Long.getLong("walk.count", 4));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void nothingGoesEarlyAndAllGoesInTheEnd(long seed) {
    var walk = new Walk(seed);
    for (int round = 0; round < 4; round++) {
      for (int step = 0; step < 14; step++) {
        walk.step();
      }
      walk.settle();
    }
  }

  private static final class Walk {
    private final Random random;
    private final Customers table;
    private final Quayside site;
    private final Set<String> held = new TreeSet<>();

    /** By key, the latest time at which a reader may have got a value that has since gone. */
    private final Map<String, Long> valueSeenAt = new HashMap<>();

    /** What the last read found, and what has been written since. */
    private final List<Event> present = new ArrayList<>();

    private long readAtMillis;
    private long leastLagMillis;

    Walk(long seed) {
      random = new Random(seed);
      boolean sealsKeys = seed % 2 == 0;
      String policy = sealsKeys ? BY_KEY.replaceAll(" *no_value.*\n", "") + QUARANTINE : CLEAR_KEYS;
      table =
          new Customers(
              seed,
              policy,
              "cleanup.policy=delete",
              "delete.retention.ms=" + TOMBSTONE_MILLIS,
              "max.compaction.lag.ms=" + LAG_MILLIS);
      site = table.site;
      write(PEOPLE, 30);
      if (sealsKeys) {
        site.amend(BY_KEY + QUARANTINE);
      }
      table.alter(null, "cleanup.policy=compact");
      if (sealsKeys) {
        // A pass covers those tombstones while they are quarantined, and then they get their keys.
        table.compact();
        site.readers(BY_KEY + QUARANTINE + "# again\n").writers().backfill().cutover().retire();
        present.retainAll(table.read());
      }
    }

    private long now() {
      return site.anyNode().env().clock().epochMillis();
    }

    private void write(int firstPerson, int count) {
      long now = now();
      present.addAll(
          table.write(
              random
                  .ints(count, firstPerson, firstPerson + PEOPLE)
                  .mapToObj(id -> random.nextInt(5) < 2 ? tombstone(id) : row(id, random.nextInt()))
                  .map(event -> new Event(0, now, event.key(), event.value(), List.of()))
                  .toArray(Event[]::new)));
    }

    void step() {
      switch (random.nextInt(10)) {
        case 0, 1, 2 -> write(0, 1 + random.nextInt(12));
        case 3, 4 -> pass();
        case 5 -> hold(random.nextInt(PEOPLE));
        case 6 -> {
          release();
          pass();
        }
        case 7 -> setLeastLag(LAG_MILLIS - leastLagMillis);
        default -> watch(random.nextInt(24));
      }
      judge();
    }

    /** It may be interrupted after any entry. */
    private void pass() {
      var files = table.leader().files();
      long before = files.rewrites();
      table.beginPass();
      long deadline = site.world.nanos() + Duration.ofSeconds(2).toNanos();
      site.world.runUntil(
          "an entry", () -> files.rewrites() > before || site.world.nanos() > deadline);
      switch (random.nextInt(3)) {
        case 0 -> {
          site.machine(site.leader(0)).kill();
          table.sleep(1);
          site.cluster.startAll();
        }
        case 1 -> table.alter(null, "segment.ms=" + random.nextInt(1 << 29, 1 << 30));
        default -> {}
      }
      judge();
      watch(2);
    }

    // A restriction counts from the first read after it, and its end from the last read before.

    private void hold(int person) {
      if (!held.contains("" + person)) {
        HoldsTest.hold(site, person, "CASE");
        judge();
        held.add("" + person);
      }
    }

    private void release() {
      held.forEach(person -> HoldsTest.release(site, Integer.parseInt(person)));
      held.clear();
    }

    private void setLeastLag(long millis) {
      leastLagMillis = 0;
      table.alter(null, "min.compaction.lag.ms=" + millis);
      judge();
      leastLagMillis = millis;
    }

    private void watch(int seconds) {
      for (int waited = 0; waited < seconds; waited += 2) {
        table.sleep(2);
        judge();
      }
    }

    /**
     * With no pass forced, only the rows are left after the greatest lag and a tombstone's time.
     */
    void settle() {
      if (random.nextBoolean()) {
        setLeastLag(0);
        write(0, 12);
        pass();
        setLeastLag(LAG_MILLIS);
      }
      release();
      watch((int) ((LAG_MILLIS + 2 * TOMBSTONE_MILLIS) / 1000) + 20);
      assertThat(present).as("what is left").isEqualTo(table.rows());
      random.ints(2, 0, PEOPLE).forEach(this::hold);
    }

    private void judge() {
      long beganMillis = now();
      List<Event> read = table.read();
      assertThat(Customers.fold(read)).as("the table").isEqualTo(Customers.fold(table.written));
      assertThat(read).as("nothing comes back").isSubsetOf(present);
      Set<String> withValue = new HashSet<>();
      for (Event event : present) {
        if (event.value() != null) {
          withValue.add(event.keyText());
        }
        if (!read.contains(event)) {
          requireFreeToGo(event, withValue.contains(event.keyText()));
        }
      }
      present.retainAll(read);
      readAtMillis = beganMillis;
    }

    private void requireFreeToGo(Event event, boolean isOrFollowsValue) {
      String key = event.keyText();
      assertThat(held.contains(key) && isOrFollowsValue).as("%s was held", event).isFalse();
      assertThat(now() - event.timestamp())
          .as("the age of %s", event)
          .isGreaterThanOrEqualTo(leastLagMillis);
      if (event.value() != null) {
        valueSeenAt.put(key, readAtMillis);
      } else if (table.last().contains(event)) {
        assertThat(now() - Math.max(event.timestamp(), valueSeenAt.getOrDefault(key, 0L)))
            .as("the time of the tombstone %s", event)
            .isGreaterThanOrEqualTo(TOMBSTONE_MILLIS);
      }
    }
  }
}
