package io.shredlog.scenarios.system;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.shredlog.cluster.GroupKind;
import io.shredlog.envsim.SimDisk;
import io.shredlog.envsim.SimMachine;
import io.shredlog.sealing.ids.KeyId;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** The disks that some machines go back to: images, or disks that others have replaced. */
final class EarlierDisks {
  private static final String REPLACED = "nodes came back on disks that had been replaced";
  private static final String HIDDEN = "images came back after many starts on empty folders";

  /** More than a witness remembers disks of one node. */
  private static final int EMPTY_STARTS = 9;

  private final Site site;
  private final List<SimMachine> machines;
  private final List<SimDisk> disks = new ArrayList<>();
  private final List<String> reached = new ArrayList<>();

  private final StringBuilder keyFiles = new StringBuilder();
  private final String variant;

  EarlierDisks(Site site, List<SimMachine> machines) {
    this.site = site;
    this.machines = machines;
    variant = List.of("", REPLACED, HIDDEN).get(site.world().random().nextInt(3));
  }

  static Stream<String> required() {
    return Stream.of(REPLACED, HIDDEN);
  }

  /** If so, the last one to be set aside has seen the others replaced. */
  boolean wereReplaced() {
    return variant.equals(REPLACED);
  }

  /** Makes the images, or runs the world until each machine has caught up on a new disk. */
  void setAside() {
    for (SimMachine machine : machines) {
      if (wereReplaced()) {
        new Runbook(site).awaitHealthy();
        machine.kill();
        disks.add(machine.disk());
        for (int shard = 0; shard < site.settings().keyShards(); shard++) {
          String folder = GroupKind.KEY_SHARD.group(shard).folder();
          machine.disk().forEachText(folder, (_, text) -> keyFiles.append(text));
        }
        machine.replaceDisk(new SimDisk());
        site.boot(machine);
        site.demand("a node starts on an empty disk", site::allStarted, site::describeReplicas);
      } else {
        disks.add(machine.disk().copy());
      }
    }
    if (wereReplaced()) {
      new Runbook(site).awaitHealthy();
      reached.add(REPLACED);
    }
  }

  /** Whether any of the disks that were replaced has that key. */
  boolean have(KeyId key) {
    var bytes = ByteBuffer.allocate(KeyId.SIZE);
    key.write(bytes);
    return keyFiles.indexOf(new String(bytes.array(), ISO_8859_1)) >= 0;
  }

  /** Leaves the machines stopped, and gives what it has reached. */
  List<String> putBack() {
    if (variant.equals(HIDDEN)) {
      for (int start = 0; start < EMPTY_STARTS; start++) {
        machines.forEach(machine -> machine.replaceDisk(new SimDisk()));
        machines.forEach(site::boot);
        site.world().runFor(Duration.ofSeconds(2));
      }
      reached.add(HIDDEN);
    }
    for (int i = 0; i < machines.size(); i++) {
      machines.get(i).replaceDisk(disks.get(i));
    }
    return reached;
  }
}
