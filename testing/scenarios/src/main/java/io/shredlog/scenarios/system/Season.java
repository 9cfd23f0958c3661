package io.shredlog.scenarios.system;

import io.shredlog.cluster.Role;
import io.shredlog.env.Futures;
import io.shredlog.envsim.SimWorld;
import io.shredlog.erasureapi.ErasureRoutes;
import io.shredlog.keeper.ErasureState;
import io.shredlog.migration.api.Step;
import io.shredlog.scenarios.Nemesis;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** An operator who migrates one small stream, and erases person after person, amid storms. */
final class Season {
  static final String SCRUBBED = "someone was erased before retirement";

  private static final Duration COMPLETION = Duration.ofSeconds(180);
  static final int STORMS = 3;

  private final SimWorld world;
  private final Site site;
  private final Nemesis nemesis;
  private final String stream;
  private final String policy;

  private final Sightings sightings = new Sightings();
  private final Set<Integer> doomed;
  private final Set<Integer> erased = new TreeSet<>();

  private final Deque<Step> steps = new ArrayDeque<>();
  private Consumer<Duration> lastWork = _ -> {};
  private Step lastStep = Step.WRITERS;
  private boolean stopped;

  /** It adds to the doomed each person whose erasure it is about to ask for. */
  Season(Site site, Nemesis nemesis, String stream, String policy, Set<Integer> doomed) {
    world = site.world();
    this.site = site;
    this.nemesis = nemesis;
    this.stream = stream;
    this.policy = policy;
    this.doomed = doomed;
  }

  /** Runs the storms, and after each has the clients demand progress. */
  void weather(boolean migrates, Runnable demandProgress) {
    site.repeat(600, site::snapshotSomething);
    site.repeat(3000, this::erase);
    site.repeat(3000, new Chores(site)::writeOffLostDisks);
    site.repeat(1000, this::migrate);
    for (int storm = 0; storm < STORMS; storm++) {
      world.runFor(Duration.ofMillis(world.random().nextInt(2000, 8000)));
      if (storm == 1 && migrates) {
        steps.addAll(EnumSet.range(Step.READERS, Step.RETIRE));
      }
      lastStep = storm == STORMS - 1 ? Step.RETIRE : Step.WRITERS;
      nemesis.takeImages();
      Duration length = Duration.ofSeconds(world.random().nextInt(4, 16));
      Consumer<Duration> work = storm == STORMS - 1 ? lastWork : _ -> {};
      nemesis.storm(length, () -> work.accept(length));
      nemesis.heal();
      site.demand("every replica is sound", site::isWhole, site::describeReplicas);
      demandProgress.run();
      site.within(Duration.ofSeconds(storm == 1 ? 30 : 0), () -> !erased.isEmpty());
    }
    stopped = true;
  }

  /** The work is given the storm's length, and may run the world. */
  void inLastStorm(Consumer<Duration> work) {
    lastWork = work;
  }

  void demandCompletion() {
    site.demand("the migration ends", COMPLETION, steps::isEmpty, steps::toString);
    site.demand(
        "everyone is erased",
        COMPLETION,
        () -> erased.equals(doomed),
        () -> erased + " of " + doomed);
  }

  private CompletableFuture<?> migrate() {
    Step step = steps.peek();
    if (step == null || step.compareTo(lastStep) > 0) {
      return Futures.done();
    }
    return new Chores(site)
        .order(step, stream, policy)
        .thenAccept(status -> steps.removeIf(status::hasFinished));
  }

  /** Erases one person after another. */
  private CompletableFuture<?> erase() {
    if (erased.equals(doomed) && !stopped && erased.size() < Orders.FIRST_PEOPLE / 3) {
      doomed.add(1 + world.random().nextInt(Orders.FIRST_PEOPLE));
    }
    return doomed.stream()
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
    secretsOnDisks()
        .forEach(
            (secret, path) ->
                site.violations()
                    .require(
                        secret.person() != person,
                        () -> "P3: " + secret + " is erased, and still in " + path));
  }

  /** Each with one of its files. */
  private Map<Orders.Secret, String> secretsOnDisks() {
    Map<Orders.Secret, String> found = new LinkedHashMap<>();
    site.machines(Role.LOG).stream()
        .filter(machine -> !nemesis.isRolledBack(machine))
        .forEach(machine -> sightings.forEach(machine, (path, secret) -> found.put(secret, path)));
    return found;
  }
}
