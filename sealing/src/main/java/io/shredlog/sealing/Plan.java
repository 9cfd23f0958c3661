package io.shredlog.sealing;

import io.shredlog.records.EventBatch;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * Whose each part of some plaintext events is. {@link #scan}, look the keys up, then seal, mask or
 * scrub, any number of times. Each of those appends one event for each event scanned, with its
 * offset and timestamp. Reusable, and used by one thread at a time.
 */
@SuppressWarnings("DoNotCallSuggester")
public final class Plan {
  /** Reads the events, and adds the people it needs to the keys. Both must stay until done. */
  public void scan(StreamRules rules, EventBatch events, Form form, KeyBatch keys) {
    throw unfinished();
  }

  /** The event's entity type. */
  public String type(int event) {
    throw unfinished();
  }

  /** The events that cannot be wholly attributed, in order, quarantined ones included. */
  public List<Finding> findings() {
    throw unfinished();
  }

  /** Whether every finding is quarantined, as {@link #seal} needs. */
  public boolean sealable() {
    throw unfinished();
  }

  /** Whether the event had an undeclared field, which went to its one person. */
  public boolean drifted(int event) {
    throw unfinished();
  }

  /** Whether the event names the person. */
  public boolean names(int event, KeyId person) {
    throw unfinished();
  }

  /** Everyone must be live or erased. Returns how many events lost an erased person's values. */
  public int seal(RandomGenerator entropy, EventBatch out) {
    throw unfinished();
  }

  /** Gives what an open reader may see. Needs no keys. Returns how many events lost values. */
  public int mask(EventBatch out) {
    throw unfinished();
  }

  /** As {@link #mask}, but a finding that awaits an amendment keeps its values. For disks. */
  public int scrub(EventBatch out) {
    throw unfinished();
  }

  private static RuntimeException unfinished() {
    return new UnsupportedOperationException();
  }
}
