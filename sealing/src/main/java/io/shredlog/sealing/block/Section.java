package io.shredlog.sealing.block;

import io.shredlog.records.Bytes;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** One entity type's columns and pieces in the block being written. Kept for reuse. */
final class Section {
  final Bytes order = new Bytes();
  final Bytes headers = new Bytes();
  final Bytes owners = new Bytes();
  final Bytes sizes = new Bytes();
  final Bytes digits = new Bytes();
  final Bytes keys = new Bytes();
  final Bytes text = new Bytes();
  final Bytes opaque = new Bytes();

  byte[] type = {};

  /** The piece that the last value ended with. */
  Piece last = Piece.origin();

  /** Holds the guess of whether the record key is an id. */
  Piece key = Piece.origin();

  /** How many pieces in a row were the expected one. */
  int run;

  private final Bytes definitions = new Bytes();
  private final Map<Piece, Piece> pieces = new HashMap<>();
  private final List<Bytes> columns =
      List.of(order, definitions, headers, owners, sizes, digits, keys, text, opaque);

  void reset(byte[] type) {
    this.type = type;
    columns.forEach(Bytes::clear);
    pieces.clear();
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
    return columns.stream().mapToLong(column -> column.array().length).sum();
  }

  int pieceCount() {
    return pieces.size();
  }

  /** The block's piece that equals this one, which is added if there is none. */
  Piece intern(Piece piece) {
    Piece known = pieces.putIfAbsent(piece, piece);
    if (known != null) {
      return known;
    }
    piece.number = pieces.size() - 1;
    piece.write(definitions);
    return piece;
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
