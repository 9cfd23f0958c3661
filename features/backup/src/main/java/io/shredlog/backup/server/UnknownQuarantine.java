package io.shredlog.backup.server;

import io.shredlog.backup.api.RestoreRoutes;
import io.shredlog.backup.server.BackupFact.Held;
import io.shredlog.cluster.MetadataEdit;
import io.shredlog.cluster.PlaintextCopy;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.env.Refusal;
import io.shredlog.keyshards.Keys;
import io.shredlog.partitions.quarantine.Quarantines;
import java.util.List;
import java.util.stream.Stream;

/**
 * Earlier releases could destroy or assign quarantined events that a backup has without the
 * quarantine key, and recorded nothing of which they were. The backup and the ledger are the same
 * whether they did or not, so only an operator can say that such a stream is to be restored.
 */
final class UnknownQuarantine {
  private static final String KIND = "unknown-quarantine";

  private UnknownQuarantine() {}

  /** Refuses those streams, or lists each as a copy if the request accepts them. */
  static void settle(
      MetadataEdit tx,
      Keys keys,
      Catalogue catalogue,
      RestoreRoutes.Begin request,
      List<Held> held) {
    String backup = request.claim().backup();
    for (Held one : held) {
      if (!isAccepted(tx, backup, one) && isUnknown(keys, catalogue, request, one)) {
        if (!Boolean.TRUE.equals(request.acceptUnknownQuarantine())) {
          throw Refusal.conflict(
              "Backup %s may bring back events of '%s' that an earlier release has since destroyed in quarantine, or assigned to someone who is now erased. Use a later backup, or a new cluster and --skip-stream %2$s. With --accept-unknown-quarantine it is restored, and erasures wait until you write that off."
                  .formatted(backup, one.stream()));
        }
        String id = idOf(backup, one);
        String what =
            "events of '%s' from backup %s that may have been destroyed or assigned in quarantine since"
                .formatted(one.stream(), backup);
        PlaintextCopy.of(id, KIND, what, one.stream()).saveIn(tx);
      }
    }
  }

  /** Whether this cluster has restored the stream on an operator's word. */
  static boolean isAccepted(Rows rows, String backup, Held held) {
    return rows.get(PlaintextCopy.TABLE, idOf(backup, held)) != null;
  }

  private static boolean isUnknown(
      Keys keys, Catalogue catalogue, RestoreRoutes.Begin request, Held held) {
    boolean laterPolicy = catalogue.laterPolicy(held).isPresent();
    if (laterPolicy && !countedAssignments(catalogue, request.claim().backup(), held)) {
      return true;
    }
    return !held.guardsDestruction()
        && (laterPolicy || wasMigrating(request, held))
        && hasDestroyedKey(keys, held);
  }

  /** A new node has heard of every erasure entry only once it holds a lease. */
  private static boolean hasDestroyedKey(Keys keys, Held held) {
    if (!keys.leased()) {
      throw Refusal.unavailable("This node has no lease from the keepers. Try again.");
    }
    return Quarantines.hasDestroyedKey(keys, held.streamId());
  }

  private static boolean countedAssignments(Catalogue catalogue, String backup, Held held) {
    return catalogue.all(BackupFact.Attributed.class).stream()
        .anyMatch(then -> then.backup().equals(backup) && then.streamId().equals(held.streamId()));
  }

  private static boolean wasMigrating(RestoreRoutes.Begin request, Held held) {
    return Stream.concat(request.streams().stream(), request.skipped().stream())
        .filter(stream -> stream.id().equals(held.streamId()))
        .anyMatch(StreamInfo::migrating);
  }

  private static String idOf(String backup, Held held) {
    return KIND + "-" + backup + "-" + held.streamId().substring(0, 8);
  }
}
