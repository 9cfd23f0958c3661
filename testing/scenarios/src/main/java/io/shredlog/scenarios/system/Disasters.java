package io.shredlog.scenarios.system;

import io.shredlog.cluster.Role;
import io.shredlog.cluster.recovery.PartitionRecovery;
import io.shredlog.env.Nothing;
import io.shredlog.envsim.SimDisk;
import io.shredlog.envsim.SimMachine;
import io.shredlog.envsim.SimWorld;
import io.shredlog.erasureapi.KeeperHandler;
import io.shredlog.keeper.ledger.LedgerQueries;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Supplier;

/** Losses that stop a group, after which an operator's command must bring everything back. */
final class Disasters {
  static final String ONE_LONG_DEAD = "all power lost, and recovered unaided: one node long dead";

  private final Participants cast;
  private final Site site;
  private final SimWorld world;

  Disasters(Participants cast) {
    this.cast = cast;
    this.site = cast.site();
    this.world = site.world();
  }

  /** Half of the keepers are destroyed between two changes of root. */
  void loseHalfOfTheKeepers() {
    cast.eraser().rest(true);
    cast.recover();
    Supplier<LedgerQueries.Status> status =
        () -> new Terminal(site).call(KeeperHandler.STATUS, Nothing.NOTHING);
    site.demand(
        "every keeper has the root",
        () ->
            status.get().settled()
                && status.get().keepers().stream().allMatch(LedgerQueries.KeeperRow::holdsRoot),
        () -> status.get().toString());
    List<SimMachine> keepers = shuffled(Role.KEEPER);
    keepers.subList(0, keepers.size() / 2).forEach(keeper -> keeper.replaceDisk(new SimDisk()));
    cast.eraser().rest(false);
    new Terminal(site).insist(KeeperHandler.RECOVER, Nothing.NOTHING);
    cast.clients().demandAppendsFrom(cast.truth().events());
    cast.nemesis().heal();
    new Terminal(site).insist(KeeperHandler.WRITE_OFF, new KeeperHandler.WriteOff("destroyed"));
    cast.recover();
    site.coverage().reached("half of the keepers were lost, and the ledger recovered");
  }

  /** All power is lost long after a node has died. The rest must go on with no operator. */
  void losePowerWithOneLongDead() {
    SimMachine dead = shuffled(world.random().nextBoolean() ? Role.LOG : Role.KEEPER).getFirst();
    dead.kill();
    world.runFor(Duration.ofSeconds(8));
    cast.cutAllPower();
    site.members().stream()
        .filter(node -> !node.id().equals(dead.id()))
        .forEach(node -> site.boot(world.machine(node.id())));
    cast.clients().demandAppendsFrom(cast.truth().events());
    site.coverage().reached(ONE_LONG_DEAD);
    cast.recover();
  }

  /** Two dedicated controllers are destroyed, and the third lacks their last changes. */
  void loseControllers() {
    if (site.members(Role.CONTROLLER).getFirst().has(Role.LOG)) {
      return;
    }
    List<SimMachine> controllers = shuffled(Role.CONTROLLER);
    world.network().isolate(controllers.removeFirst().id());
    world.runFor(Duration.ofMillis(world.random().nextInt(6000)));
    controllers.forEach(controller -> controller.replaceDisk(new SimDisk()));
    world.network().heal();
    Runnable start = () -> controllers.stream().filter(one -> !one.running()).forEach(site::boot);
    if (world.random().nextBoolean()) {
      start.run();
    }
    new Terminal(site).insist(PartitionRecovery.RECOVER_CONTROLLER, Nothing.NOTHING);
    site.demand(
        "the controllers rejoin",
        () -> {
          start.run();
          return site.isWhole();
        },
        site::describeReplicas);
    cast.recover();
    site.coverage().reached("two controllers were lost, and the metadata recovered");
  }

  private List<SimMachine> shuffled(Role role) {
    var machines = new ArrayList<>(site.machines(role));
    Collections.shuffle(machines, world.random());
    return machines;
  }
}
