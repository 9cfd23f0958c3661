package io.shredlog.sealing.block;

import io.shredlog.records.Bytes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One entity type's columns and pieces in the block being written. Kept for reuse. */
final class Section {
  private static final int HASH_BITS = 10;

  final Bytes order = new Bytes();
  final Bytes headers = new Bytes();
  final Bytes owners = new Bytes();
  final Bytes sizes = new Bytes();
  final Bytes digits = new Bytes();
  final Bytes keys = new Bytes();
  final Bytes text = new Bytes();
  final Bytes opaque = new Bytes();

  final NoteTable notes = new NoteTable();

  byte[] type = {};

  /** The piece that the last value ended with. */
  Piece last = Piece.origin();

  /** Holds the guess of whether the record key is an id. */
  Piece key = Piece.origin();

  /** How many pieces in a row were the expected one. */
  int run;

  private final Bytes definitions = new Bytes();
  private final @Nullable Piece[] byHash = new Piece[1 << HASH_BITS];
  private final List<Piece> numbered = new ArrayList<>();
  private final List<Bytes> columns =
      List.of(order, definitions, headers, owners, sizes, digits, keys, text, opaque);

  void reset(byte[] type) {
    this.type = type;
    columns.forEach(Bytes::clear);
    for (Piece piece : numbered) {
      byHash[piece.slot] = null;
    }
    numbered.clear();
    notes.clear();
    last = Piece.origin();
    key = Piece.origin();
    run = 0;
  }

  boolean isFor(byte[] bytes, int start, int length) {
    return length == type.length && Arrays.equals(type, 0, length, bytes, start, start + length);
  }

  Bytes column(Column column) {
    return columns.get(column.ordinal());
  }

  long capacityBytes() {
    long bytes = 0;
    for (Bytes column : columns) {
      bytes += column.array().length;
    }
    return bytes;
  }

  Piece piece(int number) {
    return numbered.get(number);
  }

  int pieceCount() {
    return numbered.size();
  }

  /** The first of the pieces that may have this hash. */
  @Nullable Piece withHash(long hash) {
    return byHash[(int) (hash >>> -HASH_BITS)];
  }

  Piece define(Piece piece, long hash) {
    piece.slot = (int) (hash >>> -HASH_BITS);
    piece.sameHash = byHash[piece.slot];
    byHash[piece.slot] = piece;
    piece.number = numbered.size();
    numbered.add(piece);
    piece.write(definitions);
    return piece;
  }

  /** Makes room for the scalars of a JSON value of that size, and slack. */
  void reserve(int bytes) {
    sizes.reserve(bytes + LongAccess.SLACK);
    text.reserve(bytes + LongAccess.SLACK);
    digits.reserve(bytes + LongAccess.SLACK);
  }

  /** Notes which piece comes after another. */
  @SuppressWarnings("ReferenceEquality")
  void follow(Piece before, Piece piece) {
    if (piece == before.next) {
      run++;
    } else {
      turn(before, piece);
    }
  }

  /** Ends a run, with a piece that was not the one expected after another. */
  void turn(Piece before, Piece piece) {
    order.putVarint(run);
    order.putVarint(piece.number);
    run = 0;
    before.earlierNext = before.next;
    before.next = piece;
  }
}
