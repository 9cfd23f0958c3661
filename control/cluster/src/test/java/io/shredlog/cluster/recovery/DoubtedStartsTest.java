package io.shredlog.cluster.recovery;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.cluster.BegunGroups;
import io.shredlog.cluster.DoubtedStarts;
import io.shredlog.cluster.GroupKind;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.SimCluster;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.Streams.NewStream;
import io.shredlog.env.Nothing;
import io.shredlog.envsim.SimDisk;
import io.shredlog.envsim.SimWorld;
import io.shredlog.raft.GroupId;
import io.shredlog.raft.GroupSpec;
import io.shredlog.raft.Replica;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Which groups that began at a stream's end are in doubt after a recovery. */
class DoubtedStartsTest {
  private static final List<String> GROUPS =
      IntStream.range(0, 100).mapToObj(n -> "group-" + n).toList();

  private final SimWorld world = new SimWorld(1);
  private final SimCluster<Boolean> cluster = new SimCluster<>(world, DoubtedStartsTest::host);
  private final StreamInfo stream =
      world.await(
          node()
              .streams()
              .create(
                  new NewStream("orders", 1, StreamInfo.Contents.NO_PERSONAL_DATA, null, 0, 0)));

  @Test
  void thoseOfTheShardUntilTheyAreDeleted() {
    recoverAfterLosing(GroupKind.GROUP_SHARD.group(0), 1, 2);

    int shards = node().settings().groupShards();
    List<String> expected =
        GROUPS.stream().filter(group -> group.hashCode() % shards == 0).toList();
    assertThat(doubtedIn(0)).isNotEmpty().isEqualTo(expected);
    assertThat(doubtedIn(1)).as("in a partition that is added later").isEmpty();

    world.await(BegunGroups.forgetDeleted(node(), expected.getFirst()));
    assertThat(doubtedIn(0)).isEqualTo(expected.subList(1, expected.size()));
  }

  @Test
  void noneForAPartitionWithASoundSurvivor() {
    recoverAfterLosing(stream.group(0), 1, 2);

    assertThat(doubtedIn(0)).isEmpty();
  }

  @Test
  void allOfAStreamWhoseNodesWereRestoredTogether() {
    world.runFor(ofSeconds(10));
    List<SimDisk> images =
        IntStream.of(1, 2, 3).mapToObj(id -> cluster.machine(id).disk().copy()).toList();
    begin();
    for (int id = 1; id <= 3; id++) {
      cluster.machine(id).replaceDisk(images.get(id - 1));
    }
    recoverAll();

    assertThat(doubtedIn(0)).isEqualTo(GROUPS);
  }

  private void recoverAfterLosing(GroupId group, int... nodes) {
    begin();
    for (int id : nodes) {
      cluster.machine(id).kill();
      SimDisk disk = cluster.machine(id).disk();
      disk.contents().keySet().stream()
          .filter(file -> file.startsWith(group.folder() + "/"))
          .forEach(disk::remove);
    }
    recoverAll();
  }

  private void begin() {
    world.await(node().metadata().update(tx -> BegunGroups.add(tx, stream, GROUPS)));
    world.runFor(ofSeconds(10));
  }

  private void recoverAll() {
    cluster.startAll();
    world.runFor(ofSeconds(30));
    assertThat(
            world.await(
                node().admin().call("test", PartitionRecovery.RECOVER_ALL, Nothing.NOTHING)))
        .isNotEmpty();
  }

  private List<String> doubtedIn(int partition) {
    return GROUPS.stream()
        .filter(group -> DoubtedStarts.has(node().metadata().image(), stream, group, partition))
        .toList();
  }

  private static boolean host(NodeContext context) {
    for (GroupKind kind : List.of(GroupKind.PARTITION, GroupKind.GROUP_SHARD)) {
      context
          .hosting()
          .register(
              kind,
              (placement, founded) -> {
                var spec =
                    GroupSpec.of(
                        placement.group(),
                        placement.founders(),
                        founded,
                        new PartitionRecoveryTest.Stateless());
                Replica<Long> replica =
                    context.groups().open(kind == GroupKind.PARTITION ? spec.asOneOfMany() : spec);
                return () -> replica;
              });
    }
    return true;
  }

  private NodeContext node() {
    return cluster.context(3);
  }
}
