package io.shredlog.cluster.readers;

import io.shredlog.cluster.MetadataEdit;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.Table;
import java.util.List;

/**
 * The consumers that read a stream sealed when it was deleted. A takeover brings the stream back
 * from a backup, in which they may be open or undeclared.
 */
public final class LastSealedConsumers {
  /** By {@link ConsumerInfo#key}. */
  private static final Table<ConsumerInfo> TABLE =
      new Table<>("last-sealed-consumers", ConsumerInfo.class);

  private LastSealedConsumers() {}

  /** Call it as the stream is deleted, before its consumers' rows are. */
  public static void keep(MetadataEdit tx, StreamInfo stream) {
    ConsumerInfo.of(tx, stream).stream()
        .filter(consumer -> consumer.reads() == ConsumerInfo.Reads.SEALED)
        .forEach(consumer -> tx.put(TABLE, consumer.key(), consumer));
  }

  /** Keeps those of the streams that a takeover has not brought back, for one after it. */
  public static void inherit(MetadataEdit tx, Rows old) {
    old.all(TABLE).stream()
        .filter(consumer -> StreamInfo.withId(tx, consumer.streamId()) == null)
        .forEach(consumer -> tx.put(TABLE, consumer.key(), consumer));
  }

  public static List<ConsumerInfo> of(Rows rows, String streamId) {
    return rows.withPrefix(TABLE, ConsumerInfo.keyOf(streamId, ""));
  }
}
