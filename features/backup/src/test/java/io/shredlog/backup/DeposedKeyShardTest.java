package io.shredlog.backup;

import static io.shredlog.backup.Site.POLICY;
import static io.shredlog.backup.api.KeyRecoveryRoutes.SURVEY;
import static io.shredlog.env.Nothing.NOTHING;
import static io.shredlog.keeper.ErasureState.KEY_DESTROYED;
import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.backup.client.AdminCalls;
import io.shredlog.backup.client.KeyRecoveryJob;
import io.shredlog.cluster.GroupKind;
import io.shredlog.cluster.admin.Route;
import io.shredlog.env.NodeId;
import io.shredlog.envsim.SimDisk;
import io.shredlog.keeper.Identity;
import io.shredlog.keyshards.Keys;
import io.shredlog.raft.Replica;
import io.shredlog.records.Event;
import io.shredlog.sealing.KeyBatch;
import io.shredlog.sealing.ids.KeyId;
import io.shredlog.sealing.ids.PersonId;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A key shard is recovered from a leader that was cut off with a new key in its log. */
class DeposedKeyShardTest {
  private Site site;
  private List<String> people;
  private String inFlight;
  private int survivor;
  private List<Integer> others;

  private void settle(Site started) {
    site = started.visit("ada");
    people =
        IntStream.range(0, 100)
            .mapToObj(n -> "p" + n)
            .filter(person -> Identity.shardOf(idOf(person).hi(), site.settings.keyShards()) == 0)
            .toList();
    inFlight = people.get(1);
    site.sleep(Duration.ofSeconds(20));
    site.visit(people.getFirst());
    survivor = site.logNodes().stream().filter(n -> shardOn(n).hasLeaderLease()).findAny().get();
    others = site.logNodes().stream().filter(node -> node != survivor).toList();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aKeyThatItsSuccessorReplacedIsDroppedAndTheRealOneIsDestroyed(boolean stopsAtOnce) {
    settle(Site.withOwnController(1).withStream(POLICY));
    site.world.network().isolate(new NodeId(survivor));
    askSurvivorForKey();
    if (stopsAtOnce) {
      site.cluster.machine(survivor).cutPower();
    }
    site.sleep(Duration.ofSeconds(10));
    List<Event> kept = site.visit(inFlight).readSealed();
    List<SimDisk> lost = site.images();

    recoverFromSurvivor();

    assertThat(site.open(kept).stream().map(Site::nameIn))
        .containsExactly("ADA", nameOf(people.getFirst()), "null");
    site.erase(inFlight, KEY_DESTROYED);
    others.forEach(node -> site.cluster.machine(node).replaceDisk(lost.get(node - 1)));
    assertThat(new Burglar(site).everyDisk().opens())
        .containsExactly("ADA", nameOf(people.getFirst()));
  }

  @Test
  void soItIsIfTheSuccessorStartedFromASnapshotOfLaterElections() {
    settle(Site.withOwnController(1).withStream(POLICY));
    site.world.network().isolate(new NodeId(survivor));
    askSurvivorForKey();
    site.cluster.machine(survivor).cutPower();
    site.sleep(Duration.ofSeconds(10));
    for (int node : others) {
      site.world.await(shardOn(node).snapshotNow());
    }
    others.forEach(node -> site.cluster.machine(node).kill());
    others.forEach(site.cluster::start);
    site.sleep(Duration.ofSeconds(10));
    List<Event> kept = site.visit(inFlight).readSealed();

    recoverFromSurvivor();

    assertThat(site.open(kept).getLast().headerText("shredlog-lost")).isNotNull();
  }

  @Test
  void aKeyThatItsSuccessorCommittedIsKeptThoughLaterOnesAreLost() {
    settle(Site.withOwnController(1).withStream(POLICY));
    site.world
        .network()
        .intercept(
            (from, to, _, _) ->
                to.value() == survivor && others.contains(from.value()) ? null : Duration.ZERO);
    askSurvivorForKey();
    site.world.network().isolate(new NodeId(survivor));
    site.sleep(Duration.ofSeconds(10));
    List<Event> kept = site.visit(inFlight).visit(people.get(2)).readSealed();

    recoverFromSurvivor();

    assertThat(site.open(kept).stream().map(Site::nameIn))
        .containsExactly("ADA", nameOf(people.getFirst()), nameOf(inFlight), "null");
  }

  @Test
  void imagesOfEveryNodeFromThatMomentDoNotBringAReplacedKeyBack() {
    settle(Site.owner(1, POLICY));
    site.world.network().isolate(new NodeId(survivor));
    askSurvivorForKey();
    List<SimDisk> images = site.images();
    site.sleep(Duration.ofSeconds(10));
    List<Event> kept = site.visit(inFlight).readSealed();
    site.sleep(Duration.ofSeconds(3));
    site.world.network().heal();

    site.putBack(images);
    site.sleep(Duration.ofSeconds(20));
    site.recoverPartitions(2);
    assertThat(site.hasAlarm("keys-lost")).isTrue();
    site.beginKeyRecovery(null).complete();

    assertThat(site.open(kept).getLast().headerText("shredlog-lost")).isNotNull();
  }

  @Test
  void butTheyKeepOneThatTheSuccessorCommitted() {
    settle(Site.owner(1, POLICY));
    site.world
        .network()
        .intercept(
            (from, to, _, _) ->
                to.value() == survivor && others.contains(from.value()) ? null : Duration.ZERO);
    askSurvivorForKey();
    site.world.network().isolate(new NodeId(survivor));
    List<SimDisk> images = site.images();
    site.sleep(Duration.ofSeconds(10));
    List<Event> kept = site.visit(inFlight).visit(people.get(2)).readSealed();
    site.sleep(Duration.ofSeconds(3));
    site.world.network().heal();

    site.putBack(images);
    site.sleep(Duration.ofSeconds(20));
    site.recoverPartitions(2);
    site.beginKeyRecovery(null).complete();

    assertThat(site.open(kept).stream().map(Site::nameIn)).endsWith(nameOf(inFlight), "null");
  }

  @Test
  void replicasThatWereOnlyOutOfTheRecoverysReachSealNothingUnderAKeyThatItGaveUp() {
    settle(Site.withOwnController(1).withStream(POLICY));
    site.world.network().isolate(new NodeId(survivor));
    site.sleep(Duration.ofSeconds(10));
    site.visit(inFlight);
    site.world.network().heal();
    List<NodeId> away = others.stream().map(NodeId::new).toList();
    site.world.network().partition(away, List.of(new NodeId(survivor), new NodeId(4)));
    site.sleep(Duration.ofSeconds(10));

    var job = new KeyRecoveryJob(on(survivor), site, on(survivor).call(SURVEY, NOTHING));
    others.forEach(node -> keyAt(node, inFlight));
    assertThat(keyAt(survivor, people.getFirst())).isTrue();
    job.complete();

    assertThat(others).noneMatch(node -> keyAt(node, inFlight));
  }

  private AdminCalls on(int node) {
    return new AdminCalls() {
      @Override
      public <Q, R> R call(Route<Q, R> route, Q request) {
        return site.world.await(site.cluster.context(node).admin().call("admin", route, request));
      }
    };
  }

  /** Whether that node would seal for the person now. */
  private boolean keyAt(int node, String person) {
    var batch = new KeyBatch();
    batch.add(idOf(person));
    var resolved = site.services(node).keys().resolve(batch, Keys.Need.CREATE, Keys.Urgency.LIVE);
    site.sleep(Duration.ofSeconds(2));
    return resolved.state() == Future.State.SUCCESS;
  }

  private void askSurvivorForKey() {
    long logged = shardOn(survivor).status().lastIndex();
    var batch = new KeyBatch();
    batch.add(idOf(inFlight));
    site.services(survivor).keys().resolve(batch, Keys.Need.CREATE, Keys.Urgency.LIVE);
    site.sleep(Duration.ofMillis(200));
    assertThat(shardOn(survivor).status().lastIndex()).isGreaterThan(logged);
  }

  private void recoverFromSurvivor() {
    others.forEach(node -> site.cluster.machine(node).replaceDisk(new SimDisk()));
    site.world.network().heal();
    site.logNodes().stream().filter(n -> !site.cluster.joined(n)).forEach(site.cluster::start);
    site.sleep(Duration.ofSeconds(10));
    site.beginKeyRecovery(null).complete();
    site.recoverPartitions(2);
  }

  private Replica<?> shardOn(int node) {
    return site.cluster.context(node).groups().find(GroupKind.KEY_SHARD.group(0)).orElseThrow();
  }

  private KeyId idOf(String person) {
    return site.hasher().hash(PersonId.parse(person));
  }

  private static String nameOf(String person) {
    return person.toUpperCase(Locale.ROOT);
  }
}
