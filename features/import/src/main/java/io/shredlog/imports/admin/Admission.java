package io.shredlog.imports.admin;

import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.NodeInfo;
import io.shredlog.cluster.PurposeNames;
import io.shredlog.cluster.Role;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.StreamInfo.Contents;
import io.shredlog.cluster.StreamRule;
import io.shredlog.cluster.Streams.NewStream;
import io.shredlog.cluster.marks.UsedOffsets;
import io.shredlog.cluster.placement.Capacity;
import io.shredlog.env.Refusal;
import io.shredlog.imports.Import;
import io.shredlog.imports.ImportJob.Order;
import io.shredlog.imports.source.TopicSettings;
import io.shredlog.sealing.Policy;
import java.util.Optional;
import org.apache.kafka.clients.admin.TopicDescription;
import org.jspecify.annotations.Nullable;

/** Whether a source's topics can become streams of their own names, as the metadata stands. */
record Admission(NodeContext node, Rows rows) {
  private static final int REPLICAS = 3;

  /**
   * The stream to make for a topic, or nothing if it is being imported already. Otherwise it
   * refuses.
   */
  Optional<NewStream> of(
      TopicDescription topic, TopicSettings settings, Order order, @Nullable String given) {
    Import begun = Import.of(rows, topic.name());
    if (begun != null) {
      requireResumable(begun, topic, order, given);
      return Optional.empty();
    }
    if (rows.get(StreamInfo.TABLE, topic.name()) != null) {
      throw Refusal.conflict(
          "A stream has that name already. Delete it, or leave the topic out with --match '!NAME'.");
    }
    requireUnusedName(rows, topic.name(), topic.topicId().toString());
    Policy policy = given == null ? null : Policy.given(given).requireSettled();
    if (policy != null) {
      policy.requireSafeDefaults();

      PurposeNames.require(rows, policy.purposeNames());
    } else if (lacksPolicy(topic.name(), order, null)) {
      throw Refusal.invalid(
          "There is no policy. Add TOPIC.yaml to --policies. To have one drafted, give --match its name alone, with no --policies, and run `shredlog policy suggest`.");
    }
    NewStream stream =
        settings.newStream(
            topic.name(),
            topic.partitions().size(),
            contentsOf(topic.name(), given),
            policy == null ? null : policy.text(),
            order.keepAll());
    node.streams().check(stream);
    return Optional.of(stream);
  }

  /** An import keeps its source's offsets, so it can't go on past those of a deleted stream. */
  static void requireUnusedName(Rows rows, String name, String topicId) {
    if (!UsedOffsets.areFreeFor(rows, name, topicId)) {
      throw Refusal.conflict(
          "A deleted stream was called '%s', and the import would give its offsets to other events. A consumer that kept its position would skip some. Choose another name. Or reset every such consumer, and run `shredlog stream import %1$s --reuse-offsets`, with no --match."
              .formatted(name));
    }
  }

  /** What a new stream holds, or null for what the rule for its name says. */
  @Nullable Contents contentsOf(String name, @Nullable String policy) {
    if (policy != null) {
      return Contents.SEALED;
    }
    return StreamRule.covering(rows, name).isPresent() ? null : Contents.PLAINTEXT;
  }

  /** Whether a topic is to be sealed, and neither a policy nor a rule says how. */
  boolean lacksPolicy(String name, Order order, @Nullable String policy) {
    return order.sealed() && contentsOf(name, policy) == Contents.PLAINTEXT;
  }

  void requireResumable(Import begun, TopicDescription topic, Order order, @Nullable String given) {
    if (!begun.topic().equals(topic.name()) || !begun.isOf(topic)) {
      throw Refusal.conflict(
          "Its stream began as a copy of another topic. Delete that, or leave the topic out with --match '!NAME'.");
    }
    if (begun.finalOffsets() == null) {
      Starter.requireMadeSo(
          begun, StreamInfo.require(rows, begun.stream()), given, order.keepAll());
    }
  }

  /** Refuses if the log nodes can't take so many more partitions, if all are like this one. */
  void requireRoomFor(int partitions) {
    int nodes = NodeInfo.withRole(rows, Role.LOG).size();
    long room =
        (long) Capacity.of(node.memoryBytes(), Long.MAX_VALUE) * nodes / Math.min(REPLICAS, nodes)
            - rows.all(StreamInfo.TABLE).stream().mapToInt(StreamInfo::partitions).sum();
    if (partitions > Math.max(0, room)) {
      throw Refusal.invalid(
          "The topics have %,d partitions, and there is room for %,d more. Add log nodes, or raise their memory_mb."
              .formatted(partitions, room));
    }
  }
}
