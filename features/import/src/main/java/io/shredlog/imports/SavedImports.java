package io.shredlog.imports;

import io.shredlog.cluster.CarriedRows;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.Transaction;
import io.shredlog.env.Codec;
import org.jspecify.annotations.Nullable;

/** Carries an import that is not yet promoted through a backup, without its login. */
public final class SavedImports implements CarriedRows {
  private static final Codec<Import> CODEC = Codec.cbor(Import.class);
  private static final String RESTORED =
      "The stream was restored from a backup. Run `shredlog stream import` again to go on or, if the source is gone, `shredlog stream promote --source-lost`.";

  @Override
  public byte @Nullable [] save(Rows rows, StreamInfo stream) {
    Import row = Import.of(rows, stream.name());
    if (row == null || row.finalOffsets() != null) {
      return null;
    }
    return CODEC.encode(
        new Import(
            row.stream(),
            stream.id(),
            row.claimedAtMillis(),
            new Import.Address(row.source().servers(), row.source().topic(), null),
            row.topicId(),
            row.startOffsets(),
            row.stoppedForGood() ? row.stopped() : RESTORED,
            row.stoppedForGood(),
            null,
            row.groups()));
  }

  @Override
  public void restore(Transaction tx, byte[] saved) {
    Import row = CODEC.decode(saved);
    if (tx.get(Import.TABLE, row.stream()) == null) {
      tx.put(Import.TABLE, row.stream(), row);
    }
  }
}
