package io.shredlog.imports;

import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.cluster.SimCluster;
import io.shredlog.cluster.Table;
import io.shredlog.envsim.SimWorld;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class UnsavedReadersTest {
  @Test
  void aReaderIsRememberedWhileTheControllerIsAwayAndSavedOnItsReturn() {
    var world = new SimWorld(15);
    var cluster = new SimCluster<Boolean>(world, _ -> true);
    var node = cluster.context(1);
    var table = new Table<>("readers", String.class);
    var unsaved = new UnsavedReaders(node.env().threads().sharedLoop());
    cluster.machine(2).kill();
    cluster.machine(3).kill();

    unsaved.save("s/g", "", () -> node.metadata().update(tx -> tx.put(table, "s/g", "g")));
    world.runFor(Duration.ofMinutes(1));
    assertThat(unsaved.has("s/g")).isTrue();

    cluster.startAll();
    world.runFor(Duration.ofSeconds(20));
    assertThat(node.metadata().image().get(table, "s/g")).isEqualTo("g");
    assertThat(unsaved.has("s/g")).isFalse();
  }
}
