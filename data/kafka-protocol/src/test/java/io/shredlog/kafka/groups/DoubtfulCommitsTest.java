package io.shredlog.kafka.groups;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.cluster.SimCluster;
import io.shredlog.cluster.StreamInfo.Contents;
import io.shredlog.cluster.Streams.NewStream;
import io.shredlog.cluster.audit.AuditTrail;
import io.shredlog.envsim.SimWorld;
import io.shredlog.kafka.wire.Peer;
import io.shredlog.kafka.wire.Request;
import java.net.InetAddress;
import java.time.Duration;
import java.util.List;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponseGroup;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.OffsetCommitRequest;
import org.apache.kafka.common.requests.RequestHeader;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A commit that the coordinator gave up waiting for may be stored all the same. */
class DoubtfulCommitsTest {
  private static final short VERSION = 9;

  private final SimWorld world = new SimWorld(15);
  private final SimCluster<Boolean> cluster = new SimCluster<>(world, _ -> true);
  private final GroupAudit audit = new GroupAudit(cluster.context(1));

  @ParameterizedTest
  @CsvSource({
    "COORDINATOR_NOT_AVAILABLE, timed-out",
    "NOT_COORDINATOR, timed-out",
    "UNKNOWN_MEMBER_ID, refused"
  })
  void oneWithARecordOfItsOwnIsCalledRefusedOnlyIfItWas(Errors error, String outcome) {
    commit(900, error);

    assertThat(outcomesOf(900)).containsExactly("asked", outcome);
  }

  @ParameterizedTest
  @CsvSource({
    "COORDINATOR_NOT_AVAILABLE, asked timed-out",
    "NOT_COORDINATOR, asked timed-out",
    "UNKNOWN_MEMBER_ID, ''"
  })
  void oneThatSharesARecordIsLeftOutOnlyIfItWasRefused(Errors error, String outcomes) {
    var stream = new NewStream("s", 1, Contents.NO_PERSONAL_DATA, null, 0, 0);
    world.await(cluster.context(1).streams().create(stream));
    for (int offset = 1; offset <= 20; offset++) {
      commit(offset, Errors.NONE);
    }
    assertThat(outcomesOf(20)).containsExactly("asked", "done");

    commit(900, error);
    assertThat(String.join(" ", outcomesOf(900))).isEqualTo(outcomes);

    commit(901, Errors.NONE);
    assertThat(outcomesOf(901)).containsExactly("asked", "done");
  }

  private void commit(long offset, Errors answer) {
    var partition = new OffsetCommitRequestPartition().setCommittedOffset(offset);
    var topic = new OffsetCommitRequestTopic().setName("s").setPartitions(List.of(partition));
    var data = new OffsetCommitRequestData().setGroupId("fraud").setTopics(List.of(topic));
    var request =
        new Request<>(
            new RequestHeader(ApiKeys.OFFSET_COMMIT, VERSION, "app", 1),
            new OffsetCommitRequest(data, VERSION),
            new Peer(InetAddress.getLoopbackAddress(), null, ""));
    world.await(
        audit.commit(
            request,
            data,
            () -> completedFuture(new OffsetFetchResponseGroup()),
            () -> completedFuture(OffsetCommitRequest.getErrorResponse(data, answer))));
  }

  private List<String> outcomesOf(long offset) {
    world.runFor(Duration.ofSeconds(20));
    var admin = cluster.context(1).admin();
    return world
        .await(admin.call("admin", AuditTrail.LIST, new AuditTrail.Position(0)))
        .events()
        .stream()
        .filter(event -> ("s/0@" + offset).equals(event.details().get("offsets")))
        .map(AuditTrail.Event::outcome)
        .toList();
  }
}
