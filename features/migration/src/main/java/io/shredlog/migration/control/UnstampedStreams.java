package io.shredlog.migration.control;

import io.shredlog.cluster.PlaintextCopy;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.Streams;
import io.shredlog.env.Refusal;
import io.shredlog.migration.model.Migration;
import io.shredlog.migration.model.Stage;

/**
 * Finds the streams whose new events would not say which life their people are in. Those count as
 * of the first, so someone who was readmitted now would lose what they write there.
 */
public final class UnstampedStreams {
  private UnstampedStreams() {}

  /** Refuses a readmission while there is one. */
  public static void requireNone(Streams streams, Rows rows) {
    for (StreamInfo stream : rows.all(StreamInfo.TABLE)) {
      Migration migration = Migration.find(rows, stream.id());
      if (stream.policy() == null && stream.mayHoldPersonalData()) {
        throw refusal(
            "stream '%s' has no policy. Migrate it, delete it, or run `shredlog stream classify`"
                .formatted(stream.name()));
      } else if (stream.migrating()
          && (migration == null || migration.stage().isBefore(Stage.MARKED))) {
        throw refusal(
            "stream '%s' does not yet seal by its new policy. Run `shredlog migrate writers`"
                .formatted(stream.name()));
      } else if (stream.policy() != null && streams.isMirror(rows, stream.name())) {
        throw refusal(
            "an import is not finished. See `shredlog stream import-status %s`"
                .formatted(stream.name()));
      }
    }
    if (rows.all(PlaintextCopy.TABLE).stream()
        .anyMatch(
            copy -> copy.kind().equals(PlaintextCopy.IMPORT_SOURCE) && copy.writtenOff() == null)) {
      throw refusal("an import is not finished. See `shredlog stream import-status`");
    }
  }

  private static Refusal refusal(String why) {
    return Refusal.conflict(
        "Nobody was readmitted, as their new values could be lost: " + why + ".");
  }
}
