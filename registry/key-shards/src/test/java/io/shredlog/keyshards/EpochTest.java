package io.shredlog.keyshards;

import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.cluster.Role;
import io.shredlog.cluster.SimCluster;
import io.shredlog.envsim.SimWorld;
import io.shredlog.keeper.ErasureEntries;
import io.shredlog.keeper.KeeperService;
import io.shredlog.keeper.LeaseHolder;
import io.shredlog.keyshards.ledger.LedgerView;
import io.shredlog.sealing.KeyBatch;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A recovery may give up a key that some node still has in its cache. */
class EpochTest {
  @Test
  void noNodeUsesAKeyThatItCachedBeforeARecoveryBegan() {
    var registry = new Registry(1);
    var keys = registry.keys(1);
    registry.create(1, "ada");
    KeyBatch before = registry.batchOf(List.of("ada"));
    ErasureGuard ticket =
        registry.world.await(keys.resolve(before, Keys.Need.FIND, Keys.Urgency.LIVE));
    long misses = keys.cacheMisses();

    registry.world.await(
        registry.keys(2).tables().ledger().recoverShards(0, List.of(registry.shardOf("ada"))));
    // The recovery's next step, until which the shard serves no key at all.
    registry.world.await(
        registry.keys(2).tables().cut(registry.shardOf("ada"), 1, Integer.MAX_VALUE));

    KeyBatch after = registry.batchOf(List.of("ada"));
    registry.world.await(keys.resolve(after, Keys.Need.FIND, Keys.Urgency.LIVE));
    assertThat(keys.cacheMisses()).isEqualTo(misses + 1);
    assertThat(ticket.check()).isEqualTo(ErasureGuard.State.STALE);
    assertThat(List.of(before.keysWereLost(), after.keysWereLost())).containsExactly(false, true);
  }

  /**
   * A look-up on another thread could carry an old key from a cache that is full to an emptied one.
   */
  @Test
  void aNodeServesNoKeyWhileItsCachesAreBeingEmptied() {
    var world = new SimWorld(1);
    var cluster =
        new SimCluster<>(
            world,
            SimCluster.withoutConsumerGroups(3),
            node -> {
              if (node.self().has(Role.KEEPER)) {
                KeeperService.start(node);
              }
              return node;
            });
    var view = new LedgerView(cluster.context(1));
    var leasedMeanwhile = new ArrayList<Boolean>();
    view.addKeyHolder(
        new LeaseHolder.Sink() {
          @Override
          public void heardOfEpoch(int epoch) {
            leasedMeanwhile.add(view.leased());
          }

          @Override
          public void apply(ErasureEntries erasureEntries) {}

          @Override
          public void wipe() {}
        });
    view.start();
    world.runFor(Duration.ofSeconds(5));
    assertThat(view.leased()).isTrue();

    world.await(view.ledger().recoverShards(0, List.of(0)));
    world.runFor(Duration.ofSeconds(5));

    assertThat(leasedMeanwhile).containsExactly(false);
    assertThat(view.leased()).isTrue();
  }
}
