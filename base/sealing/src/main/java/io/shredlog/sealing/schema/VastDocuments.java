package io.shredlog.sealing.schema;

import java.io.Serial;
import java.util.function.Supplier;

/**
 * Has a process read one vast Avro or Protobuf document at a time. Nulls and unset fields take no
 * bytes, so no budget that counts bytes can see that 10 KB will fill a tape of 90 MB.
 */
public final class VastDocuments {
  /** A tape of this many values takes 12 MB. */
  private static final int ORDINARY_VALUES = 1 << 18;

  private static final Object TURN = new Object();

  /** Ends a scan that has met one out of turn. */
  public static final class OutOfTurn extends RuntimeException {
    @Serial private static final long serialVersionUID = 1;

    private OutOfTurn() {
      super(null, null, false, false);
    }
  }

  private VastDocuments() {}

  /** Repeats work that was {@link OutOfTurn}. It must wait for nothing, and release its tapes. */
  public static <T> T inTurn(Supplier<T> work) {
    synchronized (TURN) {
      return work.get();
    }
  }

  /** Call it before a tape that is full at this many values grows. */
  static void requireTurn(int values) {
    if (values >= ORDINARY_VALUES && !Thread.holdsLock(TURN)) {
      throw new OutOfTurn();
    }
  }
}
