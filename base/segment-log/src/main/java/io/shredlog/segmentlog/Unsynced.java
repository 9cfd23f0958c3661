package io.shredlog.segmentlog;

import io.shredlog.env.Room;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** What a log has written since its replica last asked for a sync, if the journal can take it. */
final class Unsynced {
  private static final int MAX_PATCH_BYTES = 4 << 20;

  private final Room room;
  private final List<ByteBuffer> parts = new ArrayList<>();
  private long position;
  private long bytes;
  private long takenBytes;
  private boolean needsOwnSync;

  /** The room is shared by all logs of a disk, whose syncs may all stall at once. */
  Unsynced(Room room) {
    this.room = room;
  }

  /** Adds frames that follow the others in the same file. */
  void add(long at, List<ByteBuffer> frames) {
    if (parts.isEmpty()) {
      position = at;
    }
    for (ByteBuffer part : frames) {
      bytes += part.remaining();
    }
    if (!needsOwnSync && bytes <= MAX_PATCH_BYTES && room.takeIfFree(bytes - takenBytes)) {
      takenBytes = bytes;
      parts.addAll(frames);
    } else {
      requireOwnSync();
    }
  }

  long bytes() {
    return bytes;
  }

  void requireOwnSync() {
    needsOwnSync = true;
    parts.clear();
    giveRoomBack();
  }

  /** Call it once the patch is written. */
  void giveRoomBack() {
    room.giveBack(takenBytes);
    takenBytes = 0;
  }

  /** The patch for the file that was written, or nothing if the log must sync its own files. */
  Optional<Patch> toPatch(Segment segment, long revision) {
    return needsOwnSync || parts.isEmpty()
        ? Optional.empty()
        : Optional.of(new Patch(segment.path(), segment.fileId(), revision, position, parts));
  }
}
