package io.shredlog.partitions.fetch;

/** How far behind a reader stands, which decides how its pages are made and cached. */
enum Distance {
  /** It keeps up, and shares its pages with everyone else who does. */
  TAIL,
  /** It has fallen behind. It goes before background work, and never delays the tail. */
  LATE,
  /** It is replaying, which is background work. */
  HISTORY
}
