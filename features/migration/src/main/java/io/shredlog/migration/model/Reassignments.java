package io.shredlog.migration.model;

import io.shredlog.cluster.MetadataEdit;
import io.shredlog.cluster.Releases;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.marks.KeyFilter;
import io.shredlog.cluster.marks.KeyMove;
import io.shredlog.cluster.marks.MovingValues;
import io.shredlog.cluster.marks.OthersValues;
import io.shredlog.cluster.marks.OthersValues.Holders;
import io.shredlog.env.Release;
import io.shredlog.partitions.PartitionState.AttachedPolicy;
import io.shredlog.sealing.Policy;
import java.util.List;
import java.util.Objects;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.UnaryOperator;

/**
 * Keeps a stream's {@link OthersValues}. What an amendment or an earlier release left is searched,
 * so that only its holders' erasures are refused. A second migration would end before such a search
 * did, so it goes by its policies alone.
 */
public final class Reassignments {
  private Reassignments() {}

  /**
   * For a migration that follows these policies. No search reads the generation that it replaces.
   */
  static void noteMigration(
      MetadataEdit tx, StreamInfo stream, List<AttachedPolicy> earlier, Policy next) {
    var anyones = new Holders(keysSince(earlier, next), null, false);
    change(tx, stream, others -> others.searched(others.searchedVersion(), null).with(anyones));
  }

  /** For what the generation that a second migration replaces has, by this policy. */
  static void noteOldGeneration(MetadataEdit tx, StreamInfo stream, Policy next) {
    List<AttachedPolicy> earlier =
        Objects.requireNonNull(OrderedPolicy.find(tx, stream.id())).earlier();
    var anyones =
        new Holders(
            keysSince(earlier.subList(Math.max(0, earlier.size() - 1), earlier.size()), next),
            null,
            false);
    change(tx, stream, others -> others.with(anyones));
  }

  /** For an amendment after which the events that its generation has sealed are searched. */
  public static void noteAmendment(
      MetadataEdit tx, StreamInfo stream, Policy present, Policy next) {
    var unsearched = new Holders(next.keysWithOthersValuesSince(present), null, true);
    change(tx, stream, others -> others.with(unsearched));
  }

  /** For an amendment outside a migration, which may give found values to their holders. */
  public static void searchAgain(MetadataEdit tx, StreamInfo stream) {
    if (MisplacedValues.copyOf(tx, stream.id()) != null
        && MovingValues.othersIn(tx, stream) != null) {
      change(tx, stream, OthersValues::awaitingSearch);
    }
  }

  public static boolean awaitSearch(Rows rows, StreamInfo stream) {
    OthersValues others = MovingValues.othersIn(rows, stream);
    return others != null && others.isSearching();
  }

  public static void searched(MetadataEdit tx, StreamInfo stream, int version, KeyFilter holders) {
    change(tx, stream, others -> others.searched(version, holders.text()));
  }

  /** Whether a find has had no search for its holders, or a migration began before the switch. */
  public static boolean areUnnoted(Rows rows, StreamInfo stream) {
    return Releases.allows(rows, Release.V0_7)
        && (hasUnsearchedFind(rows, stream) || beganBeforeTheSwitch(rows, stream));
  }

  public static void noteUnnoted(MetadataEdit tx, String streamId) {
    StreamInfo stream = StreamInfo.withId(tx, streamId);
    if (stream == null || !areUnnoted(tx, stream)) {
      return;
    }
    Policy policy = Policy.parse(Objects.requireNonNull(stream.policy()));
    if (beganBeforeTheSwitch(tx, stream)) {
      noteOldGeneration(tx, stream, policy);
    }
    if (hasUnsearchedFind(tx, stream)) {
      var keys = new TreeSet<>(policy.purposeNames());
      keys.add(KeyMove.OWN);
      change(tx, stream, others -> others.with(new Holders(keys, null, true)));
    }
  }

  /** Lets erasures take the values that are misplaced by now. */
  public static void acceptLoss(MetadataEdit tx, StreamInfo stream) {
    int version = OrderedPolicy.versionOf(tx, stream);
    change(tx, stream, _ -> new OthersValues(version, List.of()));
  }

  private static boolean hasUnsearchedFind(Rows rows, StreamInfo stream) {
    MisplacedValues misplaced = rows.get(MisplacedValues.TABLE, stream.id());
    if (misplaced == null || !misplaced.found()) {
      return false;
    }
    OthersValues others = MovingValues.othersIn(rows, stream);
    return others == null
        || (!others.isSearching() && others.searchedVersion() < misplaced.searchedVersion());
  }

  private static boolean beganBeforeTheSwitch(Rows rows, StreamInfo stream) {
    return stream.migrating()
        && stream.oldestGeneration() > 0
        && MovingValues.othersIn(rows, stream) == null;
  }

  private static SortedSet<String> keysSince(List<AttachedPolicy> earlier, Policy next) {
    var keys = new TreeSet<String>();
    earlier.forEach(one -> keys.addAll(next.keysWithOthersValuesSince(Policy.parse(one.text()))));
    return keys;
  }

  private static void change(MetadataEdit tx, StreamInfo stream, UnaryOperator<OthersValues> how) {
    if (Releases.allows(tx, Release.V0_7)) {
      // The row also says that the moves between purposes are known.
      PolicyMoves.noteUnknown(tx, stream);
      MovingValues.changeOthers(tx, stream, how);
    }
  }
}
