package io.shredlog.envos;

import io.shredlog.env.Codec;
import io.shredlog.env.FoundingId;
import io.shredlog.env.Frame;
import org.jspecify.annotations.Nullable;

/** Names the founding of all that follows it on a connection. Release 0.6.0 drops it. */
final class FoundingFrame {
  private static final String NAME = "founding";
  private static final Codec<FoundingId> CODEC = Codec.cbor(FoundingId.class);

  private FoundingFrame() {}

  static Frame naming(FoundingId founding) {
    return new Frame(Frame.Type.ONE_WAY, 0, NAME, CODEC.encode(founding));
  }

  /** The founding that a frame names, if that is its purpose. */
  static @Nullable FoundingId namedBy(Frame frame) {
    return frame.method().equals(NAME) ? CODEC.decode(frame.body()) : null;
  }
}
