package io.shredlog.sealing.schema;

import static io.shredlog.sealing.schema.BinaryTape.NO_LENGTH;

import io.shredlog.sealing.json.JsonTape;
import io.shredlog.sealing.json.JsonTape.Result;
import io.shredlog.sealing.schema.Type.Kind;

/** Reads Avro's binary encoding. A union is not a step: its index is part of the value's span. */
final class AvroScanner extends Scanner {
  private static final int MOST_INT_BYTES = 5;

  // A null takes no bytes, so a few bytes could otherwise list millions of values.
  private static final int FREE_VALUES = 10_000;
  private static final int MOST_VALUES_A_BYTE = 16;

  private long mostValues;

  AvroScanner(BinaryTape tape) {
    super(tape);
  }

  @Override
  void scan(Field root, int end) {
    mostValues = FREE_VALUES + (long) MOST_VALUES_A_BYTE * (end - at);
    if (root.isPlainBytes() && !startsWithItsLength(end)) {
      // As Confluent's serializers write a whole value of this type.
      tape.addBare(root, at, end);
      at = end;
    } else {
      value(root, -1, 0, NO_LENGTH, end, 0);
    }
  }

  private boolean startsWithItsLength(int end) {
    int start = at;
    try {
      return delimited(1, end) == end;
    } catch (Stop _) {
      return false;
    } finally {
      at = start;
    }
  }

  private void value(Field declared, int parent, int position, int blockSize, int end, int depth) {
    int start = at;
    Field field =
        declared.kind == Kind.UNION
            ? declared.children[index(declared.children.length, end)]
            : declared;
    int content = at;
    switch (field.kind) {
      case STRING, BYTES -> {
        int after = delimited(1, end);
        content = at;
        at = after;
      }
      case ZIGZAG64 -> skipVarint(end);
      case ZIGZAG32 -> integer(end);
      case ENUM -> index(field.type.symbols.size(), end);
      case BOOLEAN -> skip(1, end);
      case FLOAT -> skip(Float.BYTES, end);
      case DOUBLE -> skip(Double.BYTES, end);
      case FIXED -> skip(field.type.size, end);
      case RECORD, LIST, MAP -> {
        int row = tape.open(field, parent, position, blockSize, start, content);
        container(field, row, end, depth + 1);
        tape.close(row, at);
        return;
      }
      default -> {}
    }
    tape.add(field, parent, position, blockSize, start, content, at);
  }

  private void container(Field field, int row, int end, int depth) {
    if (depth > JsonTape.MOST_DEPTH || tape.count() > mostValues) {
      throw new Stop(Result.TOO_COMPLEX);
    }
    if (field.kind == Kind.RECORD) {
      Field[] fields = field.children;
      for (int position = 0; position < fields.length; position++) {
        value(fields[position], row, position, NO_LENGTH, end, depth);
      }
    } else {
      blocks(field, row, end, depth);
    }
  }

  private void blocks(Field field, int row, int end, int depth) {
    int position = 0;
    for (long count; (count = Wire.unzigzag(varint(end))) != 0; ) {
      int blockSize = count < 0 ? at : NO_LENGTH;
      int blockEnd = count < 0 ? delimited(1, end) : end;
      long left = Math.abs(count);
      if (left < 0 || left > mostValues - tape.count()) {
        throw new Stop(Result.TOO_COMPLEX);
      }
      for (; left > 0; left--) {
        if (field.kind == Kind.MAP) {
          entry(field, row, position++, blockSize, blockEnd, depth);
        } else {
          value(field.children[0], row, position++, blockSize, blockEnd, depth);
        }
      }
      if (count < 0 && at != blockEnd) {
        throw malformed();
      }
    }
  }

  private void entry(Field map, int row, int position, int blockSize, int end, int depth) {
    int start = at;
    int after = delimited(1, end);
    tape.nameNext(start, at, after);
    at = after;
    value(map.children[1], row, position, blockSize, end, depth);
  }

  private int integer(int end) {
    int raw = (int) varint(at + Math.min(MOST_INT_BYTES, end - at));
    return (raw >>> 1) ^ -(raw & 1);
  }

  private int index(int count, int end) {
    int index = integer(end);
    if (index < 0 || index >= count) {
      throw malformed();
    }
    return index;
  }
}
