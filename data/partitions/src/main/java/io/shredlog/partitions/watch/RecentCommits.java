package io.shredlog.partitions.watch;

import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.topology.Deputies;
import io.shredlog.env.NodeId;
import io.shredlog.partitions.replica.Replicas;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The last that was heard of the commits on one stream. While a coordinator is away, its groups'
 * last answers stand.
 */
final class RecentCommits {
  private static final Duration ASK_EVERY = Duration.ofSeconds(2);

  /** This outlasts a change of coordinator, so that the new one isn't called by every node. */
  private static final Duration DEPUTY_PATIENCE = Duration.ofSeconds(7);

  private record Heard(Map<Integer, Long> offsets, long askedNanos) {}

  private final NodeContext node;
  private final Replicas replicas;
  private final String streamId;
  private final String stream;
  private final Map<String, Heard> arriving = new ConcurrentHashMap<>();
  private Map<String, Heard> heard = Map.of();
  private CompletableFuture<?> asking = CompletableFuture.completedFuture(null);
  private CompletableFuture<?> askingDeputy = asking;
  private long dueAtNanos;
  private volatile long deputyServedNanos;

  RecentCommits(NodeContext node, Replicas replicas, String streamId, String stream) {
    this.replicas = replicas;
    this.node = node;
    this.streamId = streamId;
    this.stream = stream;
    dueAtNanos = node.env().clock().nanos();
    deputyServedNanos = dueAtNanos;
  }

  /** Gives what is known, and asks again if that is due. One call at a time. */
  GroupCommits refresh() {
    long now = node.env().clock().nanos();
    if (now - dueAtNanos >= 0) {
      dueAtNanos = now + ASK_EVERY.toNanos();
      ask(now);
    }
    heard = Map.copyOf(arriving);
    Map<String, Map<Integer, Long>> byGroup = new HashMap<>();
    heard.forEach((group, one) -> byGroup.put(group, one.offsets));
    return new GroupCommits(byGroup);
  }

  /** Asks before that is due, unless a question is under way. */
  void askNow() {
    ask(node.env().clock().nanos());
  }

  private void ask(long now) {
    List<String> groups = GroupCommits.groupsOn(node, streamId);
    if (groups.isEmpty()) {
      deputyServedNanos = now;
      return;
    }
    NodeId deputy = Deputies.of(node.metadata().image(), node.env().self()).orElse(null);
    if (deputy != null && askingDeputy.isDone()) {
      askingDeputy =
          GatheredCommits.ask(node, deputy, streamId, stream, ownPartitions())
              .thenAccept(
                  commits -> {
                    note(commits, now);
                    if (commits.byGroup().keySet().containsAll(groups)) {
                      deputyServedNanos = now;
                    }
                  });
    }
    if ((deputy == null || now - deputyServedNanos > DEPUTY_PATIENCE.toNanos())
        && asking.isDone()) {
      asking =
          GroupCommits.ask(node, streamId, stream, ownPartitions())
              .thenAccept(commits -> note(commits, now));
    }
  }

  private void note(GroupCommits commits, long askedNanos) {
    commits
        .byGroup()
        .forEach(
            (group, offsets) ->
                arriving.merge(
                    group,
                    new Heard(offsets, askedNanos),
                    (old, fresh) -> old.askedNanos - askedNanos > 0 ? old : fresh));
  }

  /** Every node asks the same coordinators, which could not give each of them every partition. */
  private List<Integer> ownPartitions() {
    return replicas.all().stream()
        .filter(replica -> replica.streamId().equals(streamId))
        .map(replica -> replica.id().index())
        .toList();
  }

  /** A time at which the group's commits were still as {@link #refresh} last gave them. */
  long heldAtNanos(String group) {
    return Objects.requireNonNull(heard.get(group)).askedNanos;
  }
}
