package io.shredlog.partitions.append;

import io.shredlog.partitions.append.ProducerTrails.Producer;
import java.util.LinkedHashMap;

/**
 * Which connection last told each producer to renumber its batches. Copies under the old numbers
 * may still arrive on a connection that the client has given up, and would be stored as well.
 * Thread-safe.
 */
final class Renumberings {
  private static final int MOST = 16_384;

  private final LinkedHashMap<Producer, Long> toldOn = new LinkedHashMap<>();
  private long connections;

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

  /** Whether the producer has been told on a later connection. */
  synchronized boolean hasLeft(Producer producer, long connection) {
    return toldOn.getOrDefault(producer, 0L) > connection;
  }
}
