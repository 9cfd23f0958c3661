package io.shredlog.erasureapi;

import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.Recipients;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.admin.OffsetRoutes;
import io.shredlog.env.Nothing;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * How far consumers have purged their own copies. A consumer confirms by committing on the erasure
 * topic, in a group that has its name. A tombstone's offset there is one less than its position, so
 * a committed offset is the last position purged.
 */
public record Purges(SortedMap<String, Long> purgedThrough) {
  /** The erasure topic. */
  public static final String TOPIC = "shredlog-erasures";

  /** Every group on the erasure topic, and every consumer that has been given personal data. */
  public static CompletableFuture<Purges> read(NodeContext node) {
    Rows rows = node.metadata().image();
    var purged = new TreeMap<String, Long>();
    Recipients.of(rows).forEach(name -> purged.put(name, 0L));
    if (rows.get(StreamInfo.TABLE, TOPIC) == null) {
      return CompletableFuture.completedFuture(new Purges(purged));
    }
    return node.admin()
        .call("shredlog", OffsetRoutes.LIST, Nothing.NOTHING)
        .thenApply(
            offsets -> {
              for (OffsetRoutes.Committed committed : offsets) {
                if (committed.stream().equals(TOPIC)) {
                  purged.put(committed.group(), committed.offset());
                }
              }
              return new Purges(purged);
            });
  }

  public List<String> confirmed(long position) {
    return names(position, true);
  }

  public List<String> unconfirmed(long position) {
    return names(position, false);
  }

  private List<String> names(long position, boolean confirmed) {
    return purgedThrough.entrySet().stream()
        .filter(entry -> (entry.getValue() >= position) == confirmed)
        .map(entry -> entry.getKey())
        .toList();
  }
}
