package io.shredlog.sealing.schema;

import org.jspecify.annotations.Nullable;

/**
 * Whether producers count the types that maps and groups imply in a nested Protobuf message's
 * index. It matters only where the two counts give different messages.
 */
public enum Counting {
  UNSAID,
  COUNT_MAPS,
  SKIP_MAPS;

  private record Counted(Schemas all, Counting counting) implements Schemas {
    @Override
    public @Nullable Schema find(SchemaId id) {
      return all.find(id);
    }

    @Override
    public @Nullable Schema peek(SchemaId id) {
      return all.peek(id);
    }
  }

  /** The same schemas, with indexes read this way if it says any. */
  public Schemas applyTo(Schemas schemas) {
    return this == UNSAID || schemas.counting() == this ? schemas : new Counted(schemas, this);
  }
}
