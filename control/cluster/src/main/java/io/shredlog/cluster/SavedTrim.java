package io.shredlog.cluster;

/**
 * How far an operator has trimmed a partition. A recovery can take the trim out of its log, and
 * leave the events. No later event gets a lower offset, so repeating it takes no others.
 */
public record SavedTrim(String streamId, int partition, long offset) {
  /** By stream id and partition. */
  private static final Table<SavedTrim> TABLE = new Table<>("trims", SavedTrim.class);

  /** The first offset that no trim has deleted. It is quick enough for every fetch. */
  public static long offsetOf(Image image, String streamId, int partition) {
    SavedTrim saved =
        image.sizeOf(TABLE) == 0 ? null : image.get(TABLE, keyOf(streamId, partition));
    return saved == null ? 0 : saved.offset;
  }

  public void saveIn(Transaction tx) {
    SavedTrim before = tx.get(TABLE, keyOf(streamId, partition));
    if (StreamInfo.withId(tx, streamId) != null && (before == null || before.offset < offset)) {
      tx.put(TABLE, keyOf(streamId, partition), this);
    }
  }

  /** For a stream that is deleted. */
  public static void forget(Transaction tx, String streamId) {
    tx.withPrefix(TABLE, streamId + "/")
        .forEach(saved -> tx.delete(TABLE, keyOf(streamId, saved.partition)));
  }

  private static String keyOf(String streamId, int partition) {
    return streamId + "/" + partition;
  }
}
