package io.shredlog.scenarios.system;

/** Now and then gives a batch enough more events to be stored as a templated block. */
final class Bursts {
  private static final int EVENTS = 12;

  private final int batchesABurst;
  private int batches;

  Bursts(int batchesABurst) {
    this.batchesABurst = batchesABurst;
  }

  /** Call it once for each batch. */
  int extraEvents() {
    return ++batches % batchesABurst == 0 ? EVENTS : 0;
  }
}
