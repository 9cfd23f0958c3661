package io.shredlog.scenarios.system;

import io.shredlog.cluster.NodeInfo;
import io.shredlog.cluster.Role;
import io.shredlog.cluster.streams.StreamRoutes;
import io.shredlog.env.Refusal;
import io.shredlog.envsim.SimDisk;
import io.shredlog.envsim.SimMachine;
import io.shredlog.envsim.SimWorld;
import io.shredlog.erasureapi.ErasureRoutes;
import io.shredlog.partitions.Partition;
import io.shredlog.partitions.compaction.CompactionRoutes;
import io.shredlog.scenarios.Coverage;
import io.shredlog.scenarios.Fault;
import io.shredlog.scenarios.Nemesis;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.stream.Stream;

/**
 * A compacted stream through storms of every fault, with erasures, and a migration or a legal hold.
 * Some runs add transactions, backups, or the loss of two nodes. Folding it by key must always give
 * the table that was written.
 */
public final class TableScenario {
  private static final String STREAM = TableClients.PARTITION.stream();
  private static final CompactionRoutes.OfStream TABLE = new CompactionRoutes.OfStream(STREAM);
  private static final String RECOVERED = "table: two nodes were lost";

  private final SimWorld world;
  private final Site site;
  private final Nemesis nemesis;

  private final TableClients rows;
  private final Season season;
  private final TableBackups backups;
  private int stormsBeforeLoss;

  private TableScenario(SimWorld world, Coverage coverage) {
    this.world = world;
    site = new Site(world, Layouts.drawSound(world), coverage);
    nemesis = new Nemesis(world, new WholeSite(site), EnumSet.allOf(Fault.class), coverage);

    rows = new TableClients(site);
    season = new Season(site, nemesis, STREAM, rows.policy(), rows.doomed);
    backups = new TableBackups(site, rows);
  }

  /** Runs one seed. */
  public static void run(SimWorld world, Coverage coverage) {
    new TableScenario(world, coverage).play();
  }

  /** What a long run must have reached. */
  public static Stream<String> required() {
    return Stream.of(
        Season.SCRUBBED,
        TableClients.FOLDED,
        TableClients.TOMBSTONE_GONE,
        TableWriter.ABORTED,
        RECOVERED,
        TableBackups.RESTORED);
  }

  private void play() {
    world.runUntil("the nodes start", site::allStarted);
    // Any four seeds in a row have all four kinds, whatever a change does to the draws.
    boolean sealed = (world.seed() & 1) != 0;
    new Terminal(site).call(StreamRoutes.CREATE, rows.newStream(sealed));
    if (sealed) {
      new Terminal(site)
          .call(
              ErasureRoutes.HOLD_ADD,
              new ErasureRoutes.AddHold(List.of("" + TableClients.HELD), "CASE"));
      rows.setHeld(true);
    }
    boolean backsUp = (world.seed() & 2) != 0;
    stormsBeforeLoss = 1 + world.random().nextInt(2 * Season.STORMS);
    rows.start();
    if (backsUp) {
      season.inLastStorm(backups::attempt);
    }
    season.weather(!sealed, this::afterStorm);
    backups.revokeIncomplete();
    finish(sealed);
    if (backsUp) {
      backups.drill();
    }
    // Violations are thrown at the next step.
    world.runFor(Duration.ofMillis(1));
  }

  private void afterStorm() {
    rows.demandProgress();
    if (--stormsBeforeLoss == 0) {
      loseTwoNodesInAPass();
    }
  }

  /** The third has every event and key, and any part of the pass. */
  private void loseTwoNodesInAPass() {
    rows.writer.rest();
    site.demand("every replica has the last event", this::replicasAgree, site::describeReplicas);
    world.runFor(Duration.ofSeconds(3));
    site.admin(CompactionRoutes.COMPACT, TABLE);
    world.runFor(Duration.ofMillis(world.random().nextInt(1500)));
    var nodes = new ArrayList<>(site.members(Role.LOG));
    Collections.shuffle(nodes, world.random());
    List<NodeInfo> lost = nodes.subList(0, 2);
    lost.forEach(node -> world.machine(node.id()).replaceDisk(new SimDisk()));
    var runbook = new Runbook(site);
    runbook.restartOnEmptyFolders(lost);
    runbook.recoverKeyShards(_ -> {});
    runbook.recoverPartitions();
    rows.demandReading();
    rows.writer.restart(true);
    site.demand("every replica is sound", site::isWhole, site::describeReplicas);
    site.coverage().reached(RECOVERED);
  }

  private boolean replicasAgree() {
    return site.logNodes().stream()
        .flatMap(node -> Site.partitions(node).find(TableClients.PARTITION).stream())
        .map(Partition::state)
        .allMatch(
            state ->
                state.firstOpenOffset() == null && state.stableEnd() >= rows.writer.committedEnd());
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
  }

  private static boolean requireEnded(CompactionRoutes.Progress[] partitions) {
    if (partitions[0].goal() != null) {
      throw Refusal.unavailable(partitions[0].toString());
    }
    return true;
  }
}
