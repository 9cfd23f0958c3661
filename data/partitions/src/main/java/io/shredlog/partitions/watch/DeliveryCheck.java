package io.shredlog.partitions.watch;

import io.shredlog.cluster.Alarm;
import io.shredlog.cluster.Alarms;
import io.shredlog.cluster.readers.ConsumerInfo;
import io.shredlog.partitions.PartitionState;
import io.shredlog.partitions.Partitions.FoundOffset;
import io.shredlog.partitions.fetch.ConsumerProgress;
import io.shredlog.partitions.replica.LocalPartition;
import io.shredlog.sealing.Policy;
import io.shredlog.sealing.policy.KeyRule;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Finds an entity type that a consumer moves past without being sent. It takes the latest event of
 * each type from the append path and the wanted types from the declaration, so it trusts neither
 * the routing nor the filter that it checks.
 */
final class DeliveryCheck {
  /** The events stay missed, so the alarm outlasts its cause. */
  private static final Duration ALARM_LASTS = Duration.ofHours(1);

  private record Key(
      String streamId, int partition, String consumer, List<String> types, int policies) {}

  /**
   * The events to ask about once the consumer has passed them all.
   *
   * @param fromOffset earlier events may have been read under another declaration or policy
   */
  private record Sample(long fromOffset, Map<String, Long> offsetByType, long endOffset) {}

  /** An event that a consumer was not sent, and the first that is there from its offset on. */
  private record Suspect(
      LocalPartition partition,
      ConsumerInfo consumer,
      String type,
      long offset,
      CompletableFuture<FoundOffset> found) {
    Suspect readAgain() {
      return new Suspect(
          partition, consumer, type, offset, partition.reads().firstEventFrom(offset));
    }
  }

  private final Alarms alarms;
  private List<Suspect> suspects = new ArrayList<>();
  private Map<Key, Sample> earlier = new HashMap<>();
  private Map<Key, Sample> samples = new HashMap<>();

  DeliveryCheck(Alarms alarms) {
    this.alarms = alarms;
  }

  /** Forgets the consumers that the last round did not check. */
  void startRound() {
    judgeSuspects();
    earlier = samples;
    samples = new HashMap<>();
  }

  /** The latest offsets must have been taken before the call. */
  void check(
      LocalPartition partition,
      Map<String, Long> latest,
      ConsumerInfo consumer,
      ConsumerProgress progress) {
    PartitionState state = partition.state();
    var key =
        new Key(
            partition.streamId(),
            partition.id().index(),
            consumer.name(),
            consumer.types(),
            state.policies().size());
    Sample sample = earlier.get(key);
    if (sample == null) {
      sample = new Sample(state.stableEnd(), Map.of(), 0);
    }
    if (progress.position() >= sample.endOffset()) {
      for (Map.Entry<String, Long> event : sample.offsetByType().entrySet()) {
        String type = event.getKey();
        boolean wanted = consumer.types().isEmpty() || consumer.types().contains(type);
        if (wanted
            && event.getValue() >= sample.fromOffset()
            && progress.passedUnsent(type, event.getValue())
            && !hidesErasedRows(partition)) {
          // An event that was aborted, or has been deleted, is sent to nobody.
          long offset = event.getValue();
          suspects.add(
              new Suspect(
                  partition, consumer, type, offset, partition.reads().firstEventFrom(offset)));
        }
      }
      sample = new Sample(sample.fromOffset(), latest, state.stableEnd());
    }
    samples.put(key, sample);
  }

  private void judgeSuspects() {
    List<Suspect> all = suspects;
    suspects = new ArrayList<>();
    for (Suspect one : all) {
      switch (one.found.state()) {
        case RUNNING -> suspects.add(one);
        case SUCCESS -> {
          if (one.found.resultNow().offset() == one.offset) {
            raise(one.partition, one.consumer, one.type, one.offset);
          }
        }
        case FAILED, CANCELLED -> {
          if (one.partition.leads()) {
            suspects.add(one.readAgain());
          }
        }
      }
    }
  }

  private static boolean hidesErasedRows(LocalPartition partition) {
    PartitionState.AttachedPolicy policy = partition.state().policy();
    return partition.isCompacted()
        && policy != null
        && KeyRule.sealsKeys(Policy.parse(policy.text()).compiled());
  }

  private void raise(LocalPartition partition, ConsumerInfo consumer, String type, long offset) {
    String message =
        ("Consumer '%s' moved past offset %d of %s without being sent its '%s' event. Pause the"
                + " migration, and replay the consumer from before that offset.")
            .formatted(consumer.name(), offset, partition.id(), type);
    Alarm alarm = Alarm.of("consumer-missed-type", message).onStream(partition.id().stream());
    alarms.remember(alarm.onConsumer(consumer.name()).onType(type), ALARM_LASTS);
  }
}
