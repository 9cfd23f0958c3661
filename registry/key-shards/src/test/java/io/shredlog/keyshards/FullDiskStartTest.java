package io.shredlog.keyshards;

import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.cluster.Alarm;
import io.shredlog.env.Disk;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Another program has taken every byte of some nodes' disks. */
class FullDiskStartTest {
  private static final String OTHERS_FILE = "another-programs-file";

  private final Registry registry = new Registry(1);

  @Test
  void nodesStartAndKeepersUseTheirSpareRoom() {
    String known = registry.create(1, "ada");
    registry.advance(3);
    List<Integer> full = List.of(3, 103, 104);
    for (int node : full) {
      registry.world.machine(node).disk().setCapacity(1 << 30);
      Disk disk = registry.cluster.context(node).env().disk();
      disk.create(OTHERS_FILE).close();
      assertThat(disk.reserve(OTHERS_FILE, disk.freeBytes())).isTrue();
      registry.cluster.machine(node).kill();
    }

    registry.cluster.startAll();
    registry.advance(10);

    assertThat(registry.find(3, "ada")).isEqualTo(known);
    assertThat(registry.create(1, "ben")).hasSize(64);
    registry.erase(1, "ada");
    assertThat(alarms()).filteredOn("disk-full"::equals).hasSize(full.size());
    registry.advance(20);
    assertThat(registry.world.await(registry.cluster.context(1).alarms().list()))
        .filteredOn(alarm -> alarm.kind().equals("disk-unvouched"))
        .isNotEmpty()
        .allMatch(alarm -> alarm.message().contains("Make room"));
  }

  @Test
  void aKeeperThatCannotWriteIsBehindAndNotDown() {
    registry.create(1, "ada");
    registry.advance(3);
    registry.world.machine(104).disk().setCapacity(0);
    registry.advance(5);

    registry.erase(1, "ada");
    registry.advance(10);

    assertThat(alarms()).contains("keeper-behind").doesNotContain("keeper-down");
  }

  private List<String> alarms() {
    return registry.world.await(registry.cluster.context(1).alarms().list()).stream()
        .map(Alarm::kind)
        .toList();
  }
}
