package io.shredlog.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * Bytes that were appended to a segment, as the journal holds them.
 *
 * @param fileId the patch is void if the path names another file by now
 * @param revision the patch is void if the log has been truncated since
 */
record Patch(String path, long fileId, long revision, long position, List<ByteBuffer> parts) {
  private static final int FIXED_BYTES = 4 + 8 + 8 + 8 + 4;

  /** The patches' bytes, and then so many that are left for the caller to fill. */
  static byte[] encode(List<Patch> patches, int spareBytes) {
    int size = spareBytes;
    for (Patch patch : patches) {
      size += FIXED_BYTES + patch.path.getBytes(UTF_8).length + patch.length();
    }
    var out = ByteBuffer.allocate(size);
    for (Patch patch : patches) {
      byte[] path = patch.path.getBytes(UTF_8);
      out.putInt(path.length).put(path).putLong(patch.fileId).putLong(patch.revision);
      out.putLong(patch.position).putInt(patch.length());
      patch.parts.forEach(part -> out.put(part.duplicate()));
    }
    return out.array();
  }

  static List<Patch> decode(byte[] bytes) {
    List<Patch> patches = new ArrayList<>();
    for (var in = ByteBuffer.wrap(bytes); in.hasRemaining(); ) {
      String path = UTF_8.decode(field(in)).toString();
      patches.add(new Patch(path, in.getLong(), in.getLong(), in.getLong(), List.of(field(in))));
    }
    return patches;
  }

  private static ByteBuffer field(ByteBuffer in) {
    int length = in.getInt();
    ByteBuffer field = in.slice(in.position(), length);
    in.position(in.position() + length);
    return field;
  }

  private int length() {
    int length = 0;
    for (ByteBuffer part : parts) {
      length += part.remaining();
    }
    return length;
  }
}
