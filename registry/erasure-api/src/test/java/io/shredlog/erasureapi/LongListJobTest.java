package io.shredlog.erasureapi;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shredlog.cluster.HoldStamp;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.Table;
import io.shredlog.env.Nothing;
import io.shredlog.env.Refusal;
import io.shredlog.env.RefusalReason;
import io.shredlog.env.Release;
import io.shredlog.env.RequestScope;
import io.shredlog.erasureapi.ErasureRoutes.Accepted;
import io.shredlog.erasureapi.ErasureRoutes.Erase;
import io.shredlog.keeper.ErasureRoom;
import io.shredlog.keeper.ErasureState;
import io.shredlog.keeper.Ledger;
import io.shredlog.keeper.client.LedgerClient;
import io.shredlog.keeper.ledger.LedgerQueries;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A long list is one job, which is committed in parts and which a repeat takes up. */
class LongListJobTest {
  private static final int PARTS = 3;
  private static final List<String> IDS = numbers(PARTS * IdParts.A_COMMAND);

  private final SimRegistry registry = new SimRegistry(1);

  private static List<String> numbers(int count) {
    return IntStream.range(0, count).mapToObj(n -> String.valueOf(1_000_000 + n)).toList();
  }

  private CompletableFuture<Accepted> erasing(List<String> ids) {
    return registry.ask(ErasureRoutes.ERASE, new Erase(ids, "STORM", null));
  }

  private void delay(String call, Duration delay) {
    registry
        .world
        .network()
        .intercept(
            (_, _, method, reply) -> method.startsWith(call) && reply ? delay : Duration.ZERO);
  }

  private long commands() {
    return registry.world.await(
        new LedgerClient(registry.cluster.context(2)).call(LedgerQueries.VERSION, Nothing.NOTHING));
  }

  /** Sends a request, and gives it up once the ledger has applied a part of it. */
  private void abandon(Supplier<CompletableFuture<Object>> request) {
    delay("ledger.submit", ofMillis(500));
    var gone = new AtomicBoolean();
    long before = commands();
    var reply =
        RequestScope.run(
            () -> {
              if (gone.get()) {
                throw RequestScope.tooLate("The request's connection is closed");
              }
            },
            request);
    while (commands() == before) {
      registry.world.runFor(ofMillis(10));
    }
    gone.set(true);
    assertThatThrownBy(() -> registry.world.await(reply)).hasMessageContaining("Only the first");
    registry.world.runFor(ofSeconds(5));
    assertThat(commands()).isEqualTo(before + 1);
  }

  @Test
  void aSingleErasureWaitsForOnePartAtMost() {
    delay("ledger.submit", ofMillis(500));
    var list = erasing(IDS);
    while (commands() == 0) {
      registry.world.runFor(ofMillis(10));
    }

    long position = registry.erase(ErasureState.ACCEPTED, "17").position();

    assertThat(position).isLessThanOrEqualTo(2L * IdParts.A_COMMAND + 1);
    assertThat(registry.world.await(list).accepted()).isEqualTo(IDS.size());
  }

  @Test
  void aListThatOutlastsARequestSaysHowFarItIsAndGoesOnWhenSentAgain() {
    List<String> ids = numbers(9 * IdParts.A_COMMAND);
    delay("ledger.", ofMillis(1200));
    var progress = new ArrayList<String>();
    Accepted accepted = null;
    while (accepted == null && progress.size() < 10) {
      try {
        accepted = registry.world.await(erasing(ids));
      } catch (Refusal refusal) {
        assertThat(refusal.kind()).isEqualTo(Refusal.Kind.TIMED_OUT);
        assertThat(refusal).matches(RefusalReason.UNFINISHED::explains);
        progress.add(refusal.getMessage());
      }
    }

    assertThat(progress)
        .doesNotHaveDuplicates()
        .anyMatch(said -> said.contains("0,000 of 180,000 ids are accepted."));
    assertThat(accepted.accepted()).isEqualTo(ids.size());
    assertThat(commands()).isEqualTo(9);
  }

  @Test
  void anAbandonedListStopsAndItsRepeatCommitsOnlyTheRest() {
    abandon(() -> erasing(IDS).thenApply(reply -> reply));

    assertThat(registry.stateOf(IDS.getLast())).isEqualTo(ErasureState.NONE);
    assertThat(registry.world.await(erasing(IDS)).position()).isEqualTo(IDS.size());
    assertThat(commands()).isEqualTo(PARTS);
  }

  @Test
  void aRepeatBesideTheFirstSharesItsParts() {
    var first = erasing(IDS);
    var again = erasing(IDS);

    assertThat(registry.world.await(first).accepted()).isEqualTo(IDS.size());
    assertThat(registry.world.await(again).accepted()).isEqualTo(IDS.size());
    assertThat(commands()).isEqualTo(PARTS);
  }

  @Test
  void aRepeatAfterTheSwitchCountsNobodyTwice() {
    stayBeforeTheSwitch();
    delay("ledger.submit", ofMillis(1500));
    var first = erasing(IDS);
    while (commands() == 0) {
      registry.world.runFor(ofMillis(10));
    }
    use(Release.CURRENT);

    assertThat(first).isNotDone();
    assertThat(registry.world.await(erasing(IDS)).accepted()).isEqualTo(IDS.size());
  }

  @Test
  void theAnswerSaysWhatIsKeptOfAnEarlierPart() {
    registry.call(PurposeHandler.SET, new PurposeHandler.Row("tax", "1h", null));
    registry.enrol("7" + SimRegistry.FOR + "tax");
    var manySpellings = numbers(16_000).stream().map(n -> "Vanessa.Großmann-Häßler" + n);
    List<String> ids = Stream.concat(Stream.of("7"), manySpellings).toList();

    Accepted accepted = registry.erase(ErasureState.ERASED, ids);

    assertThat(accepted.state()).isEqualTo(ErasureState.ERASED_IN_PART);
    assertThat(accepted.kept()).hasSize(1);
  }

  private void stayBeforeTheSwitch() {
    registry.cluster.machine(registry.followers().getFirst()).kill();
    use(Release.PREVIOUS);
  }

  private void use(Release release) {
    var table = new Table<>("release", Release.class);
    registry.world.await(
        registry.cluster.context(1).metadata().update(tx -> tx.put(table, "in-use", release)));
  }

  @Test
  void aPartOutwaitsStarvedKeepersAndIsCommittedOnce() {
    var list = erasing(IDS);
    while (commands() == 0) {
      registry.world.runFor(ofMillis(1));
    }
    registry
        .keepers()
        .forEach(keeper -> registry.cluster.machine(keeper).occupy("ledger", ofSeconds(20)));

    assertThat(registry.world.await(list).accepted()).isEqualTo(IDS.size());
    assertThat(commands()).isEqualTo(PARTS);
  }

  @Test
  void aFaultAtTheEndOfAListErasesNobody() {
    registry.enrol("ada");

    for (String last : List.of("Ada", "")) {
      List<String> ids = Stream.concat(IDS.stream(), Stream.of(last)).toList();
      assertThatThrownBy(() -> registry.world.await(erasing(ids)))
          .hasMessageMatching("(Id number 60001 has another form|An id is empty).*");
    }

    assertThat(commands()).isZero();
  }

  @Test
  void nobodyIsErasedIfTheLedgerWouldRefuseTheEnd() {
    var desk = new PurposeDesk(1);
    desk.registry.enrol("17" + SimRegistry.FOR + "tax");
    desk.erase("T-1", "17", "18");
    desk.readmit("18");
    desk.set("tax", "0");
    List<String> first = IDS.subList(0, IdParts.A_COMMAND);
    long end = desk.registry.world.await(desk.registry.ledger().end());

    assertThatThrownBy(() -> desk.erase("T-1", endingIn(first, "18")))
        .hasMessageStartingWith("Nothing was erased");
    assertThatThrownBy(() -> desk.ask("T-2", "tax", false, null, endingIn(first, "17")))
        .hasMessageStartingWith("That purpose is kept");

    assertThat(desk.registry.world.await(desk.registry.ledger().end())).isEqualTo(end);
  }

  private static String[] endingIn(List<String> ids, String last) {
    return Stream.concat(ids.stream(), Stream.of(last)).toArray(String[]::new);
  }

  private void leaveRoomFor(long entries) {
    ErasureRoom.report(registry.cluster.context(2), 0, entries);
    registry.world.runFor(ofMillis(500));
  }

  @Test
  void orHasRoomOnlyForItsStart() {
    leaveRoomFor(IDS.size() - 5000);

    assertThatThrownBy(() -> registry.world.await(erasing(IDS)))
        .hasMessageStartingWith("A node has no room");
    assertThat(commands()).isZero();

    leaveRoomFor(IDS.size());
    assertThat(registry.world.await(erasing(IDS)).accepted()).isEqualTo(IDS.size());
  }

  @Test
  void aRefusalAfterAnAcceptedPartNeverSaysThatNothingWasDone() {
    delay("ledger.submit", ofMillis(1500));
    var list = erasing(IDS);
    while (commands() == 0) {
      registry.world.runFor(ofMillis(10));
    }
    leaveRoomFor(IdParts.A_COMMAND);

    assertStoppedAfterOnePart(list);
  }

  private void assertStoppedAfterOnePart(CompletableFuture<Accepted> list) {
    assertThatThrownBy(() -> registry.world.await(list))
        .hasMessageStartingWith("The first 20,000 ids of the list are accepted")
        .matches(error -> Refusal.of(error).kind() == Refusal.Kind.TIMED_OUT)
        .matches(RefusalReason.STOPPED_PART_WAY::explains);
    assertThat(commands()).isOne();
  }

  private CompletableFuture<Accepted> erasingUnless(AtomicBoolean revoked, List<String> ids) {
    return RequestScope.run(
        () -> {},
        () -> {
          RequestScope.dependOn(
              () -> {
                if (revoked.get()) {
                  throw Refusal.denied("The grant is gone.");
                }
                return ofSeconds(5);
              });
          return erasing(ids);
        });
  }

  @Test
  void aListStopsOnceItsSenderHasLostTheRight() {
    delay("ledger.submit", ofMillis(500));
    var revoked = new AtomicBoolean();
    var list = erasingUnless(revoked, IDS);
    while (commands() == 0) {
      registry.world.runFor(ofMillis(10));
    }
    revoked.set(true);

    assertStoppedAfterOnePart(list);
  }

  @Test
  void aChangeThatArrivesAfterTheRightMayHaveEndedIsDropped() {
    registry.erase(ErasureState.ACCEPTED, "16");
    var revoked = new AtomicBoolean();
    registry
        .world
        .network()
        .intercept(
            (_, _, method, reply) -> {
              boolean isChange = method.equals("ledger.submit") && !reply;
              return isChange ? ofMillis(1000) : Duration.ZERO;
            });
    var erasure =
        RequestScope.run(
            () -> {},
            () -> {
              RequestScope.dependOn(
                  () -> {
                    if (revoked.getAndSet(true)) {
                      throw Refusal.denied("The grant is gone.");
                    }
                    return ofMillis(900);
                  });
              return erasing(List.of("17"));
            });

    assertThatThrownBy(() -> registry.world.await(erasure))
        .hasMessageContaining("The grant is gone");
    assertThat(registry.stateOf("17")).isEqualTo(ErasureState.NONE);
  }

  @Test
  void aPartThatARevocationOvertakesIsNotCommitted() {
    var revoked = new AtomicBoolean();
    var sent = new AtomicBoolean();
    registry
        .world
        .network()
        .intercept(
            (from, _, method, reply) -> {
              boolean isList = from.value() == 1 && method.equals("ledger.submit") && !reply;
              sent.compareAndSet(false, isList);
              return isList ? ofMillis(6500) : Duration.ZERO;
            });
    var list = erasingUnless(revoked, IDS.subList(0, IdParts.A_COMMAND));
    registry.world.runUntil("it has left", sent::get);

    revoked.set(true);
    NodeContext other = registry.cluster.context(2);
    String note = Ledger.REVOCATION_NOTES + other.settings().clusterId() + "/officer/";
    registry.world.await(other.metadata().update(new HoldStamp("any change")::put));
    registry.world.await(
        registry.holder(2).ledger.note(note + other.metadata().image().version(), new byte[1]));

    assertThatThrownBy(() -> registry.world.await(list)).hasMessageContaining("The grant is gone");
    assertThat(commands()).isZero();
  }

  @Test
  void itsPositionStandsForWhatIsKeptOfAnyPart() {
    registry.call(PurposeHandler.SET, new PurposeHandler.Row("tax", "1h", null));
    registry.enrol(IDS.get(7) + SimRegistry.FOR + "tax");
    List<String> ids = IDS.subList(0, IdParts.A_COMMAND + 1);

    Accepted accepted = registry.erase(ErasureState.ERASED, ids);

    assertThat(accepted.kept()).hasSize(1);
    var wait = new ErasureRoutes.Wait(accepted.position(), ErasureState.ERASED, 10_000L);
    assertThat(registry.call(ErasureRoutes.WAIT, wait).state())
        .isEqualTo(ErasureState.ERASED_IN_PART);
    assertThat(registry.erase(ErasureState.ERASED, ids).kept()).hasSize(1);
    registry
        .cluster
        .ids()
        .forEach(id -> registry.cluster.machine(id).jumpWallClock(Duration.ofHours(2)));
    registry.world.runFor(ofSeconds(15));
    assertThat(registry.call(ErasureRoutes.WAIT, wait).state()).isEqualTo(ErasureState.ERASED);
  }

  @Test
  void anAbandonedListOfHoldsGoesOnToo() {
    abandon(() -> holding().thenApply(reply -> reply));

    assertThat(registry.world.await(holding()).held()).isEqualTo(PARTS * IdParts.A_HOLD);
    assertThat(commands()).isEqualTo(PARTS);
  }

  @Test
  void butPlacesAgainWhatWasReleasedMeanwhile() {
    abandon(() -> holding().thenApply(reply -> reply));
    registry.call(
        ErasureRoutes.HOLD_RELEASE, new ErasureRoutes.ReleaseHold(IDS.subList(0, 1), null));

    registry.world.await(holding());

    assertThat(registry.show(IDS.getFirst()).people().getFirst().held()).isTrue();
  }

  private CompletableFuture<ErasureRoutes.HoldsChanged> holding() {
    return registry.ask(
        ErasureRoutes.HOLD_ADD,
        new ErasureRoutes.AddHold(IDS.subList(0, PARTS * IdParts.A_HOLD), "CASE"));
  }

  @Test
  void aPreviewTakesFewRoundTrips() {
    delay("ledger.find", ofMillis(140));
    long began = registry.world.nanos();

    registry.call(ErasureRoutes.SHOW, new ErasureRoutes.Ids(IDS));

    assertThat(Duration.ofNanos(registry.world.nanos() - began))
        .isLessThan(ofMillis(140).multipliedBy(12));
  }
}
