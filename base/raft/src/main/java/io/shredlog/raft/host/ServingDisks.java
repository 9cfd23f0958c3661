package io.shredlog.raft.host;

import io.shredlog.env.DiskId;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Which disk each node has most lately served from, as one witness knows. A count can't show that a
 * disk was replaced, since each has its own.
 *
 * <p>A disk <i>serves</i> once it has a sound replica. If it has caught up with a group that went
 * before it, it takes a generation above that of any other of its node's disks that a witness
 * names. So even a witness that never heard the earlier disk can tell which is the later. Founding
 * groups replaces nothing, since nodes that start without their mounts found them afresh.
 */
final class ServingDisks {
  /**
   * The generation of a disk that has never served. One that has served only before the switch to
   * 0.7.0 has 0.
   */
  static final long UNUSED = -1;

  /** That of a disk that has only founded groups, which shows no other disk to be old. */
  static final long FOUNDING = 1;

  /** What a replica shows of its disk, least first. */
  enum Service {
    NONE,
    FOUNDED,
    JOINED
  }

  /** After a takeover, the keepers hear two clusters whose nodes have the same numbers. */
  record Serving(String cluster, int node, DiskId disk, long generation) {}

  private final List<Serving> all = new ArrayList<>();

  void restore(List<Serving> stored) {
    all.addAll(stored);
  }

  List<Serving> stored() {
    return List.copyOf(all);
  }

  /** Gives whether the report has changed anything. */
  boolean hear(int node, Witness.Report report) {
    Optional<Serving> known = find(node, report);
    if (report.cluster() == null
        || report.generation() <= known.map(Serving::generation).orElse(0L)) {
      return false;
    }
    known.ifPresent(all::remove);
    return all.add(new Serving(report.cluster(), node, report.disk(), report.generation()));
  }

  boolean includes(DiskId disk) {
    return all.stream().anyMatch(one -> one.disk.equals(disk));
  }

  /** The generation of the node's serving disk, if that is not the one that reports; or else 0. */
  long rivalOf(int node, Witness.Report report) {
    return find(node, report)
        .filter(one -> !one.disk.equals(report.disk()))
        .map(Serving::generation)
        .orElse(0L);
  }

  /** Whether the disk may have served, and another has since. */
  boolean showsReplaced(int node, Witness.Report report) {
    return !report.run().foundUnused()
        && rivalOf(node, report) >= Math.max(FOUNDING + 1, report.generation());
  }

  private Optional<Serving> find(int node, Witness.Report report) {
    return all.stream()
        .filter(one -> one.node == node && one.cluster.equals(report.cluster()))
        .findAny();
  }
}
