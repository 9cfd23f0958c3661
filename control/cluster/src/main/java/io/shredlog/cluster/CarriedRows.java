package io.shredlog.cluster;

import org.jspecify.annotations.Nullable;

/** What a feature keeps about a stream, as a backup carries it to a takeover. */
public interface CarriedRows {
  /** Nothing, or bytes that hold no secret. */
  byte @Nullable [] save(Rows rows, StreamInfo stream);

  /** It is done before the stream takes appends, and may be repeated. */
  void restore(Transaction tx, byte[] saved);
}
