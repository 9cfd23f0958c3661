package io.shredlog.partitions;

import io.shredlog.records.BatchHeader;
import io.shredlog.records.BlockBatch;
import io.shredlog.records.EventBatch;
import io.shredlog.sealing.Form;
import io.shredlog.sealing.block.BlockReader;
import io.shredlog.sealing.ids.PersonHasher;
import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One Kafka v2 batch as it is on disk, perhaps compressed. Its form comes from where it is stored,
 * never from its content.
 *
 * @param bytes a heap buffer; the batch lies between its position and its limit, so read a
 *     duplicate
 * @param hasher for a sealed batch of a log or a range file, which may be a templated block: its
 *     key ids are hashed again from the clear ids
 */
public record StoredBatch(ByteBuffer bytes, Form form, @Nullable Supplier<PersonHasher> hasher) {
  /** A batch that is not a templated block. */
  public StoredBatch(ByteBuffer bytes, Form form) {
    this(bytes, form, null);
  }

  /**
   * As {@link EventBatch#readWindow}, for a block too. A block leaves out the events whose entity
   * types are not wanted, and other batches don't.
   */
  public long readWindow(
      EventBatch into, long from, long to, int largestEventBytes, Predicate<String> types) {
    if (!BlockBatch.isBlock(bytes)) {
      return into.readWindow(bytes, from, to, largestEventBytes);
    }
    new BlockReader(bytes, types).read(Objects.requireNonNull(hasher).get(), from, to, into);
    return Math.min(to, endOffset());
  }

  /** The first offset that the batch covers. */
  public long baseOffset() {
    return BatchHeader.baseOffset(bytes);
  }

  /** The offset after the last that the batch covers. */
  public long endOffset() {
    return BatchHeader.lastOffset(bytes) + 1;
  }
}
