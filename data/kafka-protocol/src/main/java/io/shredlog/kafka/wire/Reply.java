package io.shredlog.kafka.wire;

import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.apache.kafka.common.protocol.ApiMessage;

/** What a connection does in a request's turn. */
public sealed interface Reply {
  /** A message that is always right to send. */
  static Reply of(ApiMessage message) {
    return new Plain(message);
  }

  /** Sends the message. */
  record Plain(ApiMessage message) implements Reply {}

  /**
   * Sends a message that an erasure or a lapsed lease can overtake.
   *
   * @param message asked once, just before the bytes go to the socket
   * @param valid asked for as long as a slow client leaves those bytes in this process
   */
  record Perishable(Supplier<ApiMessage> message, BooleanSupplier valid) implements Reply {}

  /** Sends a SASL token with no Kafka header. */
  record Bare(byte[] token) implements Reply {}

  /** Sends the message, then closes the connection. */
  record Last(ApiMessage message) implements Reply {}

  /** Sends nothing, as {@code acks=0} asks. */
  record Silence() implements Reply {}

  /** Closes the connection, which is the only way to tell {@code acks=0} of a failure. */
  record HangUp() implements Reply {}

  /** Breaks the connection, so that the client sees a failure to connect. */
  record Reset() implements Reply {}
}
