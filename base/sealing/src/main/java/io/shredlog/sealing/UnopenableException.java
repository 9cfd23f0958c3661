package io.shredlog.sealing;

/** A sealed event that is damaged, or whose key is wrong or unknown. Always cause for an alarm. */
public final class UnopenableException extends RuntimeException {
  private final long offset;

  public UnopenableException(long offset, String cause) {
    super("The sealed event at offset " + offset + " cannot be opened: " + cause + ".");
    this.offset = offset;
  }

  public long offset() {
    return offset;
  }
}
