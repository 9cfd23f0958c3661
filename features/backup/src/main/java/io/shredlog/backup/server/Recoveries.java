package io.shredlog.backup.server;

import io.shredlog.cluster.Rows;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.recovery.RecoveryCount;
import java.util.Collection;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Tells whether a stream may have lost events between two moments in one cluster. A log loses them
 * only to a recovery or a restore in place, and either raises the stream's count beforehand.
 */
final class Recoveries {
  private Recoveries() {}

  static long of(Rows rows, StreamInfo stream) {
    return stream.groups().stream().mapToLong(group -> RecoveryCount.of(rows, group)).sum();
  }

  /** The counts by stream id. Those that are 0 are left out. */
  static Map<String, Long> of(Rows rows, Collection<StreamInfo> streams) {
    var counts = new TreeMap<String, Long>();
    streams.forEach(stream -> counts.put(stream.id(), of(rows, stream)));
    counts.values().removeIf(count -> count == 0);
    return counts;
  }

  /** Whether the stream's count is not what it was. With no counts, any recovery may be new. */
  static boolean cameSince(@Nullable Map<String, Long> then, Rows rows, StreamInfo stream) {
    return of(rows, stream) != countIn(then, stream.id());
  }

  static long countIn(@Nullable Map<String, Long> counts, String streamId) {
    return counts == null ? 0 : counts.getOrDefault(streamId, 0L);
  }
}
