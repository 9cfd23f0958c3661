package io.shredlog.scenarios.system;

import io.shredlog.cluster.GroupKind;
import io.shredlog.cluster.NodeInfo;
import io.shredlog.cluster.Role;
import io.shredlog.cluster.recovery.Vouching;
import io.shredlog.env.NodeId;
import io.shredlog.env.Refusal;
import io.shredlog.envsim.SimMachine;
import io.shredlog.envsim.SimWorld;
import io.shredlog.erasureapi.ErasureRoutes;
import io.shredlog.keeper.ErasureState;
import io.shredlog.keeper.KeeperService;
import io.shredlog.keeper.custody.CustodyCalls;
import io.shredlog.keeper.ledger.LedgerCalls;
import io.shredlog.node.Node;
import io.shredlog.partitions.PartitionId;
import io.shredlog.raft.GroupId;
import io.shredlog.sealing.ids.KeyId;
import io.shredlog.sealing.ids.PersonHasher;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Troubles of the keepers, leases and key shards that random storms seldom or never make. */
final class RegistryStagings {
  private static final Duration LEASE_AND_MARGIN = Duration.ofSeconds(6);
  private static final int FIRST_STRANGER = 1_000_000;

  private final Participants cast;
  private final Site site;
  private final SimWorld world;
  private final Eraser eraser;
  private final KeyWatch keys;
  private int strangers;

  RegistryStagings(Participants cast, KeyWatch keys) {
    this.cast = cast;
    this.site = cast.site();
    this.world = site.world();
    this.eraser = cast.eraser();
    this.keys = keys;
  }

  /** P5: with the registry gone for a lease, nothing is appended and no erasure advances. */
  void loseTheKeepers() {
    site.coverage().reached("every keeper stopped for longer than a lease");
    site.machines(Role.KEEPER).forEach(SimMachine::cutPower);
    world.runFor(LEASE_AND_MARGIN);
    List<Integer> unfinished = eraser.shortOf(ErasureState.KEY_DESTROYED);
    int events = cast.truth().events();
    Producer late = cast.clients().addProducer(0);
    world.runFor(LEASE_AND_MARGIN);
    site.violations()
        .require(
            late.lastAcknowledged() < events
                && cast.truth().placedEvents().stream().allMatch(event -> event < events),
            () -> "P5: an append was acknowledged with no registry");
    site.violations()
        .require(
            eraser.shortOf(ErasureState.KEY_DESTROYED).containsAll(unfinished),
            () -> "P5: an erasure advanced with no registry");
    cast.recover();
  }

  /** A node goes on serving under a lease that the ledger's next leader has never heard of. */
  void strandLeaseHolder() {
    strandLeaseHolder("died", leader -> world.machine(leader).kill());
  }

  /** The same, as the ledger's leader hands over, and passes its leases on. */
  void strandLeaseHolderInHandover() {
    strandLeaseHolder("handed over", leader -> site.handOver(leader, KeeperService.LEDGER));
  }

  private void strandLeaseHolder(String how, Consumer<NodeId> depose) {
    Node holder = site.pickFor(new PartitionId(Orders.STREAM, 0));
    if (holder == null) {
      return;
    }
    site.coverage().reached("a lease holder was cut off as the ledger's leader " + how);
    NodeId id = holder.context().self().id();
    site.shun(id);
    world.runFor(Duration.ofSeconds(1));
    site.cutOff(id, Role.KEEPER);
    site.leadersOf(KeeperService.LEDGER).forEach(depose);
    world.random().ints(3, 0, Orders.FIRST_PEOPLE).forEach(eraser::erase);
    world.runFor(LEASE_AND_MARGIN);
    cast.recover();
  }

  /** P2: all power is lost, and one zone's keepers don't come back. Appends and reads go on. */
  void loseZone() {
    List<NodeInfo> keepers = site.members(Role.KEEPER);
    String lost = keepers.get(world.random().nextInt(keepers.size())).zone();
    cast.cutAllPower();
    site.members().stream()
        .filter(node -> !node.zone().equals(lost))
        .forEach(node -> site.boot(world.machine(node.id())));
    // Nobody can tell a node that is lost in the cut from one that ran on beside an old disk.
    long back = site.members().stream().filter(node -> !node.zone().equals(lost)).count();
    site.demand("the other zones start", () -> site.nodes().size() == back, site::describeReplicas);
    new Terminal(site).call(Vouching.VOUCH, new Vouching.Vouch(null, true));
    cast.clients().demandAppendsFrom(cast.truth().events());
    cast.clients().demandReadersCatchUp(site::describeReplicas);
    site.coverage().reached("the master key was opened without one zone");
    cast.recover();
  }

  /** A shard's leader is cut off from its followers alone. Whoever gets a key then is erased. */
  void deposeShardLeader() {
    GroupId shard = GroupKind.KEY_SHARD.group(world.random().nextInt(site.settings().keyShards()));
    for (NodeId leader : site.leadersOf(shard)) {
      site.shun(leader);
      site.cutOff(leader, Role.KEY_SHARD);
    }
    world.runFor(Duration.ofSeconds(1));
    keys.onNewKey(id -> eraseAfter(Duration.ZERO, id));
    world.runFor(Duration.ofMillis(1500));
    keys.onNewKey(_ -> {});
    cast.recover();
  }

  /** Keys are slow to arrive, and newcomers are erased while theirs is on the way. */
  void overtakeKeys() {
    site.delayReplies("keys.", Duration.ofMillis(500));
    keys.onAsked(id -> eraseAfter(Duration.ofMillis(world.random().nextInt(50)), id));
    world.runFor(Duration.ofMillis(1500));
    keys.onAsked(_ -> {});
    cast.recover();
  }

  /** Roots change in quick succession, while shares and commits reach one keeper in any order. */
  void muddleKeeper() {
    List<NodeInfo> keepers = site.members(Role.KEEPER);
    NodeId keeper = keepers.get(world.random().nextInt(keepers.size())).id();
    world
        .network()
        .intercept(
            (_, to, method, reply) ->
                to.equals(keeper)
                        && !reply
                        && method.startsWith("keeper.")
                        && world.random().nextBoolean()
                    ? Duration.ofMillis(world.random().nextInt(500))
                    : Duration.ZERO);
    eraseInQuickSuccession();
    // Only a share that is later than the leader's patience is overtaken by the next commit.
    world
        .network()
        .intercept(
            (_, to, method, reply) ->
                to.equals(keeper) && !reply && method.equals(CustodyCalls.DEPOSIT.name())
                    ? Duration.ofSeconds(4)
                    : Duration.ZERO);
    eraseInQuickSuccession();
    world.runFor(Duration.ofSeconds(4));
    cast.recover();
  }

  private void eraseInQuickSuccession() {
    for (int i = 0; i < 8; i++) {
      eraser.eraseAtOnce(world.random().nextInt(Orders.peopleBy(cast.truth().events())));
      world.runFor(Duration.ofMillis(150));
    }
  }

  /** Strangers are erased without pause, and erasure entries travel slowly. No lease may lapse. */
  void stormOfErasures() {
    site.demand("every node has a lease", this::allLeased, site::describeReplicas);
    site.delayReplies(LedgerCalls.ERASURE_ENTRIES.name(), Duration.ofMillis(1200));
    // The larger storm is faster than the barrier's least pace.
    int perRequest = world.random().nextInt(10) == 0 ? 1200 : 10;
    var end = new AtomicLong();
    var refused = new ArrayList<String>();
    long allBehindSince = world.nanos();
    boolean reached = false;
    for (int tick = 0; tick < 35; tick++) {
      List<String> ids =
          IntStream.range(0, perRequest)
              .mapToObj(_ -> String.valueOf(FIRST_STRANGER + strangers++))
              .toList();
      site.admin(ErasureRoutes.ERASE, ErasureRoutes.Erase.exactly(ids, null, null))
          .thenAccept(accepted -> end.accumulateAndGet(accepted.position(), Math::max))
          .exceptionally(
              error -> {
                if (Refusal.of(error).getMessage().contains("no room")) {
                  refused.add(ids.getFirst());
                }
                return null;
              });
      world.runFor(Duration.ofMillis(200));
      if (site.logNodes().stream()
          .anyMatch(node -> Site.keys(node).ledgerPosition() >= end.get())) {
        allBehindSince = world.nanos();
      }
      reached |= world.nanos() - allBehindSince > LedgerCalls.LEASE.toNanos();
      site.violations().require(allLeased(), () -> "a storm of erasures lapsed a lease");
    }
    if (reached) {
      site.reached(Trap.ERASURE_STORM);
    }
    if (!refused.isEmpty()) {
      expectNoneErased(refused);
    }
    cast.recover();
  }

  /** The first person of each request that the keepers had no room for. */
  private void expectNoneErased(List<String> refused) {
    var shown = new Terminal(site).call(ErasureRoutes.SHOW, new ErasureRoutes.Ids(refused));
    site.violations()
        .require(
            site.keepersHaveScantMemory()
                && shown.people().stream().allMatch(one -> one.state() == ErasureState.NONE),
            () -> "erasures were refused though there was room, or were done though refused");
    site.coverage().reached("the keepers had no room for an erasure");
  }

  private boolean allLeased() {
    return site.logNodes().stream().allMatch(node -> Site.keys(node).leased());
  }

  private void eraseAfter(Duration delay, KeyId id) {
    PersonHasher hasher = Site.keys(site.logNodes().getFirst()).hasher();
    Integer person = Orders.keyIds(hasher, cast.truth().events()).get(id);
    if (person != null) {
      world.after(delay, () -> eraser.eraseAtOnce(person));
    }
  }
}
