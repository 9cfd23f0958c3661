package io.shredlog.scenarios.system;

import io.shredlog.backup.api.BackupInfo;
import io.shredlog.backup.api.BackupRoutes;
import io.shredlog.backup.client.BackupJob;
import io.shredlog.backup.client.Repository;
import io.shredlog.backup.client.RestoreJob;
import io.shredlog.backup.client.TakeoverJob;
import io.shredlog.cluster.NodeInfo;
import io.shredlog.cluster.Role;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.readers.ConsumerInfo;
import io.shredlog.env.Nothing;
import io.shredlog.envsim.SimDisk;
import io.shredlog.envsim.SimMachine;
import io.shredlog.envsim.SimWorld;
import io.shredlog.erasureapi.KeeperHandler;
import io.shredlog.keeper.custody.CustodyCalls;
import io.shredlog.keeper.ledger.LedgerQueries;
import io.shredlog.partitions.Partition;
import io.shredlog.partitions.PartitionId;
import io.shredlog.sealing.ids.KeyId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The rows of the manual's "More is lost". Each has two moments: that of the images, the backup or
 * the survivor's last news, and that of the loss.
 */
final class Catastrophes {
  enum Kind {
    RESTORE("all nodes were restored", "to images made"),
    TWO_NODES("two nodes were lost", "but for one that was cut off"),
    TAKEOVER("a cluster was taken over", "from a backup begun"),
    KEEPERS("half of the keepers were lost", "");

    private final String loss;
    private final String origin;

    Kind(String loss, String origin) {
      this.loss = loss;
      this.origin = origin;
    }

    Stream<String> required() {
      return Stream.concat(
          Timeline.names().map(this::at),
          origin.isEmpty() ? Stream.empty() : Timeline.names().map(this::from));
    }

    private String at(String moment) {
      return loss + " " + moment;
    }

    private String from(String moment) {
      return loss + ", " + origin + " " + moment;
    }
  }

  static final String ROOT_BEFORE =
      "half of the keepers were lost, and the rest had only the root before";

  private static final Logger LOG = LoggerFactory.getLogger(Catastrophes.class);
  private static final Duration AMPLE = Duration.ofMinutes(3);

  /** Long enough for the keepers to tell the images from the disks. */
  private static final Duration WITNESSED = Duration.ofSeconds(3);

  private final Business business;
  private final Timeline timeline;
  private final Set<SimMachine> restored;
  private final Site site;
  private final Truth truth;
  private final SimWorld world;
  private final RandomGenerator random;
  private final Runbook runbook;
  private final Trims trims;
  private final Repository repository = new Repository(new Shelf(new TreeMap<>()));
  private final List<String> reached = new ArrayList<>();
  private List<KeyRows.Key> keysBefore = List.of();

  /** It adds each machine that is given an old disk to the set. */
  Catastrophes(Business business, Timeline timeline, Set<SimMachine> restored) {
    this.business = business;
    this.timeline = timeline;
    this.restored = restored;
    site = business.site();
    truth = business.truth();
    world = site.world();
    random = world.random();
    runbook = new Runbook(site);
    trims = new Trims(site);
  }

  /** Brings one about, and runs the manual's commands. Gives what it has reached. */
  List<String> strike() {
    int[] span = timeline.drawSpan();
    switch (random.nextInt(10)) {
      case 0, 1, 2 -> restoreAll(span[0], span[1]);
      case 3, 4, 5 -> loseTwoNodes(span[0], span[1]);
      case 6, 7 -> takeOver(span[0], span[1]);
      default -> loseHalfOfTheKeepers(span[random.nextInt(2)]);
    }
    return reached;
  }

  /** Revokes any backup, since one may have plaintext. */
  void tidyUp() {
    var terminal = new Terminal(site);
    for (BackupInfo backup : terminal.call(BackupRoutes.LIST, Nothing.NOTHING)) {
      terminal.call(BackupRoutes.REVOKE, new BackupRoutes.Of(backup.id()));
    }
  }

  /** No plaintext is left, and no key of the erased, not even one that only the lost disks had. */
  void checkEnd() {
    restored.clear();
    trims.checkEnd();
    business.inspector().checkDisks(true);
    new KeyRows(site).checkMasterKey(site);
    Map<KeyId, Integer> people = peopleByKey();
    List<KeyRows.Key> erased =
        keysBefore.stream()
            .filter(key -> truth.erasures().containsKey(people.get(key.id())))
            .toList();
    Set<KeyRows.Key> left = KeyRows.reachedOf(erased, site);
    site.violations()
        .require(left.isEmpty(), () -> "P3: an erasure missed a key in the lost history: " + left);
  }

  private void restoreAll(int from, int at) {
    trims.makeStreams();
    timeline.advanceTo(from, AMPLE);
    note(Kind.RESTORE.from(timeline.name()));
    List<SimMachine> machines = allButKeepers();
    var earlier = new EarlierDisks(site, machines);
    List<Long> ends = ends();
    Set<Integer> withKey = new HashSet<>(peopleWithKeys());
    earlier.setAside();
    peopleByKey().entrySet().stream()
        .filter(key -> earlier.have(key.getKey()))
        .forEach(key -> withKey.add(key.getValue()));
    trims.trim().forEach(this::note);
    goOnUntil(at, AMPLE);
    note(Kind.RESTORE.at(timeline.name()));
    earlier.putBack().forEach(this::note);
    restored.addAll(machines);
    mayEndAt(ends);
    machines.forEach(site::boot);
    if (earlier.wereReplaced()) {
      runbook.recoverControllerIfLost();
    }
    runbook.recoverPartitions();
    runbook.recoverKeyShards(
        _ -> {
          // They are of different moments, so a partition's may have an event whose key its shard's
          // lack.
          if (earlier.wereReplaced()) {
            mayLoseKeysBut(withKey);
          }
        });
  }

  /** Two log nodes, or two controllers. Half of the time the third has been cut off. */
  private void loseTwoNodes(int from, int at) {
    trims.makeStreams();
    List<NodeInfo> nodes =
        new ArrayList<>(site.members(random.nextInt(3) == 0 ? Role.CONTROLLER : Role.LOG));
    Collections.shuffle(nodes, random);
    List<NodeInfo> lost = nodes.subList(0, 2);
    boolean cutOff = random.nextInt(3) > 0;
    timeline.restBefore(cutOff ? from : at, AMPLE);
    Set<Integer> withKey = peopleWithKeys();
    // Every replica then has those keys.
    world.runFor(Duration.ofSeconds(1));
    timeline.advanceTo(cutOff ? from : at, AMPLE);
    if (cutOff) {
      note(Kind.TWO_NODES.from(timeline.name()));
      world.network().isolate(nodes.get(2).id());
      site.shun(nodes.get(2).id());
      trims.trim().forEach(this::note);
      // Some steps wait for every node.
      goOnUntil(at, Duration.ofSeconds(15));
    }
    note(Kind.TWO_NODES.at(timeline.name()));
    lost.forEach(node -> world.machine(node.id()).replaceDisk(new SimDisk()));
    IntStream.range(0, truth.partitions()).forEach(this::mayEndWithSurvivors);
    business.replay();
    world.network().heal();
    site.shun(null);
    runbook.restartOnEmptyFolders(lost);
    runbook.recoverKeyShards(_ -> mayLoseKeysBut(withKey));
    runbook.recoverPartitions();
  }

  private Set<Integer> peopleWithKeys() {
    Map<KeyId, Integer> people = peopleByKey();
    return new KeyRows(site)
        .living().stream().map(key -> people.get(key.id())).collect(Collectors.toSet());
  }

  private void mayLoseKeysBut(Set<Integer> withKey) {
    boolean retired = timeline.mayHaveRetired();
    business
        .losses()
        .mayLoseKeys(one -> !withKey.contains(one), event -> !retired && truth.isHistory(event));
    business.migrator().expectLostKeys();
  }

  /** A partition that has lost two replicas must keep all that the third had committed. */
  private void mayEndWithSurvivors(int index) {
    var id = new PartitionId(Orders.STREAM, index);
    List<Partition> survivors =
        site.logNodes().stream().flatMap(node -> Site.partitions(node).find(id).stream()).toList();
    if (survivors.size() == 1) {
      business.losses().mayEndAt(index, survivors.getFirst().state().appendedEnd());
    }
  }

  private void takeOver(int from, int at) {
    timeline.advanceTo(from, AMPLE);
    note(Kind.TAKEOVER.from(timeline.name()));
    int saved =
        site.images().stream()
            .flatMap(rows -> rows.all(StreamInfo.TABLE).stream())
            .filter(stream -> stream.name().equals(Orders.STREAM))
            .mapToInt(StreamInfo::newestGeneration)
            .max()
            .orElse(0);
    List<Long> ends = ends();
    var terminal = new Terminal(site);
    new BackupJob(terminal, repository, terminal).run(List.of(), false);
    goOnUntil(at, AMPLE);
    note(Kind.TAKEOVER.at(timeline.name()));
    boolean warehouseMoved =
        site.images().stream()
            .flatMap(rows -> rows.all(ConsumerInfo.TABLE).stream())
            .anyMatch(one -> one.reads() == ConsumerInfo.Reads.SEALED && one.generation() > saved);
    for (SimMachine machine : allButKeepers()) {
      site.remove(machine.id());
      machine.replaceDisk(new SimDisk());
    }
    mayEndAt(ends);
    var heir = new Site(world, Layouts.drillOf(site), site.coverage());
    terminal = new Terminal(heir);
    new RestoreJob(terminal, repository, repository.newest(), terminal).runForTakeover(List.of());
    var job = new TakeoverJob(terminal, terminal);
    job.fence(repository, repository.newest(), null);
    job.complete();
    site.handOverTo(heir);
    business.migrator().beginAfresh(warehouseMoved);
  }

  /** Erasures go on, so the root may be changing. */
  private void loseHalfOfTheKeepers(int at) {
    site.demand("every keeper has the root", this::allKeepersHoldRoot, site::describeReplicas);
    timeline.advanceTo(at, AMPLE);
    var keepers = new ArrayList<>(site.machines(Role.KEEPER));
    Collections.shuffle(keepers, random);
    if (keepers.size() == 4 && random.nextInt(3) == 0) {
      commitRootThatSurvivorsLack(keepers.get(2), keepers.get(3));
    }
    note(Kind.KEEPERS.at(timeline.name()));
    keepers.subList(0, keepers.size() / 2).forEach(keeper -> keeper.replaceDisk(new SimDisk()));
    world.network().heal();
    business.replay();
    keepers.stream().skip(keepers.size() / 2).filter(one -> !one.running()).forEach(site::boot);
    if (random.nextBoolean()) {
      new Terminal(site).insist(KeeperHandler.RECOVER, Nothing.NOTHING);
    }
    site.bootAll();
    site.demand("every replica is sound", site::isWhole, site::describeReplicas);
    new Terminal(site).insist(KeeperHandler.WRITE_OFF, new KeeperHandler.WriteOff("destroyed"));
  }

  /**
   * One survivor is down, and the other has yet to be told to destroy its share of the last root.
   */
  private void commitRootThatSurvivorsLack(SimMachine down, SimMachine untold) {
    business.eraser().rest(true);
    business.demandProgress();
    site.demand("every keeper has the root", this::allKeepersHoldRoot, site::describeReplicas);
    long last = Inspector.sharesOn(down).getLast().root().generation();
    var committed = new AtomicBoolean();
    world
        .network()
        .tap(
            CustodyCalls.SETTLE,
            (_, _, settle) -> {
              committed.compareAndSet(
                  false, settle.root() != null && settle.root().generation() > last);
              return null;
            });
    var deposited = new AtomicBoolean();
    world
        .network()
        .tap(
            CustodyCalls.DEPOSIT,
            (_, keeper, _) -> keeper.equals(untold.id()) ? _ -> deposited.set(true) : null);
    world
        .network()
        .intercept(
            (_, to, method, _) ->
                deposited.get()
                        && to.equals(untold.id())
                        && method.equals(CustodyCalls.SETTLE.name())
                    ? null
                    : Duration.ZERO);
    down.kill();
    world.runFor(WITNESSED);
    random.ints(4, 0, Orders.FIRST_PEOPLE).forEach(business.eraser()::eraseAtOnce);
    if (site.within(WITNESSED, committed::get)) {
      note(ROOT_BEFORE);
    }
    business.eraser().rest(false);
  }

  private boolean allKeepersHoldRoot() {
    return new Terminal(site)
        .call(KeeperHandler.STATUS, Nothing.NOTHING).keepers().stream()
            .allMatch(LedgerQueries.KeeperRow::holdsRoot);
  }

  /** Erases someone from the history, and notes the keys, on the way to the loss. */
  private void goOnUntil(int moment, Duration limit) {
    world.runFor(WITNESSED);
    timeline.restBefore(moment, limit);
    business.eraser().eraseAtOnce(random.nextInt(Orders.FIRST_PEOPLE));
    keysBefore = new KeyRows(site).living();
    world.runFor(Duration.ofMillis(random.nextInt(3000)));
    timeline.advanceTo(moment, limit);
  }

  private void mayEndAt(List<Long> ends) {
    IntStream.range(0, ends.size()).forEach(one -> business.losses().mayEndAt(one, ends.get(one)));
    business.replay();
  }

  private List<Long> ends() {
    return IntStream.range(0, truth.partitions()).mapToObj(truth::end).toList();
  }

  private List<SimMachine> allButKeepers() {
    return site.members().stream()
        .filter(node -> !node.has(Role.KEEPER))
        .map(node -> world.machine(node.id()))
        .toList();
  }

  private Map<KeyId, Integer> peopleByKey() {
    return Orders.keyIds(Site.keys(site.logNodes().getFirst()).hasher(), truth.events());
  }

  private void note(String what) {
    LOG.info("{} s: {}", world.nanos() / 1e9, what);
    reached.add(what);
  }
}
