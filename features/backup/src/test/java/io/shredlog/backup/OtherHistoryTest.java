package io.shredlog.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.cluster.GroupKind;
import io.shredlog.env.NodeId;
import io.shredlog.envsim.SimDisk;
import io.shredlog.keeper.Identity;
import io.shredlog.raft.Replica;
import io.shredlog.records.Event;
import io.shredlog.sealing.ids.PersonId;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A restore gives a key shard two histories. Neither's leaders have replaced the other's keys. */
class OtherHistoryTest {
  private Site site;
  private List<String> people;

  @Test
  void aRecoveryThatWasBegunOnOldImagesCostsTheNewestDisksNoKey() {
    settle(Site.owner(1, Site.POLICY));
    var store = new MemoryStore();
    site.backUp(store);
    site.sleep(Duration.ofSeconds(3));
    List<SimDisk> old = site.images();
    site.visit(people.get(1)).backUp(store);
    site.sleep(Duration.ofSeconds(3));
    List<Event> kept = site.visit(people.get(2)).readSealed();
    List<SimDisk> newest = site.images();

    restore(old);
    electAnother(3);
    site.beginKeyRecovery(store);
    restore(newest);
    site.recoverPartitions(kept.size());
    site.beginKeyRecovery(store).complete();

    assertThat(site.open(kept).stream().map(Site::nameIn)).endsWith(nameOf(1), nameOf(2));
  }

  @Test
  void norDoesItIfTheyAreKnownToBeBehindAndHaveRestartedSince() {
    settle(Site.withOwnController(1).withStream(Site.POLICY));
    List<SimDisk> old = site.images();
    var store = new MemoryStore();
    site.visit(people.get(1)).backUp(store);
    List<Event> kept = site.visit(people.get(2)).readSealed();
    site.sleep(Duration.ofSeconds(10));
    List<SimDisk> newest = site.images();

    restore(old);
    site.beginKeyRecovery(store);
    restore(newest);
    restore(site.images());
    site.beginKeyRecovery(store).complete();
    site.recoverPartitions(kept.size());

    assertThat(site.open(kept).stream().map(Site::nameIn)).endsWith(nameOf(1), nameOf(2));
  }

  @Test
  void aLeaderOfTheHistoryThatWasGivenUpCostsNoKeyInAPowerCut() {
    settle(Site.owner(1, Site.POLICY));
    List<SimDisk> old = site.images();
    electAnother(8);
    site.visit(people.get(1)).sleep(Duration.ofSeconds(3));
    restore(old);
    site.recoverPartitions(2);
    site.beginKeyRecovery(null).complete();
    site.sleep(Duration.ofSeconds(5));

    site.visit(people.get(2));
    loseAllPower();

    assertThat(site.hasAlarm("keys-lost")).isFalse();
    assertThat(site.open(site.readSealed()).stream().map(Site::nameIn)).endsWith(nameOf(2));
  }

  @Test
  void norDoesItCostTheRecoveryItselfBeforeTheFirstNewKey() {
    settle(Site.owner(1, Site.POLICY));
    List<SimDisk> old = site.images();
    electAnother(8);
    var store = new MemoryStore();
    List<Event> kept = site.visit(people.get(1)).readSealed();
    site.backUp(store);
    restore(old);
    site.recoverPartitions(2);
    site.beginKeyRecovery(store).complete();

    loseAllPower();

    assertThat(site.hasAlarm("keys-lost")).isFalse();
    assertThat(site.open(kept).stream().map(Site::nameIn)).endsWith(nameOf(1));
  }

  private void loseAllPower() {
    site.loseLogNodes();
    // The nodes are back before the keepers can vouch for their disks.
    site.world
        .network()
        .intercept(
            (_, to, method, _) ->
                method.equals("raft.disk") && to.value() > 100 ? null : Duration.ZERO);
    site.cluster.startAll();
    site.sleep(Duration.ofSeconds(10));
    site.world.network().heal();
    site.sleep(Duration.ofSeconds(10));
  }

  private void settle(Site started) {
    site = started.visit("ada");
    people = IntStream.range(0, 100).mapToObj(n -> "p" + n).filter(this::isInShard).toList();
    site.sleep(Duration.ofSeconds(20));
    site.visit(people.getFirst()).sleep(Duration.ofSeconds(3));
  }

  private void restore(List<SimDisk> disks) {
    site.putBack(disks);
    site.sleep(Duration.ofSeconds(20));
  }

  private void electAnother(int times) {
    for (int round = 0; round < times; round++) {
      int leader = leader();
      site.world.await(shardOn(leader).transferLeadership(new NodeId(leader % 3 + 1)));
      site.sleep(Duration.ofMillis(300));
    }
  }

  private int leader() {
    site.eventually("the shard has a leader", () -> site.logNodes().stream().anyMatch(this::leads));
    return site.logNodes().stream().filter(this::leads).findAny().orElseThrow();
  }

  private boolean leads(int node) {
    return shardOn(node).hasLeaderLease();
  }

  private Replica<?> shardOn(int node) {
    return site.cluster.context(node).groups().find(GroupKind.KEY_SHARD.group(0)).orElseThrow();
  }

  private boolean isInShard(String person) {
    long hi = site.hasher().hash(PersonId.parse(person)).hi();
    return Identity.shardOf(hi, site.settings.keyShards()) == 0;
  }

  private String nameOf(int person) {
    return people.get(person).toUpperCase(Locale.ROOT);
  }
}
