package io.shredlog.env;

import org.jspecify.annotations.Nullable;

/**
 * One message on the wire. A reply and a refusal repeat their request's id.
 *
 * @param dueNanos the time, on the receiver's clock, after which a request must not be acted on
 */
public record Frame(Type type, long id, String method, byte[] body, @Nullable Long dueNanos) {
  public Frame(Type type, long id, String method, byte[] body) {
    this(type, id, method, body, null);
  }

  /** What the body is. */
  public enum Type {
    REQUEST,
    ONE_WAY,
    REPLY,
    REFUSAL
  }
}
