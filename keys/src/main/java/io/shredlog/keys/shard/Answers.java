package io.shredlog.keys.shard;

import static io.shredlog.sealing.KeyBatch.KEY_SIZE;

import io.shredlog.runtime.Codec;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * What a shard says of each id in a {@link Question}: one byte, and then room for a key or a ledger
 * position.
 */
public record Answers(byte[] bytes) {
  static final Codec<Answers> CODEC = Codec.of(Answers::bytes, Answers::new);

  private static final int BYTES_EACH = 1 + KEY_SIZE;
  private static final Verdict[] VERDICTS = Verdict.values();

  /** Ordinals are sent, so new verdicts go last. */
  public enum Verdict {
    /** No key was made. */
    NO_KEY,
    /** There is a key, which follows unless the question was an inspection. */
    KEY,
    /** There is a tombstone, whose position follows. */
    ERASED,
    /** To an inspection: there was a key, and it no longer unwraps. */
    PUNCTURED
  }

  static Answers blank(int count) {
    return new Answers(new byte[count * BYTES_EACH]);
  }

  public Verdict verdict(int index) {
    return VERDICTS[bytes[index * BYTES_EACH]];
  }

  /** Where an answer's key starts in {@link #bytes}. */
  public int keyAt(int index) {
    return index * BYTES_EACH + 1;
  }

  public long erasedAt(int index) {
    return ByteBuffer.wrap(bytes).getLong(keyAt(index));
  }

  /** Takes some answers out, and zeroes them here. */
  public Answers take(int first, int count) {
    var part = Arrays.copyOfRange(bytes, first * BYTES_EACH, (first + count) * BYTES_EACH);
    Arrays.fill(bytes, first * BYTES_EACH, (first + count) * BYTES_EACH, (byte) 0);
    return new Answers(part);
  }

  /** Zeroes everything but the verdicts. */
  void wipeKeys() {
    for (int at = 0; at < bytes.length; at += BYTES_EACH) {
      Arrays.fill(bytes, at + 1, at + BYTES_EACH, (byte) 0);
    }
  }

  /** Zeroes everything. */
  public void wipe() {
    Arrays.fill(bytes, (byte) 0);
  }

  void set(int index, Verdict verdict) {
    bytes[index * BYTES_EACH] = (byte) verdict.ordinal();
  }

  void setErased(int index, long position) {
    set(index, Verdict.ERASED);
    ByteBuffer.wrap(bytes).putLong(keyAt(index), position);
  }
}
