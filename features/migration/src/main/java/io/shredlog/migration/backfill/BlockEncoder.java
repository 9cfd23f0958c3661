package io.shredlog.migration.backfill;

import io.shredlog.migration.history.RangeFile;
import io.shredlog.records.BatchWriter;
import io.shredlog.records.Compression;
import io.shredlog.records.EventBatch;
import io.shredlog.sealing.StreamRules;
import io.shredlog.sealing.block.BlockWriter;
import io.shredlog.sealing.block.Cuts;
import java.nio.ByteBuffer;
import java.util.function.Consumer;

/** Encodes sealed events as a range file's blocks. Reusable, and used by one thread at a time. */
final class BlockEncoder {
  // What a reader must decode to get at one event. Smaller blocks compress less well.
  private static final int SPLIT_BYTES = 250 << 10;
  private static final int TEMPLATED_BYTES = 512 << 10;

  private final BatchWriter split = new BatchWriter(Compression.SPLIT);
  private final BlockWriter templated = new BlockWriter();
  private Consumer<ByteBuffer> out = _ -> {};
  private int format;

  /** Forgets any open block. Each block is handed over in a buffer that is then reused. */
  void begin(int format, StreamRules rules, Consumer<ByteBuffer> out) {
    this.format = format;
    this.out = out;
    split.clear();
    templated.begin(rules);
  }

  void add(EventBatch sealed, Cuts cuts) {
    for (int event = 0; event < sealed.count(); event++) {
      if (format == RangeFile.TEMPLATED && BlockWriter.takes(sealed, event)) {
        if (split.openBytes() > 0 || !templated.reaches(sealed.offset(event))) {
          flush();
        }
        templated.add(sealed, event, cuts);
      } else {
        if (templated.openBytes() > 0) {
          flush();
        }
        split.add(sealed, event);
      }
      if (split.openBytes() >= SPLIT_BYTES || templated.openBytes() >= TEMPLATED_BYTES) {
        flush();
      }
    }
  }

  /** Ends the open block, if there is one. */
  void flush() {
    if (templated.openBytes() > 0) {
      out.accept(templated.finish());
    } else if (split.openBytes() > 0) {
      out.accept(split.buffer());
      split.clear();
    }
  }
}
