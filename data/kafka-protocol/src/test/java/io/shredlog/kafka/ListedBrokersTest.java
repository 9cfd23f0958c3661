package io.shredlog.kafka;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.cluster.ClusterSettings;
import io.shredlog.cluster.NodeInfo;
import io.shredlog.cluster.Role;
import io.shredlog.cluster.SimCluster;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.Streams;
import io.shredlog.env.NodeId;
import io.shredlog.envsim.SimWorld;
import io.shredlog.kafka.topics.MetadataApi;
import io.shredlog.kafka.wire.Reply;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.requests.MetadataRequest;
import org.junit.jupiter.api.Test;

/** Three fronts, which are nodes 1 to 3, and thirty stores in three zones. */
class ListedBrokersTest {
  // The metadata orders nodes by their ids as text.
  private static final List<Integer> FRONTS_AND_A_STORE_OF_EACH_ZONE = List.of(1, 2, 3, 10, 11, 12);

  private final SimWorld world = new SimWorld(1);
  private final SimCluster<MetadataApi> cluster =
      new SimCluster<>(world, layout(), MetadataApiTest::start);

  @Test
  void aStoreIsListedOnlyWhileItLeadsWhateverWasAskedFor() {
    var orders = new Streams.NewStream("orders", 15, StreamInfo.Contents.PLAINTEXT, null, 0, 0);
    world.await(cluster.context(1).streams().create(orders));
    world.runFor(ofSeconds(20));
    assertThat(brokers(ask(1, "orders"))).isEqualTo(FRONTS_AND_A_STORE_OF_EACH_ZONE);

    cluster.machine(3).kill();
    world.runFor(ofSeconds(15));
    MetadataResponseData answer = ask(1, "orders");
    List<Integer> leaders =
        answer.topics().find("orders").partitions().stream().map(p -> p.leaderId()).toList();
    assertThat(leaders).anyMatch(id -> !FRONTS_AND_A_STORE_OF_EACH_ZONE.contains(id));
    assertThat(brokers(answer)).containsAll(leaders).doesNotContain(3).hasSizeLessThan(11);
    assertThat(brokers(ask(2))).isEqualTo(brokers(answer));

    cluster.startAll();
    world.runFor(ofSeconds(30));
    assertThat(brokers(ask(1, "orders"))).isEqualTo(FRONTS_AND_A_STORE_OF_EACH_ZONE);
  }

  @Test
  void aStoreThatIsAskedListsItselfAndADeadSpareIsReplaced() {
    cluster.machine(10).kill();
    world.runFor(ofSeconds(20));

    MetadataResponseData answer = ask(20);

    assertThat(brokers(answer)).containsExactly(1, 2, 3, 11, 12, 13, 20);
    assertThat(answer.controllerId()).isEqualTo(20);
  }

  private MetadataResponseData ask(int node, String... streams) {
    var body = new MetadataRequest.Builder(List.of(streams), false).build((short) 12);
    Reply reply = world.await(MetadataApiTest.send(cluster.services(node).apis().getFirst(), body));
    return (MetadataResponseData) ((Reply.Plain) reply).message();
  }

  private static List<Integer> brokers(MetadataResponseData answer) {
    return answer.brokers().stream().map(broker -> broker.nodeId()).sorted().toList();
  }

  private static ClusterSettings layout() {
    var nodes = new ArrayList<NodeInfo>();
    IntStream.rangeClosed(1, 3)
        .forEach(id -> nodes.add(node(id, id % 3, Role.LOG, Role.KEY_SHARD, Role.CONTROLLER)));
    IntStream.rangeClosed(4, 33).forEach(id -> nodes.add(node(id, id % 3, Role.LOG).asStore(true)));
    IntStream.rangeClosed(101, 104).forEach(id -> nodes.add(node(id, id % 4, Role.KEEPER)));
    return new ClusterSettings("c", 3, 0, false, nodes);
  }

  private static NodeInfo node(int id, int zone, Role... roles) {
    return new NodeInfo(
        new NodeId(id), "n" + id, List.of(roles), "z" + zone, "h", 1, 2, 3, null, false);
  }
}
