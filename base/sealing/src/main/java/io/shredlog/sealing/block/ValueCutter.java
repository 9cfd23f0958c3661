package io.shredlog.sealing.block;

import io.shredlog.records.Bytes;
import java.util.Arrays;

/**
 * Cuts a sealed value into pieces and scalars, and deals them to its type's columns. It only
 * guesses at JSON: any bytes come back exactly, and a wrong guess costs only space.
 */
final class ValueCutter {
  // Past either limit the rest of a value is kept whole, which bounds time and memory.
  private static final int MOST_PIECES = 4096;
  static final int MOST_SCALARS = 64 << 10;

  /** After that many pieces of one hash, it is quicker to define another. */
  private static final int MOST_TRIES = 16;

  private static final int NONE = -1;
  private static final long ONES = 0x0101010101010101L;
  private static final long HIGH_BITS = 0x8080808080808080L;
  private static final long TRUE = 0x65757274L;
  private static final long FALSE = 0x65736c6166L;

  /** The last value's scalars, after its key. */
  final Scalars scalars = new Scalars();

  // The number of the piece before each.
  private int[] before = new int[64];

  private final Directory directory;
  private int hole;
  private int jsonStart;

  /** The end of the scalar after the piece last fitted or found. */
  private int scalarEnd;

  ValueCutter(Directory directory) {
    this.directory = directory;
  }

  /** The piece before one of the scalars. */
  Piece before(int scalar, Section section) {
    return scalar == Scalars.KEY ? section.key : section.piece(before[scalar]);
  }

  /**
   * A length of -1 is a null. Any JSON starts after the framing. The array has slack at its end.
   */
  @SuppressWarnings("ReferenceEquality")
  void cut(byte[] bytes, int start, int length, int jsonStart, Section section) {
    this.jsonStart = jsonStart;
    int end = start + length;
    int at = start;
    begin();
    section.text.reserve(length + LongAccess.SLACK);
    Piece last = section.last;
    do {
      Piece piece = pieceAfter(last, bytes, at, end, at == start, section);
      if (piece == last.next) {
        section.run++;
      } else {
        section.turn(last, piece);
      }
      pass(piece);
      deal(piece, bytes, at + piece.length, section);
      at = scalarEnd;
      last = piece;
    } while (!last.endsValue());
    // Storing a reference costs a memory fence under some collectors.
    if (section.last != last) {
      section.last = last;
    }
  }

  /** Starts a value. */
  void begin() {
    hole = 0;
  }

  /** Whether the rest of the value must be kept whole. */
  boolean isFull(Section section) {
    return scalars.count() == MOST_SCALARS || section.pieceCount() >= MOST_PIECES;
  }

  /** Moves past a piece's holes. */
  void pass(Piece piece) {
    hole += piece.holes.length;
  }

  private Piece pieceAfter(
      Piece last, byte[] bytes, int at, int end, boolean first, Section section) {
    if (scalars.count() < MOST_SCALARS) {
      if (last.next != null && fits(last.next, bytes, at, end, section.text)) {
        return last.next;
      }
      if (last.earlierNext != null && fits(last.earlierNext, bytes, at, end, section.text)) {
        return last.earlierNext;
      }
    }
    return find(bytes, at, end, first, section);
  }

  private boolean fits(Piece piece, byte[] bytes, int at, int end, Bytes text) {
    int after = at + piece.length;
    if (piece.then == Piece.NO_VALUE) {
      return end < at;
    }
    if (after > end || !piece.isAt(bytes, at) || !hasHoles(piece, at)) {
      return false;
    }
    scalarEnd =
        switch (piece.then) {
          case Piece.STRING -> bytes[after] == '"' ? afterString(bytes, after, end, text) : NONE;
          case Piece.NUMBER -> afterNumber(bytes, after, end);
          case Piece.BOOLEAN -> afterBoolean(bytes, after, end);
          case Piece.END -> after == end && takesLastHole(piece) ? end : NONE;
          case Piece.REST -> takesLastHole(piece) && !startsAsJson(bytes, at, end) ? end : NONE;
          default -> NONE;
        };
    return scalarEnd != NONE;
  }

  boolean takesLastHole(Piece piece) {
    return hole + piece.holes.length == directory.holeInts;
  }

  boolean hasHoles(Piece piece, int at) {
    int[] expected = piece.holes;
    int[] holes = directory.holes;
    int next = hole;
    for (int n = 0; n < expected.length; n += 2, next += 2) {
      if (holes[next] != at + expected[n] || holes[next + 1] != expected[n + 1]) {
        return false;
      }
    }
    return holes[next] >= at + piece.length;
  }

  /** Reads the piece that starts here, with no guess to go by. */
  private Piece find(byte[] bytes, int start, int end, boolean first, Section section) {
    if (end < start) {
      return piece(bytes, start, start, Piece.NO_VALUE, start, section);
    }
    if (isFull(section) || (first && directory.holeInts == 0 && !startsAsJson(bytes, start, end))) {
      return piece(bytes, start, start, Piece.REST, end, section);
    }
    for (int at = Math.max(start, jsonStart); at < end; ) {
      byte next = bytes[at];
      if (next == '"') {
        int after = afterString(bytes, at, end, section.text);
        if (after == NONE) {
          return piece(bytes, start, at, Piece.REST, end, section);
        }
        int colon = afterSpace(bytes, after, end);
        if (colon == end || bytes[colon] != ':') {
          return piece(bytes, start, at, Piece.STRING, after, section);
        }
        at = colon;
      } else if (next >= '-' && next <= '9') {
        return piece(bytes, start, at, Piece.NUMBER, afterNumber(bytes, at, end), section);
      } else if ((next == 't' || next == 'f') && afterBoolean(bytes, at, end) != NONE) {
        return piece(bytes, start, at, Piece.BOOLEAN, afterBoolean(bytes, at, end), section);
      }
      at++;
    }
    return piece(bytes, start, end, Piece.END, end, section);
  }

  private Piece piece(byte[] bytes, int start, int end, int then, int scalarEnd, Section section) {
    this.scalarEnd = scalarEnd;
    return piece(bytes, start, end, then, scalarEnd, 0, section);
  }

  /** The section's piece for these bytes, holes and field, which is defined if it is new. */
  Piece piece(
      byte[] bytes, int start, int end, int then, int scalarEnd, int field, Section section) {
    long hash = hash(bytes, start, end) + then + ((long) field << Byte.SIZE);
    int last = hole;
    int[] holes = directory.holes;
    for (;
        last < directory.holeInts && (Piece.endsValue(then) || holes[last] < scalarEnd);
        last += 2) {
      hash = mix(hash, (long) (holes[last] - start) << Integer.SIZE ^ holes[last + 1]);
    }
    hash = mix(hash, 0);
    Piece known = section.withHash(hash);
    for (int tries = 0; known != null && tries < MOST_TRIES; known = known.sameHash, tries++) {
      if (known.then == then
          && known.field == field
          && known.length == end - start
          && known.holes.length == last - hole
          && known.isAt(bytes, start)
          && hasHoles(known, start)) {
        return known;
      }
    }
    int[] own = last == hole ? Piece.NO_HOLES : Arrays.copyOfRange(holes, hole, last);
    for (int n = 0; n < own.length; n += 2) {
      own[n] -= start;
    }
    var piece = new Piece(bytes, start, end - start, then, own);
    piece.field = field;
    return section.define(piece, hash);
  }

  private static long hash(byte[] bytes, int start, int end) {
    long hash = 0;
    int at = start;
    for (; at + Long.BYTES <= end; at += Long.BYTES) {
      hash = mix(hash, LongAccess.get(bytes, at));
    }
    return mix(hash, LongAccess.getFirst(bytes, at, end - at));
  }

  private static long mix(long hash, long word) {
    return (Long.rotateLeft(hash, 29) ^ word) * 0x9e3779b97f4a7c15L;
  }

  private void deal(Piece piece, byte[] bytes, int start, Section section) {
    int length = scalarEnd - start;
    switch (piece.then) {
      case Piece.STRING -> {
        section.sizes.putVarint(length - 2L);
        section.text.setSize(section.text.size() + length - 2);
        note(piece, start + 1, length - 2);
      }
      case Piece.NUMBER -> {
        dealNumber(piece, bytes, start, length, section);
        note(piece, start, length);
      }
      case Piece.BOOLEAN -> section.sizes.put(bytes[start] == 't' ? 1 : 0);
      case Piece.REST -> {
        section.sizes.putVarint(length);
        section.text.put(bytes, start, length);
      }
      default -> {}
    }
  }

  /** Times and counters start as the last one did, so only the rest is stored. */
  private static void dealNumber(
      Piece piece, byte[] bytes, int start, int length, Section section) {
    int shared = piece.share(bytes, start, length);
    int rest = length - shared;
    Bytes sizes = section.sizes;
    sizes.setSize(Piece.writeSize(shared, rest, sizes.reserve(LongAccess.SLACK), sizes.size()));
    Bytes digits = section.digits;
    LongAccess.copy(
        bytes, start + shared, digits.reserve(rest + LongAccess.SLACK), digits.size(), rest);
    digits.setSize(digits.size() + rest);
  }

  void note(Piece piece, int start, int length) {
    int scalar = scalars.count();
    if (scalar == before.length) {
      before = Arrays.copyOf(before, 2 * scalar);
    }
    before[scalar] = piece.number;
    scalars.add(start, length);
  }

  private boolean startsAsJson(byte[] bytes, int start, int end) {
    int at = afterSpace(bytes, Math.max(start, jsonStart), end);
    return at < end && (bytes[at] == '{' || bytes[at] == '[');
  }

  private static int afterSpace(byte[] bytes, int start, int end) {
    int at = start;
    while (at < end && bytes[at] >= 0 && bytes[at] <= ' ') {
      at++;
    }
    return at;
  }

  /** Also copies the string's content to the room after the text, in case it is a scalar. */
  private static int afterString(byte[] bytes, int start, int end, Bytes text) {
    byte[] copy = text.array();
    int shift = text.size() - (start + 1);
    for (int at = start + 1; at < end; ) {
      long word = LongAccess.get(bytes, at);
      LongAccess.set(copy, at + shift, word);
      word ^= ONES * '"';
      long quotes = (word - ONES) & ~word & HIGH_BITS;
      if (quotes == 0) {
        at += Long.BYTES;
        continue;
      }
      at += Long.numberOfTrailingZeros(quotes) >>> 3;
      int slashes = at;
      while (bytes[slashes - 1] == '\\') {
        slashes--;
      }
      if (at < end && (at - slashes) % 2 == 0) {
        return at + 1;
      }
      at++;
    }
    return NONE;
  }

  /** Takes digits, minus signs and points. */
  private static int afterNumber(byte[] bytes, int start, int end) {
    int at = start;
    for (int run = Long.BYTES; run == Long.BYTES && at < end; at += run) {
      long word = LongAccess.get(bytes, at);
      long others = ((word + ONES * (0x7f - '9')) | (word - ONES * '-') | word) & HIGH_BITS;
      run = Long.numberOfTrailingZeros(others) >>> 3;
    }
    at = Math.min(at, end);
    return at == start ? NONE : at;
  }

  private static int afterBoolean(byte[] bytes, int start, int end) {
    long word = LongAccess.get(bytes, start);
    int length = (word & 0xffffffffL) == TRUE ? 4 : (word & 0xffffffffffL) == FALSE ? 5 : 0;
    return length > 0 && start + length <= end ? start + length : NONE;
  }
}
