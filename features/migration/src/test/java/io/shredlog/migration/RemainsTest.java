package io.shredlog.migration;

import static io.shredlog.migration.AmendmentTest.BUYERS;
import static io.shredlog.migration.AmendmentTest.COURIERS;
import static io.shredlog.migration.AmendmentTest.delivered;
import static io.shredlog.migration.AmendmentTest.inherit;
import static io.shredlog.migration.AmendmentTest.sealedWithNothingHidden;
import static io.shredlog.migration.Quayside.STREAM;
import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.cluster.Alarm;
import io.shredlog.cluster.Placement;
import io.shredlog.cluster.PlaintextCopy;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.Streams;
import io.shredlog.cluster.placement.Placements;
import io.shredlog.cluster.streams.StreamRoutes;
import io.shredlog.env.NodeId;
import io.shredlog.envsim.SimDisk;
import io.shredlog.erasureapi.CopyHandler;
import io.shredlog.keeper.ErasureState;
import io.shredlog.migration.api.QuarantineRoutes;
import io.shredlog.migration.model.MisplacedValues;
import io.shredlog.migration.model.OrderedPolicy;
import io.shredlog.partitions.PartitionState.AttachedPolicy;
import io.shredlog.partitions.holds.EventDeletion;
import io.shredlog.records.Event;
import io.shredlog.schemas.Definition;
import io.shredlog.schemas.SchemaRoutes;
import io.shredlog.sealing.schema.Schema;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The search after an upgrade reads the deleted events that the disks still have. */
class RemainsTest {
  private static final Event WRONG = sealedWithNothingHidden(delivered(3, 4));

  @Test
  void aNodeThatMissedTheTrimHoldsErasuresUntilItHasNothingLeft() {
    var quayside = sealed(140, COURIERS);
    quayside.load(0, 0, 1, List.of(WRONG), true);
    quayside.world.runFor(Duration.ofSeconds(2));
    quayside.machine(3).kill();
    quayside.world.runFor(Duration.ofSeconds(5));
    trim(quayside, 1);
    inherit(quayside);

    quayside.erase(ErasureState.KEY_DESTROYED, "4");
    quayside.world.runFor(Duration.ofSeconds(70));

    assertThat(quayside.disksShowing(Orders.secretOf(4))).containsExactly(3);
    assertThat(quayside.erasure("4").state()).isEqualTo(ErasureState.KEY_DESTROYED);
    assertThat(quayside.alarms()).map(Alarm::message).anyMatch(m -> m.contains("deleted events"));
    quayside.cluster.startAll();
    quayside.world.runFor(Duration.ofSeconds(10));
    quayside.readers(COURIERS + "# again\n").writers().backfill().cutover().retire();
    quayside.awaitErasure("4", ErasureState.ERASED);
    assertThat(quayside.disksShowing(Orders.secretOf(4))).isEmpty();
  }

  @Test
  void soDoesOneThatMissedThePassWhichDroppedASurvivor() {
    var table = new Customers(142, COURIERS);
    Quayside quayside = table.site;
    quayside.load(0, 0, 1, List.of(WRONG), true);
    table.compact().sleep(10);
    quayside.machine(3).kill();
    table.write(delivered(5, 6));
    table.compact().sleep(10);
    inherit(quayside);
    quayside.erase(ErasureState.KEY_DESTROYED, "4");
    table.sleep(70);
    assertThat(quayside.disksShowing(Orders.secretOf(4))).containsExactly(3);
    assertThat(quayside.erasure("4").state()).isEqualTo(ErasureState.KEY_DESTROYED);
  }

  @Test
  void aSoundStreamWaitsOnlyUntilThatNodeIsBack() {
    var quayside = sealed(141, COURIERS);
    quayside.append(0, List.of(delivered(3, 4), delivered(5, 6)));
    quayside.machine(3).kill();
    quayside.world.runFor(Duration.ofSeconds(5));
    trim(quayside, 1);
    inherit(quayside);
    quayside.erase(ErasureState.KEY_DESTROYED, "4");

    quayside.cluster.startAll();

    quayside.awaitErasure("4", ErasureState.ERASED);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aNodeThatKeepsAMovedReplicaHoldsErasuresUntilItHasDeletedIt(int partitions) {
    var quayside =
        new Quayside(
            153,
            new Streams.NewStream(STREAM, partitions, StreamInfo.Contents.SEALED, COURIERS, 0, 0));
    quayside.load(0, 0, 1, List.of(WRONG), true);
    quayside.world.runFor(Duration.ofSeconds(2));
    quayside.machine(3).kill();
    quayside.world.runFor(Duration.ofSeconds(5));
    trim(quayside, 1);
    moveToNodes1And2(quayside);
    inherit(quayside);

    quayside.erase(ErasureState.KEY_DESTROYED, "4");
    quayside.world.runFor(Duration.ofSeconds(70));

    assertThat(quayside.disksShowing(Orders.secretOf(4))).containsExactly(3);
    assertThat(quayside.erasure("4").state()).isEqualTo(ErasureState.KEY_DESTROYED);
    assertThat(quayside.alarms()).map(Alarm::message).anyMatch(m -> m.contains("on node-3"));
    quayside.cluster.startAll();
    quayside.awaitErasure("4", ErasureState.ERASED);
    assertThat(quayside.disksShowing(Orders.secretOf(4))).isEmpty();
  }

  private static void moveToNodes1And2(Quayside quayside) {
    var metadata = quayside.anyNode().metadata();
    var group = StreamInfo.require(metadata.image(), STREAM).group(0);
    var nodes = List.of(new NodeId(1), new NodeId(2));
    quayside.world.await(
        metadata.update(tx -> Placements.put(tx, Placement.find(tx, group).movedTo(nodes))));
    quayside.eventually(
        "the move",
        Duration.ofMinutes(1),
        () -> Placement.find(metadata.image(), group).hosts().equals(nodes));
  }

  @Test
  void aReplicaThatHasYetToApplyTheEventDoesNotEndTheSearch() {
    var quayside = sealed(145, COURIERS);
    int laggard = quayside.leader(0) % 3 + 1;
    quayside.world.runFor(Duration.ofSeconds(3));
    quayside.load(0, 0, 1, List.of(WRONG), true);
    quayside
        .world
        .network()
        .intercept(
            (_, to, method, _) ->
                to.equals(new NodeId(laggard)) && method.startsWith("raft.")
                    ? null
                    : Duration.ZERO);
    quayside.world.runFor(Duration.ofSeconds(5));
    trim(quayside, 1);
    inherit(quayside);

    quayside.erase(ErasureState.KEY_DESTROYED, "4");
    quayside.world.runFor(Duration.ofSeconds(70));

    assertThat(quayside.disksShowing(Orders.secretOf(4))).containsExactly(laggard);
    assertThat(quayside.erasure("4").state()).isEqualTo(ErasureState.KEY_DESTROYED);
  }

  @Test
  void aLostDiskThatMayHaveADeletedEventHoldsErasuresUntilItIsWrittenOff() {
    var quayside = withLostDisk(146);
    trim(quayside, 1);

    inherit(quayside);

    assertHeldByLostDisk(quayside);
  }

  @Test
  void soItDoesIfTheLastReleaseSearchedTheStream() {
    var quayside = withLostDisk(147);
    trim(quayside, 1);
    var metadata = quayside.anyNode().metadata();
    String id = StreamInfo.require(metadata.image(), STREAM).id();
    var passed = new MisplacedValues(1, false, false, false);
    quayside.world.await(metadata.update(tx -> tx.put(MisplacedValues.TABLE, id, passed)));

    SecondSearchTest.switchNow(quayside);

    assertHeldByLostDisk(quayside);
  }

  @Test
  void butNotIfTheOtherDisksHaveAllThatItHad() {
    var quayside = withLostDisk(148);

    inherit(quayside);

    quayside.erase(ErasureState.ERASED, "4");
  }

  private static Quayside withLostDisk(long seed) {
    var quayside = sealed(seed, COURIERS);
    quayside.append(0, List.of(delivered(3, 4)));
    quayside.machine(3).kill();
    quayside.machine(3).replaceDisk(new SimDisk());
    quayside.cluster.startAll();
    quayside.world.runFor(Duration.ofSeconds(20));
    return quayside;
  }

  private static void assertHeldByLostDisk(Quayside quayside) {
    quayside.erase(ErasureState.KEY_DESTROYED, "4");
    quayside.world.runFor(Duration.ofSeconds(20));
    assertThat(quayside.erasure("4").state()).isEqualTo(ErasureState.KEY_DESTROYED);
    assertThat(quayside.copies()).map(PlaintextCopy::kind).containsExactly(PlaintextCopy.LOST_DISK);

    String id = quayside.copies().getFirst().id();
    quayside.call(CopyHandler.WRITE_OFF, new CopyHandler.WriteOff(id, "shredded"));
    quayside.awaitErasure("4", ErasureState.ERASED);
  }

  @Test
  void aDeletedEventWhoseSchemaIsMissingRaisesTheAlarmThatSaysSo() {
    var quayside = sealed(149, "{version: 2, entities: {e: {clear: [key, $]}}}");
    var framed = new Event(0, 0, null, new byte[] {0, 0, 0, 0, 9, 2}, List.of());
    quayside.load(
        0,
        0,
        1,
        List.of(SecondSearchTest.sealedBy(quayside, "entities: {e: {clear: [value]}}", framed)),
        true);
    quayside.append(0, List.of(delivered(3, 4)));
    trim(quayside, 1);
    inherit(quayside);
    quayside.erase(ErasureState.KEY_DESTROYED, "4");

    quayside.world.runFor(Duration.ofSeconds(90));

    assertThat(quayside.erasure("4").state()).isEqualTo(ErasureState.KEY_DESTROYED);
    assertThat(quayside.alarms())
        .anyMatch(one -> one.kind().equals("unknown-schema") && one.message().contains("schema 9"));
    quayside.call(
        SchemaRoutes.ADD, new Definition(9, null, Schema.Format.AVRO, "\"int\"", null, null, null));
    quayside.awaitErasure("4", ErasureState.ERASED);
  }

  @Test
  void whatAHoldOnceKeptIsFound() {
    var quayside = sealed(142, COURIERS);
    quayside.load(0, 0, 1, List.of(WRONG), true);
    HoldsTest.hold(quayside, 3, "CASE-3");
    retain(quayside, 1000);
    quayside.world.runFor(Duration.ofSeconds(30));
    retain(quayside, 0);
    quayside.append(0, List.of(delivered(5, 6)));
    HoldsTest.release(quayside, 3);
    quayside.world.runFor(Duration.ofSeconds(20));
    assertThat(quayside.partitions(1).hosted().getFirst().state().startOffset()).isOne();

    inherit(quayside);

    assertThat(quayside.disksShowing(Orders.secretOf(4))).isNotEmpty();
    quayside.awaitAlarm("erasure-held-by-amendment");
  }

  @Test
  void soIsTheTrimmedHeadOfARange() {
    var quayside = new Quayside(143, 1);
    quayside.append(
        0, List.of(delivered(3, 4), Orders.event(0, "{\"type\":\"order\",\"buyer\":1}")));
    quayside.readers(BUYERS).writers().backfill().cutover().retire();
    trim(quayside, 1);
    // Earlier releases took an amendment without sealing history again.
    var metadata = quayside.anyNode().metadata();
    String id = StreamInfo.require(metadata.image(), STREAM).id();
    var amended =
        new OrderedPolicy(
            id, new AttachedPolicy(1, 2, COURIERS), BUYERS, List.of(), null, false, Map.of());
    quayside.world.await(metadata.update(tx -> tx.put(OrderedPolicy.TABLE, id, amended)));

    inherit(quayside);

    quayside.awaitAlarm("erasure-held-by-amendment");
  }

  @Test
  void soundEventsHoldNothingUpThoughAssignedQuarantinedOrErased() {
    String policy = COURIERS + "version: 2\nunattributed: quarantine\n";
    var quayside = sealed(144, policy);
    Event junk = Orders.event(0, "junk");
    quayside.append(0, List.of(junk, junk, junk, delivered(1, 2), delivered(3, 4)));
    assign(quayside, 0, "7");
    assign(quayside, 1, "1", "8");
    quayside.append(0, Collections.nCopies(2, delivered(5, 6)));
    quayside.erase(ErasureState.KEY_DESTROYED, "1");
    trim(quayside, 5);
    assertFoundSound(quayside);

    quayside.append(0, List.of(junk, junk, delivered(1, 2), delivered(5, 6)));
    assign(quayside, 7, "7");
    quayside.readers(policy + "# again\n").writers().backfill().cutover().retire();
    trim(quayside, 10);
    assertFoundSound(quayside);
  }

  private static void assertFoundSound(Quayside quayside) {
    inherit(quayside);
    assertThat(quayside.copies()).allMatch(copy -> copy.kind().equals("quarantine"));
  }

  static Quayside sealed(long seed, String policy) {
    return new Quayside(
        seed, new Streams.NewStream(STREAM, 1, StreamInfo.Contents.SEALED, policy, 0, 0));
  }

  private static void trim(Quayside quayside, long before) {
    quayside.call(EventDeletion.TRIM, new EventDeletion.Trim(STREAM, 0, before, null));
  }

  private static void retain(Quayside quayside, long millis) {
    quayside.call(
        StreamRoutes.ALTER, new Streams.Alteration(STREAM, null, millis, null, null, null));
  }

  private static void assign(Quayside quayside, long offset, String... owners) {
    quayside.call(
        QuarantineRoutes.ASSIGN,
        new QuarantineRoutes.Assignment(STREAM, 0, offset, List.of(owners)));
  }
}
