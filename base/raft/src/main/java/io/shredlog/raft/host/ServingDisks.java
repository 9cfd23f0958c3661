package io.shredlog.raft.host;

import io.shredlog.env.DiskId;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;

/**
 * Which disk each node has most lately served from, as one witness knows. A count can't show that a
 * disk was replaced, since each has its own.
 *
 * <p>A disk <i>serves</i> once it has a sound replica. If it has caught up with a group that went
 * before it, it takes a generation above that of any other of its node's disks that a witness
 * names. So even a witness that never heard the earlier disk can tell which is the later. Founding
 * groups replaces nothing, since nodes that start without their mounts found them afresh. Nor is a
 * disk replaced in the {@link SparedGroups}.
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

  /**
   * After a takeover, the keepers hear two clusters whose nodes have the same numbers.
   *
   * @param unserved groups in which the disk has never counted, as of its latest report
   */
  record Serving(String cluster, int node, DiskId disk, long generation, List<String> unserved) {
    Serving {
      unserved = Objects.requireNonNullElse(unserved, List.of());
    }
  }

  private final List<Serving> all = new ArrayList<>();

  void restore(List<Serving> stored) {
    all.addAll(stored);
  }

  List<Serving> stored() {
    return List.copyOf(all);
  }

  /**
   * Gives whether the report has changed anything.
   *
   * @param isLatest whether its count is the highest yet. If not, it can't add unserved groups.
   */
  boolean hear(int node, Witness.Report report, boolean isLatest) {
    Serving known = find(node, report).orElse(null);
    boolean isKnown =
        known != null
            && known.disk.equals(report.disk())
            && known.generation == report.generation();
    if (report.cluster() == null
        || (!isKnown && report.generation() <= (known == null ? 0 : known.generation))) {
      return false;
    }
    List<String> unserved = report.unserved();
    if (known != null && isKnown && !isLatest) {
      unserved = known.unserved.stream().filter(Set.copyOf(unserved)::contains).toList();
    }
    var now = new Serving(report.cluster(), node, report.disk(), report.generation(), unserved);
    if (now.equals(known)) {
      return false;
    }
    all.remove(known);
    return all.add(now);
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

  /** The groups in which it has not been replaced. A disk in between may have served in any. */
  List<String> spared(int node, Witness.Report report) {
    return find(node, report)
        .filter(one -> !one.disk.equals(report.disk()))
        .filter(one -> report.generation() >= FOUNDING && one.generation == report.generation() + 1)
        .map(Serving::unserved)
        .orElse(List.of());
  }

  private Optional<Serving> find(int node, Witness.Report report) {
    return all.stream()
        .filter(one -> one.node == node && one.cluster.equals(report.cluster()))
        .findAny();
  }
}
