package io.shredlog.kafka.wire;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.shredlog.cluster.Alarm;
import io.shredlog.cluster.ClusterMember;
import io.shredlog.cluster.GroupKind;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.SimCluster;
import io.shredlog.cluster.access.Secrets;
import io.shredlog.env.Env;
import io.shredlog.env.Loop;
import io.shredlog.env.NodeMemory;
import io.shredlog.env.Threads;
import io.shredlog.envsim.SimWorld;
import io.shredlog.grantlease.GrantLease;
import io.shredlog.kafka.KafkaService;
import io.shredlog.partitions.Partitions;
import io.shredlog.segmentlog.SegmentLog;
import io.shredlog.transactions.coordinator.TransactionLimits;
import io.shredlog.transactions.coordinator.Transactions;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.SocketTimeoutException;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.junit.jupiter.api.Test;

/** A simulated node with a real listener. Its Raft loop runs on a machine that can be paused. */
class StuckNodeTest {
  private static final int RAFT_MACHINE = 51;

  private final SimWorld world = new SimWorld(3);
  private final SimCluster<Boolean> cluster =
      new SimCluster<>(world, SimCluster.withoutConsumerGroups(3), _ -> true);

  @Test
  void aNodeWhoseRaftLoopIsBlockedClosesItsClientsConnections() throws IOException {
    NodeContext node = restartWith(world.machine(RAFT_MACHINE).boot().threads().raftLoop());
    InetSocketAddress address = freeAddress();
    try (var _ = listen(node, address);
        var client = new RawClient(address, "test")) {
      world.runFor(ofSeconds(10));
      var controller = node.groups().find(GroupKind.CONTROLLER.group(0)).orElseThrow();
      assertThat(controller.status().leader()).isNotNull();
      client.call(new ApiVersionsRequestData(), 0);

      world.machine(RAFT_MACHINE).pause();
      world.runFor(ofSeconds(20));

      assertThatIOException()
          .as("the stuck node hangs up")
          .isThrownBy(
              () -> {
                // The listener closes connections on its own threads, in real time.
                for (int tries = 0; tries < 100; tries++) {
                  client.call(new ApiVersionsRequestData(), 0);
                  Thread.sleep(10);
                }
              })
          .isNotInstanceOf(SocketTimeoutException.class);
    }
  }

  @Test
  void aNodeThatIsShortOfFilesTurnsClientsAwayWithAnAlarm() throws IOException {
    NodeContext node = cluster.context(1);
    cluster.machine(1).disk().limitOpenFiles(16);
    InetSocketAddress address = freeAddress();
    try (var _ = listen(node, address);
        var first = new RawClient(address, "test")) {
      first.call(new ApiVersionsRequestData(), 0);
      try (var second = new RawClient(address, "test")) {
        assertThatIOException().isThrownBy(() -> second.call(new ApiVersionsRequestData(), 0));
      }
      assertThat(world.await(node.alarms().list()))
          .extracting(Alarm::kind)
          .containsExactly("open-files-low");

      world.runFor(ofSeconds(31));
      assertThat(world.await(node.alarms().list()))
          .extracting(Alarm::kind)
          .doesNotContain("open-files-low");
    }
  }

  private NodeContext restartWith(Loop raftLoop) {
    world.runFor(ofSeconds(3));
    NodeContext old = cluster.context(1);
    cluster.machine(1).kill();
    Env live = cluster.machine(1).boot();
    Threads threads =
        stub(
            Threads.class,
            (_, method, arguments) ->
                method.getName().equals("raftLoop")
                    ? raftLoop
                    : method.invoke(live.threads(), arguments));
    var env =
        new Env(
            live.self(),
            live.clock(),
            live.entropy(),
            threads,
            live.disk(),
            live.rpc(),
            live.halt());
    var noKeys = new Secrets.Scram(new byte[0], new byte[0]);
    var setup =
        new ClusterMember.Setup(
            old.self(),
            old.settings(),
            new Secrets.Verifiers(new byte[0], 1, noKeys, noKeys, ""),
            new NodeMemory(old.memoryBytes()),
            SegmentLog::open,
            _ -> List.of());
    return world.await(new ClusterMember(env, setup).join());
  }

  private static KafkaService listen(NodeContext node, InetSocketAddress address) {
    var transactions =
        new Transactions(node, () -> true, TransactionLimits.within(node.memoryBytes()));
    return KafkaService.start(
        node,
        stub(
            Partitions.class,
            (_, method, _) ->
                Map.of("hosted", List.of(), "transactions", transactions).get(method.getName())),
        GrantLease.start(node),
        new KafkaService.Listener(address, null),
        _ -> stub(KafkaService.Imports.class, (_, _, _) -> null));
  }

  private static InetSocketAddress freeAddress() throws IOException {
    try (var free = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      return new InetSocketAddress(free.getInetAddress(), free.getLocalPort());
    }
  }

  private static <T> T stub(Class<T> type, InvocationHandler handler) {
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }
}
