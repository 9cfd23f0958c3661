package io.shredlog.sealing;

import io.shredlog.records.Bytes;

/** Writes what a sealed record says of its holes in Avro or Protobuf, given in order. Reusable. */
final class BinaryNotes {
  private final Bytes layout = new Bytes();
  private final Bytes paths = new Bytes();

  void clear() {
    layout.clear();
    paths.clear();
  }

  void addLength(int position) {
    layout.putVarint(position);
  }

  void add(int position, int blankLength, byte[] path) {
    layout.putVarint(position);
    layout.putVarint(blankLength);
    paths.putField(path, 0, path.length);
  }

  void writeTo(Bytes out) {
    out.putVarint((long) layout.size() + paths.size());
    out.put(layout.array(), 0, layout.size());
    out.put(paths.array(), 0, paths.size());
  }
}
