package io.shredlog.sealing;

import io.shredlog.sealing.StreamRules.ErasureEntries;
import io.shredlog.sealing.ids.KeyId;
import io.shredlog.sealing.ids.Life;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Tells the readers of one event's ids which {@link Life} each person is in. An event that is being
 * appended is read once to {@link #watch} for the readmitted. If it has any, it is read again by
 * the stamp that this gives, just as it will be ever after.
 */
final class EventLives {
  /** False for nearly every event, and then nothing else here need be asked. */
  boolean matter;

  private final ErasureEntries ledger;
  private final SortedMap<KeyId, Integer> seen = new TreeMap<>();
  private @Nullable LifeStamp stamp;
  private long timestamp;

  EventLives(ErasureEntries ledger) {
    this.ledger = ledger;
  }

  /** With no stamp, everyone in the next event is in their first life. */
  void goBy(@Nullable LifeStamp given) {
    stamp = given;
    matter = given != null;
  }

  /** Notes those in the next event who have been readmitted, and were erased before its time. */
  void watch(long eventTimestamp) {
    stamp = null;
    matter = true;
    timestamp = eventTimestamp;
    seen.clear();
  }

  /** The stamp that the event last watched needs, if any. */
  @Nullable LifeStamp due() {
    return seen.isEmpty() ? null : new LifeStamp(seen);
  }

  /** A quick test of the id by which someone would be known with no stamp. */
  boolean mayConcern(long hi, long lo) {
    return stamp != null || ledger.erasedAt(hi, lo) != 0;
  }

  /** The id to use in place of someone's first, if any. */
  @Nullable KeyId laterIdOf(KeyId first) {
    if (stamp != null) {
      return stamp.laterIdOf(first);
    }
    int lives = 0;
    for (KeyId life = first; Life.isOverBy(timestamp, life, ledger); life = Life.next(life)) {
      seen.put(first, ++lives);
    }
    return null;
  }
}
