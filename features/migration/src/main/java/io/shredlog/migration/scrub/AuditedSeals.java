package io.shredlog.migration.scrub;

import io.shredlog.migration.history.History;
import io.shredlog.migration.history.Range;
import io.shredlog.migration.history.RangeRef;
import io.shredlog.migration.retire.LocalCopy;
import io.shredlog.raft.GroupId;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * How far erasures are known to have reached this disk's files of the new stream. Until a file has
 * passed its audit, it may hold a value in the clear or under the wrong key. One that a stopped
 * task left unrecorded is never audited, so it must go.
 */
final class AuditedSeals {
  private record File(GroupId group, String name) {}

  private Set<File> awaited = Set.of();
  private long awaitedAt;
  private volatile long through;

  /** Takes note of the files as they are at a ledger position. Runs on the loop. */
  void observe(LocalCopy copy, long position) {

    var unverified = new HashSet<File>();
    for (History replica : copy.replicas()) {
      List<String> kept = replica.keptFiles(1);
      if (kept == null) {
        return;
      }
      kept.forEach(name -> unverified.add(new File(replica.group(), name)));
      for (Range range : ranges(replica).toList()) {
        RangeRef named = range.file();
        if (named != null && range.verified()) {
          unverified.remove(new File(replica.group(), named.fileName()));
        } else if (named != null) {
          unverified.add(new File(replica.group(), named.fileName()));
        }
      }
    }
    // A running backfill always has some, so each position waits only for those of its own time.
    if (Collections.disjoint(awaited, unverified)) {
      through = unverified.isEmpty() ? position : awaitedAt;
      awaited = unverified;
      awaitedAt = position;
    }
  }

  /** The ledger position that the disk may vouch for. It deletes files, and blocks on the disk. */
  long vouch(LocalCopy copy) {
    long position = hasMismatch(copy) ? 0 : through;
    if (position > 0) {
      copy.replicas().forEach(History::sweepDurably);
    }
    return position;
  }

  /** Any cause counts, since a mismatch describes only the first difference in its type. */
  static boolean hasMismatch(LocalCopy copy) {
    return ranges(copy).anyMatch(range -> !range.mismatches().isEmpty());
  }

  /** Only the first generation is made from plaintext. */
  static Stream<Range> ranges(LocalCopy copy) {
    return copy.replicas().stream().flatMap(AuditedSeals::ranges);
  }

  private static Stream<Range> ranges(History replica) {
    return Stream.ofNullable(replica.build(1)).flatMap(build -> build.ranges().stream());
  }
}
