package io.shredlog.simulation.system;

import io.shredlog.cluster.Alarm;
import io.shredlog.cluster.GroupKind;
import io.shredlog.cluster.NodeInfo;
import io.shredlog.cluster.Role;
import io.shredlog.consensus.GroupId;
import io.shredlog.keeper.ErasureState;
import io.shredlog.node.Node;
import io.shredlog.runtime.NodeId;
import io.shredlog.simulator.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/**
 * Cuts one node off from just one role. The rest of the cluster must work on while the cut lasts.
 */
final class RoleCuts {
  /** By then the node's lease has lapsed, and its alarm has been reported. */
  private static final Duration SETTLING = Duration.ofSeconds(10);

  /** A storm leaves timers behind that heal the whole network, and would end the cut. */
  private static final Duration LAST_MENDING = Duration.ofSeconds(4);

  private final Cast cast;
  private final Site site;
  private final SimWorld world;

  RoleCuts(Cast cast) {
    this.cast = cast;
    this.site = cast.site();
    this.world = site.world();
  }

  static Stream<String> required() {
    return Arrays.stream(Role.values()).map(RoleCuts::label);
  }

  void cutOffLeader() {
    world.runFor(LAST_MENDING);
    Role from = world.random().nextBoolean() ? Role.KEEPER : pick(List.of(Role.values()));
    GroupId group =
        pick(List.of(GroupKind.KEY_SHARD, GroupKind.CONTROLLER, GroupKind.LEDGER)).group(0);
    List<NodeId> leaders = site.leadersOf(group);
    if (leaders.isEmpty()) {
      return;
    }
    NodeInfo victim = site.node(leaders.getFirst()).orElseThrow().context().self();
    site.shun(victim.id());
    site.cutOff(victim.id(), from);
    world.runFor(SETTLING);
    demandProgress(victim.name() + " is cut off from the role " + from);
    if (from == Role.KEEPER && !victim.has(Role.KEEPER)) {
      demandAlarmAbout(victim);
    }
    site.coverage().reached(label(from));
    cast.recover();
  }

  private void demandProgress(String cut) {
    Truth truth = cast.truth();
    int events = truth.events();
    int person = world.random().nextInt(Orders.peopleBy(events));
    cast.eraser().erase(person);
    site.demand(
        "appends succeed while " + cut,
        () -> cast.clients().haveAppended(events),
        site::describeReplicas);
    List<Integer> asked = List.copyOf(truth.erasures().keySet());
    site.demand(
        "keys are destroyed while " + cut,
        () ->
            asked.stream().allMatch(one -> truth.erasure(one).reached(ErasureState.KEY_DESTROYED)),
        cast.eraser()::toString);
    cast.clients().demandReadersCatchUp(() -> cut);
  }

  private void demandAlarmAbout(NodeInfo victim) {
    var seen = new ArrayList<Alarm>();
    Node other =
        pick(
            site.logNodes().stream()
                .filter(n -> !n.context().self().id().equals(victim.id()))
                .toList());
    site.demand(
        "the alarms name the node that is cut off, and no other",
        () -> {
          site.ask(other, node -> node.context().alarms().list())
              .thenAccept(
                  now -> {
                    seen.clear();
                    seen.addAll(now);
                  });
          return seen.stream()
              .filter(
                  alarm -> List.of("node-unfit", "node-down", "keeper-down").contains(alarm.kind()))
              .map(Alarm::subject)
              .toList()
              .equals(List.of(victim.name()));
        },
        seen::toString);
  }

  private <T> T pick(List<T> choices) {
    return choices.get(world.random().nextInt(choices.size()));
  }

  private static String label(Role role) {
    return "work went on with a leader cut off from one role: "
        + role.name().toLowerCase(Locale.ROOT);
  }
}
