package io.shredlog.keys.shard;

import static io.shredlog.sealing.KeyBatch.KEY_SIZE;

import io.shredlog.runtime.Codec;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * What a shard says of each id in a {@link Question}: one byte and then, unless it was an
 * inspection, room for a key or a ledger position. The first byte of all is the size of each
 * answer.
 */
public record Answers(byte[] bytes) {
  static final Codec<Answers> CODEC = Codec.of(Answers::bytes, Answers::new);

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

  static Answers blank(Question question) {
    return blank(question.size(), question.kind() == Question.Kind.INSPECT ? 1 : 1 + KEY_SIZE);
  }

  private static Answers blank(int count, int bytesEach) {
    byte[] bytes = new byte[1 + count * bytesEach];
    bytes[0] = (byte) bytesEach;
    return new Answers(bytes);
  }

  public Verdict verdict(int index) {
    return VERDICTS[bytes[startOf(index)]];
  }

  /** Where an answer's key starts in {@link #bytes}. */
  public int keyAt(int index) {
    return startOf(index) + 1;
  }

  public long erasedAt(int index) {
    return ByteBuffer.wrap(bytes).getLong(keyAt(index));
  }

  /** Takes some answers out, and zeroes them here. */
  public Answers take(int first, int count) {
    Answers part = blank(count, bytes[0]);
    System.arraycopy(bytes, startOf(first), part.bytes, startOf(0), count * bytes[0]);
    Arrays.fill(bytes, startOf(first), startOf(first + count), (byte) 0);
    return part;
  }

  /** Zeroes every answer. */
  public void wipe() {
    Arrays.fill(bytes, startOf(0), bytes.length, (byte) 0);
  }

  void set(int index, Verdict verdict) {
    bytes[startOf(index)] = (byte) verdict.ordinal();
  }

  void setErased(int index, long position) {
    set(index, Verdict.ERASED);
    ByteBuffer.wrap(bytes).putLong(keyAt(index), position);
  }

  private int startOf(int index) {
    return 1 + index * bytes[0];
  }
}
