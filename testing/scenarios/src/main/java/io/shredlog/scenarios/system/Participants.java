package io.shredlog.scenarios.system;

import io.shredlog.cluster.Alarm;
import io.shredlog.cluster.NodeInfo;
import io.shredlog.envsim.SimMachine;
import io.shredlog.keeper.ErasureState;
import io.shredlog.node.Node;
import io.shredlog.scenarios.Coverage;
import io.shredlog.scenarios.Fault;
import io.shredlog.scenarios.Nemesis;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;

/** Everyone who takes part in a run. */
record Participants(
    Site site,
    Truth truth,
    Nemesis nemesis,
    Inspector inspector,
    Operator operator,
    Eraser eraser,
    Clients clients) {
  private static final Duration COMPLETION = Duration.ofSeconds(180);

  /** None of them has started yet. */
  static Participants gather(Site site, Truth truth, Nemesis.Target target) {
    Coverage coverage = site.coverage();
    var nemesis = new Nemesis(site.world(), target, EnumSet.allOf(Fault.class), coverage);
    var inspector = new Inspector(site, truth, nemesis::isRolledBack);
    return new Participants(
        site,
        truth,
        nemesis,
        inspector,
        new Operator(site, truth, inspector, coverage),
        new Eraser(site, truth, inspector, coverage),
        new Clients(site, truth));
  }

  RootWatch watchRoots() {
    return new RootWatch(site, machine -> nemesis.victim().equals(Optional.of(machine)));
  }

  /** The migration must end, and after some other work everyone who was asked for be erased. */
  void finishJob(Runnable onceMigrated) {
    operator.hurry();
    eraser.stop();
    site.demand("the migration ends", COMPLETION, operator::isDone, operator::toString);
    onceMigrated.run();
    site.demand(
        "everyone is erased",
        COMPLETION,
        () -> eraser.shortOf(ErasureState.ERASED).isEmpty(),
        eraser::toString);
  }

  /** Ends every fault. The cluster must then be whole again, and do all of its work. */
  void recover() {
    site.shun(null);
    nemesis.heal();
    int events = truth.events();
    List<Integer> asked = List.copyOf(truth.erasures().keySet());
    site.demand("every replica is sound", site::isWhole, site::describeReplicas);
    clients.demandAppendsFrom(events);
    if (site.keepersHaveScantMemory() && site.hasAlarm("ledger-large")) {
      site.coverage().reached("the keepers were given more memory");
      site.raiseKeepersMemory();
      site.demand("every replica is sound", site::isWhole, site::describeReplicas);
    }
    clients.demandReadersCatchUp(operator::toString);
    site.demand(
        "keys are destroyed",
        () ->
            asked.stream()
                .allMatch(person -> truth.erasure(person).reached(ErasureState.KEY_DESTROYED)),
        eraser::toString);
    inspector.checkDisks(false);
  }

  /** With a fault still on, appends, erasures and reads must all go on. */
  void demandProgressWhile(String fault) {
    int events = truth.events();
    eraser.erase(site.world().random().nextInt(Orders.peopleBy(events)));
    site.demand(
        "appends succeed while " + fault,
        () -> clients.haveAppended(events),
        site::describeReplicas);
    List<Integer> asked = List.copyOf(truth.erasures().keySet());
    site.demand(
        "keys are destroyed while " + fault,
        () ->
            asked.stream().allMatch(one -> truth.erasure(one).reached(ErasureState.KEY_DESTROYED)),
        eraser::toString);
    clients.demandReadersCatchUp(() -> fault);
  }

  /** Another node's list of alarms must name this node, and no other. */
  void demandAlarmAbout(NodeInfo victim) {
    var seen = new ArrayList<Alarm>();
    List<Node> others =
        site.logNodes().stream().filter(n -> !n.context().self().id().equals(victim.id())).toList();
    Node other = others.get(site.world().random().nextInt(others.size()));
    site.demand(
        "the alarms name " + victim.name() + ", and no other node",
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

  /** Cuts the power of every machine. */
  void cutAllPower() {
    site.world().machines().forEach(SimMachine::cutPower);
  }
}
