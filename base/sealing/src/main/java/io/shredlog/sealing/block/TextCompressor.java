package io.shredlog.sealing.block;

import io.shredlog.records.BlockBatch;
import io.shredlog.records.Bytes;
import io.shredlog.records.ZstdCompressor;
import java.util.List;

/**
 * Compresses a block's text as hard as repays the time. Looking for words halves some streams'
 * text, and does nothing for others' but triple the cost, so it tries each way now and then.
 */
final class TextCompressor {
  private static final int BLOCKS_A_TRIAL = 64;

  /** A way to compress, and the share of the text that it must save to repay its extra time. */
  private record Way(ZstdCompressor compressor, double handicap) {}

  private static final List<Way> WAYS =
      List.of(
          new Way(BlockBatch.LETTERS, 0),
          new Way(BlockBatch.RUNS, 0.025),
          new Way(BlockBatch.WORDS, 0.07));

  private Way chosen = WAYS.getFirst();
  private int blocksUntilTrial;
  private int triedBytes;

  void compress(Bytes text, Bytes to) {
    // A little text says little about a lot.
    if (blocksUntilTrial-- > 0 && text.size() / 4 <= triedBytes) {
      chosen.compressor.compress(text, to);
      return;
    }
    blocksUntilTrial = BLOCKS_A_TRIAL;
    triedBytes = text.size();
    int start = to.size();
    double least = Double.MAX_VALUE;
    for (Way way : WAYS) {
      int at = to.size();
      way.compressor.compress(text, to);
      int size = to.size() - at;
      double cost = size + way.handicap * text.size();
      if (cost < least) {
        least = cost;
        chosen = way;
        System.arraycopy(to.array(), at, to.array(), start, size);
        at = start + size;
      }
      to.setSize(at);
    }
  }
}
