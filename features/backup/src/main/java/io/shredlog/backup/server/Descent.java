package io.shredlog.backup.server;

import io.shredlog.backup.server.BackupFact.Begun;
import io.shredlog.backup.server.BackupFact.RestoredFrom;
import java.util.Optional;

/**
 * Tells whether a stream went on from one backup to another with no event lost on the way. Whatever
 * the ledger can't show counts as a loss: an earlier release's takeover, or a recovery of keys.
 */
record Descent(Catalogue catalogue, String streamId) {
  /** Whether the later backup has every event of the earlier one, but for what was deleted. */
  boolean leads(Begun earlier, Begun later) {
    if (later.backup().equals(earlier.backup())) {
      return true;
    }
    if (later.recoveries() == null) {
      return false;
    }
    long recoveries = Recoveries.countIn(later.recoveries(), streamId);
    if (later.epoch() == earlier.epoch()) {
      return recoveries == Recoveries.countIn(earlier.recoveries(), streamId)
          && (generationIn(later) > generationIn(earlier)
              || later.createdAtMillis() > earlier.createdAtMillis());
    }
    return recoveries == 0
        && sourceOf(later.epoch()).filter(source -> leads(earlier, source)).isPresent();
  }

  private int generationIn(Begun backup) {
    return backup.copyOf(streamId).orElseThrow().generation();
  }

  /** The backup from which an epoch's stream got its first events. */
  private Optional<Begun> sourceOf(int epoch) {
    return catalogue.all(RestoredFrom.class).stream()
        .filter(takeover -> takeover.epoch() == epoch && !takeover.emptied().contains(streamId))
        .map(takeover -> catalogue.require(takeover.backup()))
        .filter(source -> source.epoch() < epoch && source.copyOf(streamId).isPresent())
        .findAny();
  }
}
