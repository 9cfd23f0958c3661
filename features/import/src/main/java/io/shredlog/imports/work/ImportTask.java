package io.shredlog.imports.work;

import io.shredlog.imports.ImportStopped;
import io.shredlog.imports.Setbacks;

/**
 * One of a node's jobs for all the imports of a link. It runs in short steps, on a thread of its
 * own.
 */
interface ImportTask {
  /**
   * Does a little, and may block. What it throws is a failure for every import. An {@link
   * ImportStopped} among the setbacks stops that one.
   */
  void step(Setbacks setbacks) throws InterruptedException;

  /** Drops whatever is in progress, so that the next step starts from what is committed. */
  default void reset() {}
}
