package io.shredlog.kafka;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.Role;
import io.shredlog.cluster.SimCluster;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.Streams;
import io.shredlog.cluster.Tallies;
import io.shredlog.cluster.marks.LostOffsets;
import io.shredlog.envsim.SimWorld;
import io.shredlog.grantlease.GrantLease;
import io.shredlog.kafka.topics.MetadataApi;
import io.shredlog.kafka.wire.Api;
import io.shredlog.kafka.wire.Peer;
import io.shredlog.kafka.wire.Reply;
import io.shredlog.kafka.wire.Request;
import io.shredlog.keeper.KeeperService;
import java.net.InetAddress;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponsePartition;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.RequestHeader;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class MetadataApiTest {
  private static final short VERSION = 12;

  private final SimWorld world = new SimWorld(1);
  private final SimCluster<MetadataApi> cluster =
      new SimCluster<>(world, SimCluster.withoutConsumerGroups(3), MetadataApiTest::start);
  private final StreamInfo stream =
      world.await(
          cluster
              .context(1)
              .streams()
              .create(
                  new Streams.NewStream(
                      "orders", 1, StreamInfo.Contents.NO_PERSONAL_DATA, null, 0, 0)));

  @Test
  void aLiveReplicaThatLacksCommittedEntriesIsNotInSync() {
    assertThat(describe().isrNodes()).hasSize(3);
    int leader = describe().leaderId();
    int behind = leader % 3 + 1;
    world.await(cluster.context(behind).groups().find(stream.group(0)).orElseThrow().close());

    MetadataResponsePartition partition = describe();

    assertThat(partition.isrNodes()).hasSize(2).contains(leader).doesNotContain(behind);
    assertThat(partition.offlineReplicas()).isEmpty();
  }

  @Test
  void afterATakeoverNoClientCanHaveSeenAHigherLeaderEpoch() {
    assertThat(describe().leaderEpoch()).isBetween(1, 9);

    world.await(
        cluster
            .context(1)
            .metadata()
            .update(tx -> LostOffsets.mark(tx, stream.id(), LostOffsets.SLACK)));

    assertThat(describe().leaderEpoch()).isEqualTo(Integer.MAX_VALUE);
  }

  private MetadataResponsePartition describe() {
    world.runFor(ofSeconds(6));
    var body = new MetadataRequest.Builder(List.of("orders"), false).build(VERSION);
    Reply reply = world.await(send(cluster.services(1).apis().getFirst(), body));
    var answer = (MetadataResponseData) ((Reply.Plain) reply).message();
    return answer.topics().find("orders").partitions().getFirst();
  }

  static <Q extends AbstractRequest> CompletableFuture<Reply> send(
      Api<Q> api, AbstractRequest body) {
    var header = new RequestHeader(ApiKeys.METADATA, VERSION, "test", 1);
    var peer = new Peer(InetAddress.getLoopbackAddress(), null, "");
    return api.handler().apply(new Request<>(header, api.type().cast(body), peer));
  }

  static @Nullable MetadataApi start(NodeContext node) {
    if (node.self().has(Role.KEEPER)) {
      KeeperService.start(node);
      return null;
    }
    new Tallies(node);
    return new MetadataApi(node, new Guard(node, GrantLease.start(node)));
  }
}
