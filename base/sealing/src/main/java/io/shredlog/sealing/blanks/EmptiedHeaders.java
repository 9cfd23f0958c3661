package io.shredlog.sealing.blanks;

import io.shredlog.records.EventBatch;
import io.shredlog.sealing.ErasedPaths;
import io.shredlog.sealing.Form;
import io.shredlog.sealing.OwnHeaders;
import io.shredlog.sealing.json.JsonTape;
import io.shredlog.sealing.json.Utf8Names;

/**
 * The last step before an open reader gets events: a header value that was erased or withheld is
 * made empty, because some clients abort on a null one. Every stored form keeps the null.
 */
public final class EmptiedHeaders {
  private EmptiedHeaders() {}

  /** Changes opened or masked events, where they lie, to what an open reader gets. */
  public static EventBatch mend(EventBatch events) {
    JsonTape tape = null;
    for (int event = 0; event < events.count(); event++) {
      if (isMarkedAndHasNull(events, event)) {
        tape = tape != null ? tape : new JsonTape();
        mend(events, event, tape);
      }
    }
    return events;
  }

  private static boolean isMarkedAndHasNull(EventBatch events, int event) {
    for (int header = 0; header < events.headerCount(event); header++) {
      if (events.headerValueLength(event, header) < 0) {
        return OwnHeaders.isReserved(events, event, events.headerCount(event) - 1);
      }
    }
    return false;
  }

  private static void mend(EventBatch events, int event, JsonTape tape) {
    int ours = OwnHeaders.producerHeaders(events, event, Form.MASKED);
    var erased =
        new ErasedPaths(
            events, event, OwnHeaders.find(events, event, ours, OwnHeaders.ERASED), tape);
    boolean withheld = OwnHeaders.find(events, event, ours, OwnHeaders.QUARANTINED) >= 0;
    for (int header = 0; header < events.headerCount(event); header++) {
      if (events.headerValueLength(event, header) < 0
          && (withheld
              || erased.contains("header:" + OwnHeaders.servedName(events, event, header))
              || erased.contains("header:" + Utf8Names.placeholder(header)))) {
        events.emptyHeaderValue(event, header);
      }
    }
  }
}
