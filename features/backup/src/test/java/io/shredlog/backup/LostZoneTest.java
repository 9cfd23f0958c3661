package io.shredlog.backup;

import static io.shredlog.keeper.ErasureState.ACCEPTED;
import static io.shredlog.keeper.ErasureState.KEY_DESTROYED;
import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.envsim.SimDisk;
import io.shredlog.keeper.Ledger;
import io.shredlog.keeper.ShardKeyring;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Keys are given up while one of the keepers' three zones is lost, so that no root can change. */
class LostZoneTest {
  private static final List<Integer> ZONE = List.of(101, 102);

  private final Site site = Site.inThreeZones(1).withStream(Site.POLICY).visit("ada");

  @Test
  void aTakeoverFinishesAndErasuresWaitUntilTheLostKeysAreDestroyed() {
    var store = new MemoryStore();
    site.backUp(store);
    site.visit("ben").loseLogNodes();
    ZONE.forEach(keeper -> site.cluster.machine(keeper).cutPower());

    Site heir = site.attached().restoreAndTakeOver(store);

    assertThat(heir.visit("cat").names()).containsExactly("ADA", "CAT");
    eraseBenOnceTheZoneReturns(heir);
    assertThat(new Burglar(site).everyDisk().opens()).containsExactly("ADA", "CAT");
  }

  @Test
  void soDoesARecoveryOfKeyShards() {
    List<SimDisk> images = site.images();
    site.visit("ben").sleep(Duration.ofSeconds(3));
    List<SimDisk> later = site.images();
    ZONE.forEach(keeper -> site.cluster.machine(keeper).cutPower());
    site.logNodes().forEach(node -> site.cluster.machine(node).replaceDisk(images.get(node - 1)));
    site.logNodes().forEach(site.cluster::start);
    site.sleep(Duration.ofSeconds(15));

    site.beginKeyRecovery(null).complete();

    site.eventually("the shard goes on", () -> !site.hasAlarm("keys-lost"));
    eraseBenOnceTheZoneReturns(site);
    site.logNodes().forEach(node -> site.cluster.machine(node).replaceDisk(later.get(node - 1)));
    assertThat(new Burglar(site).everyDisk().opens()).containsExactly("ADA");
  }

  @Test
  void aShardThatGoesOnMeanwhileIsNotGivenTheSlotsThatAreToBeDestroyed() {
    List<SimDisk> images = site.images();
    site.visit(IntStream.range(0, 20).mapToObj(n -> "p" + n).toArray(String[]::new));
    site.sleep(Duration.ofSeconds(3));
    site.putBack(images);
    ZONE.forEach(keeper -> site.cluster.machine(keeper).cutPower());
    site.sleep(Duration.ofSeconds(15));

    site.beginKeyRecovery(null).complete();

    Ledger ledger = site.services(1).keys().tables().ledger();
    long reached = 0;
    for (int shard = 0; shard < site.settings.keyShards(); shard++) {
      try (ShardKeyring keyring = site.world.await(ledger.keyring(shard))) {
        reached += LongStream.range(0, 1000).filter(keyring::reaches).count();
      }
    }
    assertThat(reached).as("the slots from before the recovery").isEqualTo(1);
    site.recoverPartitions(1);
    assertThat(site.visit("cat").names()).containsExactly("ADA", "CAT");
    eraseBenOnceTheZoneReturns(site);
    site.loseLogNodes();
    site.cluster.startAll();
    site.sleep(Duration.ofSeconds(10));
    assertThat(site.open(site.readSealed()).stream().map(Site::nameIn))
        .containsExactly("ADA", "CAT");
  }

  private void eraseBenOnceTheZoneReturns(Site owner) {
    owner.erase("ben", ACCEPTED);
    owner.sleep(Duration.ofSeconds(20));
    assertThat(owner.erasure("ben")).isEqualTo(ACCEPTED);
    ZONE.forEach(site.cluster::start);
    owner.awaitErasure("ben", KEY_DESTROYED);
  }
}
