package io.shredlog.sealing.schema;

import io.shredlog.records.Bytes;
import io.shredlog.sealing.json.JsonText;
import io.shredlog.sealing.json.Utf8Names;
import io.shredlog.sealing.schema.Type.Kind;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;

/**
 * An erased Avro value is null where its type allows that, and otherwise its type's empty value. A
 * union without null takes its shortest branch, whichever one the value had.
 */
final class AvroBlanks extends Blanks {
  private static final long ENDLESS = Integer.MAX_VALUE;
  private static final byte[] NIL_UUID = JsonText.bytesOf(new UUID(0, 0).toString());

  // Decoders refuse a decimal of no bytes.
  private static final byte[] ZERO_DECIMAL = {0};
  private static final byte[] ZERO_BIG_DECIMAL = {2, 0, 0};

  private final Map<Type, Long> sizes = new HashMap<>();

  AvroBlanks(List<Field> fields) {
    for (boolean shrunk = true; shrunk; ) {
      shrunk = false;
      for (Field field : fields.reversed()) {
        long size = measure(field.type);
        if (size < sizeOf(field.type)) {
          sizes.put(field.type, size);
          shrunk = true;
        }
      }
    }
  }

  private long sizeOf(Type type) {
    return sizes.getOrDefault(type, ENDLESS);
  }

  private long measure(Type type) {
    return switch (type.kind) {
      case NULL -> 0;
      case FLOAT -> Float.BYTES;
      case DOUBLE -> Double.BYTES;
      case FIXED -> type.size;
      case STRING, BYTES -> 1L + content(type).length;
      case RECORD -> type.members.stream().mapToLong(member -> sizeOf(member.type())).sum();
      case UNION ->
          type.members.isEmpty() ? ENDLESS : 1 + sizeOf(type.members.get(branch(type)).type());
      default -> 1;
    };
  }

  private int branch(Type union) {
    int best = 0;
    for (int branch = 0; branch < union.members.size(); branch++) {
      Type type = union.members.get(branch).type();
      if (type.kind == Kind.NULL) {
        return branch;
      }
      best = sizeOf(type) < sizeOf(union.members.get(best).type()) ? branch : best;
    }
    return best;
  }

  private static byte[] content(Type type) {
    return switch (type.meaning) {
      case UUID -> NIL_UUID;
      case DECIMAL -> ZERO_DECIMAL;
      case BIG_DECIMAL -> ZERO_BIG_DECIMAL;
      case PLAIN, CHECKED_TEXT -> new byte[0];
    };
  }

  @Override
  void put(Field field, Bytes out) {
    put(field.declared, out);
  }

  @Override
  byte[] ofSameType(Field root) {
    if (root.declared.kind != Kind.UNION) {
      return of(root);
    }
    var out = new Bytes();
    out.putVarint(
        root.declared.members.stream().map(Type.Member::type).toList().indexOf(root.type));
    put(root.type, out);
    return out.toArray();
  }

  private void put(Type type, Bytes out) {
    if (sizeOf(type) == 0) {
      return;
    }
    switch (type.kind) {
      case STRING, BYTES -> out.putField(content(type), 0, content(type).length);
      case ENUM -> out.putVarint(type.emptySymbol);
      case RECORD -> type.members.forEach(member -> put(member.type(), out));
      case UNION -> {
        out.putVarint(branch(type));
        put(type.members.get(branch(type)).type(), out);
      }
      default -> out.put(new byte[(int) sizeOf(type)]);
    }
  }

  @Override
  void putKey(Field key, int position, Bytes out) {
    byte[] name = JsonText.bytesOf(Utf8Names.placeholder(position));
    out.putField(name, 0, name.length);
  }
}
