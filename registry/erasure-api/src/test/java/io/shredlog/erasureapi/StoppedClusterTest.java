package io.shredlog.erasureapi;

import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.cluster.Metadata;
import io.shredlog.cluster.PlaintextCopy;
import io.shredlog.cluster.Table;
import io.shredlog.env.Release;
import io.shredlog.keeper.ErasureState;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A cluster from before 0.3.0 may have values that no erasure reaches, and has yet to look. */
class StoppedClusterTest {
  private static final Table<Release> IN_USE = new Table<>("release", Release.class);

  private final SimRegistry registry = new SimRegistry(3);

  @Test
  void nobodyIsErasedFromItsFirstStartUntilItsRepairsHaveBegun() {
    Metadata metadata = registry.cluster.context(1).metadata();
    registry.enrol("ada");
    registry.cluster.machine(registry.followers().getFirst()).kill();
    registry.world.runFor(Duration.ofSeconds(10));
    registry.world.await(metadata.update(tx -> tx.put(IN_USE, "in-use", Release.V0_2)));

    registry.erase(ErasureState.KEY_DESTROYED, "ada");
    registry.world.runFor(Duration.ofSeconds(10));
    assertThat(registry.stateOf("ada")).isEqualTo(ErasureState.KEY_DESTROYED);

    registry.cluster.startAll();
    registry.world.runFor(Duration.ofSeconds(10));
    assertThat(metadata.image().get(IN_USE, "in-use")).isEqualTo(Release.CURRENT);
    assertThat(registry.stateOf("ada")).isEqualTo(ErasureState.KEY_DESTROYED);

    registry.world.await(
        metadata.update(tx -> tx.delete(PlaintextCopy.TABLE, PlaintextCopy.UNREAD_TRAIL.id())));
    registry.until("she is erased", () -> registry.stateOf("ada") == ErasureState.ERASED);
  }
}
