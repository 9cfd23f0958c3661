package io.shredlog.env;

import org.jspecify.annotations.Nullable;

/**
 * One message on the wire. A reply and a refusal repeat their request's id.
 *
 * @param dueNanos the time, on the receiver's clock, after which a request must not be acted on
 * @param parcel a reply's bytes, if they are not in the body. Whoever has the frame holds it.
 */
public record Frame(
    Type type,
    long id,
    String method,
    byte[] body,
    @Nullable Long dueNanos,
    @Nullable Parcel parcel) {
  public Frame(Type type, long id, String method, byte[] body, @Nullable Long dueNanos) {
    this(type, id, method, body, dueNanos, null);
  }

  public Frame(Type type, long id, String method, byte[] body) {
    this(type, id, method, body, null);
  }

  /** The reply to a request, in a parcel. */
  public static Frame reply(long id, Parcel parcel) {
    return new Frame(Type.REPLY, id, "", new byte[0], null, parcel);
  }

  /** The same frame, with any parcel emptied into its body. */
  public Frame unpacked() {
    return parcel == null ? this : new Frame(type, id, method, parcel.drain());
  }

  /** Call it on a frame that goes no further. */
  public void drop() {
    if (parcel != null) {
      parcel.close();
    }
  }

  /** What the body is. */
  public enum Type {
    REQUEST,
    ONE_WAY,
    REPLY,
    REFUSAL
  }
}
