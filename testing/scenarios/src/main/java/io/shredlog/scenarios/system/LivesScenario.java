package io.shredlog.scenarios.system;

import io.shredlog.backup.client.BackupJob;
import io.shredlog.backup.client.Repository;
import io.shredlog.backup.client.RestoreJob;
import io.shredlog.cluster.Role;
import io.shredlog.cluster.StreamInfo.Contents;
import io.shredlog.cluster.Streams;
import io.shredlog.cluster.readers.ConsumerInfo;
import io.shredlog.cluster.streams.ConsumerRoutes;
import io.shredlog.cluster.streams.StreamRoutes;
import io.shredlog.env.Futures;
import io.shredlog.envsim.SimMachine;
import io.shredlog.envsim.SimWorld;
import io.shredlog.erasureapi.ErasureRoutes;
import io.shredlog.erasureapi.PurposeHandler;
import io.shredlog.keeper.ErasureState;
import io.shredlog.migration.api.MigrationRoutes;
import io.shredlog.migration.api.Step;
import io.shredlog.scenarios.Coverage;
import io.shredlog.scenarios.Fault;
import io.shredlog.scenarios.Nemesis;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.EnumSet;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Customers who are held, erased and readmitted again and again through storms of faults, beside a
 * kept purpose, a first and a second migration, and a backup that is restored lives later.
 */
public final class LivesScenario {
  private static final int STORMS = 3;
  private static final Duration COMPLETION = Duration.ofSeconds(240);
  private static final Duration KEPT_FOR = Duration.ofDays(1);
  private static final String STREAM = LivesClients.PARTITION.stream();
  private static final String RESEALED = "lives: later ones were migrated again";

  private final SimWorld world;
  private final Site site;
  private final Nemesis nemesis;
  private final List<Returner> people;
  private final LivesClients clients;
  private final Deque<Step> steps = new ArrayDeque<>();
  private boolean stopped;

  private LivesScenario(SimWorld world, Coverage coverage) {
    this.world = world;
    site = new Site(world, Layouts.drawSound(world), coverage);
    // Jumps add up on most machines, and then nothing can tell the date.
    nemesis =
        new Nemesis(
            world,
            new WholeSite(site),
            EnumSet.complementOf(EnumSet.of(Fault.CLOCK_JUMP)),
            coverage);
    people =
        Stream.of("1", "2", "3", "Ada", "jess", "Zoë").map(id -> new Returner(site, id)).toList();
    clients = new LivesClients(site, people);
  }

  /** Runs one seed. */
  public static void run(SimWorld world, Coverage coverage) {
    new LivesScenario(world, coverage).play();
  }

  /** What a long run must have reached. */
  public static Stream<String> required() {
    return Stream.of(
        Returner.HELD,
        Returner.OLD_LIST,
        Returner.THIRD,
        LivesClients.LATER,
        LivesClients.REPLAYED,
        RESEALED);
  }

  private void play() {
    begin();
    site.repeat(600, site::snapshotSomething);
    site.repeat(3000, new Chores(site)::writeOffLostDisks);
    site.repeat(2000, this::migrate);
    people.forEach(person -> site.repeat(1500, () -> person.step(!stopped)));
    for (int storm = 0; storm < STORMS; storm++) {
      world.runFor(Duration.ofMillis(world.random().nextInt(4000, 12_000)));
      if (storm > 0 && steps.isEmpty()) {
        migrateAgain();
      }
      nemesis.takeImages();
      nemesis.storm(Duration.ofSeconds(world.random().nextInt(4, 16)));
      nemesis.heal();
      site.demand("every replica is sound", site::isWhole, site::describeReplicas);
      clients.demandProgress();
    }
    if (site.keepersHaveScantMemory()) {
      demandAnErasureOrTheAlarm();
      site.raiseKeepersMemory();
    }
    site.demand("the migration ends", COMPLETION, steps::isEmpty, steps::toString);
    restoreLater();
    finish();
  }

  /** So many lives fill a small ledger, and only its alarm excuses a standstill. */
  private void demandAnErasureOrTheAlarm() {
    int before = livesEnded();
    long deadline = world.nanos() + COMPLETION.toNanos();
    while (livesEnded() == before && !site.hasAlarm("ledger-large")) {
      if (world.nanos() - deadline > 0) {
        throw new AssertionError("nobody is erased, and no alarm says why: " + people);
      }
      world.runFor(Duration.ofSeconds(1));
    }
  }

  private int livesEnded() {
    return people.stream().mapToInt(person -> person.ended).sum();
  }

  private void begin() {
    world.runUntil("the nodes start", site::allStarted);
    boolean isSealed = world.random().nextBoolean();
    new Terminal(site)
        .call(PurposeHandler.SET, new PurposeHandler.Row("tax", KEPT_FOR.toDays() + "d", null));
    new Terminal(site)
        .call(
            StreamRoutes.CREATE,
            new Streams.NewStream(
                STREAM,
                1,
                isSealed ? Contents.SEALED : Contents.PLAINTEXT,
                isSealed ? LivesClients.POLICY : null,
                0,
                0));
    new Terminal(site)
        .call(
            ConsumerRoutes.SET,
            new ConsumerRoutes.Declaration("till", STREAM, ConsumerInfo.Reads.OPEN, null, null));
    clients.start();
    if (!isSealed) {
      attach(null);
      site.demand("reads are masked", () -> !isDue(Step.READERS), steps::toString);
    }
  }

  private boolean isDue(Step step) {
    world.await(migrate().handle((_, _) -> step));
    return steps.contains(step);
  }

  private void attach(@Nullable Boolean again) {
    new Terminal(site)
        .insist(
            MigrationRoutes.READERS,
            new MigrationRoutes.Readers(
                STREAM, LivesClients.POLICY, ConsumerInfo.Reads.OPEN, again));
    steps.addAll(EnumSet.range(Step.READERS, Step.RETIRE));
  }

  private void migrateAgain() {
    attach(true);
    if (people.stream().anyMatch(person -> person.life > 0)) {
      site.coverage().reached(RESEALED);
    }
  }

  private CompletableFuture<?> migrate() {
    Step step = steps.peek();
    return step == null
        ? Futures.done()
        : new Chores(site)
            .order(step, STREAM, LivesClients.POLICY)
            .thenAccept(status -> steps.removeIf(status::hasFinished));
  }

  private void restoreLater() {
    var repository = new Repository(new Shelf(new TreeMap<>()));
    var terminal = new Terminal(site);
    int end = clients.acknowledged();
    String id = new BackupJob(terminal, repository, terminal).run(List.of(), false).backup().id();
    world.runFor(Duration.ofSeconds(10));
    stopped = true;
    site.demand(
        "everyone is back",
        COMPLETION,
        () -> people.stream().allMatch(Returner::isBetweenRequests),
        people::toString);
    var drill = new Site(world, Layouts.drillOf(site), site.coverage());
    var atDrill = new Terminal(drill);
    new RestoreJob(atDrill, repository, repository.manifest(id), atDrill).run(List.of());
    clients.checkCopyIn(drill, end);
    drill.machines(Role.LOG).forEach(SimMachine::cutPower);
  }

  /** What the past lives kept goes on its date, and takes nothing of the present ones. */
  private void finish() {
    clients.keptMayGo = true;
    world.machines().forEach(machine -> machine.jumpWallClock(KEPT_FOR.plusHours(1)));
    site.demand(
        "what was kept has gone",
        COMPLETION,
        () ->
            Stream.of(new Terminal(site).call(ErasureRoutes.LIST, new ErasureRoutes.Page(0L, null)))
                .flatMap(listed -> listed.erasures().stream())
                .allMatch(request -> request.state() == ErasureState.ERASED),
        site::describeReplicas);
    clients.keptIsGone = true;
    clients.demandProgress();
    // Violations are thrown at the next step.
    world.runFor(Duration.ofMillis(1));
  }
}
