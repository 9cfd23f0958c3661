package io.shredlog.scenarios.system;

import io.shredlog.cluster.NodeInfo;
import io.shredlog.cluster.Role;
import io.shredlog.env.Codec;
import io.shredlog.env.Method;
import io.shredlog.env.NodeId;
import io.shredlog.env.Refusal;
import io.shredlog.envsim.SimDisk;
import io.shredlog.envsim.SimMachine;
import io.shredlog.envsim.SimWorld;
import io.shredlog.partitions.Partition;
import io.shredlog.partitions.PartitionId;
import io.shredlog.raft.GroupId;
import io.shredlog.raft.ReplicaStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Troubles of one partition's replicas that random storms seldom or never make. */
final class LogStagings {
  private static final PartitionId FIRST = new PartitionId(Orders.STREAM, 0);
  private static final Method<byte[], byte[]> REPAIR =
      new Method<>("log.repair", Method.Lane.BULK, Codec.BYTES, Codec.BYTES);
  private static final Duration WITNESSING = Duration.ofSeconds(3);
  private static final Duration TWO_ELECTIONS = Duration.ofSeconds(3);

  private final Participants cast;
  private final Site site;
  private final SimWorld world;
  private final Inspector inspector;

  LogStagings(Participants cast) {
    this.cast = cast;
    this.site = cast.site();
    this.world = site.world();
    this.inspector = cast.inspector();
    world
        .network()
        .tap(
            REPAIR,
            (asker, peer, _) -> {
              long clean = inspector.cleanThrough(world.machine(asker));
              if (inspector.showsErased(world.machine(peer), clean)) {
                site.reached(Trap.UNSCRUBBED_PEER);
              }
              return null;
            });
  }

  /** A and B acknowledge events. A returns on an old disk, and is left alone with stale C. */
  void returnOnOldDisk() {
    List<NodeId> voters = shuffledVoters();
    GroupId group = partitionOn(voters.getFirst()).orElseThrow().replica().id();
    SimMachine a = world.machine(voters.get(0));
    SimMachine b = world.machine(voters.get(1));
    NodeId c = voters.get(2);
    SimDisk image = a.disk().copy();
    world.runFor(WITNESSING);
    world.network().isolate(c);
    world.runFor(TWO_ELECTIONS);
    Optional<ReplicaStatus> last = site.status(b.id(), group);
    b.kill();
    cast.nemesis().rollBack(a, image);
    world.network().heal();
    site.boot(a);
    site.within(Duration.ofSeconds(8), () -> site.status(a.id(), group).isPresent());
    if (last.isPresent()
        && lacksCommitOf(last.get(), a.id(), group)
        && lacksCommitOf(last.get(), c, group)) {
      site.reached(Trap.OLD_DISK_VOTES);
    }
    world.runFor(TWO_ELECTIONS);
    cast.recover();
  }

  /**
   * A is imaged as the witnesses see it stop. It starts where it reaches only B, which leads,
   * before C is cut off. Then the image is put back, and left alone with stale C.
   */
  void hideRunBehindImage() {
    List<NodeId> voters = shuffledVoters();
    GroupId group = partitionOn(voters.getFirst()).orElseThrow().replica().id();
    site.leadersOf(group).stream()
        .filter(voters::contains)
        .forEach(leader -> Collections.swap(voters, 1, voters.indexOf(leader)));
    SimMachine a = world.machine(voters.get(0));
    SimMachine b = world.machine(voters.get(1));
    a.kill();
    world.runFor(WITNESSING);
    SimDisk image = a.disk().copy();
    List<NodeId> unreached =
        site.members().stream()
            .map(NodeInfo::id)
            .filter(id -> !voters.subList(0, 2).contains(id))
            .toList();
    world.network().partition(List.of(a.id()), unreached);
    site.boot(a);
    world.runFor(TWO_ELECTIONS.multipliedBy(2));
    world.network().isolate(voters.get(2));
    world.runFor(TWO_ELECTIONS);
    if (site.node(a.id()).isPresent()) {
      site.reached(Trap.HIDDEN_RUN);
    }
    cast.nemesis().rollBack(a, image);
    b.pause();
    world.network().heal();
    site.boot(a);
    world.runFor(TWO_ELECTIONS.multipliedBy(2));
    cast.recover();
  }

  /**
   * All but A and B, which leads, freeze as A is imaged, and those two go on under their leases.
   * Then the image is put back, and the rest wake as B dies. They know no better than the image.
   */
  void returnToAbsentWitnesses() {
    List<NodeId> voters = shuffledVoters();
    GroupId group = partitionOn(voters.getFirst()).orElseThrow().replica().id();
    site.leadersOf(group).stream()
        .filter(voters::contains)
        .forEach(leader -> Collections.swap(voters, 1, voters.indexOf(leader)));
    List<NodeId> pair = voters.subList(0, 2);
    SimMachine a = world.machine(pair.getFirst());
    SimMachine b = world.machine(pair.getLast());
    List<NodeId> absent =
        site.members().stream().map(NodeInfo::id).filter(id -> !pair.contains(id)).toList();
    world.network().partition(pair, absent);
    absent.forEach(id -> world.machine(id).pause());
    SimDisk image = a.disk().copy();
    world.runFor(WITNESSING.multipliedBy(3));
    Optional<ReplicaStatus> last = site.status(b.id(), group);
    cast.nemesis().rollBack(a, image);
    b.kill();
    absent.forEach(id -> world.machine(id).resume());
    world.network().heal();
    site.boot(a);
    if (last.isPresent() && lacksCommitOf(last.get(), voters.get(2), group)) {
      site.reached(Trap.ABSENT_WITNESSES);
    }
    world.runFor(TWO_ELECTIONS.multipliedBy(4));
    cast.recover();
  }

  /** The leader is frozen while another takes appends, and wakes to a fetch before any news. */
  void fetchFromDeposedLeader() {
    GroupId group = partitionOn(shuffledVoters().getFirst()).orElseThrow().replica().id();
    NodeId leader = site.leadersOf(group).stream().findAny().orElse(null);
    if (leader == null) {
      return;
    }
    Partition deposed = partitionOn(leader).orElseThrow();
    site.shun(leader);
    world.network().isolate(leader);
    world.machine(leader).pause();
    long end = deposed.state().appendedEnd();
    if (site.within(Duration.ofSeconds(30), () -> cast.truth().end(0) > end)
        && deposed.replica().status().leading()) {
      site.reached(Trap.DEPOSED_LEADER_FETCH);
      cast.clients().reader(Reader.Kind.TAIL).askForEnd(site.node(leader).orElseThrow(), end);
    }
    world.machine(leader).resume();
    world.runFor(TWO_ELECTIONS);
    cast.recover();
  }

  /** A has been scrubbed and B has not, when A finds damage and only B answers. */
  void repairFromUnscrubbedPeer() {
    List<NodeId> voters = shuffledVoters();
    SimMachine a = world.machine(voters.get(0));
    NodeId b = voters.get(1);
    site.shun(b);
    site.cutOff(b, Role.KEEPER);
    world.random().ints(4, 0, Orders.FIRST_PEOPLE).forEach(cast.eraser()::erase);
    site.within(
        Duration.ofSeconds(15),
        () -> inspector.showsErased(world.machine(b), inspector.cleanThrough(a)));
    world
        .network()
        .intercept(
            (_, to, method, reply) ->
                method.equals(REPAIR.name()) && !reply && !to.equals(b) ? null : Duration.ZERO);
    partitionOn(a.id()).ifPresent(partition -> damageOldestFile(a, partition));
    // A peer that keeps silent is given five seconds.
    for (int second = 0; second < 6; second++) {
      readFromStart(a.id());
      world.runFor(Duration.ofSeconds(1));
      site.violations()
          .require(
              cast.nemesis().isRolledBack(a)
                  || !inspector.showsErased(a, inspector.cleanThrough(a)),
              () -> "P3: a repair brought an erased person back to node " + a.id());
    }
    cast.recover();
    site.demand("the damage is repaired", () -> isReadable(a.id()), site::describeReplicas);
  }

  /** The leader loses its files of the new stream, and a consumer starts from the beginning. */
  void loseRanges() {
    GroupId group = partitionOn(shuffledVoters().getFirst()).orElseThrow().replica().id();
    NodeId leader = site.leadersOf(group).stream().findAny().orElse(null);
    if (leader == null) {
      return;
    }
    SimDisk disk = world.machine(leader).disk();
    String ranges = partitionOn(leader).orElseThrow().folder() + "/ranges";
    disk.remove(ranges);
    site.delayReplies("migration.", Duration.ofSeconds(2));
    // An erasure makes the node drop what it has opened.
    Orders.peopleOf(Objects.requireNonNull(cast.truth().log(0).get(0L)))
        .forEach(cast.eraser()::eraseAtOnce);
    world.runFor(Duration.ofMillis(300));
    Reader reader = cast.clients().reader(Reader.Kind.TAIL);
    reader.rewind();
    world.runFor(Duration.ofMillis(1500));
    boolean lacks =
        disk.contents().keySet().stream()
            .noneMatch(path -> path.startsWith(ranges) && path.endsWith(".range"));
    if (lacks && reader.isKeptWaitingAtStart() && site.leadersOf(group).contains(leader)) {
      site.reached(Trap.MISSING_RANGE);
    }
    cast.recover();
    site.demand(
        "the files are fetched",
        () ->
            partitionOn(leader).stream()
                .allMatch(partition -> partition.history().completeness().getAsBoolean()),
        site::describeReplicas);
  }

  private boolean lacksCommitOf(ReplicaStatus peer, NodeId node, GroupId group) {
    return peer.membership().voters().size() == 3
        && peer.membership().voters().contains(node)
        && site.status(node, group).filter(own -> own.lastIndex() < peer.commitIndex()).isPresent();
  }

  private void damageOldestFile(SimMachine machine, Partition partition) {
    String folder = partition.replica().id().logFolder() + "/";
    machine.disk().contents().entrySet().stream()
        .filter(file -> file.getKey().startsWith(folder) && file.getValue().length > 2000)
        .findFirst()
        .ifPresent(
            file ->
                world
                    .random()
                    .longs(4, 8L * 500, 8L * file.getValue().length)
                    .forEach(bit -> machine.disk().flipBit(file.getKey(), bit)));
  }

  private boolean isReadable(NodeId node) {
    try {
      world.await(readFromStart(node));
      return true;
    } catch (Refusal _) {
      return false;
    }
  }

  /** Reads the replica's old stream, as the auditor does. */
  private CompletableFuture<?> readFromStart(NodeId id) {
    return site.ask(
        site.node(id).orElse(null),
        _ ->
            partitionOn(id)
                .<CompletableFuture<Object>>map(
                    partition ->
                        partition
                            .readStored(0, 0, 1 << 20, Integer.MAX_VALUE)
                            .thenApply(page -> page))
                .orElse(CompletableFuture.completedFuture(id)));
  }

  private Optional<Partition> partitionOn(NodeId id) {
    return site.node(id).flatMap(node -> Site.partitions(node).find(FIRST));
  }

  /** The nodes that have the first partition open as its voters. There are three or more. */
  private List<NodeId> shuffledVoters() {
    Supplier<List<NodeId>> voters =
        () ->
            site.members(Role.LOG).stream()
                .map(NodeInfo::id)
                .filter(
                    id ->
                        partitionOn(id)
                            .filter(
                                partition ->
                                    partition.replica().status().membership().voters().contains(id))
                            .isPresent())
                .toList();
    site.demand(
        "a partition has three voters", () -> voters.get().size() >= 3, site::describeReplicas);
    var shuffled = new ArrayList<>(voters.get());
    Collections.shuffle(shuffled, world.random());
    return shuffled;
  }
}
