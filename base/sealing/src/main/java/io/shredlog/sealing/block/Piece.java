package io.shredlog.sealing.block;

import io.shredlog.records.Bytes;
import io.shredlog.records.Cursor;
import io.shredlog.sealing.schema.Wire;
import java.util.Arrays;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/**
 * A piece of a template: fixed bytes of a sealed value, the holes among them, and the kind of
 * scalar that follows. A value is a chain of pieces, so a list of any length, an optional member or
 * another order of members needs only a few more of them.
 */
final class Piece {
  // What follows the fixed bytes.
  static final int STRING = 0;
  static final int NUMBER = 1;
  static final int BOOLEAN = 2;
  static final int END = 3;

  /** The rest of the value as it is, whatever its encoding. */
  static final int REST = 4;

  /** The value is Kafka's null. */
  static final int NO_VALUE = 5;

  // Avro's and Protobuf's: bytes after their length, numbers, other bytes, and a container's
  // length.
  static final int ZIGZAG_BYTES = 6;
  static final int BYTES = 7;
  static final int ZIGZAG = 8;
  static final int VARINT = 9;
  static final int FIXED = 10;
  static final int LENGTH = 11;

  /** After a varint this large, such as a time or a counter, the next is likely to be near it. */
  private static final long LARGE = 1L << 28;

  /** Numbers share fewer leading bytes by chance, and saying so costs more than it saves. */
  private static final int LEAST_SHARED = 3;

  private static final int MOST_FOLLOWERS = 16;
  private static final Piece[] NO_PIECES = {};

  static final int[] NO_HOLES = {};

  /** The most leading bytes that a number shares with the last, and that a size byte counts. */
  static final int NIBBLE = 15;

  final int length;
  final int then;

  /** The fixed bytes, and slack. */
  final byte[] bytes;

  /** Two ints a hole: its place from the piece's start, and its tag less that of the one before. */
  final int[] holes;

  /** Its place among its type's pieces in the block. */
  int number;

  // Where the writer finds it by its hash, and the next piece there.
  int slot;
  @Nullable Piece sameHash;

  /** The piece that followed it last time, and is expected to again. */
  @Nullable Piece next;

  // The first sixteen bytes of the number that last followed it, or the varint.
  long lastLow;
  long lastHigh;

  int lastLength;

  // The writer's guesses: the piece that followed before that, and a bit for each prefix with which
  // the scalar has been someone's id.
  @Nullable Piece earlierNext;
  int idPrefixes;
  int idTrials;

  /** Which field of a schema its scalar is. Avro's have no fixed bytes to tell them apart by. */
  int field;

  /**
   * The binary pieces that have followed it. The longest, which are least likely to fit by chance,
   * come first.
   */
  Piece[] followers = NO_PIECES;

  Piece(byte[] from, int start, int length, int then, int[] holes) {
    this.length = length;
    this.then = then;
    this.holes = holes;
    this.bytes = new byte[length + 2 * Long.BYTES];
    System.arraycopy(from, start, bytes, 0, length);
  }

  /** Stands before a type's first piece. */
  static Piece origin() {
    return new Piece(new byte[0], 0, 0, END, NO_HOLES);
  }

  static Piece read(byte[] bytes, Cursor from) {
    int then = from.varint(0, LENGTH);
    int length = from.varint(0, from.remaining());
    int start = from.skip(length);
    int[] holes = new int[2 * from.varint(0, from.remaining())];
    for (int at = 0; at < holes.length; at++) {
      holes[at] = from.varint(Integer.MIN_VALUE, Integer.MAX_VALUE) + placeBefore(holes, at);
    }
    return new Piece(bytes, start, length, then, holes);
  }

  void write(Bytes to) {
    to.putVarint(then);
    to.putField(bytes, 0, length);
    to.putVarint(holes.length / 2);
    for (int at = 0; at < holes.length; at++) {
      to.putVarint(holes[at] - placeBefore(holes, at));
    }
  }

  private static int placeBefore(int[] holes, int at) {
    return at > 0 && at % 2 == 0 ? holes[at - 2] : 0;
  }

  /** Whether the fixed bytes are there, in an array with slack. */
  boolean isAt(byte[] value, int at) {
    int n = 0;
    for (; n + Long.BYTES <= length; n += Long.BYTES) {
      if (LongAccess.get(value, at + n) != LongAccess.get(bytes, n)) {
        return false;
      }
    }
    return LongAccess.getFirst(value, at + n, length - n) == LongAccess.get(bytes, n);
  }

  void copyTo(byte[] out, int at) {
    LongAccess.copy(bytes, 0, out, at, length);
  }

  /** Takes the number that follows it, and returns how many digits the last one is to supply. */
  int share(byte[] value, int start, int digits) {
    long low = LongAccess.get(value, start);
    long high = LongAccess.get(value, start + Long.BYTES);
    int shared = Math.min(bytesLikeLast(low, high), Math.min(digits, lastLength));
    lastLow = low;
    lastHigh = high;
    lastLength = Math.min(digits, NIBBLE);
    return shared < LEAST_SHARED ? 0 : shared;
  }

  private int bytesLikeLast(long low, long high) {
    return low != lastLow
        ? Long.numberOfTrailingZeros(low ^ lastLow) >>> 3
        : Long.BYTES + (Long.numberOfTrailingZeros(high ^ lastHigh) >>> 3);
  }

  /** Writes how many of a number's digits are shared and how many not, and returns the end. */
  static int writeSize(int shared, int rest, byte[] sizes, int at) {
    sizes[at] = (byte) (shared << 4 | Math.min(rest, NIBBLE));
    return rest < NIBBLE ? at + 1 : Bytes.writeVarint(sizes, at + 1, rest - (long) NIBBLE);
  }

  void addFollower(Piece piece) {
    for (Piece follower : followers) {
      if (follower.number == piece.number) {
        return;
      }
    }
    if (followers.length < MOST_FOLLOWERS) {
      followers = Arrays.copyOf(followers, followers.length + 1);
      followers[followers.length - 1] = piece;
      Arrays.sort(
          followers, Comparator.comparingInt(follower -> -follower.length - follower.holes.length));
    }
  }

  /** What is stored for the varint that follows it. */
  long encode(long raw) {
    long value = then == ZIGZAG ? raw >>> 1 : raw;
    long stored = lastLow < LARGE ? value : Wire.zigzag(value - lastLow);
    lastLow = value;
    return stored;
  }

  long decode(long stored) {
    lastLow = lastLow < LARGE ? stored : lastLow + Wire.unzigzag(stored);
    return then == ZIGZAG ? lastLow << 1 : lastLow;
  }

  boolean endsValue() {
    return endsValue(then);
  }

  static boolean endsValue(int then) {
    return then >= END && then <= NO_VALUE;
  }
}
