package io.shredlog.consensus.host;

import io.shredlog.runtime.Codec;
import io.shredlog.runtime.DiskId;
import io.shredlog.runtime.Env;
import io.shredlog.runtime.Loop;
import io.shredlog.runtime.Method;
import io.shredlog.runtime.NodeId;
import io.shredlog.runtime.StoredFormat;
import io.shredlog.runtime.StoredFormat.DamagedException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** Remembers the highest count that each other node's disks have reported. */
final class Witness {
  /** Tells a disk's count, and gives the highest known. A count of 0 only asks. */
  static final Method<Report, Report> REPORT =
      Method.of("raft.witness", Method.Lane.CONTROL, Report.class, Report.class);

  private static final int DISKS_PER_NODE = 8;
  private static final Duration SAVE_DELAY = Duration.ofMillis(500);
  private static final String PATH = "witnessed-disks";
  private static final StoredFormat<Reports> FORMAT =
      new StoredFormat<>("SLWI", 1, Codec.cbor(Reports.class));

  record Report(DiskId disk, long count) {}

  /** By node number, the latest to report last. */
  record Reports(Map<Integer, List<Report>> nodes) {}

  private final Env env;
  private final Loop loop;
  private final Map<Integer, List<Report>> nodes = new TreeMap<>();
  private boolean changed;
  private boolean saving;

  /** Blocks on the disk. */
  Witness(Env env) {
    this.env = env;
    loop = env.threads().controlLoop();
    try {
      FORMAT.read(env.disk(), PATH).ifPresent(stored -> nodes.putAll(stored.nodes()));
    } catch (DamagedException _) {
      changed = true; // Every running node reports again within a second.
    }
  }

  CompletableFuture<Report> hear(NodeId from, Report report) {
    return loop.submit(() -> record(from, report));
  }

  private Report record(NodeId from, Report report) {
    var disks = new ArrayList<>(nodes.getOrDefault(from.value(), List.of()));
    Report known =
        disks.stream()
            .filter(old -> old.disk().equals(report.disk()))
            .findFirst()
            .orElse(new Report(report.disk(), 0));
    if (report.count() <= known.count()) {
      return known;
    }
    disks.remove(known);
    disks.add(report);
    nodes.put(
        from.value(),
        List.copyOf(disks.subList(Math.max(0, disks.size() - DISKS_PER_NODE), disks.size())));
    changed = true;
    saveSoon();
    return report;
  }

  private void saveSoon() {
    if (!saving && changed) {
      saving = true;
      loop.after(SAVE_DELAY, this::save);
    }
  }

  private void save() {
    changed = false;
    var reports = new Reports(new TreeMap<>(nodes));
    env.threads()
        .disk()
        .run(() -> FORMAT.write(env.disk(), PATH, reports))
        .whenCompleteAsync(
            (_, error) -> {
              saving = false;
              changed |= error != null;
              saveSoon();
            },
            loop);
  }
}
