package io.shredlog.partitions;

import static io.shredlog.partitions.LogWorld.batch;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.cluster.Alarm;
import io.shredlog.envsim.SimDisk;
import java.nio.ByteBuffer;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The leader has room, and its followers' disks are full. */
class FullDisksTest {
  private static final int BALLAST_BYTES = 10 << 20;

  private final LogWorld log = LogWorld.retaining(60_000, 0);
  private final int leader = log.leader();
  private final List<Integer> followers =
      LogWorld.NODES.stream().filter(node -> node != leader).toList();

  private SimDisk disk(int node) {
    return log.cluster.machine(node).disk();
  }

  /** Leaves a little under half of the reserve. */
  private void fill(int node) {
    disk(node).overwrite("ballast", new byte[BALLAST_BYTES]);
    disk(node).setCapacity(disk(node).usedBytes() * 101 / 100 + (90 << 10));
  }

  private void appendNoise(int events) {
    for (int event = 0; event < events; event++) {
      assertThat(log.offer(noise()).outcome()).isEqualTo(Outcome.OK);
    }
  }

  /** It has the present time, so that retention keeps it for the whole minute. */
  private ByteBuffer noise() {
    var text = new StringBuilder();
    log.world.random().ints(20_000, 'a', 'z').forEach(text::appendCodePoint);
    long now = log.cluster.context(leader).env().clock().epochMillis();
    return LogWorld.batchOf(LogWorld.at(0, now, text.toString()));
  }

  @Test
  void retentionMakesRoomThoughEventsWereLoggedAsBothFollowersFilled() {
    appendNoise(50);
    followers.forEach(this::fill);
    // The leader logs one more event before it hears.
    followers.forEach(node -> log.cluster.machine(node).pause());
    var late = LogWorld.send(log.appender(), noise());
    log.world.runFor(ofSeconds(1).dividedBy(5));
    followers.forEach(node -> log.cluster.machine(node).resume());

    assertThat(log.world.await(late).outcome()).isEqualTo(Outcome.OK);
    log.world.runFor(ofSeconds(1));
    assertThat(log.offer(batch("refused")).outcome()).isEqualTo(Outcome.DISK_FULL);
    assertThat(log.alarms()).extracting(Alarm::kind).contains("disk-full");

    log.world.runFor(ofSeconds(80));
    assertThat(log.alarms()).extracting(Alarm::kind).doesNotContain("disk-full");
    log.append("taken");
  }

  @Test
  void appendsAreRefusedWhileTheOnlyFollowerThatIsUpIsFull() {
    fill(followers.getFirst());
    log.world.runFor(ofSeconds(1));
    log.append("the other follower has room");

    log.cluster.machine(followers.getLast()).kill();
    log.world.runFor(ofSeconds(2));
    assertThat(log.offer(batch("refused")).outcome()).isEqualTo(Outcome.DISK_FULL);

    disk(followers.getFirst()).remove("ballast");
    log.world.runFor(ofSeconds(2));
    log.append("taken");
  }
}
