package io.shredlog.migration.upgrade;

import io.shredlog.cluster.HoldStamp;
import io.shredlog.cluster.MetadataEdit;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.PlaintextCopy;
import io.shredlog.cluster.Releases;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.placement.StreamOnDisk;
import io.shredlog.env.Release;
import io.shredlog.migration.model.MisplacedValues;
import io.shredlog.migration.model.OrderedPolicy;
import io.shredlog.migration.model.PolicyMoves;
import io.shredlog.partitions.quarantine.Quarantines;
import io.shredlog.schemas.HeldSchemas;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * At the switch to 0.4.0 or later, has those streams searched for {@link MisplacedValues} again
 * that the release before may have sealed wrongly, or wrongly passed as sound.
 */
public final class SecondSearch {
  /**
   * @param row notes in {@link MisplacedValues#TABLE} that it is ordered. No stream has this id.
   */
  private record Switch(Release to, String row) {
    boolean isDue(Rows rows) {
      return Releases.allows(rows, to) && rows.get(MisplacedValues.TABLE, row) == null;
    }
  }

  private static final Switch TO_0_4 = new Switch(Release.V0_4, "second-search-ordered");
  private static final Switch TO_0_5 = new Switch(Release.V0_5, "third-search-ordered");
  private static final Switch TO_0_6 = new Switch(Release.V0_6, "fourth-search-ordered");
  private static final List<Switch> ALL = List.of(TO_0_4, TO_0_5, TO_0_6);

  private SecondSearch() {}

  public static boolean isDue(Rows rows) {
    return ALL.stream().anyMatch(one -> one.isDue(rows));
  }

  /** The latest release by whose rules the streams have been searched, or are listed to be. */
  public static Release rulesIn(Rows rows) {
    return ALL.stream()
        .takeWhile(one -> Releases.allows(rows, one.to) && !one.isDue(rows))
        .reduce(TO_0_4, (_, later) -> later)
        .to;
  }

  public static CompletableFuture<Void> order(NodeContext node) {
    return node.env()
        .threads()
        .bulk()
        .submit(
            () -> {
              Rows rows = node.metadata().image();
              return TO_0_4.isDue(rows) && HeldSchemas.anyHasAmbiguousIndex(rows);
            })
        .thenCompose(ambiguous -> node.metadata().update(tx -> order(tx, ambiguous)));
  }

  private static void order(MetadataEdit tx, boolean anyAmbiguousIndex) {
    if (!isDue(tx)) {
      return;
    }
    HoldStamp.stampIfNone(tx);
    Release searchedBy = rulesIn(tx);
    for (StreamInfo stream : tx.all(StreamInfo.TABLE)) {
      if (stream.policy() == null || stream.name().startsWith(StreamInfo.OWN_PREFIX)) {
        continue;
      }
      OrderedPolicy ordered = OrderedPolicy.inForce(tx, stream);
      if (TO_0_5.isDue(tx)
          && (stream.newestGeneration() > 1 || (ordered != null && ordered.amended()))) {
        // Earlier releases went on lending its quarantine key.
        Quarantines.noteReattribution(tx, stream.id());
      }
      boolean fromV03 =
          TO_0_4.isDue(tx)
              && (hasUnsearchedDisk(tx, stream)
                  || MisplacedValues.mayBeMisreadBeforeV04(stream, anyAmbiguousIndex));
      if (TO_0_5.isDue(tx)) {
        PolicyMoves.noteMisread(tx, stream);
      }
      if (fromV03 || MisplacedValues.mayBeMisread(stream, searchedBy, Releases.inUse(tx))) {
        MisplacedValues.inheritAgain(tx, stream);
      } else if (TO_0_5.isDue(tx) && !TO_0_4.isDue(tx)) {
        // The search of 0.4.0 could miss an aborted event.
        MisplacedValues.searchAgain(tx, stream);
      }
    }
    close(tx);
  }

  /** Notes that no further stream needs it, if the cluster has switched. */
  public static void close(MetadataEdit tx) {
    if (tx.get(PlaintextCopy.TABLE, PlaintextCopy.UNORDERED_SEARCH.id()) != null) {
      PlaintextCopy.remove(tx, PlaintextCopy.UNORDERED_SEARCH.id());
    }
    for (Switch one : ALL) {
      if (one.isDue(tx)) {
        new MisplacedValues(0, false, false, false).saveIn(tx, one.row);
      }
    }
  }

  /** A search of a stream that had deleted nothing covers its backups, and so every disk. */
  private static boolean hasUnsearchedDisk(Rows rows, StreamInfo stream) {
    MisplacedValues searched = rows.get(MisplacedValues.TABLE, stream.id());
    return searched != null && !searched.coversBackups() && StreamOnDisk.isOnLostDisk(rows, stream);
  }
}
