package io.shredlog.acceptance.clients;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import javax.net.SocketFactory;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.PolicyViolationException;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;

/** Receipts go by a consumer's commit on the erasure topic, so no tool may make it. */
class SkippedNoticesTest extends SharedCluster {
  private static final TopicPartition NOTICES = new TopicPartition("shredlog-erasures", 0);
  private static final Map<TopicPartition, OffsetAndMetadata> PAST_IT =
      Map.of(NOTICES, new OffsetAndMetadata(1));

  @Test
  void onlyTheConsumerMovesItsGroupForwardAndAnyoneMayMoveItBack() throws Exception {
    var shredlog = cluster.shredlog();
    try (var early = Account.on(cluster, "early").consumer("group.id=early")) {
      assertThat(early.committed(Set.of(NOTICES)))
          .as("before the topic is made")
          .containsEntry(NOTICES, new OffsetAndMetadata(0));
    }
    shredlog.run("erase", "17", "--ref", "T-1", "--yes");
    Program.await(
        () ->
            shredlog
                    .attempt(
                        "consumer", "set", "search", "--stream", NOTICES.topic(), "--reads", "open")
                    .exitCode()
                == 0,
        () -> "the erasure topic");

    try (var admin = Account.on(cluster, "adminclient-1").admin();
        var tool = Account.on(cluster, "tool").consumer("group.id=search");
        var search = Account.on(cluster, "search").consumer("group.id=search")) {
      assertThatThrownBy(admin.alterConsumerGroupOffsets("search", PAST_IT).all()::get)
          .hasCauseInstanceOf(PolicyViolationException.class);
      assertThatThrownBy(() -> tool.commitSync(PAST_IT)).isInstanceOf(KafkaException.class);
      Program.await(
          () -> namingTheTopicTwice().contains(Errors.POLICY_VIOLATION), () -> "a refusal");
      assertThat(search.committed(Set.of(NOTICES)).get(NOTICES).offset()).isZero();
      Program.await(
          () -> shredlog.attempt("alarms").text().contains("consumer purged"), () -> "the advice");

      admin.alterConsumerGroupOffsets("nobody", PAST_IT).all().get();
      search.commitSync(PAST_IT);
      admin
          .alterConsumerGroupOffsets("search", Map.of(NOTICES, new OffsetAndMetadata(0)))
          .all()
          .get();
    }
  }

  /**
   * What the nodes answer to a commit that names the topic at its start, and then past a notice.
   */
  private static Set<Errors> namingTheTopicTwice() {
    var commit = new OffsetCommitRequestData().setGroupId("search");
    for (long offset : List.of(0L, 1L)) {
      commit
          .topics()
          .add(
              new OffsetCommitRequestTopic()
                  .setName(NOTICES.topic())
                  .setPartitions(
                      List.of(new OffsetCommitRequestPartition().setCommittedOffset(offset))));
    }
    var errors = new HashSet<Errors>();
    for (int node = 0; node < cluster.nodes().size(); node++) {
      try (var wire = new Wire(SocketFactory.getDefault(), cluster.bootstrap(), node, "tool")) {
        wire.call(commit, 7).ifPresent(reply -> errors.addAll(reply.errorCounts().keySet()));
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    return errors;
  }
}
