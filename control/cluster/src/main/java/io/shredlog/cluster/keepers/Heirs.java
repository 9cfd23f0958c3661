package io.shredlog.cluster.keepers;

import io.shredlog.cluster.Image;
import io.shredlog.cluster.NodeInfo;
import io.shredlog.cluster.Releases;
import io.shredlog.cluster.Role;
import io.shredlog.env.Codec;
import io.shredlog.env.DiskFullException;
import io.shredlog.env.Env;
import io.shredlog.env.Futures;
import io.shredlog.env.Method;
import io.shredlog.env.NodeId;
import io.shredlog.env.Release;
import io.shredlog.env.StoredFormat;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What a keeper knows of the clusters that have taken it over and not yet adopted it. Its own
 * metadata stands still meanwhile. It can't call their nodes, which may have the ids of its own
 * cluster's, so they call it. Thread-safe.
 */
public final class Heirs {
  private record Greeting(String cluster, List<Role> roles, Release inUse) {}

  private record Caller(String cluster, Role role) {}

  /** The answer says whether the keeper has become a member of the caller's cluster. */
  private static final Method<Greeting, Boolean> GREET =
      Method.of("keeper.greet", Method.Lane.CONTROL, Greeting.class, Boolean.class);

  private static final Duration PERIOD = Duration.ofMillis(700);
  private static final String PATH = "taken-over";
  private static final StoredFormat<Release> FORMAT =
      new StoredFormat<>("SLTO", 1, Codec.cbor(Release.class));

  private final Env env;
  private final String cluster;
  private final long startedAtNanos;
  private final Map<Caller, Long> heardAtNanos = new ConcurrentHashMap<>();
  private volatile Supplier<@Nullable String> owner = () -> null;
  private volatile @Nullable Release latest;
  private volatile @Nullable Release saved;
  private CompletableFuture<?> saving = Futures.done();

  /** Blocks on the disk. */
  Heirs(Env env, String cluster) {
    this.env = env;
    this.cluster = cluster;
    startedAtNanos = env.clock().nanos();
    try {
      saved = FORMAT.read(env.disk(), PATH).orElse(null);
      latest = saved;
    } catch (StoredFormat.DamagedException _) {
      // The next greeting says it again.
    }
  }

  /** Has a node greet the keepers that its cluster inherits, until each is a member. */
  public static void greetKeepers(Env env, String cluster, NodeInfo self, Supplier<Image> images) {
    Set<NodeId> members = ConcurrentHashMap.newKeySet();
    Runnable round =
        () -> {
          Image image = images.get();
          InheritedKeepers inherited = InheritedKeepers.find(image);
          if (inherited == null) {
            return;
          }
          var greeting = new Greeting(cluster, self.roles(), Releases.inUse(image));
          for (NodeId keeper : inherited.remainingIn(image)) {
            if (!members.contains(keeper)) {
              env.rpc()
                  .call(keeper, GREET, greeting, PERIOD)
                  .thenApply(member -> member && members.add(keeper));
            }
          }
        };
    env.threads().controlLoop().every(PERIOD, round);
  }

  /** Answers, on a keeper. */
  public void answer() {
    env.rpc().serve(GREET, (_, greeting) -> CompletableFuture.completedFuture(hear(greeting)));
  }

  /**
   * Says how to learn which cluster owns the ledger, since one that is fenced may go on calling.
   */
  public void findOwnerWith(Supplier<@Nullable String> ledger) {
    owner = ledger;
  }

  /** If another cluster owns the ledger, when one of its nodes with that role last called. */
  public OptionalLong ownerHeardAtNanos(Role role) {
    String now = owner.get();
    return now == null || now.equals(cluster)
        ? OptionalLong.empty()
        : OptionalLong.of(heardAtNanos.getOrDefault(new Caller(now, role), startedAtNanos));
  }

  public boolean exist() {
    return latest != null;
  }

  /** That release, or a later one to which an heir has switched. */
  public Release atLeast(Release own) {
    Release theirs = latest;
    return theirs == null || own.covers(theirs) ? own : theirs;
  }

  private synchronized boolean hear(Greeting greeting) {
    if (greeting.cluster.equals(cluster)) {
      return true;
    }
    greeting.roles.forEach(
        role -> heardAtNanos.put(new Caller(greeting.cluster, role), env.clock().nanos()));
    Release release = atLeast(greeting.inUse);
    latest = release;
    if (!release.equals(saved) && saving.isDone()) {
      saving = env.threads().disk().run(() -> save(release));
    }
    return false;
  }

  private void save(Release release) {
    try {
      FORMAT.write(env.disk(), PATH, release);
      saved = release;
    } catch (DiskFullException _) {
      // The next greeting tries again.
    }
  }
}
