package io.shredlog.sealing;

import io.shredlog.records.Event;
import io.shredlog.records.EventBatch;
import io.shredlog.sealing.json.JsonTape;
import io.shredlog.sealing.policy.Entity;
import io.shredlog.sealing.schema.Payload;
import java.nio.ByteBuffer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Gives an erased value of an Avro union of types its own branch back. Release 0.2.0 stored the
 * shortest branch as its placeholder, and the right one as its entity type.
 */
public final class ErasedBranches {
  private final StreamRules rules;
  private final Classifier classifier;
  private final JsonTape spare = new JsonTape();

  private ErasedBranches(StreamRules rules) {
    this.rules = rules;
    this.classifier = new Classifier(rules);
  }

  /**
   * If any of some opened events needs it, appends them all, mended, and returns true.
   *
   * @param storedTypes gives the entity type that each was stored with
   */
  public static boolean mend(
      StreamRules rules, EventBatch opened, IntFunction<String> storedTypes, EventBatch out) {
    ErasedBranches mender = null;
    int copied = 0;
    for (int event = 0; event < opened.count(); event++) {
      int headers = OwnHeaders.producerHeaders(opened, event, Form.MASKED);
      if (headers == opened.headerCount(event)) {
        continue;
      }
      mender = mender != null ? mender : new ErasedBranches(rules);
      Event mended = mender.mended(opened, event, headers, storedTypes.apply(event));
      if (mended != null) {
        copy(opened, copied, event, out);
        out.add(mended);
        copied = event + 1;
      }
    }
    if (copied > 0) {
      copy(opened, copied, opened.count(), out);
    }
    return copied > 0;
  }

  private static void copy(EventBatch events, int from, int to, EventBatch out) {
    for (int event = from; event < to; event++) {
      out.add(events, event);
    }
  }

  private @Nullable Event mended(EventBatch events, int event, int headers, String storedType) {
    Payload value = classifier.value;
    value.locate(events, event);
    Entity stored = rules.policy().compiled().byName().get(storedType);
    if (stored == null || !value.isUnion() || !isWhollyGone(events, event, headers)) {
      return null;
    }
    // Another place may have given the type, and the branch is then none of its business.
    boolean readsRightly =
        classifier.classify(events, event, headers, true).name().equals(storedType);
    byte[] blank = readsRightly ? null : value.blankOfBranch(storedType);
    if (blank == null) {
      return null;
    }
    int framing = value.start() - events.valueStart(event);
    byte[] bytes =
        ByteBuffer.allocate(framing + blank.length)
            .put(events.bytes(), events.valueStart(event), framing)
            .put(blank)
            .array();
    Event old = events.event(event);
    return new Event(old.offset(), old.timestamp(), old.key(), bytes, old.headers());
  }

  private boolean isWhollyGone(EventBatch events, int event, int headers) {
    var gone =
        new ErasedPaths(
            events, event, OwnHeaders.find(events, event, headers, OwnHeaders.ERASED), spare);
    gone.read(events, event, OwnHeaders.find(events, event, headers, OwnHeaders.LOST), spare);
    return gone.contains("$");
  }
}
