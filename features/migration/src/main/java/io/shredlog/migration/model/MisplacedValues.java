package io.shredlog.migration.model;

import io.shredlog.cluster.MetadataEdit;
import io.shredlog.cluster.PlaintextCopy;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.Table;
import io.shredlog.cluster.readers.Recipients;
import io.shredlog.env.Release;
import io.shredlog.partitions.GuessedKeys;
import io.shredlog.partitions.quarantine.OldDisks;
import io.shredlog.sealing.Policy;
import io.shredlog.sealing.schema.Counting;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Values that were sealed before an amendment gave them to someone else, or that an earlier release
 * sealed wrongly. No key goes with their owner's erasure, so they are listed as a copy: from the
 * amendment until a search finds none, or until the next migration.
 *
 * @param searchedVersion the policy version for which the stream has been searched
 * @param inherited whether an earlier release may have sealed some of its events wrongly, and they
 *     have not been found sound
 * @param coversBackups whether the stream has every event that its backups have, sealed as they are
 *     there, so that they are sound if it is
 * @param found whether the last search left the copy listed
 */
public record MisplacedValues(
    int searchedVersion, boolean inherited, boolean coversBackups, boolean found) {
  /** By stream id. */
  public static final Table<MisplacedValues> TABLE =
      new Table<>("misplaced-values", MisplacedValues.class);

  /** The kind of their copy. */
  public static final String KIND = PlaintextCopy.AMENDED;

  private static final String ID_PREFIX = KIND + "-";

  /** The kind of the copy that stands for an inherited stream until its first search has ended. */
  public static final String UNSEARCHED = PlaintextCopy.UNSEARCHED;

  /** No stream has this id. */
  private static final String INHERITANCE_NOTED = "inheritance-noted";

  /** Whether {@link #noteInheritance} has been done. */
  public static boolean knowsInheritance(Rows rows) {
    return rows.get(TABLE, INHERITANCE_NOTED) != null;
  }

  /**
   * Marks the streams that have a policy when the cluster switches to 0.3.0. Nothing says which
   * release sealed an event. A pause from before the switch now gives up its tasks.
   */
  public static void noteInheritance(MetadataEdit tx) {
    if (knowsInheritance(tx)) {
      return;
    }
    for (StreamInfo stream : tx.all(StreamInfo.TABLE)) {
      if (stream.policy() != null && !stream.name().startsWith(StreamInfo.OWN_PREFIX)) {
        // A backup in mid-migration has history that was sealed on the way out.
        inherit(tx, stream, !stream.migrating());
        PlaintextCopy.UNREAD_TRAIL.saveIn(tx);
        if (stream.newestGeneration() > 1) {
          OldDisks.noteMigration(tx, stream.id());
        }
        if (stream.migrating() && stream.oldestGeneration() > 0) {
          // No search looks at the generation that is being replaced.
          Recipients.awaitPurgesOfOldGeneration(tx, stream);
        }
      }
    }
    for (Migration migration : tx.all(Migration.TABLE)) {
      if (migration.orders().paused()) {
        migration.givingUpPausedTasks().saveIn(tx);
      }
    }
    tx.put(TABLE, INHERITANCE_NOTED, new MisplacedValues(0, false, false, false));
  }

  /** Has the whole stream searched, and erasures wait for that. */
  public static void inherit(MetadataEdit tx, StreamInfo stream, boolean coversBackups) {
    awaitSearch(tx, stream, new MisplacedValues(0, true, coversBackups, false));
  }

  /** The same, for a stream that may have been searched before. What was found then stands. */
  public static void inheritAgain(MetadataEdit tx, StreamInfo stream) {
    MisplacedValues before = tx.get(TABLE, stream.id());
    boolean coversBackups = !stream.migrating() && (before == null || before.coversBackups);
    awaitSearch(
        tx, stream, new MisplacedValues(0, true, coversBackups, before != null && before.found));
    if (stream.migrating() && stream.oldestGeneration() > 0) {
      Recipients.awaitPurgesOfOldGeneration(tx, stream);
    }
  }

  /** Repeats the search of an amended stream that has found nothing, and has erasures wait. */
  public static void searchAgain(MetadataEdit tx, StreamInfo stream) {
    MisplacedValues before = tx.get(TABLE, stream.id());
    OrderedPolicy ordered = OrderedPolicy.inForce(tx, stream);
    if (before != null && !before.found && ordered != null && ordered.amended()) {
      awaitSearch(
          tx, stream, new MisplacedValues(0, before.inherited, before.coversBackups, false));
    }
  }

  private static void awaitSearch(MetadataEdit tx, StreamInfo stream, MisplacedValues row) {
    tx.put(TABLE, stream.id(), row);
    String id = UNSEARCHED + "-" + stream.id();
    String description =
        "events of %s that an earlier release sealed, until the cluster has searched them"
            .formatted(stream.name());
    new PlaintextCopy(id, UNSEARCHED, description, stream.name(), stream.id(), null, null, 0, null)
        .saveIn(tx);
  }

  /**
   * Whether release 0.3.0 may have sealed a stream's events wrongly. Under version 1 it sealed what
   * was nobody's under everyone named, and it counted a descriptor's maps whatever the policy said.
   *
   * @param anyAmbiguousIndex whether that count may matter in any schema
   */
  public static boolean mayBeMisreadBeforeV04(StreamInfo stream, boolean anyAmbiguousIndex) {
    Policy policy = Policy.parse(Objects.requireNonNull(stream.policy()));
    return (policy.version() == 1 && policy.quarantines())
        || (anyAmbiguousIndex
            && policy.readsFraming()
            && policy.compiled().counting() != Counting.COUNT_MAPS);
  }

  /**
   * Whether what is sound by one release's rules may not be by another's. Release 0.4.0 took some
   * renamed ids for anonymous, and put some undeclared fields under a purpose's key. Among several
   * people, both it and 0.5.0 gave undeclared values to the one who was named.
   */
  public static boolean mayBeMisread(StreamInfo stream, Release soundBy, Release rules) {
    // No later release has changed the rules.
    if (soundBy.covers(rules) || soundBy.covers(Release.V0_6)) {
      return false;
    }
    Policy policy = Policy.parse(Objects.requireNonNull(stream.policy()));
    return policy.compiled().entities().stream()
        .anyMatch(
            entity ->
                entity.hasSeveralPeople()
                    || (!soundBy.covers(Release.V0_5)
                        && ((entity.anonymousFor() != null && !entity.roles().isEmpty())
                            || (policy.ignoresCase() && entity.mixesPurposes()))));
  }

  /** Whether the stream is known to have nothing that an earlier release sealed wrongly. */
  public static boolean isSound(Rows rows, StreamInfo stream) {
    return knowsInheritance(rows) && !isInherited(rows, stream.id());
  }

  /** Whether a backup that is taken now needs no search. */
  public static boolean isSoundToBackUp(Rows rows, StreamInfo stream) {
    return isSound(rows, stream) && !GuessedKeys.areInDoubt(rows, stream);
  }

  /** Whether it awaits its search for those, or has some. */
  public static boolean isInherited(Rows rows, String streamId) {
    MisplacedValues row = rows.get(TABLE, streamId);
    return row != null && row.inherited;
  }

  /**
   * Whether the stream's search has shown the same of its backups. One from the middle of a
   * migration has history that was sealed on the way out, perhaps by another release, and only a
   * wall clock says when an earlier release's backup began.
   */
  public static boolean areBackupsSound(Rows rows, StreamInfo stream) {
    MisplacedValues row = rows.get(TABLE, stream.id());
    return row != null
        && !row.inherited
        && row.coversBackups
        && !GuessedKeys.areInDoubt(rows, stream)
        && Migration.find(rows, stream.id()) == null;
  }

  /** The stream's copy, if it is listed. */
  public static @Nullable PlaintextCopy copyOf(Rows rows, String streamId) {
    return rows.get(PlaintextCopy.TABLE, ID_PREFIX + streamId);
  }

  /** Lists the copy afresh. A write-off covered only the values that were misplaced then. */
  public static void list(MetadataEdit tx, StreamInfo stream) {
    String id = ID_PREFIX + stream.id();
    String description =
        "events of %s with values under the wrong key or in the clear, until it is migrated again"
            .formatted(stream.name());
    new PlaintextCopy(id, KIND, description, stream.name(), stream.id(), null, null, 0, null)
        .saveIn(tx);
  }

  public static void unlist(MetadataEdit tx, String streamId) {
    if (copyOf(tx, streamId) != null) {
      PlaintextCopy.remove(tx, ID_PREFIX + streamId);
    }
  }

  /** The ids of the deleted streams whose copy is outstanding. A write-off stays for receipts. */
  public static List<String> ofDeletedStreams(Rows rows) {
    return rows.withPrefix(PlaintextCopy.TABLE, ID_PREFIX).stream()
        .filter(copy -> copy.writtenOff() == null)
        .flatMap(copy -> Stream.ofNullable(copy.streamId()))
        .filter(id -> StreamInfo.withId(rows, id) == null)
        .toList();
  }

  /** The deletion listed the stream's disks, and backups are listed by themselves. */
  public static void unlistDeleted(MetadataEdit tx, String streamId) {
    PlaintextCopy copy = copyOf(tx, streamId);
    if (copy != null && ofDeletedStreams(tx).contains(streamId)) {
      unlist(tx, streamId);
      Recipients.awaitPurges(tx, streamId, Objects.requireNonNull(copy.stream()));
    }
  }

  /** The copies of the inherited streams that were deleted before their first search ended. */
  public static List<PlaintextCopy> deletedUnsearched(Rows rows) {
    return rows.withPrefix(PlaintextCopy.TABLE, UNSEARCHED + "-").stream()
        .filter(copy -> copy.streamId() != null && StreamInfo.withId(rows, copy.streamId()) == null)
        .toList();
  }

  /** Nobody can tell any more whether what the stream's consumers have kept is sound. */
  public static void giveUpSearch(MetadataEdit tx, String streamId) {
    endWait(tx, streamId);
    Recipients.suspectSealed(tx, streamId);
  }

  /** Erasures need wait for a stream's first search no longer. */
  public static void endWait(MetadataEdit tx, String streamId) {
    if (tx.get(PlaintextCopy.TABLE, UNSEARCHED + "-" + streamId) != null) {
      PlaintextCopy.remove(tx, UNSEARCHED + "-" + streamId);
    }
  }

  public void saveIn(MetadataEdit tx, String streamId) {
    tx.put(TABLE, streamId, this);
  }

  public static void remove(MetadataEdit tx, String streamId) {
    tx.delete(TABLE, streamId);
  }
}
