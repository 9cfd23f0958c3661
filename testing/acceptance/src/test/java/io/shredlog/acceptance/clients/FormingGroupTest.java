package io.shredlog.acceptance.clients;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import javax.net.SocketFactory;
import org.apache.kafka.clients.consumer.ConsumerPartitionAssignor.Subscription;
import org.apache.kafka.clients.consumer.internals.ConsumerProtocol;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;
import org.apache.kafka.common.message.DescribeGroupsRequestData;
import org.apache.kafka.common.message.DescribeGroupsResponseData;
import org.apache.kafka.common.message.DescribeGroupsResponseData.DescribedGroup;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData.JoinGroupRequestProtocol;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A classic group that has yet to choose its protocol, staged with raw requests. */
class FormingGroupTest extends SharedCluster {
  private static final String NAME = "forming";
  private static final int JOIN_VERSION = 5;

  private final List<Wire> wires = new ArrayList<>();

  @AfterEach
  void hangUp() throws IOException {
    for (Wire wire : wires) {
      wire.close();
    }
  }

  @Test
  void aStaticMemberThatComesBackByTheNewerProtocolThrowsNoOtherOutOfItsJoin() throws IOException {
    cluster.shredlog().run("stream", "create", NAME, "--partitions", 2, "--no-personal-data");
    // A group forms for 300 ms, so one that was too quick is passed over for another.
    boolean staged = false;
    for (int attempt = 0; attempt < 20 && !staged; attempt++) {
      staged = changeProtocolWhileForming(NAME + attempt);
    }
    assertThat(staged).isTrue();
  }

  private boolean changeProtocolWhileForming(String group) throws IOException {
    int node = coordinatorOf(group);
    Wire a = connect(node);
    Wire b = connect(node);
    Wire newer = connect(node);
    a.send(a.encode(join(group, "a"), JOIN_VERSION));
    b.send(b.encode(join(group, "b"), JOIN_VERSION));
    DescribedGroup before = describe(newer, group);
    while (before.members().size() < 2 && !a.hasReply()) {
      before = describe(newer, group);
    }

    var heartbeat =
        new ConsumerGroupHeartbeatRequestData()
            .setGroupId(group)
            .setMemberId("newer")
            .setInstanceId("b")
            .setRebalanceTimeoutMs(60_000)
            .setSubscribedTopicNames(List.of(NAME))
            .setTopicPartitions(List.of());
    var reply = (ConsumerGroupHeartbeatResponseData) newer.call(heartbeat, 1).orElseThrow().data();
    var joined = (JoinGroupResponseData) a.receive(join(group, "a"), JOIN_VERSION).data();

    assertThat(Errors.forCode(joined.errorCode())).as("the join of a").isEqualTo(Errors.NONE);
    var formerSelf = (JoinGroupResponseData) b.receive(join(group, "b"), JOIN_VERSION).data();
    if (formerSelf.errorCode() == Errors.NONE.code() || joined.members().size() != 1) {
      return false;
    }
    assertThat(Errors.forCode(reply.errorCode())).isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS);
    assertThat(joined.members().getFirst().groupInstanceId()).isEqualTo("a");
    try (var stock =
        Account.on(cluster, group).consumer("group.protocol=consumer", "group.instance.id=b")) {
      stock.subscribe(List.of(NAME));
      Program.await(
          () -> stock.poll(Polls.BRIEFLY).isEmpty() && !stock.assignment().isEmpty(),
          () -> "a partition for b");
    }
    return true;
  }

  private static int coordinatorOf(String group) {
    try (var admin = Account.on(cluster, "w").admin()) {
      // Any call about the group waits until its coordinator answers.
      admin.listConsumerGroupOffsets(group).all().toCompletionStage().toCompletableFuture().join();
    }
    for (int node = 0; ; node = (node + 1) % cluster.nodes().size()) {
      try (var wire = new Wire(SocketFactory.getDefault(), cluster.bootstrap(), node, NAME)) {
        if (describe(wire, group).errorCode() == Errors.NONE.code()) {
          return node;
        }
      } catch (IOException e) {
        throw new AssertionError(e);
      }
    }
  }

  private Wire connect(int node) throws IOException {
    wires.add(new Wire(SocketFactory.getDefault(), cluster.bootstrap(), node, NAME));
    return wires.getLast();
  }

  private static DescribedGroup describe(Wire wire, String group) throws IOException {
    var asked = new DescribeGroupsRequestData().setGroups(List.of(group));
    return ((DescribeGroupsResponseData) wire.call(asked, 5).orElseThrow().data())
        .groups()
        .getFirst();
  }

  private static JoinGroupRequestData join(String group, String instance) {
    var join =
        new JoinGroupRequestData()
            .setGroupId(group)
            .setGroupInstanceId(instance)
            .setSessionTimeoutMs(6000)
            .setRebalanceTimeoutMs(6000)
            .setProtocolType(ConsumerProtocol.PROTOCOL_TYPE);
    var subscription = ConsumerProtocol.serializeSubscription(new Subscription(List.of(NAME)));
    join.protocols()
        .add(
            new JoinGroupRequestProtocol()
                .setName("range")
                .setMetadata(Utils.toArray(subscription)));
    return join;
  }
}
