package io.shredlog.partitions.append;

import io.shredlog.partitions.append.ProducerTrails.Producer;
import java.util.LinkedHashMap;
import org.jspecify.annotations.Nullable;

/**
 * What producers that renumber their batches have been told. Thread-safe.
 *
 * <p>It knows which connection last told each to do so. Copies under the old numbers may still
 * arrive on a connection that the client has given up, and would be stored as well.
 */
final class Renumberings {
  private static final int MOST = 16_384;

  private final LinkedHashMap<Producer, Long> toldOn = new LinkedHashMap<>();
  private final LinkedHashMap<Producer, Doubt> doubts = new LinkedHashMap<>();
  private long connections;

  /**
   * The stored events for which a batch of this epoch was refused.
   *
   * @param madeAt the timestamp that the producer gave the batch's first event
   */
  record Doubt(long connection, short epoch, long madeAt, long fromOffset, long endOffset) {}

  /** A number that is higher than that of every earlier connection. */
  synchronized long nextConnection() {
    return ++connections;
  }

  synchronized void told(Producer producer, long connection) {
    toldOn.putLast(producer, Math.max(connection, toldOn.getOrDefault(producer, 0L)));
    if (toldOn.size() > MOST) {
      toldOn.pollFirstEntry();
    }
  }

  synchronized void refused(Producer producer, Doubt doubt) {
    doubts.putLast(producer, doubt);
    if (doubts.size() > MOST) {
      doubts.pollFirstEntry();
    }
  }

  /** The last one that the producer was told of. */
  synchronized @Nullable Doubt doubtOf(Producer producer) {
    return doubts.get(producer);
  }

  /** Whether the producer has been told on a later connection. */
  synchronized boolean hasLeft(Producer producer, long connection) {
    return toldOn.getOrDefault(producer, 0L) > connection;
  }
}
