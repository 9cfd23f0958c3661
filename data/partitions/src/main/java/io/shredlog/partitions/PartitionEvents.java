package io.shredlog.partitions;

import java.util.concurrent.CompletableFuture;

/** The reads of a replica's committed events. Thread-safe. */
public interface PartitionEvents {
  /**
   * Reads a generation's stored batches, from the log or from its history, on the bulk workers. The
   * page ends at a batch boundary, after about {@code maxBytes} of stored bytes, and does not cross
   * a boundary. Fails as {@code UNAVAILABLE} while this replica lacks the offset or repairs it. For
   * work that {@link LargeEvents} runs.
   */
  CompletableFuture<StoredPage> readStored(
      int generation, long offset, int maxBytes, int largestEventBytes);

  /**
   * Reads from the disk through the consumers' read path, past its cache, on the bulk workers. The
   * page starts at {@code offset} and ends no later than {@code endOffset}, perhaps inside a stored
   * batch. Fails as {@code UNAVAILABLE} without keys, or for a generation that this replica has not
   * reached or has retired.
   */
  CompletableFuture<ViewPage> read(View view, long offset, long endOffset, int maxBytes);

  /**
   * As {@link #read}, but fills the caller's page and encodes nothing. If the page has a limit of
   * its own, a larger event fails the read.
   */
  CompletableFuture<Void> readInto(
      EventPage page, View view, long offset, long endOffset, int maxBytes);

  /**
   * A page of a generation as the plaintext that the next one seals. A later migration starts from
   * sealed events, so it opens them. No newer policy masks them: that is for whoever seals them.
   * For work that {@link LargeEvents} runs.
   */
  default CompletableFuture<StoredPage> readPlaintext(
      int generation, long offset, long endOffset, int maxBytes, int largestEventBytes) {
    if (generation == 0) {
      return readStored(0, offset, maxBytes, largestEventBytes);
    }
    var page = new EventPage(largestEventBytes);
    return readInto(page, View.unmasked(generation), offset, endOffset, maxBytes)
        .thenApply(_ -> page.encode(offset).asMasked());
  }
}
