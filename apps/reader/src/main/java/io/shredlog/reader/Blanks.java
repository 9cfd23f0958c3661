package io.shredlog.reader;

import io.shredlog.records.Event;
import io.shredlog.records.EventBatch;
import io.shredlog.sealing.blanks.DecodableBlanks;
import io.shredlog.sealing.blanks.ErasedBranches;
import io.shredlog.sealing.lending.Lending.Blank;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Map;
import java.util.function.IntFunction;

/**
 * Makes opened events' placeholders what an open consumer gets. It asks the cluster, which has the
 * schemas, about a key or value that may be {@linkplain ErasedBranches of another type} or
 * {@linkplain DecodableBlanks have an erased boolean key}. Used by one thread at a time.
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
    if (known.size() > MOST_REMEMBERED) {
      known.clear();
    }
    EventBatch mended = ask(opened, ErasedBranches.blanksIn(opened, storedTypes), known);
    // These have living people's values, so their answers are not kept.
    mended =
        ask(mended, DecodableBlanks.needingSchemas(mended, true, storedTypes), new HashMap<>());
    mended =
        ask(mended, DecodableBlanks.needingSchemas(mended, false, storedTypes), new HashMap<>());
    var decodable = new EventBatch();
    return DecodableBlanks.mend(mended, () -> null, decodable) ? decodable : mended;
  }

  private EventBatch ask(
      EventBatch opened, Map<Integer, Blank> stored, Map<Blank, String> answers) {
    try {
      stored.values().forEach(one -> answers.computeIfAbsent(one, _ -> lender.blank(one).value()));
    } catch (ReaderException e) {
      // A node of an earlier release can't say, and gives its open consumers what is stored.
      if (e.retriable() || Thread.currentThread().isInterrupted()) {
        throw e;
      }
    }
    stored.values().removeIf(one -> one.value().equals(answers.getOrDefault(one, one.value())));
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
        byte[] answer = HexFormat.of().parseHex(answers.getOrDefault(blank, blank.value()));
        byte[] key = blank.ofKey() == null ? old.key() : answer;
        byte[] value = blank.ofKey() == null ? answer : old.value();
        mended.add(new Event(old.offset(), old.timestamp(), key, value, old.headers()));
      }
    }
    return mended;
  }
}
