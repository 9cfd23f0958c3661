package io.shredlog.cluster;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shredlog.cluster.StreamInfo.Contents;
import io.shredlog.cluster.Streams.NewStream;
import io.shredlog.cluster.keepers.InheritedKeepers;
import io.shredlog.cluster.readers.ConsumerInfo;
import io.shredlog.cluster.recovery.PartitionRecovery;
import io.shredlog.env.Codec;
import io.shredlog.env.Method;
import io.shredlog.env.NodeId;
import io.shredlog.env.Nothing;
import io.shredlog.env.Rpc;
import io.shredlog.envsim.SimDisk;
import io.shredlog.envsim.SimWorld;
import io.shredlog.raft.Replica;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** However large the metadata is, it reaches every node, and no message has much of it. */
class LargeMetadataTest {
  private static final Table<byte[]> BALLAST = new Table<>("ballast", byte[].class);
  private static final int ROWS_A_MIB = 8;
  private static final int LARGEST_MESSAGE = 3 << 20;
  private static final List<Integer> NODES = List.of(1, 2, 3);

  private final SimWorld world = new SimWorld(3);
  private final SimCluster<Boolean> cluster = new SimCluster<>(world, _ -> true);
  private int rows;
  private int largest;

  @BeforeEach
  void weighMessages() {
    for (String call : "watch latest commit hearsay seed offer deposit pull push".split(" ", -1)) {
      world
          .network()
          .tap(
              new Method<>("metadata." + call, Method.Lane.BULK, Codec.BYTES, Codec.BYTES),
              (_, _, request) -> {
                largest = Math.max(largest, request.length);
                return reply -> largest = Math.max(largest, reply.length);
              });
    }
  }

  private void grow(Metadata metadata, int mebibytes) {
    for (int n = 0; n < mebibytes; n++) {
      int first = rows;
      rows += ROWS_A_MIB;
      world.await(
          metadata.update(
              tx ->
                  IntStream.range(first, rows)
                      .forEach(row -> tx.put(BALLAST, "%05d".formatted(row), ballast(row)))));
      world.runFor(Duration.ofMillis(50));
    }
    world.runFor(ofSeconds(3));
  }

  private static byte[] ballast(int row) {
    byte[] bytes = new byte[(1 << 20) / ROWS_A_MIB];
    bytes[0] = (byte) row;
    return bytes;
  }

  private Metadata metadata(int id) {
    return cluster.context(id).metadata();
  }

  private void assertIsWhole(Rows image) {
    assertThat(image.all(BALLAST).stream().map(row -> row[0]))
        .containsExactlyElementsOf(IntStream.range(0, rows).mapToObj(row -> (byte) row).toList());
  }

  private void assertWholeAt(List<Integer> ids) {
    world.runFor(ofSeconds(10));
    ids.forEach(id -> assertIsWhole(metadata(id).image()));
  }

  @Test
  void nodesOnEmptyDisksGetItInPieces() {
    grow(metadata(1), 20);

    List.of(2, 102).forEach(id -> cluster.machine(id).replaceDisk(new SimDisk()));
    cluster.startAll();

    assertWholeAt(cluster.ids());
    assertThat(largest).isLessThan(LARGEST_MESSAGE);
  }

  @Test
  void aNodeThatMissedLargeChangesGetsItInPiecesThoughTheLenderFails() {
    world.network().isolate(new NodeId(104));
    grow(metadata(1), 20);
    world.network().heal();
    var lender = new AtomicInteger();
    world
        .network()
        .intercept(
            (_, to, method, reply) -> {
              if (method.equals("metadata.pull") && !reply) {
                lender.compareAndSet(0, to.value());
              }
              return Duration.ZERO;
            });

    world.runUntil("a piece is asked for", () -> lender.get() > 0);
    cluster.machine(lender.get()).cutPower();
    world.runFor(ofSeconds(5));

    assertWholeAt(List.of(104));
    assertThat(largest).isLessThan(LARGEST_MESSAGE);
  }

  @Test
  void aControllerThatHasGoneBackTakesItFromTheKeepersInPieces() {
    world.runFor(ofSeconds(2));
    List<SimDisk> images = NODES.stream().map(id -> cluster.machine(id).disk().copy()).toList();
    grow(metadata(1), 20);

    NODES.forEach(id -> cluster.machine(id).replaceDisk(images.get(id - 1)));
    cluster.startAll();

    assertWholeAt(cluster.ids());
    assertThat(largest).isLessThan(LARGEST_MESSAGE);
  }

  @Test
  void theControllerIsRecoveredWithMoreThanFitsInACommand() {
    List.of(103, 104).forEach(id -> cluster.machine(id).cutPower());
    grow(metadata(1), (Replica.MAX_COMMAND_BYTES >> 20) + 1);
    List.of(2, 3).forEach(id -> cluster.machine(id).cutPower());
    world.runFor(ofSeconds(10));

    world.await(
        cluster
            .context(1)
            .admin()
            .call("operator", PartitionRecovery.RECOVER_CONTROLLER, Nothing.NOTHING));
    grow(metadata(1), 1);

    assertWholeAt(List.of(1, 101, 102));
  }

  @Test
  void anHeirInheritsItAndDepositsItsOwnInPieces() {
    grow(metadata(1), 6);
    var heir =
        new SimCluster<>(
            world,
            ClusterSettings.local("heir", 3, 0, 9092, false)
                .borrowing(cluster.context(1).leaders().keepers().all(), 3)
                .numberedFrom(11),
            _ -> true);
    Metadata own = heir.context(11).metadata();
    assertIsWhole(world.await(own.inherit(List.of(), _ -> false, Metadata.Inheritance::old)));

    rows = 0;
    grow(own, 20);
    world.await(
        own.update(
            tx ->
                InheritedKeepers.record(
                    tx, Stream.of(101, 102, 103, 104).map(NodeId::new).toList())));
    world.runFor(ofSeconds(5));

    assertIsWhole(
        world.await(metadata(1).inherit(List.of("heir"), _ -> false, Metadata.Inheritance::old)));
    assertThat(largest).isLessThan(LARGEST_MESSAGE);
  }

  @Test
  void pastItsBudgetItRecordsNoUndeclaredConsumerAndAnAlarmHasComeFirst() {
    NodeContext node = cluster.context(1);
    StreamInfo stream =
        world.await(node.streams().create(new NewStream("s", 1, Contents.PLAINTEXT, null, 0, 0)));
    grow(node.metadata(), 13);
    assertThat(recordedAfterSeeing("early", stream)).containsExactly("early");
    assertThat(alarms()).contains("metadata-large");

    grow(node.metadata(), 3);
    assertThat(recordedAfterSeeing("late", stream)).containsExactly("early");

    world.await(
        node.metadata()
            .update(
                tx ->
                    IntStream.range(0, rows)
                        .forEach(row -> tx.delete(BALLAST, "%05d".formatted(row)))));
    assertThat(recordedAfterSeeing("late", stream)).containsExactly("early", "late");
    world.runFor(ofSeconds(31));
    assertThat(alarms()).doesNotContain("metadata-large");
  }

  private List<String> recordedAfterSeeing(String consumer, StreamInfo stream) {
    cluster.context(1).consumers().seen(consumer, stream);
    world.runFor(ofSeconds(6));
    return ConsumerInfo.of(metadata(1).image(), stream).stream().map(ConsumerInfo::name).toList();
  }

  private List<String> alarms() {
    return world.await(cluster.context(1).alarms().list()).stream().map(Alarm::kind).toList();
  }

  @Test
  void aReplyThatIsTooLargeIsRefusedByItsSender() {
    var call = new Method<>("large", Method.Lane.BULK, Codec.BYTES, Codec.BYTES);
    cluster
        .context(2)
        .env()
        .rpc()
        .serve(
            call, (_, _) -> CompletableFuture.completedFuture(new byte[Rpc.MAX_MESSAGE_BYTES + 1]));

    var reply = cluster.context(1).env().rpc().call(new NodeId(2), call, new byte[0], ofSeconds(5));

    assertThatThrownBy(() -> world.await(reply)).hasMessageContaining("128 at most");
  }
}
