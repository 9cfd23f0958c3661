package io.shredlog.cluster.health;

import io.shredlog.cluster.Metadata.Duty;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.NodeInfo;
import io.shredlog.cluster.Role;
import io.shredlog.env.Loop;
import io.shredlog.env.NodeId;
import io.shredlog.env.Timer;
import java.time.Duration;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Work for the whole cluster that needs a log node's services. The controller's leader does it if
 * it is a log node. While any controller is not, the first few live log nodes do it too, so it must
 * be safe on several at once.
 */
public final class LogDuty {
  private static final Duration PERIOD = Duration.ofMillis(500);

  /** One may hear the controller and not the keepers. */
  private static final int STAND_INS = 3;

  /** A node is needed only if nearly all before it are silent, so each so many ask less often. */
  private static final int NODES_PER_PERIOD = 6;

  private static final int MOST_PERIODS = 20;

  private final NodeContext node;
  private final Loop loop;
  private final Duty duty;
  private final SilentNodes silent;
  private long looks;
  private boolean leads;
  private boolean standsIn;
  private @Nullable Timer running;

  private LogDuty(NodeContext node, Loop loop, Duty duty) {
    this.node = node;
    this.loop = loop;
    this.duty = duty;
    silent = new SilentNodes(node.env().clock(), node.leaders());
  }

  /** Call it on every log node. The duty is started and cancelled on the loop. */
  public static void start(NodeContext node, Loop loop, Duty duty) {
    var shift = new LogDuty(node, loop, duty);
    node.metadata()
        .whileLeading(
            loop,
            () -> {
              shift.set(true, shift.standsIn);
              return () -> shift.set(false, shift.standsIn);
            });
    loop.every(PERIOD, shift::look);
  }

  private void look() {
    if (NodeInfo.withRole(node.metadata().image(), Role.CONTROLLER).stream()
        .allMatch(controller -> controller.has(Role.LOG))) {
      set(leads, false);
    } else if (standsIn || isDue()) {
      silent.get().thenAcceptAsync(away -> set(leads, isAmongTheFirst(away)), loop);
    }
  }

  private boolean isDue() {
    NodeId self = node.self().id();
    long before =
        logNodes()
            .filter(other -> other.compareTo(self) < 0)
            .limit((long) NODES_PER_PERIOD * MOST_PERIODS)
            .count();
    return (self.value() + looks++) % Math.max(1, before / NODES_PER_PERIOD) == 0;
  }

  private boolean isAmongTheFirst(Set<NodeId> away) {
    return logNodes()
        .filter(id -> !away.contains(id))
        .sorted()
        .limit(STAND_INS)
        .anyMatch(node.self().id()::equals);
  }

  /** In the order of their ids as text, in which node 100, a store, would come third. */
  private Stream<NodeId> logNodes() {
    return NodeInfo.withRole(node.metadata().image(), Role.LOG).stream().map(NodeInfo::id);
  }

  private void set(boolean nowLeads, boolean nowStandsIn) {
    leads = nowLeads;
    standsIn = nowStandsIn;
    if (running == null && (leads || standsIn)) {
      running = duty.start();
    } else if (running != null && !leads && !standsIn) {
      running.cancel();
      running = null;
    }
  }
}
