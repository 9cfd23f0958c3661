package io.shredlog.migration.model;

import io.shredlog.cluster.MetadataEdit;
import io.shredlog.cluster.PurposeNames;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.marks.KeyMove;
import io.shredlog.cluster.marks.MovingValues;
import io.shredlog.partitions.PartitionState.AttachedPolicy;
import io.shredlog.sealing.Policy;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** Works out a stream's {@link MovingValues} from its policies. */
public final class PolicyMoves {
  private PolicyMoves() {}

  /** Call it before anything else of a migration's beginning. */
  public static void noteMigration(MetadataEdit tx, StreamInfo stream, Policy next) {
    OrderedPolicy present = OrderedPolicy.inForce(tx, stream);
    if (present != null) {
      noteUnknown(tx, stream);
      MovingValues.closeIfEnded(tx, stream);
      // What is clear now may be under a key in an older copy.
      boolean older = MovingValues.hasOutdatedCopy(tx, stream);
      List<AttachedPolicy> earlier = older ? present.lineage() : List.of(present.policy());
      MovingValues.add(tx, stream, since(earlier, next));
      Reassignments.noteMigration(tx, stream, earlier, next);
    }
  }

  /** Call it before a stream gets another policy for the same generation. */
  public static void noteAmendment(MetadataEdit tx, StreamInfo stream, Policy next) {
    noteUnknown(tx, stream);
    Migration migration = Migration.find(tx, stream.id());
    // Outside a migration, an amendment may give no sealed value to another key.
    if (migration != null
        && stream.migrating()
        && (migration.generation() > 1 || !migration.stage().isBefore(Stage.MARKING))) {
      MovingValues.add(tx, stream, since(Objects.requireNonNull(stream.policy()), next));
      if (migration.generation() > 1) {
        Reassignments.noteOldGeneration(tx, stream, next);
      }
    }
  }

  /** Whether the stream may have moves, and they have never been worked out. */
  public static boolean areUnknown(Rows rows, StreamInfo stream) {
    return OrderedPolicy.find(rows, stream.id()) != null
        && !MovingValues.areKnown(rows, stream)
        && !rows.all(PurposeNames.TABLE).isEmpty();
  }

  /** Works those out from the policies that the stream is known to have had. */
  public static void noteUnknown(MetadataEdit tx, StreamInfo stream) {
    if (!areUnknown(tx, stream)) {
      return;
    }
    OrderedPolicy ordered = Objects.requireNonNull(OrderedPolicy.find(tx, stream.id()));
    Policy present = Policy.parse(ordered.policy().text());
    List<AttachedPolicy> earlier = ordered.earlier();
    MovingValues.addClosed(tx, stream, since(earlier, present));
    if (!earlier.isEmpty()) {
      MovingValues.add(
          tx, stream, since(stream.migrating() ? List.of(earlier.getLast()) : earlier, present));
    }
    if (ordered.beganWith() != null) {
      MovingValues.add(tx, stream, since(ordered.beganWith(), present));
    }
  }

  /** Where case is ignored, release 0.4.0 put some undeclared values under a purpose's key. */
  public static void noteMisread(MetadataEdit tx, StreamInfo stream) {
    Policy policy = Policy.parse(Objects.requireNonNull(stream.policy()));
    if (policy.ignoresCase()) {
      noteUnknown(tx, stream);
      MovingValues.closeIfEnded(tx, stream);
      MovingValues.add(
          tx,
          stream,
          policy.purposeNames().stream().map(from -> new KeyMove(from, KeyMove.OWN)).toList());
    }
  }

  private static List<KeyMove> since(List<AttachedPolicy> earlier, Policy next) {
    return earlier.stream().flatMap(policy -> since(policy.text(), next).stream()).toList();
  }

  /** The moves from one policy, given as its text, to another. */
  public static List<KeyMove> since(String earlier, Policy next) {
    var moves = new ArrayList<KeyMove>();
    next.purposesGainedSince(Policy.parse(earlier))
        .forEach((to, sources) -> sources.forEach(from -> moves.add(new KeyMove(from, to))));
    return moves;
  }
}
