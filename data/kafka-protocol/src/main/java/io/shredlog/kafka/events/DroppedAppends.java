package io.shredlog.kafka.events;

import io.shredlog.cluster.Alarm;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.partitions.Appender.Result;
import io.shredlog.partitions.Outcome;
import java.net.InetAddress;
import java.time.Duration;
import java.util.Objects;
import org.apache.kafka.common.protocol.Errors;

/**
 * Tells the operator what becomes of one producer's appends under {@code acks=0}, since it doesn't
 * hear.
 */
record DroppedAppends(NodeContext node, String client, InetAddress address) {
  private static final Duration SHOWN_FOR = Duration.ofHours(1);

  /** Reports a batch unless it is stored, and gives whether its client needs new metadata. */
  boolean settle(String topic, Result result) {
    if (result.outcome() != Outcome.OK) {
      report(topic, result);
    }
    return UnansweredAppends.needsMetadata(result.outcome().kafkaCode());
  }

  void report(String topic, Result failure) {
    report(topic, reasonOf(failure));
  }

  void report(String topic, String reason) {
    Alarm alarm =
        Alarm.of(
            "appends-dropped",
            "Events from '%.100s' at %s for '%.249s' were dropped, and their producer doesn't know, as it has acks=0. %s Give it acks=all and retries, and send the missing events again."
                .formatted(client, address.getHostAddress(), topic, reason));
    // Clients choose these names, so those of no stream share one alarm.
    boolean known = node.metadata().image().get(StreamInfo.TABLE, topic) != null;
    node.alarms().raise(known ? alarm.onStream(topic) : alarm, SHOWN_FOR);
  }

  Alarm held(String stream, Result refusal) {
    return Alarm.of(
            "appends-waiting",
            "Events from '%.100s' at %s for '%s' wait in the memory of %s, since their producer has acks=0. %s They are lost if that node stops leading, or has no room for more."
                .formatted(
                    client,
                    address.getHostAddress(),
                    stream,
                    node.self().name(),
                    reasonOf(refusal)))
        .onStream(stream);
  }

  private static String reasonOf(Result failure) {
    return failure.recordErrors().isEmpty()
        ? Objects.requireNonNullElse(
            failure.message(), Errors.forCode(failure.outcome().kafkaCode()).message())
        : failure.recordErrors().getFirst().message();
  }
}
