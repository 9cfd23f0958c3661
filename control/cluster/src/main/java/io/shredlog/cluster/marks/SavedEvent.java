package io.shredlog.cluster.marks;

import io.shredlog.cluster.Rows;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.Table;
import java.util.List;

/**
 * An assigned event as a generation has it, in the metadata. Once the quarantine key is destroyed,
 * a disk from before the assignment has no copy that opens.
 *
 * @param secret the name of the keepers' secret that it shares with its generation
 * @param size of its batch, or 0 if the partition no longer has the event
 * @param batch as its owners' keys seal it, and under the secret besides, since a later policy may
 *     make its clear parts personal. It is empty if it is not kept.
 */
public record SavedEvent(
    String streamId,
    int partition,
    long offset,
    int generation,
    String secret,
    int size,
    byte[] nonce,
    byte[] batch) {
  /** By {@link #key}. */
  public static final Table<SavedEvent> TABLE = new Table<>("assigned-events", SavedEvent.class);

  /** Every node holds them, so a cluster keeps about this much. */
  public static final long MOST_BYTES = 4 << 20;

  /**
   * One that says that there is nothing to keep. A takeover numbers generations afresh, and the old
   * cluster may have destroyed their secrets, so the name has the keepers' epoch.
   */
  public static SavedEvent none(
      String streamId, int partition, long offset, int generation, int epoch) {
    String secret = "assignments/" + streamId + "/" + generation + "/" + epoch;
    return new SavedEvent(
        streamId, partition, offset, generation, secret, 0, new byte[0], new byte[0]);
  }

  /** All of a stream's. */
  public static List<SavedEvent> of(Rows rows, String streamId) {
    return rows.withPrefix(TABLE, streamId + "/");
  }

  /** Whether a deleted stream still has some. Its disks' copies stand for them until they go. */
  public static boolean outlive(Rows rows, String streamId) {
    return !of(rows, streamId).isEmpty() && StreamInfo.withId(rows, streamId) == null;
  }

  /** One event's, of which there are two while a generation is being retired. */
  public static List<SavedEvent> at(Rows rows, String streamId, int partition, long offset) {
    return rows.withPrefix(TABLE, prefixOf(streamId, partition, offset));
  }

  private static String prefixOf(String streamId, int partition, long offset) {
    return streamId + "/" + partition + "/" + offset + "/";
  }

  /** The rows of the same event, this one's included if it is there. */
  public List<SavedEvent> versions(Rows rows) {
    return at(rows, streamId, partition, offset);
  }

  public String key() {
    return prefixOf(streamId, partition, offset) + generation;
  }

  public boolean isKept() {
    return batch.length > 0;
  }

  public boolean lacksRoom() {
    return size > 0 && !isKept();
  }

  public SavedEvent keeping(int newSize, byte[] newNonce, byte[] newBatch) {
    return new SavedEvent(
        streamId, partition, offset, generation, secret, newSize, newNonce, newBatch);
  }

  public SavedEvent withoutBatch() {
    return keeping(size, new byte[0], new byte[0]);
  }
}
