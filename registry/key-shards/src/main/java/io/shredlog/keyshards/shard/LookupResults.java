package io.shredlog.keyshards.shard;

import static io.shredlog.sealing.KeyBatch.KEY_SIZE;

import io.shredlog.env.Codec;
import io.shredlog.keyshards.TableMark;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * What a shard says of each id in a {@link LookupRequest}: one byte and then, unless it was an
 * inspection, room for a key or a ledger position. The first byte of all is the size of each
 * answer. Answers that may have keys end with the mark of their table, except from release 0.1.0.
 */
public record LookupResults(byte[] bytes) {
  static final Codec<LookupResults> CODEC = Codec.of(LookupResults::bytes, LookupResults::new);

  private static final int MARK_BYTES = 2 * Integer.BYTES + 2 * Long.BYTES;
  private static final Verdict[] VERDICTS = Verdict.values();

  /** Ordinals are sent, so new verdicts go last. */
  public enum Verdict {
    /** No key was made. */
    NO_KEY,
    /** There is a key, which follows unless the question was an inspection. */
    KEY,
    /** There is an erasure entry, whose position follows. */
    ERASED,
    /** To an inspection: there was a key, and it no longer unwraps. */
    PUNCTURED
  }

  static LookupResults blank(LookupRequest question) {
    return question.kind() == LookupRequest.Kind.INSPECT
        ? blank(question.size(), 1, 0)
        : blank(question.size(), 1 + KEY_SIZE, MARK_BYTES);
  }

  private static LookupResults blank(int count, int bytesEach, int markBytes) {
    byte[] bytes = new byte[1 + count * bytesEach + markBytes];
    bytes[0] = (byte) bytesEach;
    return new LookupResults(bytes);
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

  /** Stands for the rows that the keys came from. */
  public @Nullable TableMark mark() {
    var in = ByteBuffer.wrap(bytes).position(bytes.length - markBytes());
    return in.hasRemaining()
        ? new TableMark(in.getInt(), in.getLong(), in.getInt(), in.getLong())
        : null;
  }

  /** Takes some answers out, and zeroes them here. */
  public LookupResults take(int first, int count) {
    int markBytes = markBytes();
    LookupResults part = blank(count, bytes[0], markBytes);
    System.arraycopy(bytes, bytes.length - markBytes, part.bytes, startOf(count), markBytes);
    System.arraycopy(bytes, startOf(first), part.bytes, startOf(0), count * bytes[0]);
    Arrays.fill(bytes, startOf(first), startOf(first + count), (byte) 0);
    return part;
  }

  /** Zeroes every answer. */
  public void wipe() {
    Arrays.fill(bytes, startOf(0), bytes.length, (byte) 0);
  }

  /** Where all the answers' keys go. */
  OpenKeys.Target keys() {
    return new OpenKeys.Target(bytes, keyAt(0), bytes[0]);
  }

  void set(int index, Verdict verdict) {
    bytes[startOf(index)] = (byte) verdict.ordinal();
  }

  void setErased(int index, long position) {
    set(index, Verdict.ERASED);
    ByteBuffer.wrap(bytes).putLong(keyAt(index), position);
  }

  void setMark(TableMark mark) {
    var out = ByteBuffer.wrap(bytes).position(bytes.length - markBytes());
    if (out.hasRemaining()) {
      out.putInt(mark.shard()).putLong(mark.copy()).putInt(mark.rows()).putLong(mark.chain());
    }
  }

  // A mark is shorter than an answer with a key.
  private int markBytes() {
    return (bytes.length - 1) % bytes[0];
  }

  private int startOf(int index) {
    return 1 + index * bytes[0];
  }
}
