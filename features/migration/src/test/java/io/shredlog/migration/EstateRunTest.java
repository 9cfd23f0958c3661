package io.shredlog.migration;

import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.cluster.Grant;
import io.shredlog.cluster.PlaintextCopy;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.StreamInfo.Contents;
import io.shredlog.cluster.Streams;
import io.shredlog.cluster.readers.ConsumerInfo;
import io.shredlog.cluster.readers.ConsumerInfo.Reads;
import io.shredlog.cluster.streams.ConsumerRoutes;
import io.shredlog.migration.api.Estate;
import io.shredlog.migration.api.Estate.Member;
import io.shredlog.migration.api.EstateRoutes;
import io.shredlog.migration.api.MigrationRoutes;
import io.shredlog.migration.api.MigrationStatus.State;
import io.shredlog.migration.api.Step;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Many streams that are migrated as one job. */
class EstateRunTest {
  private static final List<String> SHOP = List.of("shop.*");
  private static final List<String> STREAMS =
      IntStream.range(0, 6).mapToObj(n -> "shop." + n).toList();

  private final Quayside quayside = new Quayside(1, 1);
  private final Map<String, String> policies = new TreeMap<>();

  @BeforeEach
  void fill() {
    for (String stream : STREAMS) {
      quayside.world.await(
          quayside
              .anyNode()
              .streams()
              .create(new Streams.NewStream(stream, 1, Contents.PLAINTEXT, null, 0, 0)));
      quayside.append(stream, 0, Orders.history(0, 100, 20), 50);
      policies.put(stream, Orders.POLICY);
    }
  }

  private void run(Step until, Long maxRate) {
    quayside.call(EstateRoutes.RUN, new EstateRoutes.Run(SHOP, policies, until, maxRate));
  }

  private Estate estate() {
    return quayside.call(EstateRoutes.STATUS, new EstateRoutes.Shown(SHOP, null));
  }

  private void await(String what, Predicate<Estate> wanted) {
    quayside.eventually(what, Duration.ofMinutes(3), () -> wanted.test(estate()));
  }

  private void awaitRest() {
    await(
        "the job's end", estate -> estate.streams().stream().allMatch(one -> one.until() == null));
  }

  @Test
  void theJobOutlivesEachNodeAndLeavesNoPlaintext() {
    assertThat(estate().unscheduled()).isEqualTo(6);
    run(null, 20L);
    await("an estimate", estate -> estate.secondsLeft() != null);
    assertThat(estate().unscheduled()).isZero();

    for (int node : Quayside.LOG_NODES) {
      quayside.machine(node).cutPower();
      quayside.world.runFor(Duration.ofSeconds(3));
      quayside.cluster.start(node);
      quayside.world.runFor(Duration.ofSeconds(1));
    }

    awaitRest();
    assertThat(estate().plaintextStreams()).isZero();
    assertThat(quayside.disksShowing(Orders.SECRET)).isEmpty();
    assertThat(quayside.status().step()).as("a stream that doesn't match").isEqualTo(Step.NONE);
    run(null, null);
    assertThat(estate().streams())
        .allMatch(one -> one.step() == Step.RETIRE && one.state() == State.DONE);
  }

  @Test
  void aJobUntilTheCutoverMovesWhomeverAPilotHasLeft() {
    for (String name : List.of("pilot", "archive")) {
      quayside.call(
          ConsumerRoutes.SET,
          new ConsumerRoutes.Declaration(name, "shop.0", Reads.SEALED, null, null));
    }
    run(Step.BACKFILL, null);
    awaitRest();
    quayside.call(
        MigrationRoutes.CUTOVER,
        new MigrationRoutes.Cutover("shop.0", null, List.of("pilot"), false));

    run(Step.CUTOVER, null);
    awaitRest();

    var rows = quayside.world.await(quayside.anyNode().metadata().latest());
    StreamInfo stream = StreamInfo.require(rows, "shop.0");
    assertThat(ConsumerInfo.of(rows, stream)).hasSize(2).allMatch(one -> one.moved(stream));
    assertThat(estate().streams()).allMatch(one -> one.step() == Step.CUTOVER);
  }

  @Test
  void aSecondMigrationHoldsPlaintextUntilItRetires() {
    run(null, null);
    awaitRest();
    policies.put("shop.0", Orders.POLICY + "  ping: {clear: [key, $.type]}\n");

    run(Step.CUTOVER, null);
    awaitRest();
    assertThat(estate().streams().getFirst().holds()).isEqualTo(Contents.PLAINTEXT);
    assertThat(estate().plaintextStreams()).isOne();
    assertThat(estate().unscheduled()).isOne();

    run(null, null);
    awaitRest();
    assertThat(estate().plaintextStreams()).isZero();
  }

  @Test
  void aStreamHoldsPlaintextWhileErasuresWaitForAnyOfItsFiles() {
    run(null, null);
    awaitRest();
    String id = StreamInfo.require(quayside.anyNode().metadata().image(), "shop.0").id();
    var copy =
        PlaintextCopy.of(
            PlaintextCopy.GUESSED_KEYS + "-" + id, PlaintextCopy.GUESSED_KEYS, "misread", "shop.0");
    quayside.world.await(quayside.anyNode().metadata().update(copy::listIn));

    assertThat(estate().plaintextStreams()).isOne();
    assertThat(estate().unscheduled()).isOne();
    assertThat(estate().streams().getFirst().waitingFor()).containsExactly("misread");
  }

  @Test
  void oneMissingOrWrongPolicyChangesNoStream() {
    policies.remove("shop.4");
    policies.put("shop.5", Orders.POLICY + "unsure: [a guess]\n");
    var request = new EstateRoutes.Run(SHOP, policies, null, null);

    assertThat(quayside.call(EstateRoutes.TRY, request).streams())
        .filteredOn(one -> one.refusal() != null)
        .extracting(EstateRoutes.Tried::stream)
        .containsExactly("shop.4", "shop.5");
    assertThat(quayside.refusal(EstateRoutes.RUN, request))
        .contains("shop.4: There is no policy", "shop.5: ");
    assertThat(
            quayside.refusal(
                EstateRoutes.RUN,
                new EstateRoutes.Run(List.of("shop.0", "shpo*"), policies, null, null)))
        .contains("No stream matches 'shpo*'");
    assertThat(estate().streams()).extracting(Member::step).containsOnly(Step.NONE);
  }

  @Test
  void blockedStreamsGiveUpTheirTurnsAndGoOnOnceTheyAreAmended() {
    List<String> untidy = STREAMS.subList(0, 5);
    untidy.forEach(
        stream -> quayside.append(stream, 0, List.of(Orders.event(0, "{\"type\":\"ping\"}")), 1));
    quayside.append("shop.5", 0, Orders.history(100, 100, 20), 50);
    run(null, 1000L);

    await("the largest stream", estate -> estate.plaintextStreams() == 5);
    assertThat(estate().streams().subList(0, 5))
        .extracting(Member::state)
        .containsOnly(State.BLOCKED);
    assertThat(estate().secondsLeft()).isNull();

    String amended = Orders.POLICY + "  ping: {clear: [key, $.type]}\n";
    untidy.forEach(
        stream -> quayside.call(MigrationRoutes.AMEND, new MigrationRoutes.Amend(stream, amended)));
    await("the rest", estate -> estate.plaintextStreams() == 0);
  }

  @Test
  void aLimitIsForAllTheStreamsTogetherAndAPauseStopsThoseThatWait() {
    run(null, 8L);
    await(
        "four backfills",
        estate ->
            estate.streams().stream().filter(one -> one.step() == Step.BACKFILL).count() == 4);
    quayside.call(EstateRoutes.PAUSE, new EstateRoutes.Matching(SHOP));
    quayside.world.runFor(Duration.ofSeconds(10));

    assertThat(estate().streams()).extracting(Member::state).containsOnly(State.PAUSED);
    assertThat(STREAMS)
        .map(
            stream ->
                quayside.call(MigrationRoutes.STATUS, new MigrationRoutes.Of(stream)).maxRate())
        .containsExactlyInAnyOrder(2L, 2L, 2L, 2L, null, null);

    quayside.call(EstateRoutes.RESUME, new EstateRoutes.Matching(SHOP));
    run(null, 0L);
    await("the end", estate -> estate.plaintextStreams() == 0);
  }

  @Test
  void aRefusedCutoverIsShownAndARollbackTakesItsStreamOutOfTheJob() {
    for (String stream : List.of("shop.0", "shop.1")) {
      quayside.call(
          ConsumerRoutes.SET,
          new ConsumerRoutes.Declaration("billing", stream, ConsumerInfo.Reads.OPEN, null, null));
    }
    quayside.lacking.add(Grant.OPEN);
    run(Step.CUTOVER, null);
    await(
        "the refusals",
        estate ->
            estate.streams().stream().filter(one -> one.state() == State.BLOCKED).count() == 2);
    assertThat(estate().streams().getFirst().waitingFor().getFirst())
        .contains("lacks the open grant");

    quayside.call(MigrationRoutes.ROLLBACK, new MigrationRoutes.Rollback("shop.0", null, true));
    quayside.lacking.clear();
    awaitRest();

    assertThat(estate().streams().getFirst().step()).isEqualTo(Step.WRITERS);
    assertThat(estate().streams().subList(1, 6))
        .allMatch(one -> one.step() == Step.CUTOVER && one.state() == State.DONE);
  }
}
