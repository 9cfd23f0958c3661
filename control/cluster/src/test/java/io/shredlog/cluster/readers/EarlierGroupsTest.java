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
import io.shredlog.envsim.SimWorld;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** What release 0.5.0 noted of groups is known before and after its conversion. */
class EarlierGroupsTest {
  private static final Table<EarlierGroups.Begun> BEGUN =
      new Table<>("begun-groups", EarlierGroups.Begun.class);
  private static final Table<EarlierGroups.Doubted> DOUBTED =
      new Table<>("doubted-starts", EarlierGroups.Doubted.class);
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
    List.of("doubted", "deleted").forEach(group -> noteAsBefore(tx, group, true));
    GROUPS.forEach(group -> noteAsBefore(tx, group, false));
    GroupOrigin.forget(tx, stream, "deleted");
    assertThat(tx.all(GroupOrigin.TABLE)).as("before the conversion").isEmpty();
    assertKnown(tx, List.of(), List.of(GroupOrigin.LOST, GroupOrigin.LOST));

    for (int edit = 0; edit < GROUPS.size(); edit++) {
      EarlierGroups.convertSome(tx);
    }

    assertKnown(tx, List.of(GroupOrigin.LOST), List.of(GroupOrigin.LOST));
    assertThat(tx.all(GroupOrigin.TABLE)).hasSize(GROUPS.size() + 1);
    assertThat(EarlierGroups.originOf(tx, stream, "doubted")).isNull();
    GroupOrigin.forgetAll(tx, stream.id());
    assertThat(tx.all(GroupOrigin.TABLE)).isEmpty();
  }

  private void noteAsBefore(MetadataEdit tx, String group, boolean doubted) {
    String key = stream.id() + "/" + Math.abs(group.hashCode() % 192);
    var groups = new ArrayList<>(List.of(group));
    Stream.ofNullable(tx.get(BEGUN, key)).forEach(row -> groups.addAll(row.groups()));
    tx.put(BEGUN, key, new EarlierGroups.Begun(key, groups));
    if (doubted) {
      tx.put(DOUBTED, key, new EarlierGroups.Doubted(key, new TreeMap<>(Map.of(group, 2))));
    }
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
