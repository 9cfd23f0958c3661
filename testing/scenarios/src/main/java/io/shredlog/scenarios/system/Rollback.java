package io.shredlog.scenarios.system;

import io.shredlog.backup.api.KeyRecoveryRoutes;
import io.shredlog.backup.client.KeyRecoveryJob;
import io.shredlog.cluster.Role;
import io.shredlog.cluster.recovery.PartitionRecovery;
import io.shredlog.env.Nothing;
import io.shredlog.envsim.SimDisk;
import io.shredlog.envsim.SimMachine;
import io.shredlog.envsim.SimWorld;
import io.shredlog.erasureapi.ErasureRoutes;
import io.shredlog.keeper.ErasureState;
import io.shredlog.keyshards.Keys;
import io.shredlog.sealing.KeyBatch;
import io.shredlog.sealing.ids.PersonId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Every node but the keepers is restored from one moment's images, after more keys were made. The
 * shards must do nothing that needs those keys until the operator has given them up, and the
 * partitions must stop. The producers have stopped, so no event is lost with them.
 */
final class Rollback {
  private static final int NEWCOMERS = 12;

  /** Long enough for the keepers to tell the images from the disks. */
  private static final Duration WITNESSED = Duration.ofSeconds(3);

  private final Participants cast;
  private final Site site;
  private final SimWorld world;

  Rollback(Participants cast) {
    this.cast = cast;
    this.site = cast.site();
    this.world = site.world();
  }

  void play() {
    site.demand("every replica is sound", site::isWhole, site::describeReplicas);
    List<KeyRows.Key> kept = new KeyRows(site).living();
    List<SimMachine> machines =
        site.members().stream()
            .filter(node -> !node.has(Role.KEEPER))
            .map(node -> world.machine(node.id()))
            .toList();
    List<SimDisk> images = machines.stream().map(machine -> machine.disk().copy()).toList();
    makeKeys();
    var lost = new ArrayList<>(new KeyRows(site).living());
    lost.removeAll(kept);
    if (world.random().nextBoolean()) {
      demandDestroyed(erase("lost-0"));
    }
    world.runFor(WITNESSED);

    for (int i = 0; i < machines.size(); i++) {
      machines.get(i).replaceDisk(images.get(i));
    }
    cast.nemesis().heal();
    recoverPartitions();
    long position = erase("lost-1");
    site.violations()
        .require(
            !site.within(Duration.ofSeconds(12), () -> isDestroyed(position)),
            () -> "P3: an erasure finished though its key lives on in lost history");

    recover();

    demandDestroyed(position);
    site.violations()
        .require(
            KeyRows.reachedOf(lost, site).isEmpty(),
            () -> "P3: a recovery left a key in the lost history");
    site.violations()
        .require(
            KeyRows.reachedOf(kept, site).containsAll(kept),
            () -> "P2: a recovery destroyed a key that it had");
    makeKeys();
    new KeyRows(site).checkMasterKey(site);
    cast.clients().reader(Reader.Kind.TAIL).rewind();
    cast.clients().demandReadersCatchUp(site::describeReplicas);
    site.coverage().reached("the nodes were restored together, and the key shards recovered");
  }

  /** No node can know that it lost no event, so none may lead a partition until it is told to. */
  private void recoverPartitions() {
    site.violations()
        .require(
            !site.within(Duration.ofSeconds(10), this::somePartitionIsLed),
            () -> "P1: a partition went on after all of its replicas were rolled back");
    site.demand(
        "every partition is recovered",
        () -> {
          new Terminal(site).call(PartitionRecovery.RECOVER_ALL, Nothing.NOTHING);
          return site.within(Duration.ofSeconds(10), site::isWhole);
        },
        site::describeReplicas);
  }

  private boolean somePartitionIsLed() {
    return site.replicas().stream()
        .anyMatch(
            replica -> replica.id().name().startsWith("stream-") && replica.status().leading());
  }

  private void recover() {
    KeyRecoveryJob job = begin();
    if (world.random().nextBoolean()) {
      cast.cutAllPower();
      restart();
      job = begin();
    }
    job.complete();
  }

  private KeyRecoveryJob begin() {
    var terminal = new Terminal(site);
    return new KeyRecoveryJob(
        terminal, terminal, terminal.call(KeyRecoveryRoutes.SURVEY, Nothing.NOTHING));
  }

  private void restart() {
    cast.nemesis().heal();
    site.demand("every replica is sound", site::isWhole, site::describeReplicas);
  }

  private void makeKeys() {
    new Terminal(site)
        .persist(
            () ->
                site.ask(
                    site.logNodes().getFirst(),
                    node -> {
                      Keys keys = Site.keys(node);
                      var people = new KeyBatch();
                      for (int n = 0; n < NEWCOMERS; n++) {
                        people.add(keys.hasher().hash(new PersonId("lost-" + n)));
                      }
                      return keys.resolve(people, Keys.Need.CREATE, Keys.Urgency.LIVE);
                    }));
  }

  private long erase(String person) {
    return new Terminal(site)
        .call(ErasureRoutes.ERASE, ErasureRoutes.Erase.exactly(List.of(person), null, null))
        .position();
  }

  private void demandDestroyed(long position) {
    site.demand("a key is destroyed", () -> isDestroyed(position), site::describeReplicas);
  }

  private boolean isDestroyed(long position) {
    var wait = new ErasureRoutes.Wait(position, ErasureState.KEY_DESTROYED, 0L);
    return new Terminal(site).call(ErasureRoutes.WAIT, wait).state().reached(wait.until());
  }
}
