package io.shredlog.partitions;

import static io.shredlog.partitions.LogWorld.NODES;
import static io.shredlog.partitions.LogWorld.at;
import static io.shredlog.partitions.LogWorld.batchOf;
import static io.shredlog.partitions.LogWorld.order;
import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.cluster.GroupKind;
import io.shredlog.cluster.audit.AuditTrail;
import io.shredlog.env.NodeId;
import io.shredlog.envsim.SimDisk;
import io.shredlog.raft.GroupId;
import io.shredlog.raft.Replica;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Damage to any group's files is found and mended while the node runs. */
class PatrolTest {
  private static final String[] MANY =
      IntStream.range(0, 60).mapToObj(n -> order("p" + n + ".")).toArray(String[]::new);
  private static final GroupId KEYS = GroupKind.KEY_SHARD.group(0);
  private static final Duration A_ROUND = Duration.ofSeconds(15);

  enum Fault {
    KEYS_LOG,
    KEYS_SNAPSHOT,
    DELETED_FILE,
    FILE_HEADER,
    VOTES
  }

  @ParameterizedTest
  @EnumSource
  void oneFaultOnEachNodeInTurnLosesNothingAtTheNextRestart(Fault fault) {
    var log = LogWorld.sealed(1);
    log.append(MANY);
    log.world.runFor(A_ROUND);

    for (int node : NODES) {
      SimDisk disk = log.cluster.machine(node).disk();
      String events = filesOf(log, node, log.replica(node).replica().id()).getFirst();
      switch (fault) {
        case KEYS_LOG -> flip(disk, filesOf(log, node, KEYS).getFirst(), node / 5.0);
        case KEYS_SNAPSHOT -> {
          log.world.await(replica(log, node, KEYS).snapshotNow());
          flip(disk, KEYS.folder() + "/snapshot", 0.1);
          byte[] bad = disk.contents().get(KEYS.folder() + "/snapshot");
          log.world.runFor(A_ROUND);
          assertThat(disk.contents().get(KEYS.folder() + "/snapshot"))
              .isNotEmpty()
              .isNotEqualTo(bad);
        }
        case DELETED_FILE -> disk.remove(events);
        case FILE_HEADER -> disk.flipBit(events, 80);
        case VOTES ->
            disk.contents().keySet().stream()
                .filter(path -> path.equals("votes") || path.endsWith("/vote"))
                .forEach(path -> flip(disk, path, 0.5));
      }
      log.world.runFor(A_ROUND);
    }
    NODES.forEach(node -> log.cluster.machine(node).kill());
    log.cluster.startAll();
    log.world.runFor(A_ROUND);

    assertThat(log.values("reader")).containsExactly(MANY);
  }

  @Test
  void aSectorThatCannotBeReadIsMendedAndStopsNoStart() {
    var log = LogWorld.plaintext(1);
    log.append(MANY);
    log.world.runFor(A_ROUND);
    int leader = log.leader();
    SimDisk disk = log.cluster.machine(leader).disk();
    List<String> files = filesOf(log, leader, log.replica(leader).replica().id());

    disk.makeUnreadable(files.getFirst(), 2000);
    log.world.runFor(A_ROUND);
    assertThat(log.values("reader")).containsExactly(MANY);

    log.cluster.machine(leader).kill();
    disk.makeUnreadable(files.getLast(), 40);
    log.cluster.startAll();
    log.world.runFor(A_ROUND);
    assertThat(log.replica(leader).state().appendedEnd()).isEqualTo(60);
  }

  @Test
  void theEndOfAQuietLogIsMendedAfterAChangeOfLeader() {
    var log = LogWorld.plaintext(1);
    log.append(order("ada"), order("ben"));
    changeLeader(log);
    int leader = log.leader();
    String file = filesOf(log, leader, log.replica(leader).replica().id()).getLast();
    SimDisk disk = log.cluster.machine(leader).disk();
    byte[] sound = disk.contents().get(file);

    disk.flipBit(file, 8L * (sound.length - 3));
    log.world.runFor(A_ROUND);

    byte[] mended = disk.contents().get(file);
    assertThat(Arrays.copyOfRange(mended, 28, sound.length))
        .isEqualTo(Arrays.copyOfRange(sound, 28, sound.length));
  }

  @Test
  void aQuietPartitionExpiresAfterAChangeOfLeader() {
    var log = LogWorld.retaining(30_000, 0);
    long now = log.cluster.context(1).env().clock().epochMillis();
    log.offer(batchOf(at(0, now, order("ada"))));
    changeLeader(log);

    log.world.runFor(Duration.ofSeconds(30));

    assertThat(log.onAnyDisk("Secret")).isFalse();
  }

  @Test
  void damageInEntriesThatNoReplicaCanGiveIsCutAwayOnceTheyAreNeedless() {
    var log = LogWorld.sealed(1);
    log.append(MANY);
    log.world.runFor(A_ROUND);

    for (int node : NODES) {
      flip(log.cluster.machine(node).disk(), filesOf(log, node, KEYS).getFirst(), 0.5);
    }
    log.world.runFor(A_ROUND.multipliedBy(2));
    NODES.forEach(node -> log.cluster.machine(node).kill());
    log.cluster.startAll();
    log.world.runFor(A_ROUND);

    assertThat(log.values("reader")).containsExactly(MANY);
  }

  @Test
  void theAuditTrailIsMendedFromAPeer() {
    var log = LogWorld.plaintext(1);
    GroupId trail = GroupKind.AUDIT.group(0);
    for (int n = 0; n < 10; n++) {
      var event = new AuditTrail.Event("r" + n, "now", "ada", "erase", new TreeMap<>(), "asked");
      log.world.await(AuditTrail.record(log.cluster.context(1), event));
    }
    log.world.runFor(A_ROUND);
    int leader =
        NODES.stream()
            .filter(node -> replica(log, node, trail).status().leading())
            .findAny()
            .orElseThrow();

    flip(log.cluster.machine(leader).disk(), filesOf(log, leader, trail).getFirst(), 0.5);

    var admin = log.cluster.context(1).admin();
    assertThat(
            log.world
                .await(admin.call("admin", AuditTrail.LIST, new AuditTrail.Position(0)))
                .events())
        .isNotEmpty();
    log.world.runFor(A_ROUND);
    assertThat(
            log.world
                .await(admin.call("admin", AuditTrail.LIST, new AuditTrail.Position(0)))
                .events())
        .hasSize(10);
  }

  private static void changeLeader(LogWorld log) {
    log.world.await(
        log.replica(log.leader()).replica().transferLeadership(new NodeId(log.follower())));
    log.world.runFor(A_ROUND);
  }

  private static Replica<?> replica(LogWorld log, int node, GroupId group) {
    return log.cluster.context(node).groups().find(group).orElseThrow();
  }

  private static void flip(SimDisk disk, String path, double where) {
    disk.flipBit(path, (long) (8 * where * disk.contents().get(path).length));
  }

  private static List<String> filesOf(LogWorld log, int node, GroupId group) {
    return log.cluster.machine(node).disk().contents().keySet().stream()
        .filter(path -> path.startsWith(group.logFolder() + "/") && path.endsWith(".log"))
        .toList();
  }
}
