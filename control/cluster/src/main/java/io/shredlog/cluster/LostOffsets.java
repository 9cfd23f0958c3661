package io.shredlog.cluster;

/**
 * Marks a loaded stream whose original may have gone further than the copy. Consumers may stand at
 * offsets that only the original had, so each partition's first append skips far past them.
 */
public record LostOffsets(String streamId) {
  /** More offsets than a lost log can have been ahead by. */
  public static final long SKIP = 1_000_000_000_000L;

  private static final Table<LostOffsets> TABLE = new Table<>("lost-offsets", LostOffsets.class);

  /** It must be done before the stream takes appends. */
  public static void mark(Transaction tx, String streamId) {
    tx.put(TABLE, streamId, new LostOffsets(streamId));
  }

  public static boolean marked(Rows rows, String streamId) {
    return rows.get(TABLE, streamId) != null;
  }
}
