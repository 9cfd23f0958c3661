package io.shredlog.scenarios.system;

import io.shredlog.backup.client.BackupJob;
import io.shredlog.backup.client.Repository;
import io.shredlog.backup.client.RestoreJob;
import io.shredlog.backup.client.TakeoverJob;
import io.shredlog.cluster.Role;
import io.shredlog.cluster.StreamInfo.Contents;
import io.shredlog.cluster.Streams;
import io.shredlog.cluster.readers.ConsumerInfo;
import io.shredlog.cluster.streams.ConsumerRoutes;
import io.shredlog.cluster.streams.StreamRoutes;
import io.shredlog.env.Futures;
import io.shredlog.env.Refusal;
import io.shredlog.envsim.SimWorld;
import io.shredlog.erasureapi.ErasureRoutes;
import io.shredlog.keeper.ErasureState;
import io.shredlog.migration.api.MigrationRoutes;
import io.shredlog.migration.api.Step;
import io.shredlog.scenarios.Coverage;
import io.shredlog.scenarios.Fault;
import io.shredlog.scenarios.Nemesis;
import io.shredlog.scenarios.system.Town.Customer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Lists of customers are searched for and erased under all of their ids, through storms of faults,
 * holds, a first and a second migration, and a takeover. Between a search and its erasure, rivals
 * turn up and customers come back.
 */
public final class PeopleScenario {
  private static final int STORMS = 3;
  private static final int A_LIST = 10;
  private static final Duration COMPLETION = Duration.ofSeconds(240);
  private static final String STREAM = Town.PARTITION.stream();
  private static final String TAKEN_OVER = "people: a search outlasted a takeover";

  private final SimWorld world;
  private final Site site;
  private final Nemesis nemesis;
  private final Town town;
  private final Deque<Step> steps = new ArrayDeque<>();
  private final Set<String> erased = new TreeSet<>();

  private PeopleScenario(SimWorld world, Coverage coverage) {
    this.world = world;
    site = new Site(world, Layouts.drawSound(world), coverage);
    // A pass lasts a week, by clocks that would have leapt by years.
    nemesis =
        new Nemesis(
            world,
            new WholeSite(site),
            EnumSet.complementOf(EnumSet.of(Fault.CLOCK_JUMP)),
            coverage);
    town = new Town(site);
  }

  /** Runs one seed. */
  public static void run(SimWorld world, Coverage coverage) {
    new PeopleScenario(world, coverage).play();
  }

  /** What a long run must have reached. */
  public static Stream<String> required() {
    return Stream.of(
        Officer.KILLED, Officer.SKIPPED, Officer.SPARED, Officer.HELD, Officer.HALFWAY, TAKEN_OVER);
  }

  private void play() {
    begin();
    site.repeat(600, site::snapshotSomething);
    site.repeat(3000, new Chores(site)::writeOffLostDisks);
    site.repeat(2000, this::migrate);
    for (int storm = 0; storm < STORMS; storm++) {
      if (storm > 0 && steps.isEmpty()) {
        attach(true);
      }
      answer(officerFor(storm), world.random().nextBoolean());
    }
    site.demand("the migration ends", COMPLETION, steps::isEmpty, steps::toString);
    requirePlainErasureRefused();
    checkReads();
    takeOver(officerFor(STORMS));
    // Violations are thrown at the next step.
    world.runFor(Duration.ofMillis(1));
  }

  private void begin() {
    world.runUntil("the nodes start", site::allStarted);
    if (site.keepersHaveScantMemory()) {
      site.raiseKeepersMemory();
    }
    var terminal = new Terminal(site);
    terminal.call(
        StreamRoutes.CREATE, new Streams.NewStream(STREAM, 1, Contents.PLAINTEXT, null, 0, 0));
    terminal.call(
        ConsumerRoutes.SET,
        new ConsumerRoutes.Declaration("till", STREAM, ConsumerInfo.Reads.OPEN, null, null));
    town.start();
    town.demandAppended();
    attach(null);
  }

  private void attach(@Nullable Boolean again) {
    new Terminal(site)
        .insist(
            MigrationRoutes.READERS,
            new MigrationRoutes.Readers(STREAM, Town.POLICY, ConsumerInfo.Reads.OPEN, again));
    steps.addAll(EnumSet.range(Step.READERS, Step.RETIRE));
  }

  private CompletableFuture<?> migrate() {
    Step step = steps.peek();
    return step == null
        ? Futures.done()
        : new Chores(site)
            .order(step, STREAM, Town.POLICY)
            .thenAccept(status -> steps.removeIf(status::hasFinished));
  }

  private Officer officerFor(int list) {
    return new Officer(
        town.customers.subList(list * A_LIST, (list + 1) * A_LIST),
        world.random().nextBoolean() ? town.quietSince + 1 : null);
  }

  private void answer(Officer officer, boolean searchesInStorm) {
    if (searchesInStorm) {
      inStorm(officer::find);
    }
    officer.find(new Terminal(site, COMPLETION));
    meanwhile(officer);
    if (!searchesInStorm) {
      inStorm(officer::erase);
    }
    erased.addAll(officer.erase(new Terminal(site, COMPLETION)));

    List<String> held = List.copyOf(officer.held);
    new Terminal(site).call(ErasureRoutes.HOLD_RELEASE, new ErasureRoutes.ReleaseHold(held, "C"));
    officer.held.clear();
    erased.addAll(officer.erase(new Terminal(site, COMPLETION)));
  }

  private void meanwhile(Officer officer) {
    var some = new ArrayList<Customer>(officer.listed);
    Collections.shuffle(some, world.random());
    town.claimDeviceOf(some.get(0), town.quietSince);
    town.wake(some.get(1));
    town.demandAppended();
    officer.held.add(List.copyOf(some.get(2).sure).getLast());
    new Terminal(site)
        .call(ErasureRoutes.HOLD_ADD, new ErasureRoutes.AddHold(List.copyOf(officer.held), "C"));
  }

  private void inStorm(Consumer<Terminal> command) {
    nemesis.takeImages();
    Duration length = Duration.ofSeconds(world.random().nextInt(4, 16));
    nemesis.storm(
        length,
        () -> {
          try {
            world.runFor(length.dividedBy(world.random().nextInt(2, 8)));
            command.accept(new Terminal(site, length.dividedBy(2)));
          } catch (Refusal refusal) {
            site.violations().require(refusal.retriable(), () -> "a command got " + refusal);
          }
        });
    nemesis.heal();
    site.demand("every replica is sound", site::isWhole, site::describeReplicas);
    town.demandAppended();
  }

  private void requirePlainErasureRefused() {
    var plain = ErasureRoutes.Erase.exactly(List.of(town.customers.getLast().user), null, null);
    try {
      new Terminal(site).call(ErasureRoutes.ERASE, plain);
      site.violations().require(false, () -> "P5: an erasure that ignores links was taken");
    } catch (Refusal refusal) {
      site.violations()
          .require(String.valueOf(refusal.getMessage()).contains("--links"), refusal::toString);
    }
  }

  private void checkReads() {
    var ids = new ErasureRoutes.Ids(List.copyOf(erased));
    site.demand(
        "every key is destroyed",
        COMPLETION,
        () ->
            new Terminal(site)
                .call(ErasureRoutes.SHOW, ids).people().stream()
                    .allMatch(person -> person.state().reached(ErasureState.KEY_DESTROYED)),
        site::describeReplicas);
    town.read()
        .forEach(
            (id, isShown) ->
                site.violations()
                    .require(
                        isShown != erased.contains(id),
                        () -> (isShown ? "P3: %s is shown" : "P2: %s is hidden").formatted(id)));
  }

  /** The search is of the old cluster, and a rival comes after it. */
  private void takeOver(Officer officer) {
    officer.find(new Terminal(site, COMPLETION));
    town.claimDeviceOf(officer.listed.getFirst(), town.quietSince);
    town.demandAppended();
    var repository = new Repository(new Shelf(new TreeMap<>()));
    var old = new Terminal(site, COMPLETION);
    String id = new BackupJob(old, repository, old).run(List.of(), false).backup().id();
    var heir = new Terminal(new Site(world, Layouts.drillOf(site), site.coverage()), COMPLETION);
    new RestoreJob(heir, repository, repository.manifest(id), heir).run(List.of());
    site.members(Role.LOG).forEach(node -> site.remove(node.id()));
    var job = new TakeoverJob(heir, heir);
    job.fence(repository, repository.manifest(id), null);
    job.complete();
    officer.erase(heir);
    site.coverage().reached(TAKEN_OVER);
  }
}
