package io.shredlog.migration;

import static io.shredlog.migration.Quayside.STREAM;
import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.cluster.PlaintextCopy;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.audit.AuditTrail;
import io.shredlog.cluster.marks.LostOffsets;
import io.shredlog.cluster.readers.ConsumerInfo.Reads;
import io.shredlog.keeper.ErasureState;
import io.shredlog.keeper.Ledger;
import io.shredlog.migration.api.MigrationRoutes;
import io.shredlog.migration.api.MigrationStatus.State;
import io.shredlog.migration.api.Step;
import io.shredlog.migration.model.Migration;
import io.shredlog.migration.model.OrderedPolicy;
import io.shredlog.migration.model.Stage;
import io.shredlog.partitions.quarantine.Quarantines;
import io.shredlog.partitions.replica.LocalPartition;
import io.shredlog.records.Event;
import io.shredlog.sealing.ids.KeyId;
import io.shredlog.sealing.ids.KeyIds;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A partition that is behind the controller's stage, as after a recovery from old disks. Here the
 * metadata is moved on without it.
 */
class CatchUpTest {
  private final Quayside quayside = new Quayside(121, 1).declare("app", Reads.OPEN);
  private final List<Event> events = quayside.append(0, Orders.history(0, 600, 50));

  /** As if each policy's migration had been run, and the last had reached the stage. */
  private void skipTo(Stage stage, String... policies) {
    skipTo(quayside, stage, policies);
  }

  private static void skipTo(Quayside quayside, Stage stage, String... policies) {
    quayside.world.await(
        quayside
            .anyNode()
            .metadata()
            .update(
                tx -> {
                  StreamInfo stream = StreamInfo.require(tx, STREAM);
                  OrderedPolicy ordered = OrderedPolicy.first(stream.id(), policies[0]);
                  stream = stream.migratingTo(policies[0]);
                  for (int n = 1; n < policies.length; n++) {
                    ordered = ordered.succeededBy(n + 1, policies[n]);
                    stream = stream.retired().migratingTo(policies[n]);
                  }
                  if (stage == Stage.RETIRED) {
                    stream = stream.retired();
                    tx.all(PlaintextCopy.TABLE)
                        .forEach(copy -> tx.delete(PlaintextCopy.TABLE, copy.id()));
                  }
                  tx.put(StreamInfo.TABLE, STREAM, stream);
                  tx.put(OrderedPolicy.TABLE, stream.id(), ordered);
                  tx.put(
                      Migration.TABLE,
                      stream.id(),
                      Migration.begin(stream.id(), policies.length).at(stage));
                }));
  }

  private void withhold(String method) {
    quayside
        .world
        .network()
        .intercept((_, _, called, _) -> called.equals(method) ? null : Duration.ZERO);
  }

  @Test
  void itSealsItsHistoryBeforeItRetiresIt() {
    quayside.readers(Orders.POLICY).writers();

    skipTo(Stage.RETIRED, Orders.POLICY);

    assertThat(quayside.await(Step.RETIRE).eventsVerified()).isEqualTo(600);
    assertThat(Orders.without(quayside.read("app", 0, 0))).isEqualTo(Orders.without(events));
  }

  @Test
  void itsPlaintextHoldsErasuresUntilItHasTakenEveryMigrationThatItMissed() {
    quayside.machine(3).kill();
    withhold("migration.read-file");
    skipTo(Stage.RETIRED, Orders.POLICY, Orders.STRICTER);
    quayside.world.runFor(Duration.ofSeconds(2));
    quayside.erase(ErasureState.KEY_DESTROYED, "7");
    quayside.world.runFor(Duration.ofSeconds(10));
    assertThat(quayside.erasure("7").state()).isEqualTo(ErasureState.KEY_DESTROYED);

    quayside.cluster.startAll();
    quayside.world.runFor(Duration.ofSeconds(5));
    quayside.world.network().heal();
    quayside.awaitErasure("7", ErasureState.ERASED);

    assertThat(quayside.disksShowing(Orders.SECRET)).isEmpty();
    assertThat(Orders.without(quayside.read("app", 0, 0)).toString())
        .contains(Orders.secretOf(8), "city-8-")
        .doesNotContain(Orders.secretOf(7), "city-7-");
  }

  @Test
  void itRepeatsOnlyItsOwnPolicysScrubsWhenItHasMissedAnAmendment() {
    String buyers =
        "type: $.type\nentities:\n  order:\n    clear: [key, $.type, $.buyer]\n    people:\n      - {id: $.buyer, owns: [$.name]}\n";
    String sellers = buyers + "      - {id: $.seller, owns: [$.phone]}\n";
    var behind = new Quayside(122, 1).declare("app", Reads.OPEN);
    String order =
        "{\"type\":\"order\",\"buyer\":1,\"name\":\"Ada\",\"seller\":2,\"phone\":\"555\"}";
    behind.append(0, List.of(Orders.event(0, order)));
    behind.readers(buyers).erase(ErasureState.KEY_DESTROYED, "1");

    // As if she had been erased, and other partitions scrubbed, under the version between.
    behind.world.await(
        behind
            .anyNode()
            .metadata()
            .update(
                tx -> {
                  OrderedPolicy ordered = tx.all(OrderedPolicy.TABLE).getFirst();
                  tx.put(
                      OrderedPolicy.TABLE,
                      ordered.streamId(),
                      ordered
                          .amendedTo(sellers, true, false, 0)
                          .amendedTo(sellers, true, false, 1));
                }));
    behind.world.runFor(Duration.ofSeconds(5));

    assertThat(behind.read("app", 0, 0).getFirst().valueText())
        .contains("555")
        .doesNotContain("Ada");
  }

  @Test
  void itsReplicasAgreeWhenThePolicyIsAmendedAfterRetirement() {
    String buyers =
        "type: $.type\nentities:\n  order:\n    clear: [key, $.type, $.buyer]\n    people:\n      - {id: $.buyer, owns: [$.name]}\n";
    var behind = new Quayside(123, 1).declare("app", Reads.OPEN);
    String order = "{\"type\":\"order\",\"buyer\":1,\"name\":\"Ada\",\"note\":\"secret-1-\"}";
    behind.append(0, List.of(Orders.event(0, order)));
    behind.readers(buyers).writers().machine(3).kill();
    behind.erase(ErasureState.KEY_DESTROYED, "1");
    behind.eventually(
        "the scrub",
        Duration.ofMinutes(1),
        () -> behind.disksShowing(Orders.secretOf(1)).equals(List.of(3)));
    // No range gets to a second replica, so the partition keeps its plaintext.
    behind
        .world
        .network()
        .intercept(
            (_, _, called, _) ->
                called.startsWith("migration.") && !called.equals("migration.progress")
                    ? null
                    : Duration.ZERO);
    skipTo(behind, Stage.RETIRED, buyers);

    behind.amend(buyers.replace("$.buyer]", "$.buyer, $.note]")).cluster.startAll();
    behind.world.runFor(Duration.ofSeconds(10));

    AmendmentTest.assertReplicasServeTheSame(behind);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void whatWentWithTheQuarantineKeyDoesNotComeBackUnderANewOne(boolean noted) {
    String policy = Orders.POLICY + "version: 1\nunattributed: quarantine\n";
    quayside.append(0, List.of(Orders.event(600, "a note about secret-7-")));
    quayside.readers(policy).writers();
    destroyQuarantineKey(noted);

    skipTo(Stage.RETIRED, policy);

    assertThat(quayside.await(Step.RETIRE).mismatches()).isZero();
    assertThat(quayside.read("app", 0, 600).getFirst().value()).isNull();
    quayside.append(0, List.of(Orders.event(601, "later junk")));
    assertThat(quayside.read("app", 0, 601).getFirst().valueText()).isEqualTo("later junk");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void norDoesWhatALaterMigrationPutUnderAKeyThatAnEarlierReleaseDestroyed(boolean afterIt) {
    String clear = "entities: {order: {clear: [key, value]}}\n";
    quayside.append(0, List.of(Orders.event(600, "a note about secret-7-")));
    destroyQuarantineKey(false);
    for (String operation :
        afterIt
            ? List.of("migrate readers", "migrate readers", "quarantine destroy")
            : List.of("migrate readers", "quarantine destroy", "migrate readers")) {
      recordAsDone(operation);
    }

    // The cluster switches to this release before the partition goes back.
    withhold("migration.read-file");
    skipTo(Stage.RETIRED, clear, Orders.POLICY + "version: 1\nunattributed: quarantine\n");
    quayside.forget("misplaced-values", "inheritance-noted");
    quayside.world.runFor(Duration.ofSeconds(5));
    quayside.world.network().heal();

    quayside.await(Step.RETIRE);
    assertThat(quayside.read("app", 0, 600).getFirst().valueText())
        .isEqualTo(afterIt ? null : "a note about secret-7-");
  }

  @Test
  void whatATakeoverSealedUnderALaterKeyDoesNotGoWithTheFirst() {
    String policy = Orders.POLICY + "version: 1\nunattributed: quarantine\n";
    quayside.append(0, List.of(Orders.event(600, "a note")));
    // As a takeover from a plaintext backup leaves it, if the old cluster had destroyed the key.
    destroyQuarantineKey(false);
    quayside.world.await(
        quayside
            .anyNode()
            .metadata()
            .update(tx -> LostOffsets.mark(tx, StreamInfo.require(tx, STREAM).id())));
    quayside.readers(policy).writers();

    skipTo(Stage.RETIRED, policy);

    assertThat(quayside.await(Step.RETIRE).mismatches()).isZero();
    assertThat(quayside.read("app", 0, 600).getFirst().valueText()).isEqualTo("a note");
  }

  private void recordAsDone(String operation) {
    String id = quayside.anyNode().env().entropy().hex(8);
    var details = new TreeMap<>(Map.of("stream", STREAM));
    for (String outcome : List.of("asked", "done")) {
      var event = new AuditTrail.Event(id, "then", "tester", operation, details, outcome);
      quayside.world.await(AuditTrail.record(quayside.anyNode(), event));
    }
  }

  /** Releases before 0.3.0 made no note of it. */
  private void destroyQuarantineKey(boolean noted) {
    var node = quayside.anyNode();
    StreamInfo stream = StreamInfo.require(node.metadata().image(), STREAM);
    KeyId key = quayside.keys.get(node.self().id()).hasher().quarantine(stream.id(), 0);
    if (noted) {
      quayside.world.await(
          node.metadata().update(tx -> Quarantines.noteDestruction(tx, stream, key)));
    }
    quayside.world.await(Ledger.connect(node).erase(KeyIds.of(List.of(key)), "gone", "tester"));
    quayside.world.runFor(Duration.ofSeconds(2));
  }

  @Test
  void noCutoverIsTakenUntilItIsVerified() {
    quayside.readers(Orders.POLICY).writers();
    withhold("migration.read-file");
    skipTo(Stage.VERIFIED, Orders.POLICY);

    assertThat(quayside.status().state()).isEqualTo(State.RUNNING);
    assertThat(quayside.refusal(MigrationRoutes.CUTOVER, Quayside.moving())).contains("gone back");

    quayside.world.network().heal();
    quayside.await(Step.BACKFILL);
    assertThat(Orders.without(quayside.cutover().read("app", 0, 0)))
        .isEqualTo(Orders.without(events));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void onlyAfterARecoveryDoAppendsWaitForTheOrderedPolicy(boolean recovered) {
    quayside.readers(Orders.POLICY).writers();
    if (recovered) {
      quayside.recover(0);
    }
    int leader = quayside.leader(0);
    var partition = (LocalPartition) quayside.partitions(leader).hosted().getFirst();
    var node = quayside.cluster.context(leader);
    var tookAppendsBehind = new ArrayList<Boolean>();
    node.metadata()
        .watch(
            node.env().threads().sharedLoop(),
            image -> {
              if (image.all(OrderedPolicy.TABLE).getFirst().policy().version()
                  > partition.state().policies().size()) {
                tookAppendsBehind.add(!partition.sealsOutOfDate());
              }
            });

    quayside.amend(Orders.POLICY + "# amended\n");
    quayside.append(0, Orders.history(600, 610, 50));

    assertThat(tookAppendsBehind).containsOnly(!recovered);
  }

  @Test
  void itServesNobodyUntilItHasThePolicy() {
    int leader = quayside.leader(0);
    var partition = (LocalPartition) quayside.partitions(leader).hosted().getFirst();
    var metadata = quayside.cluster.context(leader).metadata();
    var servedWithout = new boolean[1];
    metadata.watch(
        quayside.cluster.context(leader).env().threads().sharedLoop(),
        image ->
            servedWithout[0] |=
                image.sizeOf(OrderedPolicy.TABLE) > 0
                    && partition.state().policy() == null
                    && partition.serves());

    quayside.readers(Orders.POLICY);

    assertThat(servedWithout).containsExactly(false);
    assertThat(partition.serves()).isTrue();
  }
}
