package io.shredlog.partitions.fetch;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A batch that several consumers are sent. The first reply copies it off the heap for them all.
 * Thread-safe.
 *
 * <p>Invariant: the copy is given back only once its page has left the cache and every loan has
 * ended, and none is lent after that. So no slow reply sees its bytes change.
 */
final class SharedBatch {
  /** A smaller one is copied into each reply for less than a loan costs. */
  private static final int LEAST_BYTES = 4 << 10;

  private static final int MOST_BYTES = 1 << 20;

  /** The shared copy and its wiping cost as much as two replies' own copies. */
  private static final int LEAST_READERS = 3;

  private final ByteBuffer batch;
  private @Nullable ByteBuffer copy;
  private @Nullable SendBuffers pool;
  private int loans;
  private boolean cached = true;

  SharedBatch(ByteBuffer batch) {
    this.batch = batch;
  }

  static boolean pays(int readers, int bytes) {
    return readers >= LEAST_READERS && bytes >= LEAST_BYTES && bytes <= MOST_BYTES;
  }

  /** The batch off the heap, until {@link #endLoan}; or null, and then there is no loan. */
  synchronized @Nullable ByteBuffer lend(SendBuffers buffers) {
    if (copy == null && cached) {
      pool = buffers;
      copy = buffers.copyOf(batch);
    }
    if (copy == null) {
      return null;
    }
    loans++;
    return copy.slice();
  }

  synchronized void endLoan() {
    loans--;
    giveBackIfUnused();
  }

  synchronized void leaveCache() {
    cached = false;
    giveBackIfUnused();
  }

  private void giveBackIfUnused() {
    if (!cached && loans == 0 && copy != null && pool != null) {
      pool.giveBack(copy);
      copy = null;
    }
  }
}
