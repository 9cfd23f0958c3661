package io.shredlog.cluster.metadata;

import io.shredlog.cluster.NodeInfo;
import io.shredlog.env.Env;
import io.shredlog.env.Loop;
import io.shredlog.raft.GroupHost;
import java.time.Duration;

/**
 * What a store needs before it opens events for a consumer: a lease on the metadata that the
 * keepers gave, which it asks for only while it leads. They can then tell a {@link Handover} which
 * stores have none, and a cutover needn't wait for the slowest of hundreds.
 */
final class StoreLease {
  private static final Duration LOOK_EVERY = Duration.ofMillis(100);

  private final Env env;
  private final ImageCache cache;
  private final ImageFeed feed;
  private final GroupHost groups;
  private final boolean configured;
  private long askedAtNanos;

  /**
   * @param configured whether its settings make it a store, which others may learn before it does
   */
  StoreLease(Env env, ImageCache cache, ImageFeed feed, GroupHost groups, boolean configured) {
    this.env = env;
    this.cache = cache;
    this.feed = feed;
    this.groups = groups;
    this.configured = configured;
    askedAtNanos = env.clock().nanos() - Watchers.HOLD.toNanos();
  }

  void start(Loop loop) {
    loop.every(isStore() ? LOOK_EVERY : Watchers.HOLD, this::renew);
  }

  boolean isStore() {
    return configured || NodeInfo.isStore(cache.image(), env.self());
  }

  /** No keeper holds a drill's metadata, and nothing is handed over there. */
  boolean isLacking() {
    return isStore()
        && !feed.isVouchedFor()
        && !KeeperMetadataQuorum.holdersIn(cache.image()).isEmpty();
  }

  private void renew() {
    long now = env.clock().nanos();
    if (isStore() && now - askedAtNanos >= Watchers.HOLD.toNanos() && groups.leadsAny()) {
      askedAtNanos = now;
      feed.askKeepers();
    }
  }
}
