package io.shredlog.partitions.quarantine;

import io.shredlog.cluster.MetadataEdit;
import io.shredlog.cluster.PlaintextCopy;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.Table;
import io.shredlog.cluster.marks.SavedEvent;
import io.shredlog.env.Refusal;
import java.util.stream.Stream;

/**
 * A disk image, or a replica that is far behind, may have only under a quarantine key an event that
 * has since been given to a living person. A recovery from it needs that key, or a {@link
 * SavedEvent}.
 */
public final class OldDisks {
  /** By themselves, the ids of the copies of the keys that were in use before a migration. */
  private static final Table<String> MIGRATED = new Table<>("migrated-quarantines", String.class);

  private OldDisks() {}

  /** Call it for a migration, whose policy may attribute what the stream has quarantined. */
  public static void noteMigration(MetadataEdit tx, String streamId) {
    keysOf(tx, streamId).forEach(id -> tx.put(MIGRATED, id, id));
  }

  /** Refuses if such a recovery could lose events once the stream's keys are destroyed. */
  public static void requireHarmless(Rows rows, StreamInfo stream) {
    if (keysOf(rows, stream.id()).anyMatch(id -> rows.get(MIGRATED, id) != null)) {
      throw refusal(stream, "its last migration", "the events that it gave to living people");
    }
    if (SavedEvent.of(rows, stream.id()).stream().anyMatch(SavedEvent::lacksRoom)) {
      throw refusal(stream, "its last assignment", "assigned events past the cluster's 4 MiB");
    }
  }

  private static Stream<String> keysOf(Rows rows, String streamId) {
    return Quarantines.listed(rows).stream()
        .filter(copy -> streamId.equals(copy.streamId()))
        .map(PlaintextCopy::id);
  }

  private static Refusal refusal(StreamInfo stream, String since, String what) {
    return Refusal.conflict(
        "Without this key, a recovery of '%s' from disks that are older than %s would lose %s. Delete any such images, see that no replica is behind, and add --no-old-disks."
            .formatted(stream.name(), since, what));
  }
}
