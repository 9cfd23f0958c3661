package io.shredlog.sealing.block;

import io.shredlog.records.Bytes;
import io.shredlog.records.Cursor;
import io.shredlog.sealing.cipher.Gcm;
import io.shredlog.sealing.ids.KeyId;
import io.shredlog.sealing.ids.PersonHasher;
import io.shredlog.sealing.schema.Wire;
import java.util.Arrays;

/** Puts one block's sealed events together again from their columns, each type's in order. */
final class EventAssembler {
  private static final long TRUE = 0x65757274L;
  private static final long FALSE = 0x65736c6166L;

  private final Scalars scalars = new Scalars();
  private final int prefixes;
  private final byte[] columns;
  private final byte[] block;

  /** Write them before the events are read. */
  final DueKeyIds keyIds;

  /** The tag and then the distance of each of the value's holes. */
  private int[] holes = new int[64];

  private int holeInts;

  /** How far the value moved once its length was known. */
  private int shift;

  /** The decompressed columns have slack after them. The opaque ones lie in the block. */
  EventAssembler(PersonHasher hasher, byte[][] prefixes, byte[] columns, byte[] block) {
    this.keyIds = new DueKeyIds(hasher, prefixes);
    this.prefixes = prefixes.length;
    this.columns = columns;
    this.block = block;
  }

  /**
   * Appends the section's next body, for which there is room, with slack. Returns the size of the
   * ciphertexts and tags that it ends with.
   */
  int assemble(SectionReader from, int envelopes, Nonce nonce, Bytes body) {
    byte[] out = body.array();
    int keyLength = from.sizes.varint(-1, Integer.MAX_VALUE);
    int at = Bytes.writeVarint(out, body.size(), keyLength);
    scalars.clear();
    scalars.add(at, keyLength);
    at = copy(from.keys, Math.max(0, keyLength), out, at);
    at = value(from, out, at);
    at = copy(from.headers, from.headers.varint(1, Integer.MAX_VALUE), out, at);
    at = Bytes.writeVarint(out, at, Directory.NAME_LENGTH);
    LongAccess.copy(Directory.NAME, 0, out, at, Directory.NAME_LENGTH);
    int lengthAt = at + Directory.NAME_LENGTH;

    at = lengthAt + from.headerLengthBytes;
    int firstKeyId = keyIds.mark();
    int trailerAndVersion = from.headers.varint(0, Integer.MAX_VALUE);
    out[at++] = (byte) trailerAndVersion;
    at = Bytes.writeVarint(out, at, from.typeLength);
    LongAccess.copy(from.type, 0, out, at, from.typeLength);
    at = Bytes.writeVarint(out, at + from.typeLength, envelopes);
    int ciphertext = trailerAndVersion >> Byte.SIZE;
    int scalar = 0;
    for (int envelope = 0; envelope < envelopes; envelope++) {
      int length = from.sizes.varint(1, Integer.MAX_VALUE);
      int keys = from.owners.varint(1, Integer.MAX_VALUE);
      ciphertext += length + Gcm.TAG_SIZE;
      at = Bytes.writeVarint(out, Bytes.writeVarint(out, at, length), keys);
      for (; keys > 0; keys--, at += KeyId.SIZE) {
        scalar = keyId(from, scalar, out, at);
      }
    }
    int looseHoles = from.headers.varint(0, Integer.MAX_VALUE);
    if (envelopes > 0) {
      nonce.write(out, at);
      at = holes(from.headers, looseHoles, out, at + Gcm.NONCE_SIZE);
      at =
          (byte) trailerAndVersion == Directory.BINARY_VERSION
              ? from.copyNotes(columns, out, at)
              : at;
    }
    int moved = close(out, lengthAt, from.headerLengthBytes, at, ciphertext);
    if (moved != 0) {
      keyIds.move(firstKeyId, moved);
      from.headerLengthBytes += moved;
      at += moved;
    }
    System.arraycopy(block, from.opaque.skip(ciphertext), out, at, ciphertext);
    body.setSize(at + ciphertext);
    return ciphertext;
  }

  @SuppressWarnings("ReferenceEquality")
  private int value(SectionReader from, byte[] out, int lengthAt) {
    int at = lengthAt + from.valueLengthBytes;
    int place = at;
    int tag = 0;
    int ints = 0;
    Piece piece = from.last;
    do {
      piece = from.after(piece, columns);
      int[] inPiece = piece.holes;
      for (int hole = 0; hole < inPiece.length; hole += 2) {
        if (ints == holes.length) {
          holes = Arrays.copyOf(holes, 2 * ints);
        }
        tag += inPiece[hole + 1];
        holes[ints++] = tag;
        holes[ints++] = at + inPiece[hole] - place;
        place = at + inPiece[hole];
      }
      piece.copyTo(out, at);
      at = scalar(piece, from, out, at + piece.length);
    } while (!piece.endsValue());
    if (from.last != piece) {
      from.last = piece;
    }
    holeInts = ints;
    if (piece.then == Piece.NO_VALUE) {
      return Bytes.writeVarint(out, lengthAt, -1);
    }
    shift = close(out, lengthAt, from.valueLengthBytes, at, 0);
    from.valueLengthBytes += shift;
    return at + shift;
  }

  private int scalar(Piece piece, SectionReader from, byte[] out, int at) {
    return switch (piece.then) {
      case Piece.STRING -> string(from, out, at);
      case Piece.NUMBER -> number(piece, from, out, at);
      case Piece.BOOLEAN -> {
        boolean yes = columns[from.sizes.skip(1)] != 0;
        LongAccess.set(out, at, yes ? TRUE : FALSE);
        yield at + (yes ? 4 : 5);
      }
      case Piece.REST -> copy(from.text, from.sizes.varint(0, Integer.MAX_VALUE), out, at);
      case Piece.END, Piece.NO_VALUE -> at;
      default -> binaryScalar(piece, from, out, at);
    };
  }

  private int binaryScalar(Piece piece, SectionReader from, byte[] out, int at) {
    // The cursor reads every varint as a zigzag one.
    if (piece.then == Piece.LENGTH) {
      return Bytes.writeVarint(out, at, from.sizes.varlong());
    }
    if (piece.then == Piece.ZIGZAG || piece.then == Piece.VARINT) {
      int end = Wire.write(piece.decode(Wire.zigzag(from.digits.varlong())), 0, out, at);
      scalars.add(at, Scalars.ofVarint(end - at, piece.then == Piece.ZIGZAG));
      return end;
    }
    int length = from.sizes.varint(0, Integer.MAX_VALUE);
    int start =
        piece.then == Piece.FIXED
            ? at
            : Wire.write(piece.then == Piece.BYTES ? length : Wire.zigzag(length), 0, out, at);
    scalars.add(start, length);
    return copy(piece.then == Piece.FIXED ? from.digits : from.text, length, out, start);
  }

  private int string(SectionReader from, byte[] out, int at) {
    int length = from.sizes.varint(0, Integer.MAX_VALUE);
    out[at] = '"';
    scalars.add(at + 1, length);
    int end = copy(from.text, length, out, at + 1);
    out[end] = '"';
    return end + 1;
  }

  private int number(Piece piece, SectionReader from, byte[] out, int at) {
    int size = columns[from.sizes.skip(1)];
    int shared = size >> 4 & Piece.NIBBLE;
    int rest = size & Piece.NIBBLE;
    if (shared < Long.BYTES && shared + rest <= 2 * Long.BYTES && rest < Piece.NIBBLE) {
      // In registers, since reading back what was just written in parts stalls the processor.
      int digits = from.digits.skip(rest);
      int bits = Byte.SIZE * shared;
      long first = LongAccess.get(columns, digits);
      piece.lastLow = (piece.lastLow & ~(-1L << bits)) | (first << bits);
      piece.lastHigh = LongAccess.get(columns, digits + Long.BYTES - shared);
      LongAccess.set(out, at, piece.lastLow);
      LongAccess.set(out, at + Long.BYTES, piece.lastHigh);
      scalars.add(at, shared + rest);
      return at + shared + rest;
    }
    if (rest == Piece.NIBBLE) {
      rest += from.sizes.varint(0, from.digits.remaining());
    }
    LongAccess.set(out, at, piece.lastLow);
    LongAccess.set(out, at + Long.BYTES, piece.lastHigh);
    int end = copy(from.digits, rest, out, at + shared);
    piece.lastLow = LongAccess.get(out, at);
    piece.lastHigh = LongAccess.get(out, at + Long.BYTES);
    scalars.add(at, end - at);
    return end;
  }

  /** Returns the last scalar that was an id. */
  private int keyId(SectionReader from, int lastScalar, byte[] out, int at) {
    int code = from.owners.varint(0, 2 * prefixes) - 1;
    if (code < 0) {
      System.arraycopy(block, from.opaque.skip(KeyId.SIZE), out, at, KeyId.SIZE);
      return lastScalar;
    }
    int scalar = lastScalar + from.owners.varint(-lastScalar, scalars.count() - 1 - lastScalar);
    int start = scalars.start(scalar) + (scalar == Scalars.KEY ? 0 : shift);
    keyIds.add(start, scalars.marks(scalar), code, at);
    return scalar;
  }

  private int holes(Cursor headers, int loose, byte[] out, int start) {
    int at = Bytes.writeVarint(out, start, (long) holeInts / 2 + loose);
    if (loose > 0) {
      at = copy(headers, headers.varint(0, Integer.MAX_VALUE), out, at);
    }
    for (int n = 0; n < holeInts; n++) {
      at = Bytes.writeVarint(out, at, holes[n]);
    }
    return loose > 0 ? copy(headers, headers.varint(0, Integer.MAX_VALUE), out, at) : at;
  }

  private int copy(Cursor column, int length, byte[] out, int at) {
    LongAccess.copy(columns, column.skip(length), out, at, length);
    return at + length;
  }

  /**
   * Writes a field's length into the room left for it, given the end of what is written and how
   * much is to come. Returns how far the field moved, if the length takes other room.
   */
  private static int close(byte[] out, int lengthAt, int room, int end, int more) {
    int start = lengthAt + room;
    int length = end - start + more;
    int moved = Bytes.varintSize(length) - room;
    if (moved != 0) {
      System.arraycopy(out, start, out, start + moved, end - start);
    }
    Bytes.writeVarint(out, lengthAt, length);
    return moved;
  }
}
