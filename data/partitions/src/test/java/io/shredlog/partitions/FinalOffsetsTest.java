package io.shredlog.partitions;

import static io.shredlog.partitions.LogWorld.batch;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.StreamInfo.Contents;
import io.shredlog.cluster.Streams.NewStream;
import io.shredlog.cluster.Table;
import io.shredlog.cluster.marks.LostOffsets;
import io.shredlog.cluster.recovery.PartitionRecovery;
import io.shredlog.cluster.recovery.RecoveryCount;
import io.shredlog.env.Nothing;
import io.shredlog.envsim.SimDisk;
import io.shredlog.raft.GroupId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A stream is deleted while a partition goes on, or can't say how far it has gone. */
class FinalOffsetsTest {
  private final LogWorld log = LogWorld.plaintext(3);
  private final GroupId partition = log.replica(1).replica().id();

  @Test
  void itsNamesakeBeginsPastARecoveryThatSkippedFar() {
    log.offer(batch("first"));
    // So high a number is given once the cluster has met that many old disks.
    var counts = new Table<>("recovery-counts", RecoveryCount.class);
    log.world.await(
        node().metadata().update(tx -> tx.put(counts, partition.name(), new RecoveryCount(40))));
    loseItsMajority();
    log.world.await(node().admin().call("admin", PartitionRecovery.RECOVER_ALL, Nothing.NOTHING));
    log.world.runFor(ofSeconds(20));
    long used = log.offer(batch("recovered")).baseOffset();
    assertThat(used).isGreaterThan(LostOffsets.SLACK * LostOffsets.SKIP);
    loseItsMajority();

    log.world.await(node().streams().delete("orders"));
    log.world.await(
        node().streams().create(new NewStream("orders", 2, Contents.PLAINTEXT, null, 0, 0)));
    log.world.runFor(ofSeconds(5));

    assertThat(log.offer(batch("made again")).baseOffset()).isGreaterThan(used);
  }

  @Test
  void itsNamesakeBeginsPastEveryAppendOfAProducerThatKeepsTrying() {
    log.offer(batch("first"));
    int leader = log.leader();
    var sent = new ArrayList<CompletableFuture<Appender.Result>>();

    var deleted = node().streams().delete("orders");
    while (!deleted.isDone()) {
      sent.add(LogWorld.send(log.partitions(leader).appender(), batch("retried")));
      log.world.runFor(Duration.ofNanos(20_000));
    }
    log.world.await(deleted);
    log.world.await(
        node().streams().create(new NewStream("orders", 2, Contents.PLAINTEXT, null, 0, 0)));
    log.world.runFor(ofSeconds(5));

    long next = log.offer(batch("made again")).baseOffset();
    assertThat(sent.stream().map(log.world::await).filter(one -> one.outcome() == Outcome.OK))
        .allSatisfy(acknowledged -> assertThat(acknowledged.baseOffset()).isLessThan(next));
  }

  private void loseItsMajority() {
    log.world.runFor(ofSeconds(2));
    for (int id : new int[] {2, 3}) {
      log.cluster.machine(id).kill();
      SimDisk disk = log.cluster.machine(id).disk();
      disk.contents().keySet().stream()
          .filter(file -> file.startsWith(partition.folder() + "/"))
          .forEach(disk::remove);
    }
    log.cluster.startAll();
    log.world.runFor(ofSeconds(20));
  }

  private NodeContext node() {
    return log.cluster.context(1);
  }
}
