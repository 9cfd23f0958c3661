package io.shredlog.migration;

import static io.shredlog.migration.Customers.BY_KEY;
import static io.shredlog.migration.Customers.CLEAR_KEYS;
import static io.shredlog.migration.Customers.row;
import static io.shredlog.migration.Customers.tombstone;
import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.cluster.AlteredNodes;
import io.shredlog.keeper.ErasureState;
import io.shredlog.records.Event;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Passes of several rounds, among holds, erasures, migrations, recoveries and faults in a random
 * order. {@code -Dwalk.first}, {@code -Dwalk.count} and {@code -Dwalk.steps} choose other walks.
 */
class CompactionWalkTest {
  private static final int PEOPLE = 800;

  static LongStream seeds() {
    return LongStream.iterate(Long.getLong("walk.first", 1), seed -> seed + 1)
        .limit(Long.getLong("walk.count", 2));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void theTableIsRightAfterEveryStep(long seed) {
    var walk = new Walk(seed);
    try {
      for (int step = 0; step < Long.getLong("walk.steps", 30); step++) {
        walk.step();
        walk.check();
      }
      walk.finish();
    } catch (AssertionError | RuntimeException e) {
      throw new AssertionError("seed %d, after %s".formatted(seed, walk.steps), e);
    }
  }

  private enum Step {
    WRITE,
    WRITE_AND_PASS,
    CUT_A_PASS,
    CUT_POWER,
    LEAVE_A_REPLICA_BEHIND,
    TRANSACT,
    RECOVER,
    HOLD,
    RELEASE,
    ERASE,
    MIGRATE
  }

  private static final class Walk {
    final List<Step> steps = new ArrayList<>();
    private final Random random;
    private final Customers table;
    private final Quayside site;
    private final Set<String> erased = new HashSet<>();

    /** For each held person, how many events had been written before the hold. */
    private final Map<String, Integer> held = new TreeMap<>();

    private String policy;
    private int stage;
    private boolean migratesAgain;

    Walk(long seed) {
      random = new Random(seed);
      policy = seed % 2 == 0 ? null : seed % 4 == 1 ? BY_KEY : CLEAR_KEYS;
      table =
          new Customers(
              seed,
              policy,
              node -> AlteredNodes.withMemory(node, 32 << 10),
              "delete.retention.ms=" + random.nextInt(3) * 2000);
      site = table.site;
    }

    void step() {
      Step step = Step.values()[random.nextInt(Step.values().length)];
      steps.add(step);
      switch (step) {
        case WRITE -> write();
        case WRITE_AND_PASS -> writeAndPass();
        case CUT_A_PASS -> {
          writeAndPass();
          site.machine(site.leader(0)).cutPower();
          site.cluster.startAll();
        }
        case CUT_POWER -> {
          Quayside.LOG_NODES.forEach(node -> site.machine(node).cutPower());
          site.cluster.startAll();
        }
        case LEAVE_A_REPLICA_BEHIND -> {
          site.machine(1 + random.nextInt(3)).kill();
          writeAndPass();
          table.sleep(random.nextInt(10));
          site.cluster.startAll();
        }
        case TRANSACT -> transact();
        case RECOVER -> site.recover(0);
        case HOLD -> hold(person());
        case RELEASE -> release();
        case ERASE -> erase(person());
        case MIGRATE -> migrate();
      }
    }

    private int person() {
      return 100 + random.nextInt(random.nextBoolean() ? 30 : PEOPLE);
    }

    private void write() {
      table.write(changes());
    }

    /** Two overlap, and stay open across a pass. */
    private void transact() {
      var open = List.of(new TableTransaction(site, "a"), new TableTransaction(site, "b"));
      for (int turn = 0; turn < 3; turn++) {
        open.get(turn % 2).write(List.of(changes()));
      }
      for (TableTransaction one : random.nextBoolean() ? open : open.reversed()) {
        writeAndPass();
        if (random.nextBoolean()) {
          site.machine(site.leader(0)).cutPower();
          site.cluster.startAll();
        }
        table.written.addAll(one.end(random.nextBoolean()));
      }
      table.written.sort(Comparator.comparingLong(Event::offset));
      site.eventually(
          "both have ended",
          Customers.PATIENCE,
          () -> table.leader().state().firstOpenOffset() == null);
    }

    private Event[] changes() {
      return random
          .ints(10 + random.nextInt(700))
          .map(_ -> person())
          .filter(person -> !erased.contains("" + person))
          .mapToObj(id -> random.nextInt(4) == 0 ? tombstone(id) : row(id, random.nextInt()))
          .toArray(Event[]::new);
    }

    /** Leaves the pass after a few of its entries. */
    private void writeAndPass() {
      write();
      if (stage == 0) {
        var files = table.leader().files();
        long until = files.rewrites() + random.nextInt(25);
        table.beginPass();
        long deadline = site.world.nanos() + Duration.ofSeconds(5).toNanos();
        site.world.runUntil(
            "some entries", () -> files.rewrites() > until || site.world.nanos() > deadline);
      }
    }

    private void hold(int person) {
      if (!erased.contains("" + person) && !held.containsKey("" + person)) {
        HoldsTest.hold(site, person, "CASE");
        held.put("" + person, table.written.size());
      }
    }

    private void release() {
      held.keySet().forEach(person -> HoldsTest.release(site, Integer.parseInt(person)));
      held.clear();
    }

    private void erase(int person) {
      if (policy != null && stage != 1 && !held.containsKey("" + person)) {
        site.erase(
            migratesAgain && stage > 0 ? ErasureState.KEY_DESTROYED : ErasureState.ERASED,
            "" + person);
        erased.add("" + person);
        assertThat(site.disksShowing(Orders.secretOf(person))).isEmpty();
      }
    }

    private void migrate() {
      switch (stage) {
        case 0 -> {
          writeAndPass();
          migratesAgain = policy != null;
          boolean byKey = (migratesAgain && policy.startsWith(BY_KEY)) || random.nextBoolean();
          policy = (byKey ? BY_KEY : CLEAR_KEYS) + "# " + steps.size() + "\n";
          site.readers(policy);
        }
        case 1 -> site.writers();
        case 2 -> site.backfill();
        default -> site.cutover().retire();
      }
      stage = (stage + 1) % 4;
      if (stage > 0 && random.nextBoolean()) {
        erase(person());
        migrate();
      }
    }

    void check() {
      List<Event> read = living(table.read());
      assertThat(read).map(Event::offset).isSorted().doesNotHaveDuplicates();
      assertThat(Customers.fold(read)).isEqualTo(Customers.fold(living(table.written)));
      held.forEach(
          (person, from) ->
              assertThat(
                      table.written.stream()
                          .skip(from)
                          .filter(event -> event.keyText().equals(person))
                          .dropWhile(event -> event.value() == null))
                  .isSubsetOf(read));
    }

    private List<Event> living(List<Event> events) {
      return events.stream().filter(event -> !erased.contains(event.keyText())).toList();
    }

    void finish() {
      release();
      while (stage > 0) {
        migrate();
      }
      erased.forEach(person -> site.awaitErasure(person, ErasureState.ERASED));
      table.awaitPass().compact().sleep(40);
      assertThat(living(table.read())).isEqualTo(living(table.rows()));
    }
  }
}
