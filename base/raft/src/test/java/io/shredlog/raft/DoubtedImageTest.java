package io.shredlog.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.envsim.SimDisk;
import io.shredlog.raft.GroupSpec.Origin;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A disk that is in doubt for the sake of one group may be working for the others. */
class DoubtedImageTest {
  private final TestGroup group = TestGroup.founded(1);

  @ParameterizedTest
  @ValueSource(ints = {8_500, 9_500, 10_500, 11_500, 12_500})
  void anImageFromThatRunIsFoundOldThoughItHasCountedAsFarUnheard(int unheardMillis) {
    group.commit("old");
    group.runSeconds(10);
    group.machine(1).kill();
    group.machine(3).kill();
    group.runSeconds(10);
    group.machine(2).kill();
    group.start(2, Origin.FOUNDER);
    group.runSeconds(5);
    SimDisk image = group.machine(2).disk().copy();
    group.runSeconds(10);
    assertThat(group.host(2).diskIsInDoubt()).isTrue();

    group.isolate(2);
    group.restartOn(2, image, Origin.FOUNDER);
    group.world.runFor(Duration.ofMillis(unheardMillis));
    group.machine(2).kill();
    group.runSeconds(3);
    group.world.network().heal();
    group.start(2, Origin.FOUNDER);
    group.start(1, Origin.FOUNDER);
    group.start(3, Origin.FOUNDER);
    group.runSeconds(10);

    assertThat(group.host(2).whenDiskFoundOld())
        .as("in doubt: %s", group.host(2).diskIsInDoubt())
        .isDone();
  }
}
