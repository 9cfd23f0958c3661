package io.shredlog.keyshards.client;

import io.shredlog.cluster.GroupKind;
import io.shredlog.cluster.NodeContext;
import io.shredlog.keyshards.shard.HotKeys;
import io.shredlog.keyshards.shard.LookupRequest;
import io.shredlog.sealing.ids.KeyIds;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.Function;

/**
 * Follows the {@link HotKeys} of the shards that this node's live look-ups are having to ask. In a
 * large cluster each miss is a message of its own, and a node sees too few appends to meet the busy
 * people soon by itself. Thread-safe.
 */
final class HotKeyLoader {
  private static final int MOST_PER_SECOND = 100_000;
  private static final int WORTH_ASKING_AGAIN = 16;
  private static final Duration SOON = Duration.ofSeconds(1);
  private static final Duration LATER = Duration.ofSeconds(5);

  private final NodeContext node;
  private final Function<KeyIds, CompletableFuture<?>> load;
  private final AtomicLongArray dueAtNanos;
  private final AtomicLongArray points;

  /** {@code load} brings the keys of some ids into the cache. */
  HotKeyLoader(NodeContext node, Function<KeyIds, CompletableFuture<?>> load) {
    this.node = node;
    this.load = load;
    this.dueAtNanos = new AtomicLongArray(node.settings().keyShards());
    this.points = new AtomicLongArray(dueAtNanos.length());
    for (int shard = 0; shard < points.length(); shard++) {
      dueAtNanos.set(shard, node.env().clock().nanos());
    }
  }

  /** A live look-up has had to ask a shard that has no replica here. */
  void missed(int shard) {
    long now = node.env().clock().nanos();
    long due = dueAtNanos.get(shard);
    if (now - due >= 0 && dueAtNanos.compareAndSet(shard, due, now + LATER.toNanos())) {
      var wanted = new HotKeys.Wanted(shard, points.get(shard), MOST_PER_SECOND / points.length());
      node.leaders()
          .call(
              GroupKind.KEY_SHARD.group(shard),
              LookupRequest.amongShards(points.length(), HotKeys.LIST),
              wanted,
              SOON,
              SOON)
          .thenAcceptAsync(listed -> take(shard, listed, now), node.env().threads().live());
    }
  }

  private void take(int shard, HotKeys.Listed listed, long askedAtNanos) {
    load.apply(listed.ids())
        .thenRun(
            () -> {
              points.set(shard, listed.next());
              if (listed.ids().size() >= WORTH_ASKING_AGAIN) {
                dueAtNanos.set(shard, askedAtNanos + SOON.toNanos());
              }
            });
  }
}
