package io.shredlog.imports.work;

import io.shredlog.imports.source.SourceReader.Run;
import io.shredlog.partitions.compaction.KeyMap;
import io.shredlog.records.EventBatch;
import io.shredlog.sealing.blanks.RowMarks;
import io.shredlog.sealing.ids.SipHash;
import java.security.SecureRandom;
import java.util.function.Consumer;

/**
 * Finds whether a log here has a row that its source has deleted unseen, and that no later record
 * of its key replaces, here or past our end. Compaction removes a row only for a later record, so
 * one that the source has lost had a tombstone. Each replica cleans by itself, so the one that is
 * read may also still have a tombstone that we lack. It is given both logs in order. One thread
 * uses it.
 */
final class OrphanRows {
  private static final long FIRST_BYTES = 256 << 10;
  private static final int GROWTH = 4;
  private static final long ORPHAN = 1;
  private static final long REPLACED = 0;

  /** An offset is too long for one entry, so it takes the two after its key's. */
  private static final long HALF = 1L << 31;

  private final byte[] secret;
  private final SipHash hash = new SipHash();
  private final KeyMap keys;
  private final long holesEnd;
  private final long slice;
  private final long slices;
  private EventBatch theirs = new EventBatch();
  private int next;
  private int end;
  private long orphans;
  private boolean overflowed;
  private boolean metMissedTombstone;

  /** The offset that our next event has, unless there is a gap. */
  private long expected;

  private boolean gapFollows;

  private OrphanRows(byte[] secret, long bytes, long holesEnd, long slice, long slices) {
    this.secret = secret;
    this.holesEnd = holesEnd;
    this.slice = slice;
    this.slices = slices;
    keys = new KeyMap(bytes);
    keys.clear(0);
  }

  /**
   * Looks for them below an offset. If the keys of the rows that the source lacks don't fit in that
   * much memory, the logs are read once for each slice of the keys.
   */
  static boolean exist(long mostBytes, long holesEnd, Consumer<OrphanRows> reading) {
    byte[] secret = new byte[16];
    new SecureRandom().nextBytes(secret);
    long bytes = Math.min(FIRST_BYTES, mostBytes);
    long slices = 1;
    long slice = 0;
    while (slice < slices) {
      var rows = new OrphanRows(secret, bytes, holesEnd, slice, slices);
      reading.accept(rows);
      if (rows.metMissedTombstone && !rows.any() && !rows.overflowed) {
        // The rows that it deletes had gone by.
        rows.expected = 0;
        reading.accept(rows);
      }
      if (!rows.overflowed) {
        if (rows.any()) {
          return true;
        }
        slice++;
      } else if (bytes < mostBytes) {
        bytes = Math.min(GROWTH * bytes, mostBytes);
      } else {
        slice *= 2;
        slices *= 2;
      }
    }
    return false;
  }

  /** Whether there is one so far. Without a gap after it, no tombstone can have been missed. */
  boolean any() {
    return orphans > 0 && gapFollows;
  }

  /** Whether this reading is in vain. */
  boolean overflowed() {
    return overflowed;
  }

  /** Takes the source's next run, before ours of the same offsets. */
  void sourceHas(Run run) {
    finishRun();
    theirs = run.events();
    next = run.first();
    end = run.end();
  }

  /** Takes our next events, which are all that we have up to an offset. */
  void weHave(EventBatch ours, long endOffset) {
    for (int event = 0; event < ours.count(); event++) {
      long offset = ours.offset(event);
      reach(offset);
      expected++;
      boolean shared = false;
      while (next < end && theirs.offset(next) <= offset) {
        shared = theirs.offset(next) == offset;
        takeTheirs(!shared);
      }
      note(
          ours,
          event,
          offset < holesEnd && isRow(ours, event) && (!shared || isDeletedLater(ours, event)));
    }
    reach(endOffset);
  }

  /** Takes what is left of the source's run. */
  void finishRun() {
    while (next < end) {
      takeTheirs(theirs.offset(next) < expected);
    }
  }

  /** One that we have missed replaces nothing here. */
  private void takeTheirs(boolean missed) {
    int event = next++;
    if (!missed) {
      note(theirs, event, false);
    } else if (theirs.valueLength(event) < 0 && hashKey(theirs, event)) {
      metMissedTombstone = true;
      long offset = Math.max(theirs.offset(event), missedTombstone());
      overflowed |=
          !keys.put(hash.hi + 1, hash.lo, offset / HALF)
              || !keys.put(hash.hi + 2, hash.lo, offset % HALF);
    }
  }

  private boolean isDeletedLater(EventBatch events, int event) {
    return metMissedTombstone && hashKey(events, event) && missedTombstone() > events.offset(event);
  }

  /** The offset of the hashed key's last one, which is negative if it has none. */
  private long missedTombstone() {
    return keys.get(hash.hi + 1, hash.lo) * HALF + keys.get(hash.hi + 2, hash.lo);
  }

  /** Says whether there is a key, and it is of this slice. */
  private boolean hashKey(EventBatch events, int event) {
    if (events.keyLength(event) < 0) {
      return false;
    }
    hash.hash(secret, events.bytes(), events.keyStart(event), events.keyLength(event));
    return Math.unsignedMultiplyHigh(hash.hi, slices) == slice;
  }

  private void reach(long offset) {
    gapFollows |= orphans > 0 && offset > expected;
    expected = offset;
  }

  /** One whose key is gone can't be told from any other, and so can't be deleted either. */
  private static boolean isRow(EventBatch events, int event) {
    return (events.valueLength(event) >= 0 || RowMarks.isValueGone(events, event))
        && !RowMarks.isKeyErased(events, event)
        && !RowMarks.isKeyLost(events, event);
  }

  private void note(EventBatch events, int event, boolean isOrphan) {
    if ((orphans > 0 || isOrphan)
        && !overflowed
        && hashKey(events, event)
        && isOrphan != (keys.get(hash.hi, hash.lo) == ORPHAN)) {
      overflowed = !keys.put(hash.hi, hash.lo, isOrphan ? ORPHAN : REPLACED);
      orphans += isOrphan ? 1 : -1;
    }
  }
}
