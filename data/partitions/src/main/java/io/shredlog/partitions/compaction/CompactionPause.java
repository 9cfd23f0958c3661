package io.shredlog.partitions.compaction;

import io.shredlog.cluster.Image;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.Table;
import io.shredlog.env.Futures;
import io.shredlog.env.RequestScope;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * Stops every pass while a backup copies events. It lapses unless it is renewed. No backup relies
 * on it to be right: one that a pass has overtaken fails.
 */
public record CompactionPause(String backup, long renewedAtMillis) {
  private static final Table<CompactionPause> TABLE =
      new Table<>("compaction-pauses", CompactionPause.class);
  private static final long LASTS_MILLIS = Duration.ofMinutes(5).toMillis();

  /** Whether any is in force. */
  public static boolean stands(Rows rows, long nowMillis) {
    return rows.all(TABLE).stream().anyMatch(pause -> pause.age(nowMillis) < LASTS_MILLIS);
  }

  /** Makes a backup's pause last a while yet, if any stream is compacted. */
  public static CompletableFuture<Void> renew(NodeContext node, String backup) {
    Image image = node.metadata().image();
    long now = node.time().bestGuess();
    CompactionPause present = image.get(TABLE, backup);
    if ((present != null && present.age(now) < LASTS_MILLIS / 4)
        || image.all(StreamInfo.TABLE).stream().noneMatch(StreamInfo::compacted)) {
      return Futures.done();
    }
    return node.metadata()
        .update(
            tx -> {
              tx.all(TABLE).stream()
                  .filter(pause -> pause.age(now) >= LASTS_MILLIS)
                  .forEach(pause -> tx.delete(TABLE, pause.backup));
              tx.put(TABLE, backup, new CompactionPause(backup, now));
            });
  }

  /** Ends a backup's pause, in the background. */
  public static void end(NodeContext node, String backup) {
    if (node.metadata().image().get(TABLE, backup) != null) {
      node.alarms()
          .watch(
              "let compaction go on after a backup",
              RequestScope.regardless(
                  () -> node.metadata().update(tx -> tx.delete(TABLE, backup))));
    }
  }

  /** A clock that was far ahead must not make it last. */
  private long age(long nowMillis) {
    return Math.abs(nowMillis - renewedAtMillis);
  }
}
