package io.shredlog.sealing.schema;

import io.shredlog.records.Bytes;

/** Encodes what stands in a value's place once it is sealed or erased. */
abstract sealed class Blanks permits AvroBlanks, ProtobufBlanks {
  /** Made when first needed, since a small schema can describe a vast empty value. */
  final byte[] of(Field field) {
    byte[] blank = field.blank;
    if (blank == null) {
      var out = new Bytes();
      put(field, out);
      blank = out.toArray();
      field.blank = blank;
    }
    return blank;
  }

  /** The same for a whole value, whose type's name must stay what it is. */
  byte[] ofSameType(Field root) {
    return of(root);
  }

  abstract void put(Field field, Bytes out);

  /** Encodes what stands for a map's key. The position keeps the entries distinct. */
  abstract void putKey(Field key, int position, Bytes out);
}
