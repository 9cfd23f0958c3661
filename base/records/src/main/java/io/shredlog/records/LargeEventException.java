package io.shredlog.records;

/** An event is larger than its reader has room for. It can be read again with more. */
public final class LargeEventException extends RuntimeException {
  private final int bytes;

  LargeEventException(long offset, int bytes) {
    super("The event at offset " + offset + " has " + bytes + " bytes.");
    this.bytes = bytes;
  }

  /** For a stored batch, whose reading takes as much as an event of that size would. */
  public LargeEventException(int bytes) {
    super("A stored batch is too large to read without asking for room.");
    this.bytes = bytes;
  }

  public int bytes() {
    return bytes;
  }
}
