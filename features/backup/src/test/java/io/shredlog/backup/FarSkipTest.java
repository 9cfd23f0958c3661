package io.shredlog.backup;

import static io.shredlog.backup.PartitionRestoreTest.eventsFrom;
import static io.shredlog.backup.Site.POLICY;
import static io.shredlog.env.Nothing.NOTHING;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.Table;
import io.shredlog.cluster.marks.LostOffsets;
import io.shredlog.cluster.recovery.PartitionRecovery;
import io.shredlog.cluster.recovery.RecoveryCount;
import io.shredlog.partitions.Outcome;
import org.junit.jupiter.api.Test;

/** A partition skips further than a takeover leaves room for, just before its cluster is lost. */
class FarSkipTest {
  @Test
  void theTakeoverGoesOnPastIt() {
    var store = new MemoryStore();
    Site site = Site.withBareLogNodes(1, 3).withStream(POLICY).visit("ada");
    site.backUp(store);
    var group = StreamInfo.require(site.rows(), Site.STREAM).group(0);
    // So high a number is given once the cluster has met that many old disks.
    var counts = new Table<>("recovery-counts", RecoveryCount.class);
    site.world.await(
        site.node().metadata().update(tx -> tx.put(counts, group.name(), new RecoveryCount(100))));
    site.cluster.machine(2).kill();
    site.cluster.machine(3).kill();
    site.sleep(ofSeconds(10));
    site.call(PartitionRecovery.RECOVER_ALL, NOTHING);
    site.sleep(ofSeconds(5));

    assertThat(site.tryVisit("ada")).isEqualTo(Outcome.OK);
    long used = site.services(1).partitions().find(group).orElseThrow().state().appendedEnd();
    site.loseLogNodes();

    assertThat(used).isGreaterThan(100 * LostOffsets.SKIP);
    Site heir = site.attached().restoreAndTakeOver(store).visit("ben");
    assertThat(eventsFrom(heir, 0).getLast().offset()).isGreaterThan(used);
  }
}
