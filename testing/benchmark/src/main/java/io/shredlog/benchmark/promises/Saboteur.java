package io.shredlog.benchmark.promises;

import io.shredlog.benchmark.check.Erasures;
import io.shredlog.benchmark.check.Rule;
import io.shredlog.benchmark.check.Violations;
import io.shredlog.benchmark.job.OldBackup;
import io.shredlog.benchmark.job.Quayside;
import io.shredlog.benchmark.operator.Background;
import io.shredlog.benchmark.operator.Folders;
import io.shredlog.benchmark.operator.LocalCluster;
import io.shredlog.benchmark.operator.Server;
import io.shredlog.benchmark.operator.Site;
import io.shredlog.benchmark.operator.Time;
import io.shredlog.benchmark.traffic.Event;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;

/**
 * Breaks a cluster that is under load, checks what is promised while it is broken, and mends it.
 * The load's own checks go on throughout. One fault runs at a time.
 */
public final class Saboteur {
  private static final Duration DOWN = Duration.ofSeconds(4);
  private static final Duration LONGER_THAN_A_LEASE = Duration.ofSeconds(8);
  private static final Duration REGISTRY_OUTAGE = Duration.ofSeconds(20);
  // A lease lasts 5 s. The other second is for an append that was let in just before it ended.
  static final Duration LAST_APPEND_WITHOUT_REGISTRY = Duration.ofSeconds(6);
  private static final double CAUGHT_UP_SECONDS = 2;
  private static final int DAMAGED_FILES = 6;

  private final LocalCluster cluster;
  private final Quayside quayside;
  private final Violations violations;
  private final Random random;
  private final OldBackup backup;
  private final Outages outages;
  private int revocationStreams;
  private int readingStreams;

  public Saboteur(LocalCluster cluster, Quayside quayside) {
    this.cluster = cluster;
    this.quayside = quayside;
    this.violations = quayside.violations();
    this.random = new Random(quayside.truth().traffic().seed());
    this.backup = new OldBackup(quayside);
    this.outages = new Outages(cluster, quayside);
  }

  /** Takes the backup that {@link Fault#RESTORE_OLD_BACKUP} restores. */
  public void takeBackup() {
    backup.take(quayside.live().acknowledgedEnds());
  }

  private void restoreOldBackup() {
    quayside.eraser().eraseAnyone(100);
    try (var drill = cluster.restore(backup.folder())) {
      backup.readFrom(Site.of(drill));
      quayside.disks().requireNoPlaintextIn(drill.folder());
    }
  }

  /** Returns, once the load has caught up again, the longest that an append took, in seconds. */
  public double inflict(Fault fault) {
    quayside.truth().transcript().add("fault", fault.label());
    quayside.longestAppendSeconds();
    switch (fault) {
      case KILL_LEADER -> crash(List.of(leaderOf(random.nextInt(partitions()))));
      case KILL_TWO_NODES -> crash(allBut(any(cluster.nodes()), cluster.nodes()));
      case KILL_KEEPER -> crash(List.of(any(cluster.keepers())));
      case KILL_ALL_KEEPERS -> crash(cluster.keepers());
      case KILL_EVERYTHING -> crash(cluster.servers());
      case FREEZE_KEEPER ->
          whileFrozen(List.of(any(cluster.keepers())), () -> Time.sleep(LONGER_THAN_A_LEASE));
      case FREEZE_LEADER_ACROSS_ERASURE -> freezeLeaderAcrossErasure();
      case FREEZE_LEADER_ACROSS_REVOCATION -> freezeLeaderAcrossRevocation();
      case CUT_OFF_REGISTRY -> cutOffRegistry();
      case OVERLAPPING_FAULTS -> new Turmoil(cluster, quayside, random).run();
      case EMPTY_NODE_DISK -> emptyDisk(any(cluster.nodes()));
      case OLD_NODE_DISK -> rollDiskBack(any(cluster.nodes()));
      case EMPTY_KEEPER_DISK -> emptyDisk(any(cluster.keepers()));
      case DAMAGE_NODE_FILES -> damageFiles(any(cluster.nodes()));
      case DAMAGE_KEEPER_FILES -> damageFiles(any(cluster.keepers()));
      case RESTORE_OLD_BACKUP -> restoreOldBackup();
      case OLD_DISK_AMID_OUTAGES -> rollDiskBackAmidOutages();
      case OLD_KEEPER_DISK -> rollDiskBack(any(cluster.keepers()));
      case RESTART_WITHOUT_A_NODE -> restartWithout(any(cluster.nodes()));
      case KEEPERS_STAY_DEAD ->
          new Readings(quayside.site(), quayside.truth(), "readings" + ++readingStreams)
              .checkAcross(() -> Server.killTogether(cluster.keepers()), cluster::restart);
      case SLOW_NODE -> new Turmoil(cluster, quayside, random).slowDown(any(cluster.nodes()));
    }
    quayside.truth().transcript().add("mended", fault.label());
    cluster.servers().forEach(Server::running);
    awaitRecovery(fault);
    return quayside.longestAppendSeconds();
  }

  private void awaitRecovery(Fault fault) {
    boolean recovered =
        Time.whileProgressing(
            Quayside.PATIENCE,
            quayside.live()::oldestUnacknowledgedDue,
            () -> Time.secondsSince(quayside.live().oldestUnacknowledgedDue()) < CAUGHT_UP_SECONDS);
    violations.require(recovered, Rule.RECOVERS, "appends didn't resume after " + fault.label());
  }

  private void crash(List<Server> servers) {
    Server.killTogether(servers);
    Time.sleep(DOWN);
    // The restart would hide a server that the fault had brought down with it.
    cluster.servers().stream().filter(server -> !servers.contains(server)).forEach(Server::running);
    cluster.restart();
  }

  /**
   * The leader has the person's key and opened event in its caches, and misses their erasure. A
   * client that still takes it for the leader asks for the event before it wakes.
   */
  private void freezeLeaderAcrossErasure() {
    Event event = quayside.eraser().eventAboutSomeone();
    Server leader = leaderOf(quayside.truth().traffic().layout().partition(event.number()));
    try (var watch = quayside.probe().watch(event.number())) {
      watch.read(Quayside.PATIENCE);
      whileFrozen(
          List.of(leader),
          () -> {
            quayside.eraser().erase(IntStream.of(event.person(0)), 1);
            watch.read(Duration.ofMillis(500));
          });
      // The first may be answered by the fetch that waited in the frozen node's socket.
      for (int read = 0; read < 2; read++) {
        violations.require(
            watch.read(Quayside.PATIENCE).isPresent(), Rule.RECOVERS, "no read after a freeze");
      }
    }
  }

  /** The leader misses a user's revocation, and wakes to find that user's requests waiting. */
  private void freezeLeaderAcrossRevocation() {
    var revocations =
        new Revocations(quayside.site(), quayside.truth(), "vault" + ++revocationStreams);
    Server leader = cluster.nodeServing(revocations.leaderPort());
    revocations.revokeSomeone(leader::freeze, _ -> leader.thaw());
    violations.require(revocations.checked() > 0, Rule.RECOVERS, "a new user couldn't read");
  }

  private void cutOffRegistry() {
    cluster.keepers().forEach(Server::freeze);
    long cutAt = Time.now();
    Erasures.Batch erasure =
        quayside.eraser().request(IntStream.of(quayside.eraser().eventAboutSomeone().person(0)), 1);
    var erasing = Background.start("erasure", () -> quayside.eraser().send(erasure));
    try {
      Time.sleep(REGISTRY_OUTAGE);
      violations.require(
          quayside.live().latestAcknowledgedDue() < cutAt + LAST_APPEND_WITHOUT_REGISTRY.toNanos(),
          Rule.REFUSED_WITHOUT_REGISTRY,
          "an append was acknowledged when no lease could still be valid");
      violations.require(
          !erasure.keyDestroyed().confirmedBefore(Time.now()),
          Rule.ERASURE_NOT_EARLY,
          "an erasure was reported while every keeper was frozen");
      quayside.disks().requireNothingNewInTheClear();
    } finally {
      cluster.keepers().forEach(Server::thaw);
    }
    erasing.await();
  }

  private void emptyDisk(Server node) {
    node.kill();
    Folders.delete(node.folder());
    Folders.create(node.folder());
    cluster.restart();
    awaitWholeCluster();
    // The disk really is gone, so the operator may say so.
    for (JsonNode copy : cluster.shredlog().json("copy", "list")) {
      if (copy.required("kind").asString().equals("lost-disk")) {
        cluster.shredlog().run("copy", "write-off", copy.required("id").asString(), "--yes");
      }
    }
  }

  private void rollDiskBack(Server node) {
    Path image = cluster.scratch().resolve("image");
    node.kill();
    Folders.copy(node.folder(), image);
    cluster.restart();
    Time.sleep(LONGER_THAN_A_LEASE);
    node.kill();
    Folders.delete(node.folder());
    Folders.copy(image, node.folder());
    Folders.delete(image);
    cluster.restart();
    awaitWholeCluster();
  }

  private void rollDiskBackAmidOutages() {
    var nodes = new ArrayList<>(cluster.nodes());
    Collections.shuffle(nodes, random);
    outages.oldDiskBesideDeadAndFrozen(nodes.get(0), nodes.get(1), nodes.get(2));
    awaitWholeCluster();
    outages.requireNoAlarmOfLoss();
  }

  private void restartWithout(Server node) {
    outages.restartWithout(node, allBut(node, cluster.servers()));
    awaitWholeCluster();
    outages.requireNoAlarmOfLoss();
  }

  /** Flips a bit in the largest file and in a few others, while the server is down. */
  private void damageFiles(Server server) {
    server.kill();
    // A node whose disk id is damaged is documented to refuse to start.
    var files =
        new ArrayList<>(
            Folders.files(server.folder()).stream()
                .filter(file -> file.toFile().length() > 0)
                .filter(file -> !List.of("pid", "disk-id").contains(file.getFileName().toString()))
                .sorted(
                    Comparator.comparingLong((Path file) -> -file.toFile().length())
                        .thenComparing(Comparator.naturalOrder()))
                .toList());
    Collections.shuffle(files.subList(1, files.size()), random);
    for (Path file : files.subList(0, Math.min(DAMAGED_FILES, files.size()))) {
      long position = (long) (random.nextDouble() * file.toFile().length());
      quayside.truth().transcript().add("damage", file, position);
      Folders.flipBit(file, position);
    }
    cluster.restart();
    awaitWholeCluster();
  }

  // Losing a second disk before the first has caught up is more than the cluster promises to
  // survive.
  private void awaitWholeCluster() {
    violations.require(
        Time.within(Quayside.PATIENCE.multipliedBy(2), quayside.admin()::allReplicasInSync),
        Rule.RECOVERS,
        "a disk didn't catch up");
  }

  private static void whileFrozen(List<Server> servers, Runnable action) {
    servers.forEach(Server::freeze);
    try {
      action.run();
    } finally {
      servers.forEach(Server::thaw);
    }
  }

  /** The node that clients take for a partition's leader. */
  public Server leaderOf(int partition) {
    return cluster.nodeServing(quayside.probe().connection().leaderPort(partition));
  }

  private int partitions() {
    return quayside.truth().traffic().layout().partitions();
  }

  private Server any(List<Server> servers) {
    return servers.get(random.nextInt(servers.size()));
  }

  private static List<Server> allBut(Server spared, List<Server> servers) {
    return servers.stream().filter(server -> !server.equals(spared)).toList();
  }
}
