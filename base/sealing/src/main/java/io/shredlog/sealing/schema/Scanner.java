package io.shredlog.sealing.schema;

import io.shredlog.sealing.json.JsonTape.Result;
import java.io.Serial;

/** Validates one binary document, and puts its values on a tape. */
abstract sealed class Scanner permits AvroScanner, ProtobufScanner {
  /** A length that is rewritten keeps its padding, and must still fit in a varint. */
  private static final int MOST_PADDING = 5;

  /** Ends a scan early. */
  static final class Stop extends RuntimeException {
    @Serial private static final long serialVersionUID = 1;

    final Result result;

    Stop(Result result) {
      super(null, null, false, false);
      this.result = result;
    }
  }

  final BinaryTape tape;
  byte[] bytes = new byte[0];
  int at;

  Scanner(BinaryTape tape) {
    this.tape = tape;
  }

  /** After a failure, the tape has the values that could still be read. */
  @SuppressWarnings("ReferenceEquality")
  final Result scan(Field root, byte[] document, int start, int end) {
    if (bytes != document) {
      bytes = document;
    }
    at = start;
    try {
      scan(root, end);
      tape.finish(at == end);
      return at == end ? Result.VALID : Result.MALFORMED;
    } catch (Stop stop) {
      tape.cut(0, tape.count(), at);
      tape.finish(false);
      return stop.result;
    }
  }

  abstract void scan(Field root, int end);

  static Stop malformed() {
    return new Stop(Result.MALFORMED);
  }

  final long varint(int end) {
    if (at < end && bytes[at] >= 0) {
      return bytes[at++];
    }
    int start = at;
    skipVarint(end);
    return Wire.read(bytes, start, at);
  }

  final void skipVarint(int end) {
    int after = Wire.end(bytes, at, end);
    if (after < 0) {
      throw malformed();
    }
    at = after;
  }

  final void skip(int count, int end) {
    if (count > end - at) {
      throw malformed();
    }
    at += count;
  }

  /** Reads a length, zigzag if the shift is 1, and returns the end of what it measures. */
  final int delimited(int shift, int end) {
    int first = at < end ? bytes[at] : -1;
    if (first >= 0 && (first & shift) == 0 && first >> shift < end - at) {
      return ++at + (first >> shift);
    }
    return delimitedAtLength(shift, end);
  }

  private int delimitedAtLength(int shift, int end) {
    int start = at;
    long raw = varint(end);
    if (raw < 0
        || (raw & shift) != 0
        || raw >> shift > end - at
        || (at - start > MOST_PADDING && !isRewritable(start, raw))) {
      throw malformed();
    }
    return at + (int) (raw >> shift);
  }

  private boolean isRewritable(int start, long raw) {
    return bytes[at - 1] == 0 && at - start - Wire.size(raw) <= MOST_PADDING;
  }
}
