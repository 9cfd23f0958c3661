package io.shredlog.cluster;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.envsim.SimWorld;
import java.util.List;
import org.junit.jupiter.api.Test;

class PastAlarmsTest {
  private final SimWorld world = new SimWorld(1);
  private final SimCluster<Tallies> cluster = new SimCluster<>(world, Tallies::new);

  @Test
  void anAlarmAboutAPastEventLastsItsTimeThroughRestarts() {
    var alarm = Alarm.of("damaged-range", "Check the disk.").onStream("s");
    cluster.context(2).alarms().remember(alarm, ofMinutes(3));

    for (int restart = 0; restart < 2; restart++) {
      world.runFor(ofMinutes(1));
      restart();
      assertThat(alarms()).containsExactly(alarm);
    }

    world.runFor(ofMinutes(1));
    assertThat(alarms()).isEmpty();
    restart();
    assertThat(alarms()).isEmpty();
  }

  @Test
  void soItDoesIfTheClockIsWrongWhenItIsRaisedOrAtAStart() {
    var alarm = Alarm.of("damaged-range", "Check the disk.").onStream("s");
    world.runFor(ofSeconds(6));
    cluster.machine(2).jumpWallClock(ofMinutes(-60));
    cluster.context(2).alarms().remember(alarm, ofMinutes(1));
    world.runFor(ofSeconds(5));

    for (int restart = 0; restart < 3; restart++) {
      cluster.machine(2).jumpWallClock(ofMinutes(60));
      restart();
      assertThat(alarms()).contains(alarm);
    }
    world.runFor(ofSeconds(30));
    assertThat(alarms()).doesNotContain(alarm);
  }

  private void restart() {
    cluster.machine(2).kill();
    cluster.start(2);
    world.runFor(ofSeconds(10));
  }

  private List<Alarm> alarms() {
    return world.await(cluster.context(1).alarms().list());
  }
}
