package io.shredlog.migration;

import static io.shredlog.keeper.ErasureState.KEY_DESTROYED;
import static io.shredlog.migration.Quayside.STREAM;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.readers.ConsumerInfo.Reads;
import io.shredlog.erasureapi.ErasureRoutes;
import io.shredlog.erasureapi.PurposeHandler;
import io.shredlog.migration.api.EstateRoutes;
import io.shredlog.migration.api.MigrationRoutes;
import io.shredlog.records.Event;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every order of a policy is searched for losses, and none is where nothing can be lost. */
class LossCheckTest {
  private static final String BUYER =
      """
      type: $.t
      unattributed: quarantine
      entities:
        order:
          clear: [key, $.id, $.seller]
          people:
            - {id: $.id, owns: [$.name]}
      """;
  private static final String ADS = "      - {id: $.id, purpose: ads, owns: [$.likes]}\n";
  private static final String TAX = "      - {id: $.id, purpose: tax, owns: [$.invoice]}\n";
  private static final String SELLER = "      - {id: $.seller, owns: [$.shop]}\n";
  private static final String REFUNDS =
      """
        refund:
          clear: [key, $.id, $.seller]
          people:
            - {id: $.id, owns: [$.name]}
      """;
  private static final String ORDER = "{'t':'order','id':'ada','name':'Ada','likes':'tea'}";
  private static final String DAMAGED =
      "{'t':'order','id':'ada','seller':'ben','name':'Ada','name':'Ada L'}";
  private static final String REFUND =
      "{'t':'refund','id':'ada','seller':'ben','name':'Ada','likes':'tea'}";

  private final Quayside quayside = new Quayside(1, 1);

  @BeforeEach
  void setUp() {
    quayside.call(PurposeHandler.SET, new PurposeHandler.Row("ads", null, null));
    quayside.declare("app", Reads.OPEN);
  }

  @ParameterizedTest
  @ValueSource(strings = {ORDER, DAMAGED})
  void aFirstMigrationGivesAHeldPersonsValuesNoWithdrawnPurpose(String event) {
    append(event);
    withdraw();
    hold();
    assertRefused(BUYER + ADS);
    var job = new EstateRoutes.Run(List.of(STREAM), Map.of(STREAM, BUYER + ADS), null, null);
    assertThat(quayside.refusal(EstateRoutes.RUN, job)).contains("would destroy");

    migrate(BUYER);
    assertServed(event);
  }

  @Test
  void withNoHoldItDropsOnlyWhatIsDeclaredForThatPurpose() {
    append(ORDER);
    withdraw();
    migrate(BUYER + ADS);
    assertThat(served()).contains("Ada").doesNotContain("tea");
  }

  @Test
  void andIsRefusedIfADamagedEventWouldGoWithIt() {
    append(DAMAGED);
    withdraw();
    assertRefused(BUYER + ADS);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aHeldPersonsDamagedEventGetsNoErasedPersonsKey(boolean isSealed) {
    append(DAMAGED);
    if (isSealed) {
      migrate(BUYER);
    }
    hold();
    quayside.erase(KEY_DESTROYED, "ben");
    assertRefused(BUYER + SELLER);
    assertServed(DAMAGED);

    release();
    migrate(BUYER + SELLER);
    assertThat(served()).doesNotContain("Ada");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void afterAHoldNoMigrationBeginsWhileTheKeepersAreAway(boolean fromBeforeStamps) {
    append(DAMAGED);
    hold();
    if (fromBeforeStamps) {
      quayside.forget("hold-stamp", "latest");
      SecondSearchTest.switchNow(quayside, "fourth-search-ordered");
    }
    quayside.erase(KEY_DESTROYED, "ben");
    Quayside.KEEPERS.forEach(id -> quayside.machine(id).kill());
    var asked =
        quayside.anyNode().admin().call("tester", MigrationRoutes.READERS, order(BUYER + SELLER));

    assertThatThrownBy(() -> quayside.world.await(asked)).hasMessageContaining("ledger");
    assertThat(StreamInfo.require(quayside.anyNode().metadata().image(), STREAM).policy()).isNull();
  }

  @Test
  void aHoldDoesNotKeepWhatIsDeclaredForSomeoneElse() {
    append("{'t':'order','id':'ada','seller':'ben','name':'Ada','shop':'Bakery'}");
    hold();
    quayside.erase(KEY_DESTROYED, "ben");
    migrate(BUYER + SELLER);
    assertThat(served()).contains("Ada").doesNotContain("Bakery");
  }

  @ParameterizedTest
  @ValueSource(strings = {ADS, SELLER})
  void anAmendmentGivesAHeldPersonsQuarantinedEventNoKeyThatHasGone(String role) {
    append(REFUND);
    migrate(BUYER);
    withdraw();
    quayside.erase(KEY_DESTROYED, "ben");
    hold();
    var amendment = new MigrationRoutes.Amend(STREAM, BUYER + REFUNDS + role);
    assertThat(quayside.refusal(MigrationRoutes.AMEND, amendment)).contains("would destroy");

    quayside.amend(BUYER + REFUNDS);
    migrate(BUYER + REFUNDS);
    assertServed(REFUND);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "# next\n"})
  void whatAnAmendmentHidesOfAHeldPersonIsNotSealedAway(String change) {
    append(REFUND);
    migrate(BUYER);
    quayside.amend(BUYER + REFUNDS + ADS);
    withdraw();
    hold();
    assertThat(served()).doesNotContain("tea");
    assertRefused(BUYER + REFUNDS + ADS + change);

    migrate(BUYER + REFUNDS);
    assertServed(REFUND);
  }

  @Test
  void whatHasGoneAlreadyHoldsUpNoMigration() {
    append(ORDER, DAMAGED, "{'t':'order','id':'ada','seller':'ben','name':'Ada','shop':'Bakery'}");
    migrate(BUYER + ADS + SELLER);
    withdraw();
    quayside.erase(KEY_DESTROYED, "ben");
    hold();
    String before = served();
    migrate(BUYER + ADS + SELLER);
    assertThat(served()).isEqualTo(before);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aStreamIsNotReadWhereNothingIsAtStake(boolean anyErased) {
    var searches = new AtomicInteger();
    quayside
        .world
        .network()
        .intercept(
            (_, _, method, _) -> {
              searches.addAndGet(method.equals("migration.losses") ? 1 : 0);
              return Duration.ZERO;
            });
    append(ORDER);
    if (anyErased) {
      quayside.erase(KEY_DESTROYED, "ben");
    } else {
      hold();
    }
    // A node that does not lead would have to ask over the network.
    var order = order(anyErased ? BUYER : BUYER + ADS);
    quayside.world.await(
        quayside
            .cluster
            .context(quayside.leader(0) % 3 + 1)
            .admin()
            .call("tester", MigrationRoutes.READERS, order));
    assertThat(searches).hasValue(0);
  }

  @Test
  void aHoldBetweenTwoRequestsCoversWhatWasSearchedAlready() {
    append(ORDER);
    withdraw();
    TableTransaction open = leaveUnfinished();
    hold();
    open.end(false);
    assertRefused(BUYER + ADS);
  }

  @Test
  void soDoesAnErasure() {
    append(DAMAGED);
    quayside.erase(KEY_DESTROYED, "ben");
    TableTransaction open = leaveUnfinished();
    withdraw();
    open.end(false);
    assertRefused(BUYER + ADS);
  }

  @Test
  void otherPeoplesHoldsAndErasuresLetASearchEnd() {
    append(ORDER);
    withdraw();
    TableTransaction open = leaveUnfinished();
    quayside.erase(KEY_DESTROYED, "ben");
    open.end(false);
    open = begin("second");
    assertUnfinished();

    quayside.erase(KEY_DESTROYED, "cy");
    quayside.call(ErasureRoutes.HOLD_ADD, new ErasureRoutes.AddHold(List.of("di"), "case"));
    open.end(false);
    // Any further pass would wait for this one.
    begin("third");
    quayside.call(MigrationRoutes.READERS, order(BUYER + ADS));
  }

  @ParameterizedTest
  @ValueSource(strings = {"readers", "job", "amendment"})
  void aHoldBetweenTheSearchAndTheCommitIsSeen(String kind) {
    String policy = BUYER + REFUNDS + ADS;
    append(REFUND);
    if (kind.equals("amendment")) {
      migrate(BUYER);
    }
    withdraw();
    var answers = new AtomicInteger();
    quayside
        .world
        .network()
        .intercept(
            (_, _, method, reply) ->
                reply && method.equals("migration.losses") && answers.getAndIncrement() == 0
                    ? Duration.ofSeconds(4)
                    : Duration.ZERO);
    var admin = quayside.cluster.context(quayside.leader(0) % 3 + 1).admin();
    CompletableFuture<?> asked =
        switch (kind) {
          case "readers" -> admin.call("tester", MigrationRoutes.READERS, order(policy));
          case "job" ->
              admin.call(
                  "tester",
                  EstateRoutes.RUN,
                  new EstateRoutes.Run(List.of(STREAM), Map.of(STREAM, policy), null, null));
          default ->
              admin.call(
                  "tester", MigrationRoutes.AMEND, new MigrationRoutes.Amend(STREAM, policy));
        };
    quayside.eventually("the search ends", Duration.ofSeconds(10), () -> answers.get() > 0);
    hold();

    assertThatThrownBy(() -> quayside.world.await(asked)).hasMessageContaining("hold was placed");
    assertRefused(policy);
  }

  @Test
  void aHoldAfterAnErasureInPartDoesNotKeepAnUndeclaredField() {
    append("{'t':'order','id':'ada','name':'Ada','invoice':'I-1','note':'undeclared'}");
    eraseInPartAndHold();
    migrate(BUYER + TAX);
    assertThat(served()).contains("I-1").doesNotContain("Ada", "undeclared");
  }

  @Test
  void butKeepsADamagedEventWithKeptValues() {
    append("{'t':'order','id':'ada','name':'Ada','name':'Ada L','invoice':'I-1'}");
    eraseInPartAndHold();
    assertRefused(BUYER + TAX);
  }

  private void eraseInPartAndHold() {
    quayside.call(PurposeHandler.SET, new PurposeHandler.Row("tax", "10y", null));
    quayside.erase(KEY_DESTROYED, "ada");
    hold();
  }

  /** Has a search read what there is, and stop at a transaction. */
  private TableTransaction leaveUnfinished() {
    TableTransaction open = begin("first");
    assertUnfinished();
    return open;
  }

  private TableTransaction begin(String id) {
    var open = new TableTransaction(quayside, id);
    open.write(List.of(Event.of(0, null, "{}")));
    return open;
  }

  private void assertUnfinished() {
    var asked =
        quayside.anyNode().admin().call("tester", MigrationRoutes.READERS, order(BUYER + ADS));
    assertThatThrownBy(() -> quayside.world.await(asked)).hasMessageContaining("is being searched");
  }

  private void append(String... events) {
    quayside.append(
        0, Stream.of(events).map(text -> Event.of(0, null, text.replace('\'', '"'))).toList());
  }

  private static MigrationRoutes.Readers order(String policy) {
    return new MigrationRoutes.Readers(STREAM, policy, Reads.OPEN, true);
  }

  private void migrate(String policy) {
    quayside.call(MigrationRoutes.READERS, order(policy));
    quayside.readers(policy).writers().backfill().cutover().retire();
  }

  private void assertRefused(String policy) {
    assertThat(quayside.refusal(MigrationRoutes.READERS, order(policy)))
        .contains("would destroy", "offset 0");
  }

  private void assertServed(String event) {
    assertThat(served()).isEqualTo(List.of(event.replace('\'', '"')).toString());
  }

  private String served() {
    return quayside.read("app", 0, 0).stream().map(Event::valueText).toList().toString();
  }

  private void withdraw() {
    quayside.call(
        ErasureRoutes.ERASE,
        new ErasureRoutes.Erase(
            List.of("ada"), null, KEY_DESTROYED, true, null, "ads", true, null));
  }

  private void hold() {
    quayside.call(ErasureRoutes.HOLD_ADD, new ErasureRoutes.AddHold(List.of("ada"), "case"));
  }

  private void release() {
    quayside.call(ErasureRoutes.HOLD_RELEASE, new ErasureRoutes.ReleaseHold(List.of("ada"), null));
  }
}
