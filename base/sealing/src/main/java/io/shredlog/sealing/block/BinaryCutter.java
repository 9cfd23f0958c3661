package io.shredlog.sealing.block;

import io.shredlog.records.Bytes;
import io.shredlog.sealing.json.JsonTape.Result;
import io.shredlog.sealing.schema.BinaryTape;
import io.shredlog.sealing.schema.Payload;
import io.shredlog.sealing.schema.VastDocuments;
import io.shredlog.sealing.schema.Wire;
import java.util.Arrays;

/**
 * Cuts a sealed Avro or Protobuf value into pieces and scalars. The pieces say how each scalar is
 * encoded, so a reader needs no schema. Tags, counts, maps' keys, placeholders and anything that is
 * not canonical stay among the fixed bytes.
 *
 * <p>It first tries the pieces that have followed each other before, and reads the value by its
 * schema only if they don't lead to its end. A wrong guess that does lead there costs only space.
 */
final class BinaryCutter {
  private static final int NONE = -1;

  private final Directory directory;
  private final ValueCutter cutter;

  // Three ints for each piece of the value: its number, and where its scalar's content lies.
  private int[] chain = new int[96];
  private int chainInts;

  /** Where the next piece starts. */
  private int at;

  /** Where the content of the scalar last measured starts. */
  private int content;

  BinaryCutter(Directory directory, ValueCutter cutter) {
    this.directory = directory;
    this.cutter = cutter;
  }

  /**
   * The span includes the value's framing, and the array has slack after it. Returns false, having
   * cut nothing, if the value does not decode.
   */
  boolean cut(Payload value, byte[] bytes, int start, int end, Section section) {
    if (!guess(bytes, start, end, section)) {
      if (!decodes(value, bytes)) {
        return false;
      }
      read(value.binaryTape(), start, end, section);
    }
    deal(bytes, section);
    return true;
  }

  /** Little of a vast value would be cut, so it is left whole. */
  private static boolean decodes(Payload value, byte[] bytes) {
    try {
      return value.scan(bytes, false) == Result.VALID;
    } catch (VastDocuments.OutOfTurn _) {
      value.release();
      return false;
    }
  }

  private void begin(int start) {
    at = start;
    chainInts = 0;
    cutter.begin();
  }

  private boolean guess(byte[] bytes, int start, int end, Section section) {
    begin(start);
    // The key's piece is no part of any value, so it can stand before the first of every one.
    Piece last = section.key;
    next:
    while (!isFull()) {
      for (Piece piece : last.followers) {
        int after = at + piece.length;
        if (after <= end && piece.isAt(bytes, at) && cutter.hasHoles(piece, at)) {
          int scalarEnd = measure(piece, bytes, after, end);
          if (scalarEnd != NONE) {
            add(piece, scalarEnd);
            if (piece.then == Piece.END) {
              return true;
            }
            last = piece;
            continue next;
          }
        }
      }
      break;
    }
    return false;
  }

  private boolean isFull() {
    return chainInts >= 3 * ValueCutter.MOST_SCALARS;
  }

  /** The end of the scalar that the piece expects here, if there is such a one. */
  private int measure(Piece piece, byte[] bytes, int start, int limit) {
    content = start;
    if (piece.then == Piece.END) {
      return start == limit && cutter.takesLastHole(piece) ? limit : NONE;
    }
    if (piece.then == Piece.FIXED) {
      return piece.lastLength <= limit - start ? start + piece.lastLength : NONE;
    }
    int end = Wire.end(bytes, start, limit);
    if (end < 0 || !Wire.isCanonical(bytes, start, end)) {
      return NONE;
    }
    if (piece.then > Piece.BYTES) {
      return (piece.then == Piece.ZIGZAG && isNegative(bytes, start)) ? NONE : end;
    }
    long raw = Wire.read(bytes, start, end);
    long length = piece.then == Piece.BYTES ? raw : Wire.unzigzag(raw);
    content = end;
    return length >= 0 && length <= limit - end ? end + (int) length : NONE;
  }

  private static boolean isNegative(byte[] bytes, int zigzag) {
    return (bytes[zigzag] & 1) != 0;
  }

  private void add(Piece piece, int scalarEnd) {
    if (chainInts == chain.length) {
      chain = Arrays.copyOf(chain, 2 * chainInts);
    }
    chain[chainInts++] = piece.number;
    chain[chainInts++] = content;
    chain[chainInts++] = scalarEnd;
    cutter.pass(piece);
    at = scalarEnd;
  }

  private void read(BinaryTape tape, int start, int end, Section section) {
    begin(start);
    int[] holes = directory.holes;
    int value = 0;
    for (int hole = 0; value < tape.count() && !isFull() && !cutter.isFull(section); value++) {
      length(tape, value, tape.outerLength(value), section);
      if (tape.isAbsent(value) || tape.isNull(value)) {
        continue;
      }
      while (holes[hole] < tape.start(value)) {
        hole += 2;
      }
      if (holes[hole] == tape.start(value) && tape.isBlank(value)) {
        value = tape.after(value) - 1;
      } else if (tape.isContainer(value)) {
        length(tape, value, tape.ownLength(value), section);
      } else {
        scalar(tape, value, section);
      }
    }
    content = value < tape.count() ? at : end;
    int then = value < tape.count() ? Piece.REST : Piece.END;
    learn(cutter.piece(tape.bytes(), at, content, then, end, 0, section), end, section);
  }

  private void length(BinaryTape tape, int value, int start, Section section) {
    byte[] bytes = tape.bytes();
    int end = start < at ? NONE : Wire.end(bytes, start, bytes.length);
    if (end >= 0 && Wire.isCanonical(bytes, start, end)) {
      content = start;
      learn(
          cutter.piece(bytes, at, start, Piece.LENGTH, end, tape.fieldId(value), section),
          end,
          section);
    }
  }

  private void scalar(BinaryTape tape, int value, Section section) {
    byte[] bytes = tape.bytes();
    content = tape.contentStart(value);
    int end = tape.end(value);
    BinaryTape.Form form = tape.form(value);
    int start = form == BinaryTape.Form.DELIMITED ? tape.ownLength(value) : content;
    if (form != BinaryTape.Form.FIXED
        && !Wire.isCanonical(bytes, start, start < content ? content : end)) {
      return;
    }
    int then =
        switch (form) {
          case DELIMITED -> tape.hasZigzagLengths() ? Piece.ZIGZAG_BYTES : Piece.BYTES;
          case ZIGZAG -> isNegative(bytes, content) ? Piece.VARINT : Piece.ZIGZAG;
          case VARINT -> Piece.VARINT;
          case FIXED -> Piece.FIXED;
        };
    Piece piece = cutter.piece(bytes, at, start, then, end, tape.fieldId(value), section);
    piece.lastLength = end - content;
    learn(piece, end, section);
  }

  private void learn(Piece piece, int scalarEnd, Section section) {
    if (piece.then != Piece.REST) {
      (chainInts == 0 ? section.key : section.piece(chain[chainInts - 3])).addFollower(piece);
    }
    add(piece, scalarEnd);
  }

  @SuppressWarnings("ReferenceEquality")
  private void deal(byte[] bytes, Section section) {
    Piece last = section.last;
    for (int link = 0; link < chainInts; link += 3) {
      Piece piece = last.next;
      if (piece != null && piece.number == chain[link]) {
        section.run++;
      } else {
        piece = section.piece(chain[link]);
        section.turn(last, piece);
      }
      deal(piece, bytes, chain[link + 1], chain[link + 2], section);
      last = piece;
    }
    if (section.last != last) {
      section.last = last;
    }
  }

  private void deal(Piece piece, byte[] bytes, int start, int end, Section section) {
    switch (piece.then) {
      case Piece.ZIGZAG, Piece.VARINT -> {
        Wire.put(piece.encode(Wire.read(bytes, start, end)), 0, section.digits);
        cutter.note(piece, start, Scalars.ofVarint(end - start, piece.then == Piece.ZIGZAG));
      }
      case Piece.LENGTH -> copy(bytes, start, end, section.sizes);
      case Piece.END -> {}
      default -> {
        section.sizes.putVarint((long) end - start);
        copy(bytes, start, end, piece.then == Piece.FIXED ? section.digits : section.text);
        if (piece.then != Piece.REST) {
          cutter.note(piece, start, end - start);
        }
      }
    }
  }

  private static void copy(byte[] bytes, int start, int end, Bytes to) {
    LongAccess.copy(
        bytes, start, to.reserve(end - start + LongAccess.SLACK), to.size(), end - start);
    to.setSize(to.size() + end - start);
  }
}
