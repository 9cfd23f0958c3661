package io.shredlog.keyshards.client;

import io.shredlog.cluster.NodeContext;
import io.shredlog.env.Futures;
import io.shredlog.keeper.Identity;
import io.shredlog.keyshards.Keys.Urgency;
import io.shredlog.keyshards.shard.ByShard;
import io.shredlog.keyshards.shard.LookupRequest;
import io.shredlog.keyshards.shard.LookupResults;
import io.shredlog.sealing.ids.KeyIds;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Asks the key shards' leaders about any number of people at once. Thread-safe. */
final class ShardClient {
  /** Some of the answers. The nth is about the id at {@code indexes[n]} of those asked. */
  record Part(int[] indexes, LookupResults answers) {}

  private final int shards;
  private final List<ShardQueue> queues = new ArrayList<>();

  ShardClient(NodeContext node) {
    this.shards = node.settings().keyShards();
    for (int shard = 0; shard < shards; shard++) {

      for (LookupRequest.Kind kind : LookupRequest.Kind.values()) {
        for (Urgency urgency : Urgency.values()) {
          queues.add(new ShardQueue(node, shard, kind, urgency));
        }
      }
    }
  }

  int shardOf(long hi) {
    return Identity.shardOf(hi, shards);
  }

  /** Asks about the ids at some indexes of {@code hi, lo, hi, lo...}. */
  CompletableFuture<List<Part>> ask(
      KeyIds ids, int[] indexes, LookupRequest.Kind kind, Urgency urgency) {
    int[][] byShard = ByShard.split(ids, indexes, shards);
    var parts = new ArrayList<CompletableFuture<Part>>();
    for (int shard = 0; shard < shards; shard++) {
      int[] own = byShard[shard];
      for (int from = 0; from < own.length; from += LookupRequest.MAX_IDS) {
        int to = Math.min(own.length, from + LookupRequest.MAX_IDS);
        parts.add(ask(queue(shard, kind, urgency), ids, Arrays.copyOfRange(own, from, to)));
      }
    }
    // The answers that did come hold keys, which nobody else will zero.
    return Futures.all(parts)
        .whenComplete(
            (_, failure) -> {
              if (failure != null) {
                parts.forEach(part -> part.thenAccept(arrived -> arrived.answers.wipe()));
              }
            });
  }

  private static CompletableFuture<Part> ask(ShardQueue queue, KeyIds ids, int[] indexes) {
    return queue.ask(ids.pick(indexes)).thenApply(answers -> new Part(indexes, answers));
  }

  private ShardQueue queue(int shard, LookupRequest.Kind kind, Urgency urgency) {
    int perShard = queues.size() / shards;
    return queues.get(shard * perShard + 2 * kind.ordinal() + urgency.ordinal());
  }
}
