package io.shredlog.partitions;

import io.shredlog.cluster.NodeContext;
import io.shredlog.env.Futures;
import io.shredlog.env.RequestScope;
import io.shredlog.raft.GroupId;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Keeps one request from deleting events that may be newer than it. Thread-safe. */
public final class NewerEvents {
  private final NodeContext node;
  private final long sinceNanos;
  private volatile List<GroupId> guarded = List.of();
  private volatile boolean spared;

  /**
   * Make it within the request's scope, with the earliest time at which that may have been sent.
   */
  public NewerEvents(NodeContext node, long sinceNanos) {
    this.node = node;
    this.sinceNanos = sinceNanos;
    RequestScope.guardEmptying(this::requireNone);
  }

  /** Whether these partitions have any. They are asked again just before their events go. */
  public CompletableFuture<Boolean> existIn(List<GroupId> partitions) {
    guarded = partitions;
    return ask(partitions);
  }

  /** Whether that second question has stopped a deletion. */
  public boolean wereSpared() {
    return spared;
  }

  private CompletableFuture<Void> requireNone(List<?> emptied) {
    return ask(guarded.stream().filter(emptied::contains).toList())
        .thenAccept(
            any -> {
              if (any) {
                spared = true;
                throw RequestScope.tooLate(
                    "The request may be older than events that it would delete");
              }
            });
  }

  /** A partition that doesn't answer may have taken events. */
  private CompletableFuture<Boolean> ask(List<GroupId> partitions) {
    return Futures.all(
            partitions.stream()
                .map(
                    partition ->
                        LastAppends.nanosSince(node, partition)
                            .handle(
                                (age, error) ->
                                    error != null || age < node.env().clock().nanos() - sinceNanos))
                .toList())
        .thenApply(answers -> answers.contains(true));
  }
}
