package io.shredlog.migration;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.shredlog.envsim.SimDisk;
import io.shredlog.records.BadBatchException;
import io.shredlog.records.BatchHeader;
import io.shredlog.records.BlockBatch;
import io.shredlog.records.EventBatch;
import io.shredlog.sealing.block.BlockReader;
import io.shredlog.sealing.ids.PersonHasher;
import java.nio.ByteBuffer;

/** Looks for text in every file of a disk, and in every Kafka batch that lies anywhere in one. */
final class DiskSearch {
  private static final int MAGIC_AT = 16;
  private static final int COUNT_AT = 57;

  /** Only the key ids come out wrong. */
  private static final PersonHasher ANY_HASHER = new PersonHasher(new byte[16]);

  private DiskSearch() {}

  static boolean finds(SimDisk disk, String text) {
    return disk.contents().values().stream().anyMatch(file -> finds(file, text));
  }

  static boolean finds(byte[] file, String text) {
    for (int at = 0; at + BatchHeader.SIZE <= file.length; at++) {
      boolean likely = file[at + MAGIC_AT] == 2 && file[at + COUNT_AT] == 0 && file[at] == 0;
      if (likely && decoded(ByteBuffer.wrap(file, at, file.length - at)).contains(text)) {
        return true;
      }
    }
    return new String(file, ISO_8859_1).contains(text);
  }

  private static String decoded(ByteBuffer batch) {
    try {
      BatchHeader.check(batch);
      var events = new EventBatch();
      if (BlockBatch.isBlock(batch)) {
        new BlockReader(batch, _ -> true).read(ANY_HASHER, 0, Long.MAX_VALUE, events);
      } else {
        events.read(batch);
      }
      return new String(events.bytes(), 0, events.sizeBytes(), ISO_8859_1);
    } catch (BadBatchException notABatch) {
      return "";
    }
  }
}
