package io.shredlog.scenarios.system;

import io.shredlog.backup.client.Repository;
import io.shredlog.backup.client.TakeoverJob;
import io.shredlog.cluster.Role;
import io.shredlog.cluster.StreamInfo.Contents;
import io.shredlog.cluster.Streams;
import io.shredlog.env.Refusal;
import io.shredlog.envsim.SimMachine;
import io.shredlog.envsim.SimWorld;
import io.shredlog.erasureapi.ErasureRoutes;
import io.shredlog.keeper.ErasureState;
import io.shredlog.keeper.KeeperService;
import io.shredlog.node.Node;
import io.shredlog.partitions.Appender;
import io.shredlog.partitions.Outcome;
import io.shredlog.partitions.PartitionId;
import io.shredlog.records.BatchWriter;
import io.shredlog.records.Compression;
import io.shredlog.records.Event;
import io.shredlog.records.EventBatch;
import io.shredlog.scenarios.Fault;
import io.shredlog.scenarios.Nemesis;
import io.shredlog.sealing.ids.KeyId;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;

/**
 * A drill takes the keepers over, in a storm. The old cluster's log nodes are lost, or run on and
 * must be fenced. Then someone is erased whose key was made after the backup.
 */
final class Takeover implements Nemesis.Target {
  private static final PartitionId PLAIN = new PartitionId("no-policy", 0);
  private static final String PLAIN_ID = "f".repeat(32);

  private final Site old;
  private final Site heir;
  private final Truth truth;
  private final Repository repository;
  private final String backup;
  private final SimWorld world;
  private boolean fenced;

  /** Whether the old cluster runs on where it can't hear of the takeover. */
  private boolean cutOff;

  Takeover(Site old, Site heir, Truth truth, Repository repository, String backup) {
    this.backup = backup;
    this.old = old;
    this.heir = heir;
    this.truth = truth;
    this.repository = repository;
    this.world = old.world();
  }

  @Override
  public void boot(SimMachine machine) {
    (heir.isMember(machine.id()) ? heir : old).boot(machine);
  }

  @Override
  public List<SimMachine> important() {
    return old.leadersOf(KeeperService.LEDGER).stream().map(world::machine).toList();
  }

  @Override
  public boolean mayDamage(String path) {
    return false;
  }

  void play() {
    List<KeyRows.Key> living = new KeyRows(old).living();
    Map<KeyId, Integer> people =
        Orders.keyIds(Site.keys(old.logNodes().getFirst()).hasher(), truth.events());
    if (world.random().nextBoolean()) {
      old.members(Role.LOG).forEach(node -> old.remove(node.id()));
    } else if (world.random().nextBoolean()) {
      cutOff = true;
      var stream = new Streams.NewStream(PLAIN.stream(), 1, Contents.NO_PERSONAL_DATA, null, 0, 0);
      new Terminal(old)
          .persist(
              () ->
                  old.ask(
                      old.pickFor(PLAIN),
                      node -> node.context().streams().create(stream, PLAIN_ID)));
    }
    takeOverInStorm();
    if (cutOff) {
      requireNoAcknowledgement();
    }
    old.logNodes()
        .forEach(
            node ->
                old.violations()
                    .require(
                        !Site.keys(node).leased(),
                        () -> "P3: the old cluster has a lease after a takeover"));
    Set<KeyRows.Key> loaded = Set.copyOf(new KeyRows(heir).living());
    var lost = new ArrayList<>(living);
    lost.removeAll(loaded);
    List<KeyRows.Key> kept = living.stream().filter(loaded::contains).toList();
    heir.violations()
        .require(
            KeyRows.reachedOf(kept, heir).containsAll(kept),
            () -> "P2: a takeover destroyed a key that it had loaded");
    lost.removeIf(key -> !people.containsKey(key.id()));
    if (!lost.isEmpty()) {
      KeyRows.Key key = lost.get(world.random().nextInt(lost.size()));
      erase(Objects.requireNonNull(people.get(key.id())));
      heir.reached(Trap.LOST_HISTORY);
      heir.violations()
          .require(
              KeyRows.reachedOf(List.of(key), heir).isEmpty(),
              () -> "P3: an erasure missed a key in the lost history: " + key);
    }
  }

  /** The heir would lack whatever the old cluster acknowledged now. */
  private void requireNoAcknowledgement() {
    ByteBuffer batch =
        new BatchWriter(Compression.NONE)
            .addAll(EventBatch.of(List.of(Event.of(0, null, "late"))))
            .buffer();
    for (Node node : old.logNodes()) {
      var request = List.of(new Appender.Batch(PLAIN, batch.duplicate()));
      Outcome outcome =
          world.await(
              old.ask(node, _ -> Site.partitions(node).appender().append(request))
                  .handle(
                      (results, _) ->
                          results == null ? Outcome.TIMED_OUT : results.getFirst().outcome()));
      old.violations()
          .require(
              outcome != Outcome.OK,
              () -> "P5: the old cluster acknowledged an append after a takeover");
      old.coverage().reached("backup: an append after a takeover got " + outcome);
    }
  }

  private void takeOverInStorm() {
    var faults = EnumSet.allOf(Fault.class);
    faults.removeIf(Fault::losesData);
    var nemesis = new Nemesis(world, this, faults, heir.coverage());
    Duration length = Duration.ofSeconds(world.random().nextInt(1, 10));
    if (cutOff) {
      // A storm's healing would let the old cluster hear the keepers' refusal.
      old.members(Role.LOG).forEach(node -> old.cutOff(node.id(), Role.KEEPER));
      takeOver(new Terminal(heir));
      return;
    }
    nemesis.storm(
        length,
        () -> {
          try {
            takeOver(new Terminal(heir, length));
          } catch (Refusal refusal) {
            heir.violations()
                .require(refusal.retriable(), () -> "a takeover failed with " + refusal);
            heir.coverage().reached("backup: takeover interrupted");
          }
        });
    nemesis.heal();
    heir.demand("the heir's nodes start", heir::allStarted, heir::describeReplicas);
    takeOver(new Terminal(heir));
  }

  private void takeOver(Terminal terminal) {
    var job = new TakeoverJob(terminal, terminal);
    if (!fenced) {
      job.fence(repository, repository.manifest(backup), null);
      fenced = true;
    }
    job.complete();
  }

  private void erase(int person) {
    truth.erasures().put(person, ErasureState.NONE);
    var erase = new ErasureRoutes.Erase(List.of(String.valueOf(person)), null, null);
    long position = new Terminal(heir).call(ErasureRoutes.ERASE, erase).position();
    var wait = new ErasureRoutes.Wait(position, ErasureState.KEY_DESTROYED, 0L);
    Supplier<ErasureRoutes.Reached> now = () -> new Terminal(heir).call(ErasureRoutes.WAIT, wait);
    heir.demand(
        "the heir destroys a key",
        () -> now.get().state().reached(wait.until()),
        () -> now.get().toString());
    truth.erasures().put(person, wait.until());
  }
}
