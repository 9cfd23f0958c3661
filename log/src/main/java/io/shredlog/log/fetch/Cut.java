package io.shredlog.log.fetch;

import io.shredlog.keys.KeyTicket;
import java.nio.ByteBuffer;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What one consumer gets of a page.
 *
 * @param batch one batch, or no bytes if the consumer wants none of the events
 * @param afterLastEvent the offset after the batch's last event
 * @param endOffset every wanted event before this offset is in the batch
 * @param counts how many events of each entity type it has
 * @param generation the generation that its page was read from
 */
record Cut(
    ByteBuffer batch,
    long afterLastEvent,
    long endOffset,
    Map<String, Integer> counts,
    int generation,
    @Nullable KeyTicket ticket) {
  boolean valid() {
    return Page.check(ticket) == KeyTicket.State.VALID;
  }

  int bytes() {
    return batch.remaining();
  }
}
