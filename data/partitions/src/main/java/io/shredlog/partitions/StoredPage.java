package io.shredlog.partitions;

import io.shredlog.records.BatchHeader;
import io.shredlog.sealing.Form;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * Every event from the offset asked for up to {@code endOffset}, so an offset that is missing is a
 * true gap. The first batch may start before the offset asked for. None goes past the end.
 */
public record StoredPage(List<StoredBatch> batches, long endOffset) {
  /** Sealed batches that lie one after another. */
  public static StoredPage ofSealed(byte[] batches, long endOffset) {
    return new StoredPage(
        BatchHeader.split(ByteBuffer.wrap(batches)).stream()
            .map(batch -> new StoredBatch(batch, Form.SEALED))
            .toList(),
        endOffset);
  }
}
