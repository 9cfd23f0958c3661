package io.shredlog.cluster.health;

import io.shredlog.cluster.Metadata;
import io.shredlog.cluster.NodeInfo;
import io.shredlog.cluster.Role;
import io.shredlog.cluster.keepers.Heirs;
import io.shredlog.env.Env;
import io.shredlog.env.Loop;
import io.shredlog.env.Method;
import io.shredlog.env.NodeId;
import io.shredlog.env.Nothing;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The trouble of a node that can reach none of the nodes with some role. */
public final class RoleReach implements FitnessWatch.Trouble {
  /** Any running node answers it, however busy its workers are. */
  public static final Method<Nothing, Nothing> PING =
      Method.of("health.ping", Method.Lane.CONTROL, Nothing.class, Nothing.class);

  private static final Duration PERIOD = Duration.ofMillis(700);
  private static final long SILENCE_NANOS = Duration.ofMillis(2500).toNanos();
  private static final int MOST_ASKED = 6;

  private final Env env;
  private final Loop loop;
  private final Metadata metadata;
  private final Heirs heirs;
  private final Role role;
  private @Nullable NodeId answering;
  private long heardNanos;

  private RoleReach(Env env, Metadata metadata, Heirs heirs, Role role) {
    this.env = env;
    this.loop = env.threads().controlLoop();
    this.metadata = metadata;
    this.heirs = heirs;
    this.role = role;
    heardNanos = env.clock().nanos();
    loop.every(PERIOD, this::ask);
  }

  /** Answers other nodes, and watches the roles that this one's leaders can't do without. */
  public static void start(
      Env env, NodeInfo self, Metadata metadata, Heirs heirs, FitnessWatch fitness) {
    env.rpc().serve(PING, (_, _) -> CompletableFuture.completedFuture(Nothing.NOTHING));
    for (Role role : Role.values()) {
      if (!self.has(role) && needs(self, role)) {
        fitness.watchFor(new RoleReach(env, metadata, heirs, role));
      }
    }
  }

  private static boolean needs(NodeInfo self, Role role) {
    return switch (role) {
      case LOG, KEY_SHARD -> true;
      // Partitions and key shards go on without it.
      case CONTROLLER -> self.has(Role.KEEPER);
      // A node with a lease already knows whether the keepers answer.
      case KEEPER -> !self.has(Role.LOG) && !self.has(Role.KEY_SHARD);
    };
  }

  @Override
  public Optional<String> reason() {
    if (env.clock().nanos() - heirs.ownerHeardAtNanos(role).orElse(heardNanos) < SILENCE_NANOS) {
      return Optional.empty();
    }
    return Optional.of(
        "It reaches no %s node. Check its network to them."
            .formatted(role.name().toLowerCase(Locale.ROOT).replace('_', '-')));
  }

  /** Asks the node that answered last time, or else several. */
  private void ask() {
    NodeId last = answering;
    answering = null;
    if (last != null) {
      ping(last);
      return;
    }
    List<NodeInfo> nodes = NodeInfo.withRole(metadata.image(), role);

    if (nodes.isEmpty()) {
      heardNanos = env.clock().nanos();
      return;
    }
    int first = env.entropy().nextInt(nodes.size());
    for (int i = 0; i < Math.min(MOST_ASKED, nodes.size()); i++) {
      ping(nodes.get((first + i) % nodes.size()).id());
    }
  }

  private void ping(NodeId node) {
    loop.when(
        env.rpc().call(node, PING, Nothing.NOTHING, PERIOD.multipliedBy(3)),
        _ -> {
          heardNanos = env.clock().nanos();
          answering = node;
        },
        _ -> {});
  }
}
