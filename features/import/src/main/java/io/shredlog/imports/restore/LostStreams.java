package io.shredlog.imports.restore;

import io.shredlog.cluster.MetadataEdit;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.StreamInfo.Contents;
import io.shredlog.cluster.Table;
import io.shredlog.cluster.readers.ConsumerInfo;
import io.shredlog.cluster.readers.Recipients;
import io.shredlog.cluster.streams.StreamCatalog;
import io.shredlog.imports.MovedGroups;
import java.util.List;

/** What a takeover by release 0.5.0 kept of the imported streams that its backup lacked. */
public final class LostStreams {
  /** Its consumers and its groups' signs stay under the id that it had. */
  record Lost(StreamInfo last, String topicId) {}

  /** By stream name. */
  static final Table<Lost> TABLE = new Table<>("import-lost-streams", Lost.class);

  /** By {@link ConsumerInfo#key}. */
  static final Table<ConsumerInfo> CONSUMERS =
      new Table<>("import-lost-consumers", ConsumerInfo.class);

  private LostStreams() {}

  /**
   * Call it in the edit that makes an import's stream. That gets only what keeps personal values
   * from a consumer, or makes erasures wait.
   */
  public static void revive(MetadataEdit tx, String name) {
    Lost lost = tx.get(TABLE, name);
    if (lost == null) {
      return;
    }
    StreamInfo stream = StreamInfo.require(tx, name);
    for (ConsumerInfo last : tx.withPrefix(CONSUMERS, ConsumerInfo.keyOf(lost.last.id(), ""))) {
      if (last.reads() == ConsumerInfo.Reads.SEALED) {
        var consumer =
            new ConsumerInfo(
                last.name(),
                stream.id(),
                last.declared(),
                last.reads(),
                List.of(),
                last.maxStallMillis(),
                0);
        Recipients.redeclare(tx, stream, consumer);
        consumer.asNew().saveIn(tx);
      }
      tx.delete(CONSUMERS, last.key());
    }
    MovedGroups.forget(tx, lost.last.id());
    if (lost.last.contents() == Contents.PLAINTEXT
        && stream.contents() == Contents.NO_PERSONAL_DATA) {
      StreamCatalog.classify(tx, stream, Contents.PLAINTEXT);
    }
    tx.delete(TABLE, name);
  }
}
