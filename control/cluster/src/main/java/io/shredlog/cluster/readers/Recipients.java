package io.shredlog.cluster.readers;

import io.shredlog.cluster.Image;
import io.shredlog.cluster.Metadata;
import io.shredlog.cluster.MetadataEdit;
import io.shredlog.cluster.PlaintextCopy;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.Table;
import io.shredlog.cluster.readers.ConsumerInfo.Reads;
import io.shredlog.env.Futures;
import io.shredlog.env.Refusal;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * The consumers that may have personal data which no erasure reaches: those that are given it now,
 * and those that were, until an operator says that those records are gone.
 */
public final class Recipients {
  private record Former(String name) {}

  /** A consumer has no record of its stream from before this generation. */
  private record Purged(int generation) {}

  /** A stream's generations up to this one may have records that are sealed wrongly. */
  private record Suspect(int generation) {}

  /** By {@link ConsumerInfo#key}: those that read a stream sealed, and no longer do. */
  private static final Table<Former> ONCE_SEALED = new Table<>("once-sealed", Former.class);

  /** By stream id. */
  private static final Table<Suspect> SUSPECT = new Table<>("suspect-generations", Suspect.class);

  /** By consumer's name. */
  private static final Table<Former> FORMER = new Table<>("former-recipients", Former.class);

  /** By {@link ConsumerInfo#key}. */
  private static final Table<Purged> PURGED = new Table<>("purged-consumers", Purged.class);

  /** By stream id and group: those that read the topic that the stream was imported from. */
  private static final Table<Former> AT_SOURCE = new Table<>("source-readers", Former.class);

  /** Has one row once no recipient is left that only the audit trail knows of. */
  private static final Table<Boolean> WHOLE = new Table<>("recipients-whole", Boolean.class);

  private static final String SINCE_FOUNDING = "since-founding";

  /** The kind of the copy that stands for a consumer's wrongly sealed records. */
  public static final String KEPT = "kept";

  private Recipients() {}

  public static SortedSet<String> of(Rows rows) {
    var names = new TreeSet<String>();
    rows.all(FORMER).forEach(former -> names.add(former.name));
    for (StreamInfo stream : rows.all(StreamInfo.TABLE)) {
      ConsumerInfo.of(rows, stream).stream()
          .filter(consumer -> isOne(rows, stream, consumer))
          .forEach(consumer -> names.add(consumer.name()));
      if (stream.mayHoldPersonalData()) {
        sourceReaders(rows, stream).forEach(reader -> names.add(reader.name));
      }
    }
    return names;
  }

  /** Whether {@link #of} may lack those that releases before 0.3.0 told only the audit trail of. */
  public static boolean awaitsTrail(Rows rows) {
    return rows.get(WHOLE, SINCE_FOUNDING) == null;
  }

  /** Call it once the trail has been read, or for a cluster that has no past. */
  public static void markWhole(MetadataEdit tx) {
    if (awaitsTrail(tx)) {
      tx.put(WHOLE, SINCE_FOUNDING, true);
    }
  }

  /** The copies that stand for wrongly sealed records, and still hold erasures up. */
  private static List<PlaintextCopy> kept(Rows rows) {
    return rows.withPrefix(PlaintextCopy.TABLE, KEPT + "-").stream()
        .filter(copy -> copy.writtenOff() == null)
        .toList();
  }

  /** Changes whenever {@link #of} or {@link #sealedConsumers} may. */
  public static long versionIn(Image image) {
    return Stream.of(StreamInfo.TABLE, ConsumerInfo.TABLE, FORMER, PURGED, ONCE_SEALED, AT_SOURCE)
        .mapToLong(image::versionOf)
        .max()
        .orElseThrow();
  }

  /** Call it when a consumer is declared anew. */
  public static void redeclare(MetadataEdit tx, StreamInfo stream, ConsumerInfo next) {
    ConsumerInfo before = tx.get(ConsumerInfo.TABLE, next.key());
    if (before != null
        && isOne(tx, stream, before)
        && next.reads() == Reads.SEALED
        && before.reads() == Reads.OPEN) {
      tx.put(FORMER, before.name(), new Former(before.name()));
    }
    if (before != null && next.reads() != Reads.SEALED) {
      rememberIfSealed(tx, stream, before);
    }
    awaitPurgeIfSuspect(tx, stream, next);
  }

  /** Has erasures wait for a consumer that is declared while it can get wrongly sealed records. */
  public static void awaitPurgeIfSuspect(
      MetadataEdit tx, StreamInfo stream, ConsumerInfo consumer) {
    Suspect suspect = tx.get(SUSPECT, stream.id());
    if (suspect != null
        && stream.oldestGeneration() <= suspect.generation
        && consumer.reads() == Reads.SEALED) {
      awaitPurge(tx, stream.id(), stream.name(), consumer.name());
    }
  }

  private static void rememberIfSealed(MetadataEdit tx, StreamInfo stream, ConsumerInfo consumer) {
    if (stream.policy() != null && consumer.declared() && consumer.reads() == Reads.SEALED) {
      tx.put(ONCE_SEALED, consumer.key(), new Former(consumer.name()));
    }
  }

  /**
   * Counts a consumer that read the stream sealed under an earlier release, or before a takeover.
   */
  public static void wasSealed(MetadataEdit tx, String streamId, String streamName, String name) {
    String key = ConsumerInfo.keyOf(streamId, name);
    ConsumerInfo now = tx.get(ConsumerInfo.TABLE, key);
    if (now == null || now.reads() != Reads.SEALED) {
      tx.put(ONCE_SEALED, key, new Former(name));
      if (tx.get(SUSPECT, streamId) != null) {
        awaitPurge(tx, streamId, streamName, name);
      }
    }
  }

  /** Counts a consumer that read the stream open under an earlier release. */
  public static void wasOpen(MetadataEdit tx, String streamId, String name) {
    ConsumerInfo now = tx.get(ConsumerInfo.TABLE, ConsumerInfo.keyOf(streamId, name));
    if (now == null || now.reads() != Reads.OPEN) {
      tx.put(FORMER, name, new Former(name));
    }
  }

  /** Deletes a consumer's row. What it was given stays with it. */
  public static void remove(MetadataEdit tx, StreamInfo stream, ConsumerInfo consumer) {
    if (isOne(tx, stream, consumer)) {
      tx.put(FORMER, consumer.name(), new Former(consumer.name()));
    }
    rememberIfSealed(tx, stream, consumer);
    ConsumerInfo.remove(tx, consumer.key());
    Readership.remove(tx, consumer.key());
    AskedGroups.forget(tx, consumer.key());
    tx.delete(PURGED, consumer.key());
  }

  /** Deletes the rows of a stream's consumers. What they were given stays with them. */
  public static void removeAll(MetadataEdit tx, StreamInfo stream) {
    ConsumerInfo.of(tx, stream).forEach(consumer -> remove(tx, stream, consumer));
    GroupOrigin.forgetAll(tx, stream.id());
    for (Former reader : sourceReaders(tx, stream)) {
      if (stream.mayHoldPersonalData()) {
        tx.put(FORMER, reader.name, reader);
      }
      tx.delete(AT_SOURCE, ConsumerInfo.keyOf(stream.id(), reader.name));
    }
  }

  /** Counts groups that read a stream's events at an import's source. Cheap if all are counted. */
  public static CompletableFuture<Void> noteSourceReaders(
      Metadata metadata, String streamId, Collection<String> groups) {
    Image image = metadata.image();
    List<String> news =
        groups.stream()
            .filter(group -> image.get(AT_SOURCE, ConsumerInfo.keyOf(streamId, group)) == null)
            .toList();
    if (news.isEmpty()) {
      return Futures.done();
    }
    return metadata.update(
        tx -> {
          if (StreamInfo.withId(tx, streamId) != null) {
            news.forEach(
                group -> tx.put(AT_SOURCE, ConsumerInfo.keyOf(streamId, group), new Former(group)));
          }
        });
  }

  private static List<Former> sourceReaders(Rows rows, StreamInfo stream) {
    return rows.withPrefix(AT_SOURCE, ConsumerInfo.keyOf(stream.id(), ""));
  }

  /** Takes over those of another cluster, with the copies that they may have kept. */
  public static void inherit(MetadataEdit tx, Rows old) {
    inherit(tx, List.copyOf(of(old)));
    kept(old).forEach(copy -> copy.listIn(tx));
    for (StreamInfo stream : tx.all(StreamInfo.TABLE)) {
      sealedConsumers(old, stream.id()).forEach(name -> inheritSealed(tx, stream.id(), name));
    }
  }

  /** Takes over those of the cluster that a backup was made of. */
  public static void inherit(MetadataEdit tx, List<String> names) {
    names.forEach(name -> tx.put(FORMER, name, new Former(name)));
  }

  /** Takes over one that read a stream sealed, if that stream is restored. */
  public static void inheritSealed(MetadataEdit tx, String streamId, String name) {
    StreamInfo stream = StreamInfo.withId(tx, streamId);
    if (stream != null) {
      wasSealed(tx, streamId, stream.name(), name);
    }
  }

  /** Counts those that have left a stream, and so pass no cutover of the migration that begins. */
  public static void countOnceSealed(MetadataEdit tx, String streamId) {
    tx.withPrefix(ONCE_SEALED, ConsumerInfo.keyOf(streamId, ""))
        .forEach(left -> tx.put(FORMER, left.name, left));
  }

  /** Counts the stream's sealed consumers, which may have been served something sealed wrongly. */
  public static void suspectSealed(MetadataEdit tx, String streamId) {
    sealedConsumers(tx, streamId).stream()
        .filter(name -> tx.get(FORMER, name) == null)
        .forEach(name -> tx.put(FORMER, name, new Former(name)));
  }

  /**
   * The same, and has erasures wait until each is {@link #purged}. They were told that destroying a
   * key reaches those records. The stream may have been deleted.
   */
  public static void awaitPurges(MetadataEdit tx, String streamId, String streamName) {
    sealedConsumers(tx, streamId).forEach(name -> awaitPurge(tx, streamId, streamName, name));
  }

  /** The same, also for those that are declared before the oldest generation is retired. */
  public static void awaitPurgesOfOldGeneration(MetadataEdit tx, StreamInfo stream) {
    tx.put(SUSPECT, stream.id(), new Suspect(stream.oldestGeneration()));
    awaitPurges(tx, stream.id(), stream.name());
  }

  private static void awaitPurge(MetadataEdit tx, String streamId, String streamName, String name) {
    tx.put(FORMER, name, new Former(name));
    String description =
        "wrongly sealed records of %s that %s may have kept, until it has deleted them or fetched them afresh, and you run `shredlog consumer purged %s`"
            .formatted(streamName, name, asShellWord(name));
    String id = keptId(streamId, name);
    new PlaintextCopy(id, KEPT, description, streamName, streamId, null, null, 0, null).listIn(tx);
  }

  private static String asShellWord(String name) {
    return name.matches("[\\w.@-]+") ? name : "'" + name.replace("'", "'\\''") + "'";
  }

  /** Those that read the stream sealed, or did and have not been purged since. */
  public static List<String> sealedConsumers(Rows rows, String streamId) {
    String prefix = ConsumerInfo.keyOf(streamId, "");
    return Stream.concat(
            rows.withPrefix(ConsumerInfo.TABLE, prefix).stream()
                .filter(consumer -> consumer.reads() == Reads.SEALED)
                .map(ConsumerInfo::name),
            rows.withPrefix(ONCE_SEALED, prefix).stream().map(Former::name))
        .distinct()
        .toList();
  }

  private static String keptId(String streamId, String name) {
    return KEPT + "-" + PlaintextCopy.prefixOf(streamId) + name;
  }

  private static void unlistKept(MetadataEdit tx, String name) {
    for (PlaintextCopy copy : tx.withPrefix(PlaintextCopy.TABLE, KEPT + "-")) {
      String streamId = Objects.requireNonNull(copy.streamId());
      if (copy.id().equals(keptId(streamId, name))) {
        StreamInfo stream = StreamInfo.withId(tx, streamId);
        if (stream != null && stream.migrating()) {
          throw Refusal.conflict(
              "Stream '%s' can still serve '%s' wrongly sealed records. Finish `shredlog migrate retire %1$s` first."
                  .formatted(stream.name(), name));
        }
        PlaintextCopy.remove(tx, copy.id());
      }
    }
  }

  /** The operator's word that a consumer has only records of the kind that it is served now. */
  public static void purged(MetadataEdit tx, String name) {
    unlistKept(tx, name);
    tx.delete(FORMER, name);
    for (StreamInfo stream : tx.all(StreamInfo.TABLE)) {
      String key = ConsumerInfo.keyOf(stream.id(), name);
      for (Table<Former> table : List.of(ONCE_SEALED, AT_SOURCE)) {
        if (tx.get(table, key) != null) {
          tx.delete(table, key);
        }
      }
      ConsumerInfo consumer = tx.get(ConsumerInfo.TABLE, key);
      if (consumer != null) {
        tx.put(PURGED, consumer.key(), new Purged(consumer.generation()));
      }
    }
  }

  // A consumer that a cutover has moved was served the generation before, in which more was clear.
  private static boolean isOne(Rows rows, StreamInfo stream, ConsumerInfo consumer) {
    if (!stream.mayHoldPersonalData() || stream.isOwn()) {
      return false;
    }
    Purged purged = rows.get(PURGED, consumer.key());
    return consumer.reads() == Reads.OPEN
        || stream.policy() == null
        || !consumer.moved(stream)
        || consumer.generation() > (purged == null ? 0 : purged.generation);
  }
}
