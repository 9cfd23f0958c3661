package io.shredlog.migration.upgrade;

import io.shredlog.cluster.MetadataEdit;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.Releases;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.placement.StreamOnDisk;
import io.shredlog.env.Release;
import io.shredlog.migration.model.MisplacedValues;
import io.shredlog.schemas.HeldSchemas;
import java.util.concurrent.CompletableFuture;

/**
 * At the switch to 0.4.0, has those streams searched for {@link MisplacedValues} again that release
 * 0.3.0 may have sealed wrongly, or passed as sound without a thought for a lost disk.
 */
public final class SecondSearch {
  /** A row of {@link MisplacedValues#TABLE}. No stream has this id. */
  private static final String ORDERED = "second-search-ordered";

  private SecondSearch() {}

  public static boolean isDue(Rows rows) {
    return Releases.allows(rows, Release.V0_4) && rows.get(MisplacedValues.TABLE, ORDERED) == null;
  }

  public static CompletableFuture<Void> order(NodeContext node) {
    return node.env()
        .threads()
        .bulk()
        .submit(() -> HeldSchemas.anyHasAmbiguousIndex(node.metadata().image()))
        .thenCompose(ambiguous -> node.metadata().update(tx -> order(tx, ambiguous)));
  }

  private static void order(MetadataEdit tx, boolean anyAmbiguousIndex) {
    if (!isDue(tx)) {
      return;
    }
    for (StreamInfo stream : tx.all(StreamInfo.TABLE)) {
      if (stream.policy() != null
          && !stream.name().startsWith(StreamInfo.OWN_PREFIX)
          && (hasUnsearchedDisk(tx, stream)
              || MisplacedValues.mayBeMisreadBeforeV04(stream, anyAmbiguousIndex))) {
        MisplacedValues.inheritAgain(tx, stream);
      }
    }
    close(tx);
  }

  /** Notes that no further stream needs it, if the cluster has switched. */
  public static void close(MetadataEdit tx) {
    if (isDue(tx)) {
      tx.put(MisplacedValues.TABLE, ORDERED, new MisplacedValues(0, false, false, false));
    }
  }

  /** A search of a stream that had deleted nothing covers its backups, and so every disk. */
  private static boolean hasUnsearchedDisk(Rows rows, StreamInfo stream) {
    MisplacedValues searched = rows.get(MisplacedValues.TABLE, stream.id());
    return searched != null && !searched.coversBackups() && StreamOnDisk.isOnLostDisk(rows, stream);
  }
}
