package io.shredlog.scenarios.system;

import static io.shredlog.scenarios.system.PurposeClients.secretOf;

import io.shredlog.cluster.Role;
import io.shredlog.cluster.StreamInfo.Contents;
import io.shredlog.cluster.Streams;
import io.shredlog.cluster.readers.ConsumerInfo;
import io.shredlog.cluster.streams.ConsumerRoutes;
import io.shredlog.cluster.streams.StreamRoutes;
import io.shredlog.env.Futures;
import io.shredlog.env.Words;
import io.shredlog.envsim.SimMachine;
import io.shredlog.envsim.SimWorld;
import io.shredlog.erasureapi.ErasureRoutes;
import io.shredlog.erasureapi.PurposeHandler;
import io.shredlog.keeper.ErasureState;
import io.shredlog.migration.api.Step;
import io.shredlog.scenarios.Coverage;
import io.shredlog.scenarios.Fault;
import io.shredlog.scenarios.Nemesis;
import io.shredlog.scenarios.system.Orders.Secret;
import io.shredlog.scenarios.system.PurposeClients.Part;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Erasures of people and of single purposes through storms of faults, with a kept purpose whose
 * dates pass, a legal hold, and a first or a second migration. P2 and P3 must hold for each
 * purpose.
 */
public final class PurposeScenario {
  private static final int STORMS = 3;
  private static final Duration COMPLETION = Duration.ofSeconds(240);
  private static final Duration KEPT_FOR = Duration.ofDays(1);
  private static final String STREAM = PurposeClients.PARTITION.stream();

  /** Erased before any purpose is set. */
  private static final int EARLY = 0;

  /** Held once the request for them is accepted. */
  private static final int HELD = 1;

  private static final String IN_PART = "purpose: someone was erased in part";
  private static final String ON_DATE = "purpose: what was kept went on its date";
  private static final String ALONE = "purpose: one was erased alone";

  private final SimWorld world;
  private final Site site;
  private final Nemesis nemesis;
  private final PurposeClients clients;
  private final Sightings sightings = new Sightings();
  private final Deque<Step> steps = new ArrayDeque<>();

  /** By person, what has been asked for. Their own part stands for all of them. */
  private final Map<Integer, Set<Part>> asked = new TreeMap<>();

  private final Map<Integer, ErasureState> states = new TreeMap<>();
  private final Set<Secret> erased = new HashSet<>();
  private ErasureRoutes.@Nullable Erase unanswered;
  private boolean masks;
  private boolean historyLacksPurposes;
  private boolean stopped;

  private PurposeScenario(SimWorld world, Coverage coverage) {
    this.world = world;
    site = new Site(world, Layouts.drawSound(world), coverage);
    // Jumps add up on most machines, and then nothing can tell the date. One may leap by years.
    nemesis =
        new Nemesis(
            world,
            new WholeSite(site),
            EnumSet.complementOf(EnumSet.of(Fault.CLOCK_JUMP)),
            coverage);
    clients = new PurposeClients(site);
  }

  /** Runs one seed. */
  public static void run(SimWorld world, Coverage coverage) {
    new PurposeScenario(world, coverage).play();
  }

  /** What a long run must have reached. */
  public static Stream<String> required() {
    return Stream.of(IN_PART, ON_DATE, ALONE);
  }

  private void play() {
    begin();
    site.repeat(600, site::snapshotSomething);
    site.repeat(3000, this::erase);
    site.repeat(700, this::show);
    site.repeat(3000, new Chores(site)::writeOffLostDisks);
    site.repeat(2000, this::migrate);
    for (int storm = 0; storm < STORMS; storm++) {
      world.runFor(Duration.ofMillis(world.random().nextInt(2000, 8000)));
      nemesis.takeImages();
      if (storm > 0) {
        letDatesPass();
      }
      nemesis.storm(Duration.ofSeconds(world.random().nextInt(4, 16)));
      nemesis.heal();
      site.demand("every replica is sound", site::isWhole, site::describeReplicas);
      clients.demandProgress();
    }
    finish();
  }

  private void begin() {
    world.runUntil("the nodes start", site::allStarted);
    String policy =
        Arrays.asList(null, PurposeClients.WITHOUT_PURPOSES, PurposeClients.POLICY)
            .get(world.random().nextInt(3));
    masks = PurposeClients.POLICY.equals(policy);
    historyLacksPurposes = policy != null && !masks;
    Stream.of(Part.values()).forEach(part -> clients.mayGo.add(secretOf(EARLY, part)));
    new Terminal(site).call(ErasureRoutes.ERASE, request(EARLY, Part.OWN));
    new Terminal(site)
        .call(
            PurposeHandler.SET, new PurposeHandler.Row("tax", KEPT_FOR.toDays() + "d", "the law"));
    new Terminal(site).call(PurposeHandler.SET, new PurposeHandler.Row("marketing", null, null));
    new Terminal(site)
        .call(
            StreamRoutes.CREATE,
            new Streams.NewStream(
                STREAM, 1, policy == null ? Contents.PLAINTEXT : Contents.SEALED, policy, 0, 0));
    new Terminal(site)
        .call(
            ConsumerRoutes.SET,
            new ConsumerRoutes.Declaration("till", STREAM, ConsumerInfo.Reads.OPEN, null, null));
    clients.start();
    new Terminal(site).call(ErasureRoutes.ERASE, request(HELD, Part.OWN));
    new Terminal(site)
        .call(ErasureRoutes.HOLD_ADD, new ErasureRoutes.AddHold(List.of("" + HELD), "CASE"));
    if (!masks) {
      steps.addAll(EnumSet.range(Step.READERS, Step.RETIRE));
    }
  }

  private void finish() {
    stopped = true;
    site.demand(
        "the migration ends",
        COMPLETION,
        () -> steps.isEmpty() && unanswered == null,
        steps::toString);
    letDatesPass();
    world.runFor(Duration.ofSeconds(10));
    clients.demandProgress();
    clients.mayGo.add(secretOf(HELD, Part.TAX));
    new Terminal(site)
        .call(ErasureRoutes.HOLD_RELEASE, new ErasureRoutes.ReleaseHold(List.of("" + HELD), null));
    site.demand(
        "all that was asked for is erased",
        COMPLETION,
        () ->
            asked.entrySet().stream()
                .allMatch(
                    one ->
                        (one.getValue().contains(Part.OWN)
                                ? EnumSet.allOf(Part.class)
                                : one.getValue())
                            .stream()
                                .allMatch(part -> erased.contains(secretOf(one.getKey(), part)))),
        () -> asked + " are " + states);
    world.machines().forEach(SimMachine::cutPower);
    nemesis.heal();
    clients.demandProgress();
    // Violations are thrown at the next step.
    world.runFor(Duration.ofMillis(1));
  }

  /** True time moves on, as every clock agrees. */
  private void letDatesPass() {
    asked.forEach(
        (person, parts) -> {
          if (parts.contains(Part.OWN) && person != HELD) {
            clients.mayGo.add(secretOf(person, Part.TAX));
          }
        });
    world.machines().forEach(machine -> machine.jumpWallClock(KEPT_FOR.plusHours(1)));
  }

  private ErasureRoutes.Erase request(int person, Part part) {
    asked.computeIfAbsent(person, _ -> EnumSet.noneOf(Part.class)).add(part);
    clients.mayGo.add(secretOf(person, part));
    if (part == Part.OWN) {
      clients.mayGo.add(secretOf(person, Part.MARKETING));
      if (historyLacksPurposes && !masks) {
        clients.mayGo.add(secretOf(person, Part.TAX));
      }
    }
    return new ErasureRoutes.Erase(
        List.of("" + person),
        "T-" + person,
        null,
        true,
        null,
        part == Part.OWN ? null : Words.of(part),
        part == Part.TAX,
        null);
  }

  private CompletableFuture<?> erase() {
    if (unanswered == null && !stopped) {
      List<Part> parts =
          List.of(Part.OWN, Part.OWN, Part.OWN, Part.MARKETING, Part.MARKETING, Part.TAX);
      unanswered =
          request(
              world.random().nextInt(HELD + 1, PurposeClients.PEOPLE),
              parts.get(world.random().nextInt(parts.size())));
    }
    return unanswered == null
        ? Futures.done()
        : site.admin(ErasureRoutes.ERASE, unanswered).thenRun(() -> unanswered = null);
  }

  private CompletableFuture<?> migrate() {
    Step step = steps.peek();
    return step == null
        ? Futures.done()
        : new Chores(site)
            .order(step, STREAM, PurposeClients.POLICY)
            .thenAccept(
                status -> {
                  steps.removeIf(status::hasFinished);
                  masks = !steps.contains(Step.READERS);
                });
  }

  private CompletableFuture<?> show() {
    var everyone =
        new ErasureRoutes.Ids(
            IntStream.range(0, PurposeClients.PEOPLE).mapToObj(String::valueOf).toList());
    return site.admin(ErasureRoutes.SHOW, everyone)
        .thenAccept(
            shown -> {
              int before = erased.size();
              shown.people().forEach(this::believe);
              if (erased.size() > before) {
                searchDisks();
              }
            });
  }

  private void believe(ErasureRoutes.Person shown) {
    int person = Integer.parseInt(shown.id());
    ErasureState state = shown.state();
    ErasureState before = Objects.requireNonNullElse(states.put(person, state), ErasureState.NONE);
    site.violations()
        .require(
            state.reached(before),
            () -> "P5: %d went from %s to %s".formatted(person, before, state));
    if (state == ErasureState.ERASED_IN_PART) {
      site.coverage().reached(IN_PART);
    } else if (before == ErasureState.ERASED_IN_PART
        && !asked.getOrDefault(person, Set.of()).contains(Part.TAX)) {
      site.coverage().reached(ON_DATE);
    }
    believe(person, Part.OWN, state);
    believe(person, Part.MARKETING, state);
    believe(person, Part.TAX, shown.kept() == null ? state : ErasureState.NONE);
    Map<String, ErasureState> alone = shown.purposes();
    if (alone != null) {
      site.coverage().reached(ALONE);
      alone.forEach(
          (purpose, its) -> believe(person, Part.valueOf(purpose.toUpperCase(Locale.ROOT)), its));
    }
  }

  private void believe(int person, Part part, ErasureState state) {
    if (masks && state.reached(ErasureState.KEY_DESTROYED)) {
      clients.gone.add(secretOf(person, part));
    }
    // A stream with no policy takes what is written about someone who was erased before it was
    // made.
    if (state.reached(ErasureState.ERASED_IN_PART) && (person != EARLY || steps.isEmpty())) {
      erased.add(secretOf(person, part));
    }
  }

  private void searchDisks() {
    site.machines(Role.LOG).stream()
        .filter(machine -> !nemesis.isRolledBack(machine))
        .forEach(
            machine ->
                sightings.forEach(
                    machine,
                    (path, value) ->
                        site.violations()
                            .require(
                                !erased.contains(value),
                                () -> "P3: " + value + " is erased, and still in " + path)));
  }
}
