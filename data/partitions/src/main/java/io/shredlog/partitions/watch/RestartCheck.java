package io.shredlog.partitions.watch;

import io.shredlog.cluster.ConsumerInfo;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.admin.OffsetRoutes;
import io.shredlog.env.Futures;
import io.shredlog.env.Nothing;
import io.shredlog.partitions.PartitionId;
import io.shredlog.partitions.fetch.ConsumerProgress;
import java.time.Duration;
import java.util.Arrays;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/**
 * Finds a consumer that crashes and resumes at the same commit, over and over. Its client fetches
 * ahead each time, so its fetches look well. One that replays on purpose starts from no commit.
 */
final class RestartCheck {
  private static final Duration COMMITS_LAST = Duration.ofSeconds(5);

  private record Commit(PartitionId partition, long offset) {}

  private final NodeContext node;
  private volatile Set<Commit> commits = Set.of();
  private CompletableFuture<?> listing = Futures.done();
  private long listDueAtNanos;

  RestartCheck(NodeContext node) {
    this.node = node;
    listDueAtNanos = node.env().clock().nanos();
  }

  /** One call at a time. */
  void check(PartitionId partition, ConsumerInfo consumer, ConsumerProgress progress) {
    long offset = progress.restartsAt(Duration.ofMillis(consumer.maxStallMillis()).toNanos());
    if (offset >= 0) {
      listIfDue();
    }
    progress.stickAt(offset >= 0 && commits.contains(new Commit(partition, offset)) ? offset : -1);
  }

  /** While a group shard is away, the last list stands. */
  private void listIfDue() {
    long now = node.env().clock().nanos();
    if (listing.isDone() && now - listDueAtNanos >= 0) {
      listDueAtNanos = now + COMMITS_LAST.toNanos();
      listing =
          Futures.done()
              .thenCompose(
                  _ -> node.admin().call("the cluster", OffsetRoutes.LIST, Nothing.NOTHING))
              .thenAccept(
                  all ->
                      commits =
                          Arrays.stream(all)
                              .map(
                                  one ->
                                      new Commit(
                                          new PartitionId(one.stream(), one.partition()),
                                          one.offset()))
                              .collect(Collectors.toSet()));
    }
  }
}
