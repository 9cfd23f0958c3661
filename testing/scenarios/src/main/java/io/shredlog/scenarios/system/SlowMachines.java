package io.shredlog.scenarios.system;

import io.shredlog.cluster.GroupKind;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.NodeInfo;
import io.shredlog.env.NodeId;
import io.shredlog.env.Words;
import io.shredlog.envsim.SimMachine;
import io.shredlog.envsim.SimWorld;
import io.shredlog.node.Node;
import io.shredlog.raft.Replica;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Makes one leader's machine slow. The others must take over, and lead until it is well. */
final class SlowMachines {
  /** A storm leaves timers behind that heal the whole network, and would end the fault. */
  private static final Duration LAST_MENDING = Duration.ofSeconds(4);

  /** A node that was slow in several storms rests for longer each time. */
  private static final Duration LONGEST_REST = Duration.ofMinutes(6);

  /** A key shard's leader is also a log node, in all but the largest layout. */
  private static final List<GroupKind> KINDS =
      List.of(GroupKind.KEY_SHARD, GroupKind.CONTROLLER, GroupKind.LEDGER);

  private enum Ailment {
    DELAY(5),
    LOSS(5),
    /** A disk is judged by its syncs, and a run's groups write seldom. */
    DISK(15),
    CPU(5);

    final int takeOverSeconds;

    Ailment(int takeOverSeconds) {
      this.takeOverSeconds = takeOverSeconds;
    }

    String label() {
      return "healthy nodes took over from a slow machine: " + Words.of(this);
    }
  }

  private final Participants cast;
  private final Site site;
  private final SimWorld world;

  SlowMachines(Participants cast) {
    this.cast = cast;
    this.site = cast.site();
    this.world = site.world();
  }

  static Stream<String> required() {
    return Arrays.stream(Ailment.values()).map(Ailment::label);
  }

  /** Without the run's distance, at which losses are found too late: see sites-2. */
  void slowLeader() {
    Duration distance = world.network().distance();
    world.network().stretch(Duration.ZERO);
    slowLeaderNearby();
    world.network().stretch(distance);
  }

  private void slowLeaderNearby() {
    world.runFor(LAST_MENDING);
    site.demand("every node is fit", LONGEST_REST, this::allAreFit, site::describeReplicas);
    GroupKind kind = KINDS.get(world.random().nextInt(KINDS.size()));
    List<NodeId> leaders = site.leadersOf(kind.group(0));
    if (leaders.isEmpty()) {
      return;
    }
    Node node = site.node(leaders.getFirst()).orElseThrow();
    NodeInfo victim = node.context().self();
    Ailment ailment = Ailment.values()[world.random().nextInt(Ailment.values().length)];
    SimMachine machine = site.machineOf(node);
    switch (ailment) {
      case DELAY -> world.network().slow(victim.id(), Duration.ofMillis(150), 0);
      case LOSS -> world.network().slow(victim.id(), Duration.ZERO, 0.05);
      case DISK -> machine.slowDisk(Duration.ofMillis(600));
      case CPU -> machine.stealCores(Duration.ofMillis(180));
    }
    String fault = victim.name() + " is slow: " + Words.of(ailment);
    site.demand(
        "healthy nodes take over from " + victim.name(),
        Duration.ofSeconds(ailment.takeOverSeconds),
        () -> toHandOver(node, ailment).findAny().isEmpty(),
        () -> fault + ", and leads " + toHandOver(node, ailment).map(Replica::id).toList());
    cast.demandProgressWhile(fault);
    cast.demandAlarmAbout(victim);
    site.coverage().reached(ailment.label());
    machine.stealCores(Duration.ZERO);
    cast.recover();
  }

  private boolean allAreFit() {
    return site.nodes().stream()
        .allMatch(node -> node.context().groups().isFit(node.context().self().id()));
  }

  /** All that it leads, but a lossy front keeps what only stores could take. */
  private static Stream<Replica<?>> toHandOver(Node node, Ailment ailment) {
    NodeContext context = node.context();
    Predicate<NodeId> isAnotherFront =
        id -> !id.equals(context.self().id()) && !NodeInfo.isStore(context.metadata().image(), id);
    return context.groups().replicas().stream()
        .filter(one -> one.status().leading())
        .filter(
            one ->
                ailment != Ailment.LOSS
                    || context.self().isStore()
                    || one.status().membership().voters().stream().anyMatch(isAnotherFront));
  }
}
