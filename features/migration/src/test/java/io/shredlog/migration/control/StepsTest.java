package io.shredlog.migration.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.SimCluster;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.Streams;
import io.shredlog.envsim.SimWorld;
import io.shredlog.migration.model.Migration;
import io.shredlog.migration.model.Stage;
import org.junit.jupiter.api.Test;

class StepsTest {
  @Test
  void theEndOfAStageLeavesANewStreamOfTheSameNameAlone() {
    var world = new SimWorld(1);
    NodeContext node = new SimCluster<>(world, context -> context).context(1);
    world.await(
        node.streams()
            .create(new Streams.NewStream("orders", 1, StreamInfo.Contents.PLAINTEXT, null, 0, 0)));
    Migration ofTheDeleted = Migration.begin("0".repeat(32), 1).at(Stage.CHECKING);

    world.await(
        node.metadata()
            .update(
                tx -> {
                  tx.put(Migration.TABLE, ofTheDeleted.streamId(), ofTheDeleted);
                  new Steps(tx, "orders", "the cluster", 0).complete(ofTheDeleted);
                }));

    assertThat(StreamInfo.require(world.await(node.metadata().latest()), "orders").contents())
        .isEqualTo(StreamInfo.Contents.PLAINTEXT);
  }
}
