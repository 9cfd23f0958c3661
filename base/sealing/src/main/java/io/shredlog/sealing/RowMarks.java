package io.shredlog.sealing;

import io.shredlog.records.EventBatch;
import io.shredlog.sealing.json.JsonTape;

/**
 * What our headers say of an event as a table's row. They mean something only in an event that has
 * been sealed, opened or masked.
 */
public final class RowMarks {
  private RowMarks() {}

  /** Whether an erasure took any part of its key. */
  public static boolean isKeyErased(EventBatch events, int event) {
    return listsKey(events, event, OwnHeaders.ERASED);
  }

  /** Whether any part of its key is under a data key that is lost. */
  public static boolean isKeyLost(EventBatch events, int event) {
    return listsKey(events, event, OwnHeaders.LOST);
  }

  /** Whether it had a value, which was erased or lost whole. */
  public static boolean isValueGone(EventBatch events, int event) {
    return find(events, event, OwnHeaders.TYPE) >= 0;
  }

  private static boolean listsKey(EventBatch events, int event, byte[] name) {
    int header = find(events, event, name);
    return header >= 0 && new ErasedPaths(events, event, header, new JsonTape()).startsAny("key");
  }

  private static int find(EventBatch events, int event, byte[] name) {
    return OwnHeaders.find(
        events, event, OwnHeaders.producerHeaders(events, event, Form.MASKED), name);
  }
}
