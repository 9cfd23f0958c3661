package io.shredlog.partitions.fetch;

import io.shredlog.keyshards.ErasureGuard;
import io.shredlog.partitions.FetchCodec;
import java.nio.ByteBuffer;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What one consumer gets of a page. It never changes, so any thread may send it.
 *
 * @param batch one uncompressed batch, or no bytes if the consumer wants none of the events
 * @param compressed that batch, and nothing else of the page, under each codec that was worth it
 * @param afterLastEvent the offset after the batch's last event
 * @param endOffset every wanted event before this offset is in the batch
 * @param counts how many events of each entity type it has
 * @param generation the generation that its page was read from
 */
record PageSlice(
    ByteBuffer batch,
    Map<FetchCodec, ByteBuffer> compressed,
    long afterLastEvent,
    long endOffset,
    List<Count> counts,
    int generation,
    @Nullable ErasureGuard ticket) {
  static final PageSlice NONE =
      new PageSlice(ByteBuffer.allocate(0), Map.of(), 0, 0, List.of(), 0, null);

  record Count(String type, int events) {}

  boolean valid() {
    return OpenedPage.check(ticket) == ErasureGuard.State.VALID;
  }

  /** Its size uncompressed, which is what a fetch's limits count. */
  int bytes() {
    return batch.remaining();
  }

  ByteBuffer batchFor(FetchCodec codec) {
    return compressed.getOrDefault(codec, batch).duplicate();
  }

  PageSlice with(FetchCodec codec, ByteBuffer smaller) {
    Map<FetchCodec, ByteBuffer> more = new EnumMap<>(FetchCodec.class);
    more.putAll(compressed);
    more.put(codec, smaller);
    return new PageSlice(batch, more, afterLastEvent, endOffset, counts, generation, ticket);
  }
}
