package io.shredlog.partitions;

import static io.shredlog.partitions.LogWorld.NODES;
import static io.shredlog.partitions.LogWorld.ORDERS;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.cluster.ClusterSettings;
import io.shredlog.cluster.NodeInfo;
import io.shredlog.cluster.Role;
import io.shredlog.cluster.SimCluster;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.Streams;
import io.shredlog.cluster.marks.LostOffsets;
import io.shredlog.env.NodeId;
import io.shredlog.envsim.SimDisk;
import io.shredlog.envsim.SimWorld;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Log nodes are put back to images from before a stream was made. The controllers have machines of
 * their own, so the metadata never goes back.
 */
@ParameterizedClass
@ValueSource(longs = {1, 2, 3})
class ForgottenPartitionTest {
  private final SimWorld world;
  private final SimCluster<Optional<LogWorld.Services>> cluster;
  private final List<SimDisk> images;

  ForgottenPartitionTest(long seed) {
    var nodes = new ArrayList<NodeInfo>();
    NODES.forEach(id -> nodes.add(node(id, Role.LOG, Role.KEY_SHARD)));
    IntStream.rangeClosed(4, 6).forEach(id -> nodes.add(node(id, Role.CONTROLLER)));
    IntStream.rangeClosed(101, 104).forEach(id -> nodes.add(node(id, Role.KEEPER)));
    world = new SimWorld(seed);
    cluster =
        new SimCluster<>(world, new ClusterSettings("c", 1, 0, false, nodes), LogWorld::start);
    world.runFor(ofSeconds(3));
    images = NODES.stream().map(id -> cluster.machine(id).disk().copy()).toList();
  }

  private static NodeInfo node(int id, Role... roles) {
    return new NodeInfo(
        new NodeId(id), "n" + id, List.of(roles), "zone" + id, "h", 1, 2, 3, null, false);
  }

  private void makeStream() {
    var stream =
        new Streams.NewStream("orders", 1, StreamInfo.Contents.NO_PERSONAL_DATA, null, 0, 0);
    world.await(cluster.context(4).streams().create(stream));
  }

  private void putBack(List<Integer> nodes) {
    world.runFor(ofSeconds(6));
    nodes.forEach(id -> cluster.machine(id).replaceDisk(images.get(id - 1).copy()));
    cluster.startAll();
  }

  private Optional<Partitions> leader() {
    return NODES.stream()
        .filter(cluster::joined)
        .map(id -> cluster.services(id).orElseThrow())
        .filter(services -> services.keys().leased())
        .map(LogWorld.Services::partitions)
        .filter(node -> node.find(ORDERS).filter(p -> p.replica().hasLeaderLease()).isPresent())
        .findAny();
  }

  /** Gives the event's offset. */
  private long append() {
    world.runUntil("a leader", () -> leader().isPresent());
    Appender.Result result =
        world.await(LogWorld.send(leader().orElseThrow().appender(), LogWorld.batch("event")));
    if (result.outcome() == Outcome.TRY_AGAIN && world.nanos() < ofSeconds(120).toNanos()) {
      world.runFor(ofSeconds(1));
      return append();
    }
    assertThat(result.outcome()).isEqualTo(Outcome.OK);
    return result.baseOffset();
  }

  @Test
  void itSkipsFurtherEachTimeThatAllOfThemArePutBack() {
    makeStream();
    long used = append();
    for (int round = 0; round < 2; round++) {
      putBack(NODES);
      long next = append();
      assertThat(next).isGreaterThanOrEqualTo(used + LostOffsets.SKIP);
      used = next;
    }
  }

  @Test
  void itSkipsIfTheOnlyNodeThatIsNotPutBackNeverSawIt() {
    cluster.machine(1).kill();
    world.runFor(ofSeconds(8));
    makeStream();
    assertThat(append()).isZero();

    putBack(List.of(2, 3));

    assertThat(append()).isGreaterThanOrEqualTo(LostOffsets.SKIP);
  }

  @Test
  void itSkipsNothingIfOnlyOneIsPutBack() {
    makeStream();
    assertThat(append()).isZero();

    putBack(List.of(1));
    world.runFor(ofSeconds(10));

    assertThat(append()).isOne();
  }

  @Test
  void aStreamThatIsMadeAfterwardsBeginsAtZero() {
    putBack(NODES);
    world.runFor(ofSeconds(5));
    makeStream();

    assertThat(append()).isZero();
  }
}
