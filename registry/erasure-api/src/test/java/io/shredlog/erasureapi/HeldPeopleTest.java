package io.shredlog.erasureapi;

import static io.shredlog.erasureapi.SimRegistry.ANY_CASE;
import static io.shredlog.keeper.ErasureState.ERASED;
import static io.shredlog.keeper.ErasureState.HELD;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.Streams;
import io.shredlog.cluster.admin.RequestScopes;
import io.shredlog.env.NodeId;
import io.shredlog.env.Nothing;
import io.shredlog.env.Refusal;
import io.shredlog.erasureapi.ErasureRoutes.HoldRow;
import io.shredlog.erasureapi.ErasureRoutes.HoldsChanged;
import io.shredlog.keeper.LegalHolds;
import io.shredlog.keeper.client.LedgerClient;
import io.shredlog.keeper.ledger.Command;
import io.shredlog.keeper.ledger.LedgerCalls;
import io.shredlog.keeper.ledger.LedgerQueries;
import io.shredlog.keeper.ledger.PersonIds;
import io.shredlog.sealing.ids.KeyId;
import io.shredlog.sealing.ids.KeyIds;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Holds, releases and erasures that meet, on people who have several ids. */
class HeldPeopleTest {
  private static final Duration DELAY = Duration.ofSeconds(15);

  private final SimRegistry registry = new SimRegistry(1);
  private final LedgerClient ledger = new LedgerClient(registry.cluster.context(1));

  @Test
  void retentionThatIsSwitchedOnJustAfterAHoldGoesByNoOlderAnswer() {
    var holds = new LegalHolds(registry.cluster.context(2));
    assertThat(registry.world.await(holds.recent()).people()).isEmpty();

    hold("case-1", "ada");
    // It would learn of that change with a later image.
    registry.world.await(registry.cluster.context(2).metadata().latest());

    assertThat(registry.world.await(holds.recent()).people()).isNotEmpty();
  }

  @Test
  void releasingOneSpellingLeavesTheHoldOfAnother() {
    registry.enrol(ANY_CASE + "ada");
    hold("case-1", "ada", "Ada");
    registry.erase(ERASED, "ada");

    release(null, "Ada");
    release(null, "ADA");
    registry.erase(ERASED, "someone later");
    assertThat(registry.living()).hasSize(1);

    release(null, "ada");
    registry.until("she is erased", () -> registry.stateOf("ada") == ERASED);
    assertThat(registry.living()).isEmpty();
  }

  @Test
  void aPersonWhoIsAskedForInAnotherSpellingWaitsWholeAndIsListed() {
    registry.enrol(ANY_CASE + "bea", "Bea");
    hold("case-1", "bea");

    assertThat(erase("T-1", "Bea").position()).isZero();

    assertThat(registry.stateOf("Bea")).isEqualTo(HELD);
    assertThat(receipts("T-1").receipts()).isEmpty();
    assertThat(holds()).singleElement().extracting(HoldRow::erasuresWaiting).isEqualTo(1);
    assertThat(registry.call(ErasureSearch.SEARCH, new ErasureSearch.Query("case-1", null)).held())
        .containsExactly(new ErasureSearch.Held("T-1", "officer", 1, List.of("case-1"), null));

    release(null, "bea");
    registry.until("she is erased", () -> registry.stateOf("Bea") == ERASED);
    assertThat(statements("T-1")).containsExactly("T-1 1 2");
  }

  @Test
  void aReleaseThatComesLateLiftsNoLaterHoldEvenOfItsReference() {
    registry.enrol("17");
    hold("case-1", "17");
    long version = registry.world.await(ledger.call(LedgerQueries.VERSION, Nothing.NOTHING));
    var person = new PersonIds(idsOf("17"), new int[] {0, 1});
    hold("case-1", "17");
    hold("case-2", "17");
    erase("T-1", "17");

    submit(new Command.ReleasePeople(person, null, version, Command.Context.NONE));
    submit(new Command.Release(person.ids(), null, Command.Context.NONE));

    assertThat(holds()).extracting(HoldRow::ref).containsExactly("case-1", "case-2");
    assertThat(registry.stateOf("17")).isEqualTo(HELD);
  }

  @Test
  void aHoldThatArrivesAgainAfterItsReleaseIsNotPlacedAgain() {
    var hold =
        new Command.HoldPeople(new PersonIds(idsOf("17"), new int[] {0, 1}), "case-1", "counsel");
    delayTheNextSubmission();
    submit(hold);
    release("case-1", "17");

    registry.world.runFor(DELAY);

    assertThat(holds()).isEmpty();
  }

  @Test
  void aNoteThatArrivesAgainReplacesNoNewerOne() {
    delayTheNextSubmission();
    registry.world.await(ledger.note("fact", new byte[] {1}));
    registry.world.await(ledger.note("fact", new byte[] {2}));

    registry.world.runFor(DELAY);

    assertThat(registry.world.await(ledger.notes("fact")).get("fact")).containsExactly(2);
  }

  @Test
  void aReleaseWhoseSenderLeftDuringACutLiftsNoLaterHold() {
    hold("case-1", "17");
    NodeContext node = registry.cluster.context(2);
    registry
        .keepers()
        .forEach(id -> registry.world.network().cut(node.env().self(), new NodeId(id)));
    var gone = new AtomicBoolean();
    var request = new ErasureRoutes.ReleaseHold(List.of("17"), null);
    var late =
        new RequestScopes(node)
            .run(
                new RequestScopes.Sender(Duration.ZERO, gone::get),
                () -> node.admin().call("officer", ErasureRoutes.HOLD_RELEASE, request));
    registry.world.runFor(Duration.ofSeconds(2));
    gone.set(true);
    release(null, "17");
    hold("case-2", "17");

    registry.world.network().heal();

    assertThatThrownBy(() -> registry.world.await(late)).hasMessageContaining("given up");
    assertThat(holds()).extracting(HoldRow::ref).containsExactly("case-2");
  }

  /** Its sender times out, and sends it again. */
  private void delayTheNextSubmission() {
    registry.world.await(ledger.end());
    var delayed = new AtomicBoolean();
    registry
        .world
        .network()
        .intercept(
            (_, _, method, _) ->
                method.equals(LedgerCalls.SUBMIT.name()) && !delayed.getAndSet(true)
                    ? DELAY
                    : Duration.ZERO);
  }

  @Test
  void anErasureThatMeetsAReleaseRunsAndIsNotCalledErasedEarly() {
    List<String> people = IntStream.range(0, 40).mapToObj(n -> "jessica" + n).toList();
    hold("case-1", people.toArray(String[]::new));
    registry.erase(ERASED, "1");
    create(StreamInfo.Contents.PLAINTEXT, null);

    for (int n = 0; n < people.size(); n++) {
      var request = new ErasureRoutes.Erase(List.of("1", people.get(n)), "T-1", null);
      var erasure = registry.ask(ErasureRoutes.ERASE, request);
      registry.world.runFor(Duration.ofNanos(n * 250_000L));
      release("case-1", people.get(n));
      assertThat(registry.world.await(erasure).state()).isNotEqualTo(ERASED);
    }

    assertThat(registry.show(people.toArray(String[]::new)).people()).noneMatch(p -> p.held());
  }

  @Test
  void aRequestThatIsCommittedIsNeverAnsweredAsIfNothingWasDone() {
    hold("case-1", "1");
    List<Integer> doomed = registry.followers().subList(0, 2);
    int leader = registry.leader();
    CompletableFuture<ErasureRoutes.Accepted> erasure =
        registry.ask(ErasureRoutes.ERASE, new ErasureRoutes.Erase(List.of("1", "2"), null, null));
    registry.world.runUntil("it is committed", () -> !registry.holder(2).erasureEntries.isEmpty());
    doomed.forEach(keeper -> registry.cluster.machine(keeper).cutPower());
    registry.cluster.machine(leader).cutPower();

    Throwable failure = registry.world.await(erasure.handle((_, error) -> error));
    assertThat(failure)
        .satisfiesAnyOf(
            error -> assertThat(error).isNull(),
            error -> assertThat(Refusal.of(error).kind()).isEqualTo(Refusal.Kind.TIMED_OUT));
  }

  @Test
  void aHeldPersonsRequestsAreToldFromThoseOfOthersUnderTheSameHold() {
    hold("case-1", "bea", "7");
    erase("T-1", "Bea");
    erase("T-2", "bea");
    erase("T-3", "7");
    erase("T-4", "bea", "7");

    assertThat(requestsFor("Bea")).containsExactly("T-1");
    assertThat(requestsFor("bea")).containsExactlyInAnyOrder("T-2", "T-4");
    assertThat(requestsFor("7")).containsExactly("T-3", "T-4");
    assertThat(requestsFor("8")).isEmpty();
  }

  private List<String> requestsFor(String id) {
    var shown = registry.call(ErasureRoutes.HOLD_SHOW, new ErasureRoutes.Ids(List.of(id)));
    return shown.requests().stream().map(ErasureRoutes.HeldRequest::ref).toList();
  }

  @Test
  void aHoldIsTooLateIfTheKeyOfAnyStreamIsGone() {
    registry.erase(ERASED, "Cy", "17");
    assertThat(hold("case-1", "cy")).isEqualTo(new HoldsChanged(1, 0, 0, List.of()));
    assertThat(hold("case-1", "17.0")).isEqualTo(new HoldsChanged(0, 1, 0, List.of()));

    create(StreamInfo.Contents.SEALED, "ids: ignore-case\ntype: $.t\nentities: {a: {clear: [$]}}");

    assertThat(hold("case-2", "cy")).isEqualTo(new HoldsChanged(0, 1, 0, List.of()));
  }

  @Test
  void everyReferenceGetsAReceiptOnceAllItsPeopleAreErased() {
    registry.enrol("1", "2");
    hold("case-1", "2");
    erase("T-1", "1", "2");
    erase("T-2", "2");
    erase("T-3", "1");
    erase("T-1", "1");
    assertThat(receipts("T-1").unfinished()).isOne();
    assertThat(receipts("T-2").unfinished()).isOne();

    release(null, "2");
    registry.until("she is erased", () -> registry.stateOf("2") == ERASED);

    assertThat(receipts("T-1").unfinished()).isZero();
    assertThat(statements("T-1")).containsExactly("T-1 1 1", "T-1 1 1");
    assertThat(statements("T-2")).containsExactly("T-2 1 1");
    assertThat(statements("T-3")).containsExactly("T-3 1 1");
  }

  @Test
  void aHoldThatAnEarlierReleaseLeftOnCaseBlindIdsAloneIsListedAndCanBeLifted() {
    registry.enrol(ANY_CASE + "jo");
    submit(new Command.Hold(idsOf(ANY_CASE + "jo"), "case-1", "counsel"));
    submit(new Command.Erase(idsOf(ANY_CASE + "jo", "jo"), "T-1", "clerk", Command.Context.NONE));
    assertThat(holds())
        .map(row -> row.people() + " " + row.erasuresWaiting())
        .containsExactly("1 1");

    release("case-1", "jo");

    registry.until("she is erased", () -> registry.stateOf("jo") == ERASED);
  }

  @Test
  void aHoldFromAnEarlierReleaseOutlivesTheReleaseOfAnotherSpelling() {
    submit(new Command.Hold(idsOf(ANY_CASE + "jo", "Jo"), "case-1", "counsel"));
    submit(new Command.Hold(idsOf(ANY_CASE + "jo", "JO"), "case-2", "counsel"));

    release(null, "JO");
    release("case-1", "jO");
    assertThat(erase("T-1", "jo").state()).isEqualTo(HELD);

    release(null, "Jo");
    registry.until("she is erased", () -> registry.stateOf("jo") == ERASED);
  }

  @Test
  void twoSpellingsThatAnEarlierReleaseHeldUnderOneReferenceAreBothNeededToFreeHer() {
    for (String other : List.of("jo", "JO")) {
      submit(new Command.Hold(idsOf(ANY_CASE + "jo", "Jo", other), "case-1", "counsel"));
      release("case-1", other);
      assertThat(erase("T-1", other).state()).isEqualTo(HELD);
    }

    release("case-1", "Jo");

    registry.until("she is erased", () -> registry.stateOf("jo") == ERASED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aReleaseThatWasLeftInDoubtIsFinishedOnceTheDoubtEnds(boolean byPlacingAgain) {
    registry.enrol("Ada");
    submit(new Command.Hold(idsOf(ANY_CASE + "ada", "Ada", "17"), "case-1", "counsel"));
    submit(new Command.Erase(idsOf(ANY_CASE + "ada", "Ada"), "T-1", "clerk", Command.Context.NONE));
    release("case-1", "Ada");
    assertThat(registry.stateOf("Ada")).isEqualTo(HELD);

    if (byPlacingAgain) {
      hold("case-1", "17");
      registry.cluster.machine(1).kill();
      registry.cluster.startAll();
    } else {
      release("case-1", "17");
    }

    registry.until("she is erased", () -> registry.stateOf("Ada") == ERASED);
    assertThat(registry.living()).isEmpty();
    var running = new LedgerClient(registry.cluster.context(1));
    var stories = running.call(LedgerQueries.STORIES, new LedgerQueries.After(0, 10, true));
    var notice = registry.world.await(stories).stories().getLast().run().context().notice();
    var notices = new Notices(registry.cluster.context(1), running);
    assertThat(registry.world.await(notices.read(notice))).containsExactly("Ada");
    registry.until(
        "her id is kept no longer",
        () -> registry.world.await(running.notes("deferred-release/")).isEmpty());
  }

  @Test
  void aRequestThatAnEarlierReleaseKeptReachesTheIdsThatItDidNotKnow() {
    registry.enrol("\"u-17\"", "u-17");
    submit(new Command.Hold(idsOf("\"u-17\""), "case-1", "counsel"));
    submit(new Command.Erase(idsOf("\"u-17\""), "T-1", "clerk", Command.Context.NONE));

    release("case-1", "\"u-17\"");
    registry.erase(ERASED, "someone later");

    assertThat(registry.living()).isEmpty();
  }

  @Test
  void someoneWhomAnEarlierReleaseErasedInQuotesStaysErased() {
    submit(
        new Command.Erase(
            idsOf(ANY_CASE + "\"u-17\"", "\"u-17\""), "T-1", "clerk", Command.Context.NONE));
    registry.erase(ERASED, "someone later");

    assertThat(registry.stateOf("\"u-17\"")).isEqualTo(ERASED);
    assertThat(hold("case-1", "u-17").erasing()).isOne();
  }

  @Test
  void aReleaseThatANodeReadsLateLiftsNoLaterHold() {
    hold("case-1", "17");
    var late = new ErasureRoutes.ReleaseHold(List.of("17"), null, registry.show("17").asOf());
    hold("case-2", "17");

    registry.call(ErasureRoutes.HOLD_RELEASE, late);

    assertThat(holds()).extracting(HoldRow::ref).containsExactly("case-2");
  }

  @Test
  void holdsOfManyPagesAreReadWholeAndOnlyWhenTheyHaveChanged() {
    hold("case-1", IntStream.range(0, 30_000).mapToObj(String::valueOf).toArray(String[]::new));
    var reader = new LegalHolds(registry.cluster.context(2));
    var first = registry.world.await(reader.latest()).people();
    assertThat(first).hasSize(30_000);
    assertThat(holds()).singleElement().extracting(HoldRow::people).isEqualTo(30_000);
    var page =
        registry.world.await(
            ledger.call(LedgerQueries.HELD, new LedgerQueries.HoldsAfter(null, null)));
    assertThat(page.next()).isNotNull();
    var known = new LedgerQueries.HoldsAfter(null, page.edition());
    assertThat(registry.world.await(ledger.call(LedgerQueries.HELD, known)).groups()).isEmpty();

    release(null, "7");

    assertThat(registry.world.await(reader.latest()).people()).hasSize(29_999);
  }

  @Test
  void aListWithVeryManyKeyIdsIsCommittedInPartsAndAnsweredAsOne() {
    List<String> ids =
        IntStream.range(0, 30_000)
            .mapToObj(n -> "Vanessa.Gro\u00dfmann-H\u00e4\u00dfler" + n)
            .toList();
    hold("case-1", ids.getFirst(), ids.getLast());

    var accepted = registry.call(ErasureRoutes.ERASE, new ErasureRoutes.Erase(ids, "T-1", null));

    assertThat(accepted.held()).isEqualTo(2);
    assertThat(registry.call(ErasureRoutes.LIST, new ErasureRoutes.Page(null, "T-1")).erasures())
        .hasSize(24)
        .satisfies(
            runs ->
                assertThat(runs.stream().mapToLong(ErasureRoutes.Request::people).sum())
                    .isEqualTo(29_998))
        .last()
        .satisfies(run -> assertThat(run.lastPosition()).isEqualTo(accepted.position()));
  }

  private void create(StreamInfo.Contents contents, String policy) {
    var stream = new Streams.NewStream("orders", 1, contents, policy, 0, 0);
    registry.world.await(registry.cluster.context(1).streams().create(stream));
  }

  private KeyIds idsOf(String... names) {
    List<KeyId> ids = Stream.of(names).map(registry::idOf).toList();
    return KeyIds.of(ids);
  }

  private void submit(Command.Request request) {
    registry.world.await(ledger.submit(request));
  }

  private ErasureRoutes.Accepted erase(String ref, String... ids) {
    return registry.call(ErasureRoutes.ERASE, new ErasureRoutes.Erase(List.of(ids), ref, ERASED));
  }

  private ReceiptHandler.Issued receipts(String ref) {
    return registry.call(ReceiptHandler.RECEIPTS, new ReceiptHandler.Wanted(null, null, ref));
  }

  private List<String> statements(String ref) {
    return receipts(ref).receipts().stream()
        .map(Receipt::statement)
        .map(s -> s.ref() + " " + s.people() + " " + s.keysDestroyed())
        .toList();
  }

  private List<HoldRow> holds() {
    return List.of(registry.call(ErasureRoutes.HOLD_LIST, new ErasureRoutes.HoldFilter(null)));
  }

  private HoldsChanged hold(String ref, String... ids) {
    return registry.call(ErasureRoutes.HOLD_ADD, new ErasureRoutes.AddHold(List.of(ids), ref));
  }

  private void release(String ref, String... ids) {
    registry.call(ErasureRoutes.HOLD_RELEASE, new ErasureRoutes.ReleaseHold(List.of(ids), ref));
  }
}
