package io.shredlog.scenarios.system;

import io.shredlog.cluster.Role;
import io.shredlog.envsim.SimDisk;
import io.shredlog.envsim.SimMachine;
import io.shredlog.envsim.SimWorld;
import io.shredlog.keeper.custody.CustodyCalls;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.stream.Stream;

/** Gives every node of a role an empty disk in turn, each as soon as the cluster is healthy. */
final class Refits {
  private static final String LOG_NODES = "every log node's disk was replaced in turn";
  private static final String WITH_RANGES = LOG_NODES + ", after a backfill";
  private static final String KEEPERS = "every keeper's disk was replaced in turn";

  private static final Duration LONGEST_WITHHELD = Duration.ofSeconds(8);

  private final Participants cast;
  private final Site site;
  private final SimWorld world;

  Refits(Participants cast) {
    this.cast = cast;
    this.site = cast.site();
    this.world = site.world();
  }

  static Stream<String> required() {
    return Stream.of(LOG_NODES, WITH_RANGES, KEEPERS);
  }

  /** The new stream's files travel outside the log, and here late. */
  void refitLogNodes() {
    boolean ranges = cast.operator().isCutOver();
    replaceInTurn(Role.LOG, "migration.read-file");
    cast.clients().reader(Reader.Kind.TAIL).rewind();
    cast.recover();
    site.coverage().reached(ranges ? WITH_RANGES : LOG_NODES);
  }

  /** So do the keyring's pages. Afterwards the master key is needed from the disks. */
  void refitKeepers() {
    replaceInTurn(Role.KEEPER, CustodyCalls.PAGES.name());
    cast.cutAllPower();
    cast.nemesis().heal();
    cast.clients().demandAppendsFrom(cast.truth().events());
    new Runbook(site).writeOffLostShares();
    cast.recover();
    site.coverage().reached(KEEPERS);
  }

  /** For a while after each start, the calls of that method are lost. */
  private void replaceInTurn(Role role, String withheld) {
    var machines = new ArrayList<>(site.machines(role));
    Collections.shuffle(machines, world.random());
    for (SimMachine machine : machines) {
      new Runbook(site).awaitHealthy();
      machine.replaceDisk(new SimDisk());
      long until = world.nanos() + world.random().nextLong(LONGEST_WITHHELD.toNanos());
      world
          .network()
          .intercept(
              (_, _, method, _) ->
                  method.equals(withheld) && world.nanos() < until ? null : Duration.ZERO);
      cast.operator().prepare(machine);
      site.boot(machine);
      site.demand("a node starts on an empty disk", site::allStarted, site::describeReplicas);
    }
    new Runbook(site).awaitHealthy();
  }
}
