package io.shredlog.reader;

import io.shredlog.records.Event;
import io.shredlog.records.EventBatch;
import io.shredlog.sealing.ErasedBranches;
import io.shredlog.sealing.lending.Lending.Blank;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Map;
import java.util.function.IntFunction;

/**
 * Asks the cluster, which has the schemas, what a wholly erased value reads as. The stored
 * placeholder may be {@linkplain ErasedBranches of another type}. Used by one thread at a time.
 */
final class Blanks {
  private static final int MOST_REMEMBERED = 4096;

  private final Lender lender;
  private final Map<Blank, String> known = new HashMap<>();

  Blanks(Lender lender) {
    this.lender = lender;
  }

  /** The opened events, given the entity type that each was stored with. */
  EventBatch mend(EventBatch opened, IntFunction<String> storedTypes) {
    Map<Integer, Blank> stored = ErasedBranches.blanksIn(opened, storedTypes);
    if (known.size() > MOST_REMEMBERED) {
      known.clear();
    }
    try {
      stored.values().forEach(one -> known.computeIfAbsent(one, _ -> lender.blank(one).value()));
    } catch (ReaderException e) {
      // A node of an earlier release can't say, and gives its open consumers what is stored.
      if (e.retriable() || Thread.currentThread().isInterrupted()) {
        throw e;
      }
    }
    stored.values().removeIf(one -> one.value().equals(known.getOrDefault(one, one.value())));
    if (stored.isEmpty()) {
      return opened;
    }
    var mended = new EventBatch();
    for (int event = 0; event < opened.count(); event++) {
      Blank blank = stored.get(event);
      if (blank == null) {
        mended.add(opened, event);
      } else {
        Event old = opened.event(event);
        byte[] value = HexFormat.of().parseHex(known.getOrDefault(blank, blank.value()));
        mended.add(new Event(old.offset(), old.timestamp(), old.key(), value, old.headers()));
      }
    }
    return mended;
  }
}
