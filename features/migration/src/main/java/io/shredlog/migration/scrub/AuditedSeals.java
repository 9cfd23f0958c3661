package io.shredlog.migration.scrub;

import io.shredlog.migration.history.History;
import io.shredlog.migration.history.Range;
import io.shredlog.migration.history.RangeRef;
import io.shredlog.migration.history.TemporaryFile;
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
 * task left unrecorded is never audited, so it must go. The same holds of a file that is still
 * being written or fetched.
 */
final class AuditedSeals {
  private record File(GroupId group, String name) {}

  private record Draft(GroupId group, TemporaryFile file) {
    boolean isIn(Set<File> named) {
      String name = file.keptAs();
      return name != null && named.contains(new File(group, name));
    }
  }

  private Set<File> awaited = Set.of();
  private Set<Draft> awaitedDrafts = Set.of();
  private long awaitedAt;
  private volatile long through;

  /** Takes note of the files as they are at a ledger position. Runs on the loop. */
  void observe(LocalCopy copy, long position) {

    var unverified = new HashSet<File>();
    var drafts = new HashSet<Draft>();
    for (History replica : copy.replicas()) {
      // Before the files, so that a draft which is named meanwhile is in one or the other.
      replica
          .rangeFiles()
          .openDrafts()
          .forEach(file -> drafts.add(new Draft(replica.group(), file)));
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
    if (Collections.disjoint(awaited, unverified)
        && awaitedDrafts.stream()
            .noneMatch(draft -> drafts.contains(draft) || draft.isIn(unverified))) {
      through = unverified.isEmpty() && drafts.isEmpty() ? position : awaitedAt;
      awaited = unverified;
      awaitedDrafts = drafts;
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
