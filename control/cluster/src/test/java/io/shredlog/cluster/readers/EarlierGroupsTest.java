package io.shredlog.cluster.readers;

import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.cluster.MetadataEdit;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.SimCluster;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.Streams.NewStream;
import io.shredlog.cluster.Table;
import io.shredlog.cluster.Tallies;
import io.shredlog.env.Release;
import io.shredlog.envsim.SimWorld;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What the last release noted of groups is known before and after its conversion. */
class EarlierGroupsTest {
  private static final Table<Release> RELEASE = new Table<>("release", Release.class);
  private static final List<String> GROUPS =
      IntStream.range(0, 100).mapToObj(n -> "g" + n).toList();

  private final SimWorld world = new SimWorld(1);
  private final NodeContext node = new SimCluster<>(world, Tallies::new).context(1);
  private final StreamInfo stream =
      world.await(
          node.streams().create(new NewStream("s", 2, StreamInfo.Contents.PLAINTEXT, null, 0, 0)));

  @Test
  void begunAndDoubtedGroupsAreConvertedAndDeletedOnesAreNot() {
    MetadataEdit tx = node.metadata().image().scratch();
    tx.put(RELEASE, "in-use", Release.PREVIOUS);
    new GroupOrigin("doubted", 2, List.of(5L, 6L), false).addTo(tx, stream);
    new GroupOrigin("deleted", 2, List.of(5L, 6L), false).addTo(tx, stream);
    EarlierGroups.doubtAll(tx);
    GROUPS.forEach(group -> new GroupOrigin(group, 2, List.of(5L, 6L), false).addTo(tx, stream));
    GroupOrigin.forget(tx, stream, "deleted");
    assertThat(tx.all(GroupOrigin.TABLE)).as("before the switch").isEmpty();
    assertKnown(tx, List.of(), List.of(GroupOrigin.LOST, GroupOrigin.LOST));

    tx.put(RELEASE, "in-use", Release.V0_6);
    for (int edit = 0; edit < GROUPS.size(); edit++) {
      EarlierGroups.convertSome(tx);
    }

    assertKnown(tx, List.of(GroupOrigin.LOST), List.of(GroupOrigin.LOST));
    assertThat(tx.all(GroupOrigin.TABLE)).hasSize(GROUPS.size() + 1);
    assertThat(EarlierGroups.originOf(tx, stream, "doubted")).isNull();
    GroupOrigin.forgetAll(tx, stream.id());
    assertThat(tx.all(GroupOrigin.TABLE)).isEmpty();
  }

  private void assertKnown(Rows rows, List<Long> ofBegun, List<Long> ofDoubted) {
    assertThat(GROUPS)
        .allMatch(
            group ->
                new GroupOrigin(group, 2, ofBegun, false)
                    .equals(GroupOrigin.of(rows, stream, group)));
    assertThat(GroupOrigin.of(rows, stream, "doubted"))
        .isEqualTo(new GroupOrigin("doubted", 2, ofDoubted, false));
    assertThat(GroupOrigin.of(rows, stream, "deleted")).isNull();
  }
}
