package io.shredlog.backup;

import static io.shredlog.backup.PartitionRestoreTest.eventsFrom;
import static io.shredlog.backup.Site.POLICY;
import static io.shredlog.env.Nothing.NOTHING;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.Table;
import io.shredlog.cluster.readers.ConsumerInfo;
import io.shredlog.cluster.recovery.PartitionRecovery;
import io.shredlog.cluster.recovery.RecoveryCount;
import io.shredlog.env.NodeId;
import io.shredlog.env.Refusal;
import io.shredlog.envsim.SimDisk;
import io.shredlog.erasureapi.ErasureRoutes;
import io.shredlog.erasureapi.ReadmitHandler;
import io.shredlog.keeper.ErasureState;
import io.shredlog.migration.api.MigrationRoutes;
import io.shredlog.partitions.Outcome;
import io.shredlog.raft.GroupId;
import io.shredlog.records.Event;
import io.shredlog.transactions.Caller;
import io.shredlog.transactions.coordinator.Transactions;
import io.shredlog.transactions.coordinator.Verdict;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The two replicas that a recovery gave up are started again, while its survivor is down. */
class GivenUpDisksTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void theyServeNothingAndTheRecoveredLogGoesOn(int recoveries) {
    Site site = Site.withBareLogNodes(recoveries, 3).withStream(POLICY).visit("ada");
    for (int n = 0; n < recoveries; n++) {
      start(site, 1, 2, 3);
      recoverFrom(site, 1);
    }
    site.visit("ben");
    site.cluster.machine(1).kill();

    start(site, 2, 3);

    assertThat(site.tryVisit("doomed")).isEqualTo(Outcome.TRY_AGAIN);
    assertThat(site.fetch(site.leader(), 0).outcome()).isEqualTo(Outcome.NOT_LEADER);
    assertThat(site.hasAlarm("partition-replaced")).isTrue();
    assertThatThrownBy(() -> site.backUp(new MemoryStore())).hasMessageContaining("replaced");

    start(site, 1);
    assertThat(eventsFrom(site.visit("cy"), 0))
        .map(Site::nameIn)
        .containsExactly("ADA", "BEN", "CY");
  }

  @Test
  void norDoTheyIfTheyAreMostOfTheOldControllerToo() {
    Site site = Site.owner(3, POLICY).visit("ada");
    site.sleep(ofSeconds(2));
    stopAllBut(site, 1);
    site.call(PartitionRecovery.RECOVER_CONTROLLER, NOTHING);
    site.recoverPartitions(1);
    site.sleep(ofSeconds(5));
    site.cluster.machine(1).kill();

    start(site, 2, 3);

    assertThat(site.tryVisit("ada")).isEqualTo(Outcome.TRY_AGAIN);
  }

  @Test
  void theyCannotSayThatNobodyInTheStreamIsHeld() {
    Site site = Site.withBareLogNodes(1, 3).withStream(POLICY).visit("ada");
    site.sleep(ofSeconds(2));
    recoverFrom(site, 1);
    site.visit("ben");
    site.call(ErasureRoutes.HOLD_ADD, new ErasureRoutes.AddHold(List.of("ben"), "CASE"));
    site.cluster.machine(1).kill();
    start(site, 2, 3);

    assertThatThrownBy(() -> site.world.await(site.node().streams().delete(Site.STREAM)))
        .isInstanceOf(Refusal.class);

    start(site, 1);
    assertThat(eventsFrom(site, 0)).map(Site::nameIn).containsExactly("ADA", "BEN");
  }

  @Test
  void norThatAPolicyWouldDestroyNothing() {
    String clear = POLICY.replace("$.city]", "$.city, $.to, $.gift]");
    String owned =
        POLICY.replace("$.city]", "$.city, $.to]") + "      - {id: $.to, owns: [$.gift]}\n";
    String gift = "{\"type\":\"visit\",\"id\":\"ben\",\"to\":\"ada\",\"gift\":\"Hat\"}";
    Site site = Site.withBareLogNodes(1, 3).withStream(clear).visit("ada");
    site.erase("ada", ErasureState.ERASED);
    site.call(ReadmitHandler.READMIT, new ReadmitHandler.Readmit(List.of("ada"), "BACK"));
    site.sleep(ofSeconds(2));
    recoverFrom(site, 1);
    site.visit("ben");
    long now = site.node().env().clock().epochMillis();
    site.tryAppend(new Event(0, now, null, gift.getBytes(UTF_8), List.of()));
    site.cluster.machine(1).kill();
    start(site, 2, 3);

    var readers = new MigrationRoutes.Readers(Site.STREAM, owned, ConsumerInfo.Reads.OPEN);
    assertThatThrownBy(() -> site.call(MigrationRoutes.READERS, readers))
        .isInstanceOf(Refusal.class);

    start(site, 1);
    assertThat(eventsFrom(site, 0).getLast().valueText()).isEqualTo(gift);
  }

  @Test
  void aRecoveryWhoseNumberWasNeverHeardIsMendedByAnother() {
    Site site = Site.withBareLogNodes(5, 3).withStream(POLICY).visit("ada");
    site.sleep(ofSeconds(2));
    stopAllBut(site, 1);
    site.world
        .network()
        .intercept(
            (_, to, method, reply) ->
                reply && to.value() == 1 && method.equals("metadata.commit")
                    ? null
                    : Duration.ZERO);
    var target = new PartitionRecovery.Target(Site.STREAM, 0);
    assertThatThrownBy(() -> site.call(PartitionRecovery.RECOVER, target))
        .isInstanceOf(Refusal.class);
    site.sleep(ofSeconds(30));
    site.world.network().intercept((_, _, _, _) -> Duration.ZERO);
    start(site, 2, 3);
    assertThat(site.hasAlarm("partition-replaced")).isTrue();
    site.call(PartitionRecovery.RECOVER, target);

    assertThat(eventsFrom(site.visit("ben"), 0)).map(Site::nameIn).containsExactly("ADA", "BEN");
  }

  @Test
  void anOperatorMayGoOnFromOneOfThemPastTheOtherLogsOffsets() {
    Site site = Site.withBareLogNodes(4, 3).withStream(POLICY).visit("ada");
    site.sleep(ofSeconds(2));
    recoverFrom(site, 1);
    long used = eventsFrom(site.visit("ben"), 0).getLast().offset();
    site.cluster.machine(1).kill();
    start(site, 2, 3);

    recoverFrom(site, 2);
    start(site, 1, 3);

    List<Event> events = eventsFrom(site.visit("cy"), 0);
    assertThat(events).map(Site::nameIn).containsExactly("ADA", "CY");
    assertThat(events.getLast().offset()).isGreaterThan(used);
  }

  @Test
  void soMayOneWhoseThreeNodesAreTheControllerTooOnceEveryReplicaAnswers() {
    Site site = Site.owner(3, POLICY).visit("ada");
    var target = new PartitionRecovery.Target(Site.STREAM, 0);
    site.sleep(ofSeconds(2));
    giveUp(site, partitionOf(site));
    site.cluster.machine(3).kill();
    site.sleep(ofSeconds(10));
    assertThatThrownBy(() -> site.call(PartitionRecovery.RECOVER, target))
        .hasMessageContaining("may have the later one");
    start(site, 3);

    site.call(PartitionRecovery.RECOVER, target);

    assertThat(eventsFrom(site.visit("ben"), 0)).map(Site::nameIn).containsExactly("ADA", "BEN");
  }

  @Test
  void theyCoordinateNoTransaction() {
    Site site = Site.withBareLogNodes(1, 3).withStream(POLICY).visit("ada");
    new WholeTransactionsTest.Writer(site);
    recoverFrom(site, 1);
    site.sleep(ofSeconds(5));
    site.cluster.machine(1).kill();
    start(site, 2, 3);

    assertThat(Stream.of(2, 3).map(node -> claimId(site, node)))
        .containsOnly(Verdict.NOT_COORDINATOR);

    site.cluster.machine(1).replaceDisk(new SimDisk());
    start(site, 1);
    site.call(PartitionRecovery.RECOVER_ALL, NOTHING);
    site.sleep(ofSeconds(35));
    assertThat(Stream.of(1, 2, 3).map(node -> claimId(site, node))).contains(Verdict.OK);
    assertThat(site.hasAlarm("partition-replaced")).isFalse();
  }

  @Test
  void aRecoveryFromBeforeTheyWereListedKeepsThemOutToo() {
    Site site = Site.withBareLogNodes(1, 3).withStream(POLICY).visit("ada");
    site.sleep(ofSeconds(2));
    recoverFrom(site, 1);
    site.world.await(
        site.node().metadata().update(tx -> RecoveryCount.forget(tx, partitionOf(site))));
    site.visit("ben").sleep(ofSeconds(3));
    site.cluster.machine(1).kill();

    start(site, 2, 3);

    assertThat(site.tryVisit("doomed")).isEqualTo(Outcome.TRY_AGAIN);
  }

  @Test
  void ifTheyAreOnlyCutOffTheyTakeNothingOnceTheRecoveryHasAnswered() {
    Site site = Site.withBareLogNodes(1, 3).withStream(POLICY).visit("ada");
    site.sleep(ofSeconds(2));
    site.eventually("node 2 leads", () -> site.handOverTo(new NodeId(2)));
    var cutOff = List.of(new NodeId(2), new NodeId(3));
    site.world.network().partition(List.of(new NodeId(1)), cutOff);
    site.sleep(ofSeconds(5));
    var rest =
        site.world.machines().stream()
            .map(one -> one.id())
            .filter(id -> !cutOff.contains(id))
            .toList();
    var recovered =
        site.cluster
            .context(1)
            .admin()
            .call(
                "tester", PartitionRecovery.RECOVER, new PartitionRecovery.Target(Site.STREAM, 0));
    site.world
        .network()
        .intercept(
            (from, _, method, _) -> {
              if (from.value() == 1 && method.equals("metadata.commit")) {
                site.world.network().partition(rest, cutOff);
              }
              return Duration.ZERO;
            });

    site.world.await(recovered);

    assertThat(site.cluster.context(2).metadata().isInformed()).isFalse();
  }

  private static GroupId partitionOf(Site site) {
    return StreamInfo.require(site.rows(), Site.STREAM).group(0);
  }

  /** As a recovery does whose survivor is then lost. */
  private static void giveUp(Site site, GroupId group) {
    var counts = new Table<>("recovery-counts", RecoveryCount.class);
    site.world.await(
        site.node()
            .metadata()
            .update(tx -> tx.put(counts, group.name(), new RecoveryCount(1, List.of(1L)))));
  }

  private static Verdict claimId(Site site, int node) {
    var claim = new Transactions.Claim("other", 60_000, null, 0);
    var caller = new Caller(Caller.nextConnection(), true);
    return site.world
        .await(site.services(node).partitions().transactions().init(claim, caller))
        .verdict();
  }

  @Test
  void aRecoveryThatTheirReturnForestallsGivesNothingUp() {
    Site site = Site.withBareLogNodes(5, 3).withStream(POLICY).visit("ada");
    site.sleep(ofSeconds(2));
    stopAllBut(site, 1);
    var isHeldUp = new AtomicBoolean();
    site.world
        .network()
        .intercept(
            (from, _, method, _) -> {
              if (from.value() != 1 || !method.equals("metadata.commit")) {
                return Duration.ZERO;
              }
              isHeldUp.set(true);
              return null;
            });
    var target = new PartitionRecovery.Target(Site.STREAM, 0);
    site.node().admin().call("tester", PartitionRecovery.RECOVER, target);
    site.eventually("the survivor asks for a number", isHeldUp::get);

    site.cluster.startAll();
    site.visit("ben");
    site.world.network().intercept((_, _, _, _) -> Duration.ZERO);
    site.sleep(ofSeconds(15));

    var group = StreamInfo.require(site.rows(), Site.STREAM).group(0);
    assertThat(RecoveryCount.of(site.rows(), group)).isPositive();
    assertThat(site.visit("cy").names()).containsExactly("ADA", "BEN", "CY");
  }

  private static void recoverFrom(Site site, int survivor) {
    stopAllBut(site, survivor);
    site.call(PartitionRecovery.RECOVER_ALL, NOTHING);
  }

  private static void stopAllBut(Site site, int survivor) {
    site.logNodes().stream()
        .filter(node -> node != survivor)
        .forEach(node -> site.cluster.machine(node).kill());
    site.sleep(ofSeconds(10));
  }

  private static void start(Site site, int... nodes) {
    for (int node : nodes) {
      if (!site.cluster.machine(node).running()) {
        site.cluster.start(node);
      }
    }
    site.sleep(ofSeconds(20));
  }
}
