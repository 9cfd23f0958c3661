package io.shredlog.scenarios.system;

import io.shredlog.env.Futures;
import io.shredlog.env.Refusal;
import io.shredlog.erasureapi.ErasureRoutes;
import io.shredlog.keeper.ErasureState;
import io.shredlog.keeper.ledger.Root;
import io.shredlog.migration.api.MigrationRoutes;
import io.shredlog.scenarios.Coverage;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Erases people now and then, and checks each state the moment that it is reported. */
final class Eraser {
  private final Site site;
  private final Truth truth;
  private final Inspector inspector;
  private final Coverage coverage;
  private final Map<Integer, Set<Root>> rootsThatHeldKey = new HashMap<>();
  private List<String> waitingFor = List.of();
  private @Nullable Lawsuit lawsuit;
  private int lawsuits;
  private boolean stopped;
  private boolean resting;

  Eraser(Site site, Truth truth, Inspector inspector, Coverage coverage) {
    this.site = site;
    this.truth = truth;
    this.inspector = inspector;
    this.coverage = coverage;
  }

  void start() {
    site.repeat(5000, this::chooseSomeone);
    site.repeat(300, this::request);
    site.repeat(200, this::poll);
    if (site.world().random().nextInt(3) == 0) {
      site.repeat(1000, this::litigate);
    }
  }

  /** Chooses nobody more. */
  void stop() {
    stopped = true;
    awaitLawsuit();
  }

  /** Has it choose nobody by itself for a while, or start again. */
  void rest(boolean rest) {
    resting = rest;
    if (rest) {
      awaitLawsuit();
    }
  }

  /** Erases someone without the usual wait. */
  void eraseAtOnce(int person) {
    erase(person);
    request();
  }

  /** The people who have not reached the state. */
  List<Integer> shortOf(ErasureState state) {
    return truth.erasures().keySet().stream()
        .filter(person -> !truth.erasure(person).reached(state))
        .toList();
  }

  @Override
  public String toString() {
    return "erasures " + truth.erasures() + " wait for " + waitingFor;
  }

  private CompletableFuture<?> litigate() {
    if (!isLitigating() && !resting && !stopped) {
      lawsuit = new Lawsuit(site, lawsuits++);
    }
    return lawsuit == null || lawsuit.hasEnded()
        ? Futures.done()
        : lawsuit.proceed().thenAccept(_ -> {}).exceptionallyCompose(this::acceptLossIfTold);
  }

  private boolean isLitigating() {
    return lawsuit != null && !lawsuit.hasEnded();
  }

  private void awaitLawsuit() {
    site.demand("a held person is erased", () -> !isLitigating(), () -> String.valueOf(lawsuit));
  }

  private CompletableFuture<?> chooseSomeone() {
    // Some of them have not appeared in any event yet.
    if (!resting) {
      RandomGenerator random = site.world().random();
      // The first people own the values that change hands.
      boolean early = !truth.revisions().isPlain() && random.nextInt(3) == 0;
      erase(random.nextInt(early ? Orders.FIRST_PEOPLE : Orders.peopleBy(truth.events()) + 3));
    }
    return Futures.done();
  }

  void erase(int person) {
    if (!stopped && truth.erasures().putIfAbsent(person, ErasureState.NONE) == null) {
      boolean hasKey = truth.hasSealedEvent(person);
      coverage.reached(
          hasKey ? "erasure: of someone with a key" : "erasure: of someone who may have no key");
      rootsThatHeldKey.put(person, hasKey ? inspector.openRoots() : Set.of());
    }
  }

  /** Asks until it is told {@code accepted}, and never again: the cluster must then finish. */
  private CompletableFuture<?> request() {
    List<Integer> people = shortOf(ErasureState.ACCEPTED);
    if (people.isEmpty()) {
      return Futures.done();
    }
    return site.admin(ErasureRoutes.ERASE, ErasureRoutes.Erase.exactly(ids(people), null, null))
        .thenAccept(accepted -> people.forEach(person -> reported(person, accepted.state())))
        .exceptionallyCompose(this::acceptLossIfTold);
  }

  private CompletableFuture<Void> acceptLossIfTold(Throwable error) {
    if (!(Futures.cause(error) instanceof Refusal refusal)
        || !String.valueOf(refusal.getMessage()).contains("accept-loss")) {
      return CompletableFuture.failedFuture(error);
    }
    site.violations()
        .require(truth.revisions().amendment.hasBegun(), () -> "an erasure got " + refusal);
    if (refusal.retriable() && site.world().random().nextInt(4) > 0) {
      return Futures.done();
    }
    truth.revisions().acceptedLoss.begin();
    return site.admin(MigrationRoutes.ACCEPT_LOSS, new MigrationRoutes.Of(Orders.STREAM))
        .thenAccept(_ -> {});
  }

  private CompletableFuture<?> poll() {
    boolean everyone = site.world().random().nextInt(10) == 0;
    List<Integer> people =
        everyone ? List.copyOf(truth.erasures().keySet()) : shortOf(ErasureState.ERASED);
    if (people.isEmpty()) {
      return Futures.done();
    }
    List<ErasureState> before = people.stream().map(truth::erasure).toList();
    return site.admin(ErasureRoutes.SHOW, new ErasureRoutes.Ids(ids(people)))
        .thenAccept(
            shown -> {
              waitingFor = shown.waitingFor();
              for (int i = 0; i < people.size(); i++) {
                ErasureRoutes.Person now = shown.people().get(i);
                ErasureState was = before.get(i);
                site.violations()
                    .require(
                        now.state().reached(was),
                        () -> "an erasure went back from " + was + " to " + now);
                site.violations()
                    .require(
                        !(Boolean.TRUE.equals(now.hasKey())
                            && was.reached(ErasureState.KEY_DESTROYED)),
                        () -> "P3: an erased person has a key: " + now);
                truth.entered(people.get(i), now.position());
                reported(people.get(i), now.state());
              }
            });
  }

  private void reported(int person, ErasureState state) {
    if (truth.erasure(person).reached(state)) {
      return;
    }
    truth.erasures().put(person, state);
    coverage.reached("erasure: " + state.word());
    if (state.reached(ErasureState.KEY_DESTROYED)) {
      Set<Root> old = rootsThatHeldKey.getOrDefault(person, Set.of());
      site.violations()
          .require(
              Collections.disjoint(old, inspector.openRoots()),
              () -> "P3: a root from before the erasure of " + person + " can still be opened");
      if (inspector.hasFormerKeeperShareOf(old)) {
        site.reached(Trap.REPLACED_KEEPER);
      }
    }
    if (state == ErasureState.ERASED) {
      inspector.checkDisks(false);
      truth
          .revisions()
          .outOfReach(person)
          .ifPresent(
              secret -> site.violations().report("P5: erased, but under another key: " + secret));
    }
  }

  private static List<String> ids(List<Integer> people) {
    return people.stream().map(String::valueOf).toList();
  }
}
