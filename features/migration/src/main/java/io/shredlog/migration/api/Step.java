package io.shredlog.migration.api;

import io.shredlog.env.Words;

/** The steps of a migration, in the only order that they can be taken. */
public enum Step {
  /** No migration has begun. */
  NONE,
  /** The policy is attached, and reads are masked for erasures. */
  READERS,
  /** Each partition commits a boundary, from which every event is sealed. */
  WRITERS,
  /** Events below the boundaries are sealed into the new stream, and audited. */
  BACKFILL,
  /** Consumers are moved to the new stream. */
  CUTOVER,
  /** The old stream is deleted from every disk. */
  RETIRE;

  /** The step's name in commands. */
  public String word() {
    return Words.of(this);
  }

  /** The step after this one, which is not the last. */
  public Step next() {
    return values()[ordinal() + 1];
  }

  public boolean isBefore(Step other) {
    return compareTo(other) < 0;
  }
}
