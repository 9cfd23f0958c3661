package io.shredlog.sealing;

import io.shredlog.records.EventBatch;

/**
 * Opens sealed events: {@link #collect}, look the keys up, then {@link #open}. It needs no policy.
 * Reusable, and used by one thread at a time.
 */
@SuppressWarnings("DoNotCallSuggester")
public final class Opening {
  /** Reads the envelopes, and adds their people to the keys. Both must stay until done. */
  public void collect(EventBatch sealed, KeyBatch keys) {
    throw unfinished();
  }

  /** A collected event's entity type. */
  public String type(int event) {
    throw unfinished();
  }

  /** A sealed event's entity type, with no need to collect. */
  public String typeOf(EventBatch sealed, int event) {
    throw unfinished();
  }

  /** Whether any collected event has a part under the quarantine key. */
  public boolean hasQuarantined() {
    throw unfinished();
  }

  /**
   * Appends every event as an open reader gets it. Returns how many lacked an erased person's key.
   *
   * @throws UnopenableException if a key is unknown or an envelope does not authenticate
   */
  public int open(boolean mayReadQuarantine, EventBatch out) {
    throw unfinished();
  }

  private static RuntimeException unfinished() {
    return new UnsupportedOperationException();
  }
}
