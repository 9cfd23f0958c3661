package io.shredlog.migration.lending;

import io.shredlog.partitions.StoredBatch;
import io.shredlog.partitions.StoredPage;
import io.shredlog.sealing.Form;
import io.shredlog.sealing.ids.PersonHasher;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A stored batch on its way to a lender. */
public record SentBatch(byte[] bytes, Form form) {
  /** Copies the batches that begin below an offset. */
  public static List<SentBatch> of(StoredPage page, long to) {
    var batches = new ArrayList<SentBatch>();
    for (StoredBatch batch : page.batches()) {
      if (batch.baseOffset() < to) {
        byte[] bytes = new byte[batch.bytes().remaining()];
        batch.bytes().duplicate().get(bytes);
        batches.add(new SentBatch(bytes, batch.form()));
      }
    }
    return batches;
  }

  /** Batches of a range file need the hasher. */
  public static StoredPage toPage(
      List<SentBatch> batches, long endOffset, @Nullable Supplier<PersonHasher> hasher) {
    return new StoredPage(
        batches.stream()
            .map(batch -> new StoredBatch(ByteBuffer.wrap(batch.bytes), batch.form, hasher))
            .toList(),
        endOffset);
  }
}
