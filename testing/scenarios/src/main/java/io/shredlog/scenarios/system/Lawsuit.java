package io.shredlog.scenarios.system;

import io.shredlog.env.Futures;
import io.shredlog.env.Refusal;
import io.shredlog.erasureapi.ErasureRoutes;
import io.shredlog.keeper.ErasureState;
import io.shredlog.keyshards.Keys;
import io.shredlog.node.Node;
import io.shredlog.sealing.ids.KeyId;
import io.shredlog.sealing.ids.PersonId;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * One person is held in two spellings, and asked for in any. A release races a renewal of the first
 * hold, and then the second is released. They must stay whole until the last release, which races
 * another request, and be erased after it with nobody asking again.
 */
final class Lawsuit {
  static final String ENDED = "holds: a kept request ran after the last release";
  static final String OVERTAKEN = "holds: a release arrived after a later hold";

  private static final List<List<String>> NAMES =
      List.of(List.of("Ada", "ada", "ADA"), List.of("Straße", "STRASSE", "strasse"));

  /** About as long as a request takes to be committed. */
  private static final long RACE_NANOS = 15_000_000;

  private record Hold(String id, String ref) {}

  private final Site site;
  private final RandomGenerator random;
  private final List<String> spellings = new ArrayList<>();
  private final Hold first;
  private final Hold second;
  private final String asked;
  private final Queue<Supplier<CompletableFuture<?>>> steps = new ArrayDeque<>();
  private CompletableFuture<?> lateRelease = Futures.done();
  private boolean renewed;
  private boolean releasing;

  Lawsuit(Site site, int number) {
    this.site = site;
    random = site.world().random();
    NAMES.get(random.nextInt(NAMES.size())).forEach(name -> spellings.add(name + "-" + number));
    Collections.shuffle(spellings, random);
    first = new Hold(spellings.get(0), "CASE-" + number);
    second = new Hold(spellings.get(1), random.nextBoolean() ? first.ref : "APPEAL-" + number);
    asked = anySpelling();
    steps.addAll(
        List.of(
            () -> place(first),
            () -> place(second),
            this::askInVain,
            this::sendLateRelease,
            () -> place(first).thenRun(() -> renewed = true),
            this::releaseSecond,
            () -> lateRelease.thenCompose(_ -> expectKept()),
            this::releaseAll,
            this::expectErased));
  }

  boolean hasEnded() {
    return steps.isEmpty();
  }

  /** Takes the next step, or tries it again. */
  CompletableFuture<?> proceed() {
    if (!releasing) {
      site.logNodes().forEach(this::checkWhole);
    }
    return steps.element().get().thenRun(steps::remove);
  }

  @Override
  public String toString() {
    return "%s under %s and %s, with %d steps left".formatted(asked, first, second, steps.size());
  }

  private CompletableFuture<?> place(Hold hold) {
    return site.admin(ErasureRoutes.HOLD_ADD, new ErasureRoutes.AddHold(List.of(hold.id), hold.ref))
        .thenAccept(answer -> require(answer.held() == 1, "a hold was answered", answer));
  }

  private CompletableFuture<?> askInVain() {
    return erase(asked)
        .thenAccept(
            answer ->
                require(answer.state() == ErasureState.HELD, "a request was answered", answer));
  }

  /** As one that a network holds up, after its sender has read the moment. */
  private CompletableFuture<?> sendLateRelease() {
    return show(first.id)
        .thenAccept(
            shown -> {
              lateRelease =
                  after(Duration.ofMillis(random.nextInt(1500)))
                      .thenCompose(
                          _ -> {
                            if (renewed) {
                              site.coverage().reached(OVERTAKEN);
                            }
                            return release(first, shown);
                          })
                      .exceptionally(_ -> null);
            });
  }

  private CompletableFuture<?> releaseSecond() {
    return release(second)
        .thenAccept(answer -> require(answer.held() == 1, "a release was answered", answer));
  }

  private CompletableFuture<?> expectKept() {
    return show(asked)
        .thenAccept(
            shown ->
                require(stateOf(shown) == ErasureState.HELD, "a kept request is shown as", shown));
  }

  /** A hold whose answer was lost may have been placed late, so both are released. */
  private CompletableFuture<?> releaseAll() {
    releasing = true;
    return release(second)
        .thenCompose(_ -> show(first.id))
        .thenCompose(
            shown ->
                after(Duration.ofNanos(random.nextLong(RACE_NANOS)))
                    .thenCompose(_ -> release(first, shown))
                    .thenCombine(askMeanwhile(), (left, _) -> left))
        .thenAccept(left -> retryUnless(left.held() == 0));
  }

  /** Its answer is of one moment: the person is still held, or has an erasure entry. */
  private CompletableFuture<?> askMeanwhile() {
    String id = anySpelling();
    return erase(id)
        .thenCompose(
            answer ->
                show(id)
                    .thenAccept(
                        shown ->
                            require(
                                stateOf(shown).reached(answer.state())
                                    && (answer.state() == ErasureState.HELD
                                        || answer.position() > 0),
                                "a request that met a release was answered",
                                List.of(answer, shown))));
  }

  private CompletableFuture<?> expectErased() {
    return show(asked)
        .thenAccept(
            shown -> {
              retryUnless(stateOf(shown).reached(ErasureState.KEY_DESTROYED));
              site.coverage().reached(ENDED);
            });
  }

  /** No spelling has an erasure entry, for streams of either kind. */
  private void checkWhole(Node node) {
    Keys keys = Site.keys(node);
    if (keys.leased()) {
      List<KeyId> erased =
          spellings.stream()
              .map(PersonId::new)
              .flatMap(id -> Stream.of(keys.hasher().hash(id), keys.hasher().hashIgnoringCase(id)))
              .filter(id -> keys.erasedAt(id.hi(), id.lo()) != 0)
              .toList();
      require(erased.isEmpty(), "there are tombstones of", erased);
    }
  }

  private CompletableFuture<ErasureRoutes.HoldsChanged> release(Hold hold) {
    return show(hold.id).thenCompose(shown -> release(hold, shown));
  }

  private CompletableFuture<ErasureRoutes.HoldsChanged> release(Hold hold, ErasureRoutes.Shown at) {
    return site.admin(
        ErasureRoutes.HOLD_RELEASE,
        new ErasureRoutes.ReleaseHold(List.of(hold.id), hold.ref, at.asOf()));
  }

  private CompletableFuture<ErasureRoutes.Accepted> erase(String id) {
    return site.admin(ErasureRoutes.ERASE, new ErasureRoutes.Erase(List.of(id), null, null));
  }

  private CompletableFuture<ErasureRoutes.Shown> show(String id) {
    return site.admin(ErasureRoutes.SHOW, new ErasureRoutes.Ids(List.of(id)));
  }

  private CompletableFuture<Void> after(Duration delay) {
    var due = new CompletableFuture<Void>();
    site.world().after(delay, () -> due.complete(null));
    return due;
  }

  private String anySpelling() {
    return spellings.get(random.nextInt(spellings.size()));
  }

  private static ErasureState stateOf(ErasureRoutes.Shown shown) {
    return shown.people().getFirst().state();
  }

  private static void retryUnless(boolean done) {
    if (!done) {
      throw Refusal.unavailable("Not yet.");
    }
  }

  private void require(boolean holds, String what, Object seen) {
    site.violations().require(holds, () -> "holds: for %s, %s %s".formatted(this, what, seen));
  }
}
