package io.shredlog.migration.history;

import io.shredlog.env.Refusal;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Supplier;

/**
 * Lets work make, rename and delete files in a replica's folder only until that is to be deleted. A
 * change that came later would fail the deletion, or make the folder again. Thread-safe.
 */
public final class FolderGate {
  private final ReadWriteLock changing = new ReentrantReadWriteLock();
  private volatile boolean closed;

  /** Gives what a change makes, or refuses as unavailable. */
  <T> T get(Supplier<T> change) {
    changing.readLock().lock();
    try {
      if (closed) {
        throw closing();
      }
      return change.get();
    } finally {
      changing.readLock().unlock();
    }
  }

  /** Makes a change that is of no use once the folder goes, and gives whether it did. */
  public boolean runIfOpen(Runnable change) {
    changing.readLock().lock();
    try {
      boolean open = !closed;
      if (open) {
        change.run();
      }
      return open;
    } finally {
      changing.readLock().unlock();
    }
  }

  static Refusal closing() {
    return Refusal.unavailable("The replica is closing. Try another.");
  }

  boolean isClosed() {
    return closed;
  }

  void close() {
    closed = true;
  }

  /** Closes it, and waits for the changes that had begun. */
  void drain() {
    changing.writeLock().lock();
    try {
      closed = true;
    } finally {
      changing.writeLock().unlock();
    }
  }
}
