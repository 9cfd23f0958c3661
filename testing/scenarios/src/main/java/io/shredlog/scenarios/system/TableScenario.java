package io.shredlog.scenarios.system;

import io.shredlog.cluster.ConsumerInfo;
import io.shredlog.cluster.PlaintextCopy;
import io.shredlog.cluster.Role;
import io.shredlog.cluster.streams.StreamRoutes;
import io.shredlog.env.Futures;
import io.shredlog.env.Refusal;
import io.shredlog.envsim.SimMachine;
import io.shredlog.envsim.SimWorld;
import io.shredlog.erasureapi.CopyHandler;
import io.shredlog.erasureapi.ErasureRoutes;
import io.shredlog.keeper.ErasureState;
import io.shredlog.migration.api.MigrationRoutes;
import io.shredlog.migration.api.Step;
import io.shredlog.partitions.compaction.CompactionRoutes;
import io.shredlog.scenarios.Coverage;
import io.shredlog.scenarios.Fault;
import io.shredlog.scenarios.Nemesis;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * A compacted stream through storms of every fault, with erasures, and a migration or a legal hold.
 * Folding it by key must always give the table that was written.
 */
public final class TableScenario implements Nemesis.Target {
  private static final int STORMS = 3;
  private static final Duration COMPLETION = Duration.ofSeconds(180);
  private static final String STREAM = TableClients.PARTITION.stream();
  private static final MigrationRoutes.Of MIGRATION = new MigrationRoutes.Of(STREAM);
  private static final CompactionRoutes.OfStream TABLE = new CompactionRoutes.OfStream(STREAM);
  private static final String SCRUBBED = "table: someone was erased before retirement";

  private final SimWorld world;
  private final Site site;
  private final Nemesis nemesis;

  private final TableClients rows;
  private final Sightings sightings = new Sightings();
  private final Set<Integer> erased = new TreeSet<>();
  private final Deque<Step> steps = new ArrayDeque<>();
  private Step lastStep = Step.WRITERS;

  private TableScenario(SimWorld world, Coverage coverage) {
    this.world = world;
    site = new Site(world, Layouts.drawSound(world.random()), coverage);
    nemesis = new Nemesis(world, this, EnumSet.allOf(Fault.class), coverage);

    rows = new TableClients(site);
  }

  /** Runs one seed. */
  public static void run(SimWorld world, Coverage coverage) {
    new TableScenario(world, coverage).play();
  }

  /** What a long run must have reached. */
  public static Stream<String> required() {
    return Stream.of(SCRUBBED, TableClients.FOLDED, TableClients.TOMBSTONE_GONE);
  }

  @Override
  public void boot(SimMachine machine) {
    site.boot(machine);
  }

  @Override
  public List<SimMachine> important() {
    return site.leaders();
  }

  @Override
  public boolean mayDamage(String path) {
    return !path.equals("disk-id");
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
    site.repeat(600, site::snapshotSomething);
    site.repeat(3000, this::erase);
    site.repeat(3000, this::writeOffLostDisks);
    site.repeat(1000, this::migrate);
    for (int storm = 0; storm < STORMS; storm++) {
      world.runFor(Duration.ofMillis(world.random().nextInt(2000, 8000)));
      if (storm == 1 && !sealed) {
        steps.addAll(EnumSet.range(Step.READERS, Step.RETIRE));
      }
      lastStep = storm == STORMS - 1 ? Step.RETIRE : Step.WRITERS;
      nemesis.takeImages();
      nemesis.storm(Duration.ofSeconds(world.random().nextInt(4, 16)));
      nemesis.heal();
      site.demand("every replica is sound", site::isWhole, site::describeReplicas);
      rows.demandProgress();
      site.within(Duration.ofSeconds(storm == 1 ? 30 : 0), () -> !erased.isEmpty());
    }
    finish(sealed);
  }

  private void finish(boolean held) {
    rows.stop();
    site.demand("the migration ends", COMPLETION, steps::isEmpty, steps::toString);
    site.demand(
        "everyone is erased",
        COMPLETION,
        () -> erased.equals(rows.doomed),
        () -> erased + " of " + rows.doomed);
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

  private CompletableFuture<?> migrate() {
    Step step = steps.peek();
    if (step == null || step.compareTo(lastStep) > 0) {
      return Futures.done();
    }
    CompletableFuture<?> ordered =
        switch (step) {
          case READERS ->
              site.admin(
                  MigrationRoutes.READERS,
                  new MigrationRoutes.Readers(
                      STREAM, rows.policy(), ConsumerInfo.Reads.OPEN, null));
          case WRITERS -> site.admin(MigrationRoutes.WRITERS, MIGRATION);
          case BACKFILL ->
              site.admin(
                  MigrationRoutes.BACKFILL, new MigrationRoutes.Backfill(STREAM, null, null));
          case CUTOVER ->
              site.admin(
                  MigrationRoutes.CUTOVER, new MigrationRoutes.Cutover(STREAM, null, null, true));
          default -> site.admin(MigrationRoutes.RETIRE, MIGRATION);
        };
    return ordered
        .handle((_, _) -> MIGRATION)
        .thenCompose(of -> site.admin(MigrationRoutes.STATUS, of))
        .thenAccept(status -> steps.removeIf(status::hasFinished));
  }

  /** Erases one person after another. */
  private CompletableFuture<?> erase() {
    if (erased.equals(rows.doomed)
        && !rows.isStopped()
        && erased.size() < Orders.FIRST_PEOPLE / 3) {
      rows.doomed.add(1 + world.random().nextInt(Orders.FIRST_PEOPLE));
    }
    return rows.doomed.stream()
        .filter(person -> !erased.contains(person))
        .findFirst()
        .<CompletableFuture<?>>map(
            person ->
                site.admin(
                        ErasureRoutes.ERASE,
                        new ErasureRoutes.Erase(List.of("" + person), null, null))
                    .thenCompose(
                        _ ->
                            site.admin(
                                ErasureRoutes.SHOW, new ErasureRoutes.Ids(List.of("" + person))))
                    .thenAccept(
                        shown -> {
                          if (shown.people().getFirst().state() == ErasureState.ERASED) {
                            checkErased(person);
                          }
                        }))
        .orElseGet(Futures::done);
  }

  private void checkErased(int person) {
    erased.add(person);
    if (steps.contains(Step.CUTOVER)) {
      site.coverage().reached(SCRUBBED);
    }
    site.machines(Role.LOG).stream()
        .filter(machine -> !nemesis.isRolledBack(machine))
        .forEach(
            machine ->
                sightings.forEach(
                    machine,
                    (path, secret) ->
                        site.violations()
                            .require(
                                secret.person() != person,
                                () -> "P3: " + secret + " is erased, and still in " + path)));
  }

  private CompletableFuture<?> writeOffLostDisks() {
    return site.admin(CopyHandler.LIST, new CopyHandler.Filter(null))
        .thenCompose(
            copies ->
                Futures.all(
                    Stream.of(copies)
                        .filter(
                            copy ->
                                copy.kind().equals(PlaintextCopy.LOST_DISK)
                                    && copy.writtenOff() == null)
                        .map(
                            copy ->
                                site.admin(
                                    CopyHandler.WRITE_OFF,
                                    new CopyHandler.WriteOff(copy.id(), "shredded")))
                        .toList()));
  }
}
