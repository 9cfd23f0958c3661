package io.shredlog.migration;

import static io.shredlog.keeper.ErasureState.ERASED;
import static io.shredlog.keeper.ErasureState.HELD;
import static io.shredlog.keeper.ErasureState.KEY_DESTROYED;
import static io.shredlog.keeper.ErasureState.NONE;
import static io.shredlog.migration.AmendmentTest.BUYERS;
import static io.shredlog.migration.AmendmentTest.COURIERS;
import static io.shredlog.migration.AmendmentTest.delivered;
import static io.shredlog.migration.Quayside.ORDERS;
import static io.shredlog.migration.Quayside.STREAM;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.Streams;
import io.shredlog.cluster.streams.StreamRoutes;
import io.shredlog.env.Refusal;
import io.shredlog.erasureapi.ErasureRoutes;
import io.shredlog.erasureapi.IdParts;
import io.shredlog.erasureapi.PurposeHandler;
import io.shredlog.migration.api.MigrationRoutes;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Nobody is erased while their key has values that the policy gives to someone else. */
class ReassignedValuesTest {
  private Quayside site;

  @Test
  void onlyTheFirstOwnersWaitForTheNextMigration() {
    site = new Quayside(109, 2).readers(BUYERS).writers();
    site.append(0, List.of(delivered(1, 2), delivered(3, 4)));
    site.append(1, List.of(delivered(5, 6)));
    site.amend(COURIERS).append(1, List.of(delivered(7, 8)));

    for (String buyer : List.of("1", "3", "5")) {
      assertThat(refusalOf("7", buyer)).contains("id number 2", "nobody was erased");
    }
    site.erase(KEY_DESTROYED, "7", "4");
    site.backfill().cutover().retire();
    assertThat(refusalOf("1")).contains("--again");
    site.readers(COURIERS).writers();
    assertThat(refusalOf("1")).contains("Finish");
    site.backfill().cutover().retire();
    site.erase(ERASED, "1", "3");

    assertThat(served())
        .contains(Orders.secretOf(2))
        .doesNotContain(Orders.secretOf(1), Orders.secretOf(4));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void everyoneWaitsUntilTheSearchHasSaidWhoTheyAre(boolean paused) {
    site = new Quayside(110, 1).readers(BUYERS).writers();
    site.append(0, List.of(delivered(1, 2)));
    if (paused) {
      site.backfill().call(MigrationRoutes.PAUSE, ORDERS);
    }
    var open = new TableTransaction(site, "job");
    open.write(List.of(delivered(3, 4)));
    site.amend(COURIERS).world.runFor(Duration.ofSeconds(5));

    var asked = site.anyNode().admin().call("tester", ErasureRoutes.ERASE, erasureOf("3"));
    assertThatThrownBy(() -> site.world.await(asked))
        .isInstanceOfSatisfying(Refusal.class, why -> assertThat(why.retriable()).isTrue());

    open.end(true);
    assertThat(refusalOf("3")).contains("someone else");
    site.erase(KEY_DESTROYED, "5");
  }

  @Test
  void aLongListIsRefusedWholeAndByTheHoldersPlaceInIt() {
    site = new Quayside(117, 1).readers(BUYERS).writers();
    site.append(0, List.of(delivered(1, 2)));
    site.amend(COURIERS);
    int last = IdParts.A_COMMAND + 1;
    String[] ids =
        IntStream.rangeClosed(1, last)
            .mapToObj(n -> n < last ? "x" + n : "1")
            .toArray(String[]::new);

    assertThat(refusalOf(ids)).contains("id number " + last + ",");
    assertThat(site.erasure("x1").state()).isEqualTo(NONE);
  }

  @Test
  void anErasureThatAHoldKeepsWaitsToo() {
    site = new Quayside(111, 1).readers(BUYERS).writers();
    site.append(0, List.of(delivered(1, 2)));
    site.call(ErasureRoutes.HOLD_ADD, new ErasureRoutes.AddHold(List.of("1"), "CASE"));
    site.erase(HELD, "1");
    site.amend(COURIERS);

    var release = new ErasureRoutes.ReleaseHold(List.of("1"), null);
    assertThat(site.refusal(ErasureRoutes.HOLD_RELEASE, release)).contains("no hold was released");
    assertThat(served()).contains(Orders.secretOf(2));
  }

  @Test
  void andOneThatAHoldOnAnotherSpellingKeeps() {
    site = new Quayside(111, 1).readers(BUYERS).writers();
    String order =
        "{\"type\":\"order\",\"buyer\":\"Ada\",\"courier\":2,\"phone\":\"%s\"}"
            .formatted(Orders.secretOf(2));
    site.append(0, List.of(Orders.event(0, order)));
    var blind = "{entities: {login: {people: [{id: $.id, owns: [$.name]}]}}, ids: ignore-case}";
    site.call(
        StreamRoutes.CREATE,
        new Streams.NewStream("logins", 1, StreamInfo.Contents.SEALED, blind, 0, 0));
    site.call(ErasureRoutes.HOLD_ADD, new ErasureRoutes.AddHold(List.of("ada"), "CASE"));
    site.call(ErasureRoutes.ERASE, ErasureRoutes.Erase.exactly(List.of("Ada"), "T-1", null));
    assertThat(site.erasure("Ada").state()).isEqualTo(HELD);
    site.amend(COURIERS).awaitAlarm("erasure-held-by-amendment");
    site.world.runFor(Duration.ofSeconds(20));

    var release = new ErasureRoutes.ReleaseHold(List.of("ada"), null);
    assertThat(site.refusal(ErasureRoutes.HOLD_RELEASE, release))
        .contains("someone else", "no hold was released");
    assertThat(served()).contains(Orders.secretOf(2));
  }

  @Test
  void andTheEndOfAKeep() {
    String taxed = BUYERS.replace("owns", "purpose: tax, owns");
    site = new Quayside(112, 1);
    site.call(PurposeHandler.SET, new PurposeHandler.Row("tax", "1m", null));
    site.readers(taxed).writers().append(0, List.of(delivered(1, 2)));
    site.erase(KEY_DESTROYED, "1");
    site.amend(taxed + COURIERS.substring(BUYERS.length()));

    site.awaitAlarm("keep-overdue");

    assertThat(served()).contains(Orders.secretOf(2));
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "[$.name, $.phone]"})
  void aSecondMigrationThatChangesAnOwnerRefusesEveryErasure(String declared) {
    String first = declared.isEmpty() ? BUYERS : BUYERS.replace("[$.name]", declared);
    site = RemainsTest.sealed(113, first);
    site.append(0, List.of(delivered(1, 2)));

    site.readers(COURIERS);

    assertThat(refusalOf("1")).contains("anyone's key", "Finish");
    site.writers().backfill().cutover().retire();
    site.erase(ERASED, "1");
    assertThat(served()).contains(Orders.secretOf(2));
  }

  @ParameterizedTest
  @MethodSource
  void soDoesOneThatChangesItInAnotherWay(String first, String second) {
    site = RemainsTest.sealed(113, first);
    site.append(0, List.of(delivered(1, 2)));

    site.readers(second);

    assertThat(refusalOf("1")).contains("anyone's key", "Finish");
  }

  /** By its undeclared fields, by the place of its type, and by a new placeholder. */
  static Stream<Arguments> soDoesOneThatChangesItInAnotherWay() {
    String entity = "{clear: [key, $.type, $.kind, $.buyer, $.courier], people: [{id: %s}]}";
    String buyers = entity.formatted("$.buyer");
    String couriers = entity.formatted("$.courier");
    String typed = "entities: {order: " + buyers + ", gift: " + couriers + "}\ntype: ";
    String either = "entities: {order: " + entity.formatted("[$.buyer, $.courier]") + "}";
    return Stream.of(
        Arguments.of("entities: {order: " + buyers + "}", "entities: {order: " + couriers + "}"),
        Arguments.of(typed + "$.type", typed + "$.kind"),
        Arguments.of(either, either + "\nnot_ids: [1]"));
  }

  @Test
  void oneThatChangesNoOwnerRefusesNone() {
    site = RemainsTest.sealed(114, BUYERS);
    site.append(0, List.of(delivered(1, 2)));

    site.readers(BUYERS.replace("[$.name]", "[$.name, $.phone]")).erase(KEY_DESTROYED, "1");

    assertThat(served()).doesNotContain(Orders.secretOf(1));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void whatTheLastReleaseLeftIsGuardedToo(boolean bySecondMigration) {
    site =
        bySecondMigration
            ? RemainsTest.sealed(115, BUYERS)
            : new Quayside(115, 1).readers(BUYERS).writers();
    site.append(0, List.of(delivered(1, 2)));
    (bySecondMigration ? site.readers(COURIERS) : site.amend(COURIERS))
        .world.runFor(Duration.ofSeconds(5));

    site.forget(
        "lasting/moving-values",
        StreamInfo.require(site.anyNode().metadata().image(), STREAM).id());
    site.world.runFor(Duration.ofSeconds(3));

    assertThat(refusalOf("1")).contains("someone else");
  }

  @Test
  void anOperatorMayAcceptTheLoss() {
    site = new Quayside(116, 1).readers(BUYERS).writers();
    site.append(0, List.of(delivered(1, 2)));
    site.amend(COURIERS);
    assertThat(refusalOf("1")).contains("accept-loss");

    site.call(MigrationRoutes.ACCEPT_LOSS, ORDERS);
    site.world.runFor(Duration.ofSeconds(70));
    site.erase(KEY_DESTROYED, "1");

    assertThat(served()).doesNotContain(Orders.secretOf(1));
  }

  private String refusalOf(String... ids) {
    return site.refusal(ErasureRoutes.ERASE, erasureOf(ids));
  }

  private static ErasureRoutes.Erase erasureOf(String... ids) {
    return new ErasureRoutes.Erase(List.of(ids), null, null);
  }

  private String served() {
    return Orders.without(site.read("app", 0, 0)).toString();
  }
}
