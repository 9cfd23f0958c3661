package io.shredlog.imports;

import io.shredlog.cluster.Cleanup;
import io.shredlog.cluster.ConsumerInfo;
import io.shredlog.cluster.ConsumerInfo.Habits;
import io.shredlog.cluster.MetadataEdit;
import io.shredlog.cluster.Recipients;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.StreamInfo.Contents;
import io.shredlog.cluster.Table;
import io.shredlog.cluster.streams.StreamCatalog;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;

/**
 * What had been said of the imported streams that a takeover's backup lacks. Their events come back
 * when they are imported again, which a job does unasked.
 */
final class LostStreams {
  /** Its consumers and its groups' signs stay under the id that it had. */
  record Lost(StreamInfo last, String topicId) {}

  /** By stream name. */
  private static final Table<Lost> TABLE = new Table<>("import-lost-streams", Lost.class);

  /** By {@link ConsumerInfo#key}. */
  private static final Table<ConsumerInfo> CONSUMERS =
      new Table<>("import-lost-consumers", ConsumerInfo.class);

  private LostStreams() {}

  static void inherit(MetadataEdit tx, Rows old) {
    old.all(TABLE).forEach(earlier -> keep(tx, old, earlier, CONSUMERS));
    for (Import row : Import.started(old)) {
      var lost = new Lost(StreamInfo.require(old, row.stream()), row.topicId());
      keep(tx, old, lost, ConsumerInfo.TABLE);
    }
  }

  private static void keep(MetadataEdit tx, Rows old, Lost lost, Table<ConsumerInfo> consumers) {
    if (tx.get(StreamInfo.TABLE, lost.last.name()) == null) {
      tx.put(TABLE, lost.last.name(), lost);
      old.withPrefix(consumers, ConsumerInfo.keyOf(lost.last.id(), "")).stream()
          .filter(consumer -> consumer.declared() || isSealed(consumer))
          .forEach(consumer -> tx.put(CONSUMERS, consumer.key(), consumer));
      MovedGroups.inherit(tx, lost.last.id(), old, lost.last.id());
    }
  }

  /**
   * Call it in the edit that makes an import's stream. With another topic or policy, it gets only
   * what keeps personal values from a consumer, or makes erasures wait.
   */
  static void revive(MetadataEdit tx, String name, String topicId) {
    Lost lost = tx.get(TABLE, name);
    if (lost == null) {
      return;
    }
    StreamInfo stream = StreamInfo.require(tx, name);
    boolean sameTopic = lost.topicId.equals(topicId);
    boolean same = sameTopic && Objects.equals(lost.last.policy(), stream.policy());
    for (ConsumerInfo last : tx.withPrefix(CONSUMERS, ConsumerInfo.keyOf(lost.last.id(), ""))) {
      if (same || isSealed(last)) {
        ConsumerInfo consumer = on(stream, last, same ? last.types() : List.of());
        Recipients.redeclare(tx, stream, consumer);
        tx.put(ConsumerInfo.TABLE, consumer.key(), consumer);
      }
      tx.delete(CONSUMERS, last.key());
    }
    if (sameTopic) {
      stream = keepingAsLongAs(stream, lost.last);
      tx.put(StreamInfo.TABLE, name, stream);
      MovedGroups.inherit(tx, stream.id(), tx, lost.last.id());
    }
    MovedGroups.forget(tx, lost.last.id());
    if (lost.last.contents() == Contents.PLAINTEXT
        && stream.contents() == Contents.NO_PERSONAL_DATA) {
      StreamCatalog.classify(tx, stream, Contents.PLAINTEXT);
    }
    tx.delete(TABLE, name);
  }

  private static StreamInfo keepingAsLongAs(StreamInfo stream, StreamInfo last) {
    var settings =
        new TreeMap<>(Cleanup.keepingAsLongAs(stream.topicSettings(), last.topicSettings()));
    if (!last.compacted()) {
      settings.replace(Cleanup.POLICY, Cleanup.DELETE);
    }
    return stream.altered(
        stream.partitions(),
        longer(stream.keptMillis(), last.keptMillis()),
        longer(stream.keptBytes(), last.keptBytes()),
        settings);
  }

  /** Zero is no limit. */
  private static long longer(long one, long other) {
    return one == 0 || other == 0 ? 0 : Math.max(one, other);
  }

  /** Its groups' positions are lost, so to begin at the latest would skip events. */
  private static ConsumerInfo on(StreamInfo stream, ConsumerInfo last, List<String> types) {
    Habits habits = last.habits();
    return new ConsumerInfo(
        last.name(),
        stream.id(),
        last.declared(),
        last.reads(),
        types,
        last.maxStallMillis(),
        0,
        new Habits(
            habits.start() == null ? null : ConsumerInfo.Start.EARLIEST,
            habits.somePartitions(),
            habits.commitConfirmsPurge()),
        last.filterId());
  }

  private static boolean isSealed(ConsumerInfo consumer) {
    return consumer.reads() == ConsumerInfo.Reads.SEALED;
  }
}
