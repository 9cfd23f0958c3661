package io.shredlog.backup.server;

import static java.util.stream.Collectors.toSet;

import io.shredlog.backup.server.BackupFact.Held;
import io.shredlog.cluster.ConsumerInfo;
import io.shredlog.cluster.LastSealedConsumers;
import io.shredlog.cluster.MetadataEdit;
import io.shredlog.cluster.Recipients;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.StreamInfo;
import java.util.List;
import java.util.Set;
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
      if (stream != null) {
        StreamInfo last = old.get(StreamInfo.TABLE, stream.name());
        if (last == null) {
          replace(stream, ofDeleted(stream, held));
        } else if (last.id().equals(stream.id())) {
          replace(stream, ofLast(stream, held, last));
        } else {
          replace(stream, ofNamesake(stream, held, last));
        }
      }
    }
    for (StreamInfo stream : tx.all(StreamInfo.TABLE)) {
      StreamInfo last = old.get(StreamInfo.TABLE, stream.name());
      if (last != null && !Backups.worthSaving(stream)) {
        replace(stream, ConsumerInfo.of(old, last).stream().map(c -> c.inheritedBy(stream, false)));
      }
    }
  }

  /** Of two with one name, the later stands. */
  private void replace(StreamInfo stream, Stream<ConsumerInfo> consumers) {
    var standing = new TreeMap<String, ConsumerInfo>();
    consumers.forEachOrdered(consumer -> standing.put(consumer.key(), consumer));
    ConsumerInfo.of(tx, stream).stream()
        .filter(saved -> !standing.containsKey(saved.key()))
        .forEach(removed -> Recipients.remove(tx, stream, removed));
    for (ConsumerInfo consumer : standing.values()) {
      Recipients.redeclare(tx, stream, consumer);
      tx.put(ConsumerInfo.TABLE, consumer.key(), consumer);
    }
  }

  /** Who had moved went with the stream, so after a migration all count as having moved. */
  private Stream<ConsumerInfo> ofDeleted(StreamInfo stream, Held held) {
    return Stream.concat(
            ConsumerInfo.of(tx, stream).stream(), LastSealedConsumers.of(old, stream.id()).stream())
        .map(consumer -> consumer.inheritedBy(stream, catalogue.isMigratedSince(held)));
  }

  /**
   * Clients go by the name, so a namesake's count too. Its silence takes nothing from one that read
   * the deleted stream sealed.
   */
  private Stream<ConsumerInfo> ofNamesake(StreamInfo stream, Held held, StreamInfo namesake) {
    List<ConsumerInfo> later = ofLast(stream, held, namesake).toList();
    Set<String> declared =
        later.stream().filter(ConsumerInfo::declared).map(ConsumerInfo::name).collect(toSet());
    return Stream.concat(
        later.stream().filter(here -> !opensMore(stream, here)),
        ofDeleted(stream, held)
            .filter(own -> own.reads() == ConsumerInfo.Reads.SEALED)
            .filter(own -> !declared.contains(own.name())));
  }

  private Stream<ConsumerInfo> ofLast(StreamInfo stream, Held held, StreamInfo last) {
    return ConsumerInfo.of(old, last).stream()
        .map(consumer -> consumer.inheritedBy(stream, hadMovedPast(held, consumer, last)));
  }

  private boolean hadMovedPast(Held held, ConsumerInfo consumer, StreamInfo last) {
    if (!last.id().equals(held.streamId())) {
      return catalogue.isMigratedSince(held)
          || (held.generation() == 0 && consumer.hasLeftPlaintext(last));
    }
    return consumer.hasLeftPlaintext(last)
        && RestoredGenerations.shift(old, last) + consumer.lastCutover(last) > held.generation();
  }

  /** Whether the consumer would get opened values of a stream that it was not declared open on. */
  private boolean opensMore(StreamInfo stream, ConsumerInfo consumer) {
    ConsumerInfo saved = tx.get(ConsumerInfo.TABLE, consumer.key());
    return stream.policy() != null
        && consumer.reads() == ConsumerInfo.Reads.OPEN
        && !(saved != null && saved.declared() && saved.reads() == ConsumerInfo.Reads.OPEN);
  }
}
