package io.shredlog.kafka.groups;

import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.audit.AuditedCall;
import io.shredlog.env.Errand;
import io.shredlog.env.Futures;
import io.shredlog.partitions.PartitionId;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * One connection's commits for one group, after its first. Those that are not recorded one by one
 * share a record, made once they pause. Each record doubles the pause that the next needs, so a
 * consumer soon makes no more until it stops. Thread-safe.
 */
final class CommitRun {
  private static final Duration FIRST_PAUSE = Duration.ofMillis(1500);
  private static final Duration LONGEST_PAUSE = Duration.ofHours(1);

  /** After so many skips, the sender is a program that commits for others. */
  private static final int MOST_SKIPS = 16;

  private final NodeContext node;
  private final String user;
  private final String group;
  private final Map<PartitionId, Long> unrecorded = new LinkedHashMap<>();
  private long commits;
  private long lastAtNanos;
  private long pauseNanos = FIRST_PAUSE.toNanos();
  private boolean waiting;
  private int skips;

  CommitRun(NodeContext node, String user, String group) {
    this.node = node;
    this.user = user;
    this.group = group;
  }

  static String describe(Map<PartitionId, Long> offsets) {
    return offsets.entrySet().stream()
        .map(at -> at.getKey().stream() + "/" + at.getKey().index() + "@" + at.getValue())
        .collect(Collectors.joining(" "));
  }

  synchronized boolean recordsEachSkip() {
    return skips < MOST_SKIPS;
  }

  synchronized void countSkip() {
    skips++;
  }

  /** Notes a commit that has a record of its own. */
  synchronized void recorded(Map<PartitionId, Long> offsets) {
    unrecorded.keySet().removeAll(offsets.keySet());
    if (unrecorded.isEmpty()) {
      commits = 0;
    }
  }

  /** Notes a commit that has none. */
  synchronized void add(Map<PartitionId, Long> offsets) {
    unrecorded.putAll(offsets);
    commits++;
    lastAtNanos = node.env().clock().nanos();
    if (!waiting) {
      lookAfter(pauseNanos);
    }
  }

  private synchronized void lookAfter(long nanos) {
    waiting = true;
    Errand.apart(
        () -> node.env().threads().sharedLoop().after(Duration.ofNanos(nanos), this::look));
  }

  private synchronized void look() {
    long leftNanos = lastAtNanos + pauseNanos - node.env().clock().nanos();
    if (unrecorded.isEmpty()) {
      waiting = false;
    } else if (leftNanos > 0) {
      lookAfter(leftNanos);
    } else {
      var offsets = new LinkedHashMap<>(unrecorded);
      long count = commits;
      var details =
          Map.of("group", group, "offsets", describe(offsets), "commits", Long.toString(count));
      AuditedCall.owing(node, user, "offsets set", details, Futures::done, _ -> true)
          .whenComplete((_, error) -> settle(offsets, count, error == null));
    }
  }

  private synchronized void settle(Map<PartitionId, Long> offsets, long count, boolean kept) {
    if (kept) {
      offsets.forEach(unrecorded::remove);
      commits = Math.max(0, commits - count);
      pauseNanos = Math.min(2 * pauseNanos, LONGEST_PAUSE.toNanos());
    }
    lookAfter(pauseNanos);
  }
}
