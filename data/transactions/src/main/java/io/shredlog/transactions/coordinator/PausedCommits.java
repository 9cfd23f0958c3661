package io.shredlog.transactions.coordinator;

import io.shredlog.cluster.NodeContext;
import io.shredlog.env.Futures;
import io.shredlog.env.Method;
import io.shredlog.env.Refusal;
import io.shredlog.raft.GroupId;
import io.shredlog.transactions.TransactionShards;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Lets a backup look at the whole cluster while every transaction is committed everywhere or
 * nowhere.
 */
public final class PausedCommits {
  private record Pause(int shard, long token) {}

  private static final Method<Integer, Pause> PAUSE =
      Method.of("transaction.pause", Method.Lane.LIVE, Integer.class, Pause.class);
  private static final Method<Pause, Boolean> RESUME =
      Method.of("transaction.resume", Method.Lane.LIVE, Pause.class, Boolean.class);

  private PausedCommits() {}

  static void serve(NodeContext node, IntFunction<Coordinator> coordinators) {
    // Each call has a token of its own, so that a late copy can't renew a pause that has ended.
    node.env()
        .rpc()
        .serve(
            PAUSE,
            (_, shard) -> {
              var pause = new Pause(shard, node.env().entropy().nextLong());
              return coordinators.apply(shard).pauseCommits(pause.token()).thenApply(_ -> pause);
            });
    node.env()
        .rpc()
        .serve(
            RESUME, (_, pause) -> coordinators.apply(pause.shard()).resumeCommits(pause.token()));
  }

  /** Gives what the look found, or refuses retriably if any commit may have been made meanwhile. */
  public static <T> CompletableFuture<T> during(
      NodeContext node, Supplier<CompletableFuture<T>> look) {
    List<GroupId> shards = TransactionShards.all(node.metadata().image());
    List<CompletableFuture<Pause>> pauses =
        IntStream.range(0, shards.size())
            .mapToObj(shard -> node.leaders().call(shards.get(shard), PAUSE, shard))
            .toList();
    CompletableFuture<T> found = Futures.all(pauses).thenCompose(_ -> look.get());
    return found
        .handle(
            (_, _) ->
                pauses.stream()
                    .map(
                        paused ->
                            paused.thenCompose(
                                pause ->
                                    node.leaders().call(shards.get(pause.shard()), RESUME, pause)))
                    .toList())
        .thenCompose(Futures::all)
        .thenCompose(
            held ->
                node.metadata()
                    .latest()
                    .thenCompose(
                        rows -> {
                          if (held.contains(false) || !TransactionShards.all(rows).equals(shards)) {
                            throw Refusal.unavailable(
                                "Transactions could not be held still for long enough. Try again.");
                          }
                          return found;
                        }));
  }
}
