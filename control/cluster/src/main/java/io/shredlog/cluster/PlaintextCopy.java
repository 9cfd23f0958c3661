package io.shredlog.cluster;

import io.shredlog.env.Codec;
import io.shredlog.env.DiskId;
import io.shredlog.env.NodeId;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Somewhere that may hold personal data which no erasure reaches by destroying a key. A person is
 * not {@code erased} while any copy {@link #holdsUp} their erasure entry.
 *
 * <p>The controller adds a {@link #DISK} row for each disk before it can hold a plaintext stream,
 * and turns it into a {@link #LOST_DISK} when its node comes back with another. Whoever cleans or
 * deletes a copy updates or deletes its row.
 *
 * @param kind one of the constants here, or another module's, such as {@code drill}
 * @param stream the stream's name, which may have been deleted since
 * @param cleanThrough it holds nothing of people whose erasure entries are at or before this
 *     position
 * @param writtenOff why and by whom it was written off, if it was
 */
public record PlaintextCopy(
    String id,
    String kind,
    String description,
    @Nullable String stream,
    @Nullable String streamId,
    @Nullable NodeId node,
    @Nullable DiskId disk,
    long cleanThrough,
    @Nullable String writtenOff) {

  /** By id. */
  public static final Table<PlaintextCopy> TABLE = new Table<>("copies", PlaintextCopy.class);

  /** A row as one of the ledger's notes. */
  public static final Codec<PlaintextCopy> NOTE = Codec.cbor(PlaintextCopy.class);

  /** A node's disk that holds, or held, replicas of a plaintext stream. */
  public static final String DISK = "disk";

  /** Such a disk that the cluster can no longer reach. */
  public static final String LOST_DISK = "lost-disk";

  /** The key of a stream's events that name nobody. */
  public static final String QUARANTINE = "quarantine";

  /** One stream in a backup. */
  public static final String BACKUP = "backup";

  /** The topic that a stream was imported from. */
  public static final String IMPORT_SOURCE = "import-source";

  /** A stream's events whose record keys may have been misread. */
  public static final String GUESSED_KEYS = "guessed-keys";

  /** A stream's events with values under the wrong key or in the clear. */
  public static final String AMENDED = "amended";

  /** Events that may be misread, until the followed schema registry has been compared. */
  public static final String FOLLOWED_REGISTRY = "followed-registry";

  /** What an earlier release left, until the cluster has looked through it. */
  public static final String UNSEARCHED = "unsearched";

  /**
   * Listed from the upgrade of a cluster from before 0.3.0 until the controller has read its audit
   * trail. By then its streams' searches are listed.
   */
  public static final PlaintextCopy UNREAD_TRAIL =
      of(
          UNSEARCHED + "-audit-trail",
          UNSEARCHED,
          "consumers that an earlier release removed, until the cluster has read its audit trail",
          null);

  /**
   * Listed from the upgrade of a stopped cluster until the controller has listed the searches that
   * its streams need.
   */
  public static final PlaintextCopy UNORDERED_SEARCH =
      of(
          UNSEARCHED + "-streams",
          UNSEARCHED,
          "events that an earlier release sealed, until the cluster has chosen which to search",
          null);

  /** Whether a copy stands for some of a sealed stream's events, on whatever disks they are. */
  public static boolean hasEventsOf(Rows rows, String streamId) {
    return Stream.of(GUESSED_KEYS, AMENDED, UNSEARCHED)
        .anyMatch(kind -> isOutstanding(rows, kind + "-" + streamId));
  }

  /** The outstanding copies that are the stream's own files, and not backups or lost disks. */
  public static Stream<PlaintextCopy> within(Rows rows, String streamId) {
    return Stream.concat(
            rows.withPrefix(TABLE, prefixOf(streamId)).stream()
                .filter(copy -> copy.kind.equals(DISK)),
            Stream.of(GUESSED_KEYS, AMENDED, UNSEARCHED)
                .flatMap(kind -> Stream.ofNullable(rows.get(TABLE, kind + "-" + streamId))))
        .filter(copy -> copy.writtenOff == null);
  }

  /** A copy that is on none of the cluster's disks, and is clean of nobody. */
  public static PlaintextCopy of(
      String id, String kind, String description, @Nullable String stream) {
    return new PlaintextCopy(id, kind, description, stream, null, null, null, 0, null);
  }

  /** The id of a stream's copy on a disk. */
  public static String idOf(String streamId, DiskId disk) {
    return prefixOf(streamId) + disk;
  }

  /** The id of a stream's copy in a backup. */
  public static String idOfBackup(String backup, String streamId) {
    return BACKUP + "-" + backup + suffixOf(streamId);
  }

  private static String suffixOf(String streamId) {
    return "-" + streamId.substring(0, 8);
  }

  public boolean isBackupOf(String ofStream) {
    return kind.equals(BACKUP)
        && (id.endsWith(suffixOf(ofStream)) || id.endsWith(suffixOf(ofStream) + "-" + UNSEARCHED));
  }

  /** The id of the topic that a stream was imported from. */
  public static String idOfSource(String streamId) {
    return "source-" + streamId.substring(0, 12);
  }

  /** What the ids of a stream's copies on disks start with. */
  public static String prefixOf(String streamId) {
    return streamId.substring(0, 12) + "-";
  }

  /** Whether that copy is listed, and not written off. */
  public static boolean isOutstanding(Rows rows, String id) {
    PlaintextCopy copy = rows.get(TABLE, id);
    return copy != null && copy.writtenOff == null;
  }

  /**
   * Lists this copy, unless it is outstanding already. A write-off covers only what was there, so
   * that is set aside, where receipts still find it.
   */
  public void listIn(MetadataEdit tx) {
    if (isOutstanding(tx, id)) {
      return;
    }
    PlaintextCopy earlier = tx.get(TABLE, id);
    if (earlier != null) {
      String prefix = "earlier-" + id + "-";
      String aside = prefix + (tx.withPrefix(TABLE, prefix).size() + 1);
      tx.put(TABLE, aside, earlier.setAsideAs(aside));
    }
    tx.put(TABLE, id, this);
  }

  private PlaintextCopy setAsideAs(String newId) {
    return new PlaintextCopy(
        newId, kind, "earlier " + description, stream, streamId, null, null, 0, writtenOff);
  }

  /**
   * Whether an import, restore or migration may still give its events to people, written off or
   * not.
   */
  public boolean mayYetBeSealed(Rows rows) {
    return kind.equals(IMPORT_SOURCE)
        || kind.equals(BACKUP)
        || (Stream.of(QUARANTINE, GUESSED_KEYS, AMENDED, UNSEARCHED)
                .anyMatch(ofEvents -> id.startsWith(ofEvents + "-"))
            && streamId != null
            && StreamInfo.withId(rows, streamId) != null);
  }

  public boolean holdsUp(long erasureEntryPosition) {
    return writtenOff == null && cleanThrough < erasureEntryPosition;
  }

  public PlaintextCopy cleanedThrough(long position) {
    return new PlaintextCopy(
        id, kind, description, stream, streamId, node, disk, position, writtenOff);
  }

  public PlaintextCopy writeOff(String reason) {
    return new PlaintextCopy(
        id, kind, description, stream, streamId, node, disk, cleanThrough, reason);
  }

  public PlaintextCopy lost() {
    String lost = description + ", now lost";
    return new PlaintextCopy(
        id, LOST_DISK, lost, stream, streamId, node, disk, cleanThrough, writtenOff);
  }

  public void saveIn(MetadataEdit tx) {
    tx.put(TABLE, id, this);
  }

  public static void remove(MetadataEdit tx, String id) {
    tx.delete(TABLE, id);
  }
}
