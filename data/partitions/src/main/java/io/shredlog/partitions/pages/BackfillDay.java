package io.shredlog.partitions.pages;

import io.shredlog.partitions.StoredEvents;
import io.shredlog.records.EventBatch;
import io.shredlog.sealing.KeyBatch;
import io.shredlog.sealing.Opening;
import io.shredlog.sealing.StreamRules;
import io.shredlog.sealing.ids.AnonymousKey;
import java.util.Optional;

/**
 * A stretch of history whose anonymous events the backfill has sealed under one day's keys. Their
 * plaintext is masked by that day too, so that they expire for every consumer together.
 *
 * @param rules those of that day
 */
record BackfillDay(StreamRules rules, long endOffset) {
  /** The stretch with which a sealed page begins. */
  static BackfillDay startOf(StoredEvents sealed, int maxBytes, StreamRules today) {
    var events = new EventBatch();
    if (sealed.hasMore()) {
      sealed.decode(events, maxBytes);
    }
    var opening = new Opening();
    opening.collect(events, new KeyBatch());
    StreamRules rules = null;
    for (int event = 0; event < events.count(); event++) {
      Optional<AnonymousKey> key =
          opening.owners(event).stream().flatMap(id -> AnonymousKey.of(id).stream()).findFirst();
      if (key.isPresent() && rules == null) {
        rules = today.onDay(key.get().epochDay());
      } else if (key.isPresent() && rules != null && key.get().epochDay() != rules.epochDay()) {
        return new BackfillDay(rules, events.offset(event));
      }
    }
    return new BackfillDay(rules == null ? today : rules, sealed.position());
  }
}
