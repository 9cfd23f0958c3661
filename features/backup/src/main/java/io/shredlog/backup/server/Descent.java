package io.shredlog.backup.server;

import io.shredlog.backup.server.BackupFact.Begun;
import io.shredlog.backup.server.BackupFact.RestoredFrom;
import java.util.Optional;

/**
 * Tells whether a stream went on from one backup to another with no event lost on the way. Whatever
 * the ledger can't show counts as a loss: an earlier release's takeover, one that gave up a
 * backup's keys, or a recovery of keys.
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
    return leads(earlier, later.epoch(), Recoveries.countIn(later.recoveries(), streamId))
        && (later.epoch() != earlier.epoch()
            || generationIn(later) > generationIn(earlier)
            || later.createdAtMillis() > earlier.createdAtMillis());
  }

  /** The same for the stream itself, which has had that many recoveries in this cluster. */
  boolean leadsToPresent(Begun backup, long recoveries) {
    int epoch =
        catalogue.all(BackupFact.TakenOver.class).stream()
            .mapToInt(BackupFact.TakenOver::epoch)
            .reduce(backup.epoch(), Math::max);
    return leads(backup, epoch, recoveries);
  }

  private boolean leads(Begun earlier, int epoch, long recoveries) {
    if (epoch == earlier.epoch()) {
      return recoveries == Recoveries.countIn(earlier.recoveries(), streamId);
    }
    return recoveries == 0 && sourceOf(epoch).filter(source -> leads(earlier, source)).isPresent();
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
