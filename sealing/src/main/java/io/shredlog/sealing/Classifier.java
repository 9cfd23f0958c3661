package io.shredlog.sealing;

import io.shredlog.records.EventBatch;
import io.shredlog.sealing.json.JsonTape;
import io.shredlog.sealing.policy.CompiledPolicy;
import io.shredlog.sealing.policy.Entity;
import io.shredlog.sealing.policy.FieldPath;
import org.jspecify.annotations.Nullable;

/** Finds a plaintext event's entity, and scans its value if that is meant to be JSON. */
final class Classifier {
  final JsonTape tape = new JsonTape();

  /** How the scan of the last event's value ended, or null if there was no need of one. */
  JsonTape.@Nullable Result json;

  Entity classify(CompiledPolicy policy, EventBatch events, int event, int producerHeaders) {
    json = null;
    if (events.valueLength(event) <= 0) {
      int mark = Marks.find(events, event, producerHeaders, Marks.TYPE);
      return mark < 0 ? policy.noValue() : orUnknown(policy, namedBy(policy, events, event, mark));
    }
    FieldPath where = policy.typePath();
    Entity entity;
    if (where == null) {
      entity = policy.declared().getFirst();
    } else if (where.area() == FieldPath.Area.HEADER) {
      entity = orUnknown(policy, inHeader(policy, events, event, producerHeaders));
    } else {
      return scan(events, event) ? orUnknown(policy, inJson(policy)) : policy.unknown();
    }
    if (entity.json()) {
      scan(events, event);
    }
    return entity;
  }

  /** Whether the last event's value is on the tape. */
  boolean scanned() {
    return json == JsonTape.Result.VALID || json == JsonTape.Result.REPEATED_MEMBER;
  }

  /** Whether the header is the type's, and holds a type from the policy. */
  static boolean holdsKnownType(CompiledPolicy policy, EventBatch events, int event, int header) {
    return isTypeHeader(policy, events, event, header)
        && namedBy(policy, events, event, header) != null;
  }

  static boolean isTypeHeader(CompiledPolicy policy, EventBatch events, int event, int header) {
    FieldPath where = policy.typePath();
    int start = events.headerNameStart(event, header);
    return where != null
        && where.area() == FieldPath.Area.HEADER
        && policy
                .typeSteps()
                .getFirst()
                .get(events.bytes(), start, events.headerNameLength(event, header))
            != null;
  }

  private boolean scan(EventBatch events, int event) {
    json = tape.scan(events.bytes(), events.valueStart(event), events.valueLength(event));
    return scanned();
  }

  private static @Nullable Entity inHeader(
      CompiledPolicy policy, EventBatch events, int event, int headers) {
    for (int header = headers - 1; header >= 0; header--) {
      if (isTypeHeader(policy, events, event, header)) {
        return namedBy(policy, events, event, header);
      }
    }
    return null;
  }

  private static @Nullable Entity namedBy(
      CompiledPolicy policy, EventBatch events, int event, int header) {
    int length = Math.max(0, events.headerValueLength(event, header));
    return policy.byName().get(events.bytes(), events.headerValueStart(event, header), length);
  }

  private @Nullable Entity inJson(CompiledPolicy policy) {
    int value = tape.find(policy.typeSteps());
    return value < 0 ? null : tape.byText(value, policy.byName());
  }

  private static Entity orUnknown(CompiledPolicy policy, @Nullable Entity entity) {
    return entity == null ? policy.unknown() : entity;
  }
}
