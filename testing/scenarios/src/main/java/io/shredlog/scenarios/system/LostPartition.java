package io.shredlog.scenarios.system;

import io.shredlog.backup.api.PartitionRestoreRoutes.Target;
import io.shredlog.backup.client.BackupJob;
import io.shredlog.backup.client.PartitionRestoreJob;
import io.shredlog.backup.client.Repository;
import io.shredlog.cluster.Placement;
import io.shredlog.cluster.Role;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.env.NodeId;
import io.shredlog.env.Refusal;
import io.shredlog.envsim.SimDisk;
import io.shredlog.envsim.SimMachine;
import io.shredlog.envsim.SimWorld;
import io.shredlog.partitions.Partition;
import io.shredlog.partitions.PartitionId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The nodes of one partition of a migrated stream are lost. It is restored in place, from a backup
 * that was begun at any moment of the last migration.
 */
final class LostPartition {
  private static final String RESTORED = "a partition was restored, from a backup begun ";
  private static final String REFUSED = "a partition was not restored from before a migration";
  private static final String INTERRUPTED = "a partition's restore lost all power, and went on";
  private static final Duration AMPLE = Duration.ofMinutes(3);

  private final Business business;
  private final Timeline timeline;
  private final Site site;
  private final Truth truth;
  private final SimWorld world;
  private final RandomGenerator random;
  private final Runbook runbook;
  private final List<String> reached = new ArrayList<>();

  LostPartition(Business business, Timeline timeline) {
    this.business = business;
    this.timeline = timeline;
    site = business.site();
    truth = business.truth();
    world = site.world();
    random = world.random();
    runbook = new Runbook(site);
  }

  static Stream<String> required() {
    return Stream.concat(
        Timeline.names().skip(1).map(moment -> RESTORED + moment), Stream.of(REFUSED, INTERRUPTED));
  }

  /** Brings it about, and runs the manual's commands. Gives what it has reached. */
  List<String> strike() {
    Repository plaintext = backUp();
    timeline.advanceTo(timeline.drawInLastMigration(), AMPLE);
    reached.add(RESTORED + timeline.name());
    List<Long> ends = IntStream.range(0, truth.partitions()).mapToObj(truth::end).toList();
    Repository sealed = backUp();
    timeline.advanceTo(timeline.last(), AMPLE);
    business.eraser().eraseAtOnce(random.nextInt(Orders.FIRST_PEOPLE));
    world.runFor(Duration.ofMillis(random.nextInt(3000)));

    hostsOf(random.nextInt(truth.partitions()))
        .forEach(node -> world.machine(node).replaceDisk(new SimDisk()));
    var lost = new ArrayList<Integer>();
    for (int index = 0; index < truth.partitions(); index++) {
      List<Partition> survivors = survivorsOf(index);
      if (survivors.isEmpty()) {
        lost.add(index);
        business.losses().mayEndAt(index, ends.get(index));
      } else if (survivors.size() == 1) {
        business.losses().mayEndAt(index, survivors.getFirst().state().appendedEnd());
      }
    }
    business.replay();
    startAndRecover();
    expectRefusal(plaintext, lost.getFirst());
    lost.forEach(index -> restore(sealed, index));
    return reached;
  }

  private Repository backUp() {
    var repository = new Repository(new Shelf(new TreeMap<>()));
    var terminal = new Terminal(site);
    new BackupJob(terminal, repository, terminal).run(List.of(), false);
    return repository;
  }

  private List<NodeId> hostsOf(int index) {
    Rows rows = site.images().getFirst();
    var group = StreamInfo.require(rows, Orders.STREAM).group(index);
    return Objects.requireNonNull(Placement.find(rows, group)).hosts();
  }

  private List<Partition> survivorsOf(int index) {
    var id = new PartitionId(Orders.STREAM, index);
    return site.logNodes().stream()
        .flatMap(node -> Site.partitions(node).find(id).stream())
        .toList();
  }

  private void startAndRecover() {
    site.bootAll();
    site.demand("the nodes start", site::allStarted, site::describeReplicas);
    runbook.recoverPartitions();
  }

  private void expectRefusal(Repository repository, int index) {
    try {
      jobFor(repository, index).begin();
      throw new AssertionError("P5: a partition was restored from a backup with plaintext");
    } catch (Refusal refusal) {
      String why = String.valueOf(refusal.getMessage());
      site.violations()
          .require(why.contains("revoked") || why.contains("an erasure can't reach"), () -> why);
      reached.add(REFUSED);
    }
  }

  private void restore(Repository repository, int index) {
    if (random.nextInt(3) == 0) {
      jobFor(repository, index).begin();
      world.runFor(Duration.ofMillis(random.nextInt(1 << random.nextInt(1, 12))));
      site.machines(Role.LOG).forEach(SimMachine::cutPower);
      startAndRecover();
      reached.add(INTERRUPTED);
    }
    PartitionRestoreJob job = jobFor(repository, index);
    job.check();
    job.begin();
    job.finish();
  }

  private PartitionRestoreJob jobFor(Repository repository, int index) {
    var terminal = new Terminal(site);
    var target = new Target(Orders.STREAM, index);
    return new PartitionRestoreJob(terminal, repository, repository.newest(), terminal, target);
  }
}
