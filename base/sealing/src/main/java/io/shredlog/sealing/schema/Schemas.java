package io.shredlog.sealing.schema;

import org.jspecify.annotations.Nullable;

/**
 * The schemas that events may name. An id that has been found keeps its meaning for ever, so
 * callers may remember it. Thread-safe, and never waits on another machine.
 */
public interface Schemas {
  Schemas NONE = _ -> null;

  /** The schema, or null if it is not held yet. */
  @Nullable Schema find(SchemaId id);

  /** The same, for bytes that may only look like framing, so that nobody misses their schema. */
  default @Nullable Schema peek(SchemaId id) {
    return find(id);
  }

  /** How the events that name them count nested messages. */
  default Counting counting() {
    return Counting.UNSAID;
  }
}
