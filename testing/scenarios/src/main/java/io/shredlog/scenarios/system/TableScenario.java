package io.shredlog.scenarios.system;

import io.shredlog.cluster.streams.StreamRoutes;
import io.shredlog.env.Refusal;
import io.shredlog.envsim.SimMachine;
import io.shredlog.envsim.SimWorld;
import io.shredlog.erasureapi.ErasureRoutes;
import io.shredlog.partitions.compaction.CompactionRoutes;
import io.shredlog.scenarios.Coverage;
import io.shredlog.scenarios.Fault;
import io.shredlog.scenarios.Nemesis;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.stream.Stream;

/**
 * A compacted stream through storms of every fault, with erasures, and a migration or a legal hold.
 * Folding it by key must always give the table that was written.
 */
public final class TableScenario {
  private static final String STREAM = TableClients.PARTITION.stream();
  private static final CompactionRoutes.OfStream TABLE = new CompactionRoutes.OfStream(STREAM);

  private final SimWorld world;
  private final Site site;
  private final Nemesis nemesis;

  private final TableClients rows;
  private final Season season;

  private TableScenario(SimWorld world, Coverage coverage) {
    this.world = world;
    site = new Site(world, Layouts.drawSound(world.random()), coverage);
    nemesis = new Nemesis(world, new WholeSite(site), EnumSet.allOf(Fault.class), coverage);

    rows = new TableClients(site);
    season = new Season(site, nemesis, STREAM, rows.policy(), rows.doomed);
  }

  /** Runs one seed. */
  public static void run(SimWorld world, Coverage coverage) {
    new TableScenario(world, coverage).play();
  }

  /** What a long run must have reached. */
  public static Stream<String> required() {
    return Stream.of(Season.SCRUBBED, TableClients.FOLDED, TableClients.TOMBSTONE_GONE);
  }

  private void play() {
    world.runUntil("the nodes start", site::allStarted);
    boolean sealed = world.random().nextBoolean();
    new Terminal(site).call(StreamRoutes.CREATE, rows.newStream(sealed));
    if (sealed) {
      new Terminal(site)
          .call(
              ErasureRoutes.HOLD_ADD,
              new ErasureRoutes.AddHold(List.of("" + TableClients.HELD), "CASE"));
      rows.setHeld(true);
    }
    rows.start();
    season.weather(!sealed, rows::demandProgress);
    finish(sealed);
  }

  private void finish(boolean held) {
    rows.stop();
    season.demandCompletion();
    if (held) {
      rows.setHeld(false);
      new Terminal(site)
          .call(
              ErasureRoutes.HOLD_RELEASE,
              new ErasureRoutes.ReleaseHold(List.of("" + TableClients.HELD), null));
    }
    // The first may join one that began under the hold.
    for (int pass = 0; pass < 2; pass++) {
      new Terminal(site).call(CompactionRoutes.COMPACT, TABLE);
      new Terminal(site)
          .persist(
              () ->
                  site.admin(CompactionRoutes.STATUS, TABLE)
                      .thenApply(TableScenario::requireEnded));
    }
    world.runFor(TableClients.TOMBSTONE_TIME.multipliedBy(3));
    world.machines().forEach(SimMachine::cutPower);
    nemesis.heal();
    rows.demandOnlyTheTable();
    // Violations are thrown at the next step.
    world.runFor(Duration.ofMillis(1));
  }

  private static boolean requireEnded(CompactionRoutes.Progress[] partitions) {
    if (partitions[0].goal() != null) {
      throw Refusal.unavailable(partitions[0].toString());
    }
    return true;
  }
}
