package io.shredlog.backup.server;

import io.shredlog.backup.server.BackupFact.Held;
import io.shredlog.cluster.MetadataEdit;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.readers.ConsumerInfo;
import io.shredlog.cluster.readers.LastSealedConsumers;
import io.shredlog.cluster.readers.Recipients;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Puts the old cluster's declarations of consumers in place of a drill's, and marks the consumers
 * whose cutover the backup is too old for.
 */
record LastDeclarations(MetadataEdit tx, Rows old, Catalogue catalogue) {
  void inherit() {
    for (Held held : catalogue.require(Drills.mark(tx).backup()).held()) {
      StreamInfo stream = StreamInfo.withId(tx, held.streamId());
      if (stream != null && !LastStreams.displaces(tx, held)) {
        StreamInfo last = StreamInfo.withId(old, stream.id());
        replace(tx, stream, last == null ? ofDeleted(stream, held) : ofLast(stream, held, last));
      }
    }
    old.all(StreamInfo.TABLE).stream()
        .filter(last -> !Backups.worthSaving(last))
        .forEach(last -> copy(tx, old, last));
  }

  /** For a stream that has none of the old one's events, and so no cutover to wait for. */
  static void copy(MetadataEdit tx, Rows old, StreamInfo last) {
    StreamInfo stream = tx.get(StreamInfo.TABLE, last.name());
    if (stream != null) {
      replace(
          tx, stream, ConsumerInfo.of(old, last).stream().map(c -> c.inheritedBy(stream, false)));
    }
  }

  /** Of two with one name, the later stands. */
  private static void replace(MetadataEdit tx, StreamInfo stream, Stream<ConsumerInfo> consumers) {
    var standing = new TreeMap<String, ConsumerInfo>();
    consumers.forEachOrdered(consumer -> standing.put(consumer.key(), consumer));
    ConsumerInfo.of(tx, stream).stream()
        .filter(saved -> !standing.containsKey(saved.key()))
        .forEach(removed -> Recipients.remove(tx, stream, removed));
    for (ConsumerInfo consumer : standing.values()) {
      Recipients.redeclare(tx, stream, consumer);
      consumer.saveIn(tx);
    }
  }

  /** Who had moved went with the stream, so after a migration all count as having moved. */
  private Stream<ConsumerInfo> ofDeleted(StreamInfo stream, Held held) {
    return Stream.concat(
            ConsumerInfo.of(tx, stream).stream(), LastSealedConsumers.of(old, stream.id()).stream())
        .map(consumer -> consumer.inheritedBy(stream, catalogue.isMigratedSince(held)));
  }

  private Stream<ConsumerInfo> ofLast(StreamInfo stream, Held held, StreamInfo last) {
    return ConsumerInfo.of(old, last).stream()
        .map(consumer -> consumer.inheritedBy(stream, hadMovedPast(held, consumer, last)));
  }

  private boolean hadMovedPast(Held held, ConsumerInfo consumer, StreamInfo last) {
    return consumer.hasLeftPlaintext(last)
        && RestoredGenerations.shift(old, last) + consumer.lastCutover(last) > held.generation();
  }
}
