package io.shredlog.cluster;

import io.shredlog.cluster.ConsumerInfo.Reads;
import io.shredlog.env.Refusal;
import java.util.List;
import java.util.Objects;
import java.util.SortedSet;
import java.util.TreeSet;

/**
 * The consumers that may have personal data which no erasure reaches: those that are given it now,
 * and those that were, until an operator says that those records are gone.
 */
public final class Recipients {
  private record Former(String name) {}

  /** A consumer has no record of its stream from before this generation. */
  private record Purged(int generation) {}

  /** By consumer's name. */
  private static final Table<Former> FORMER = new Table<>("former-recipients", Former.class);

  /** By {@link ConsumerInfo#key}. */
  private static final Table<Purged> PURGED = new Table<>("purged-consumers", Purged.class);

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
    }
    return names;
  }

  /** Call it when a consumer is declared anew. */
  public static void redeclare(Transaction tx, StreamInfo stream, ConsumerInfo next) {
    ConsumerInfo before = tx.get(ConsumerInfo.TABLE, next.key());
    if (before != null
        && isOne(tx, stream, before)
        && next.reads() == Reads.SEALED
        && before.reads() == Reads.OPEN) {
      tx.put(FORMER, before.name(), new Former(before.name()));
    }
  }

  /** Deletes a consumer's row. What it was given stays with it. */
  public static void remove(Transaction tx, StreamInfo stream, ConsumerInfo consumer) {
    if (isOne(tx, stream, consumer)) {
      tx.put(FORMER, consumer.name(), new Former(consumer.name()));
    }
    tx.delete(ConsumerInfo.TABLE, consumer.key());
    tx.delete(PURGED, consumer.key());
  }

  /** Takes over those of the cluster that a backup was made of. */
  public static void inherit(Transaction tx, List<String> names) {
    names.forEach(name -> tx.put(FORMER, name, new Former(name)));
  }

  /** Counts the stream's sealed consumers, which may have been served something sealed wrongly. */
  public static void suspectSealed(Transaction tx, StreamInfo stream) {
    sealedConsumers(tx, stream).stream()
        .filter(name -> tx.get(FORMER, name) == null)
        .forEach(name -> tx.put(FORMER, name, new Former(name)));
  }

  /**
   * The same, and has erasures wait until each is {@link #purged}. They were told that destroying a
   * key reaches those records.
   */
  public static void awaitPurges(Transaction tx, StreamInfo stream) {
    suspectSealed(tx, stream);
    for (String name : sealedConsumers(tx, stream)) {
      String description =
          "wrongly sealed records of %s that %s may have kept, until it has deleted them or fetched them afresh, and you run `shredlog consumer purged %<s`"
              .formatted(stream.name(), name);
      String id = keptId(stream.id(), name);
      new PlaintextCopy(id, KEPT, description, stream.name(), stream.id(), null, null, 0, null)
          .listIn(tx);
    }
  }

  private static List<String> sealedConsumers(Rows rows, StreamInfo stream) {
    return ConsumerInfo.of(rows, stream).stream()
        .filter(consumer -> consumer.reads() == Reads.SEALED)
        .map(ConsumerInfo::name)
        .toList();
  }

  private static String keptId(String streamId, String name) {
    return KEPT + "-" + PlaintextCopy.prefixOf(streamId) + name;
  }

  private static void unlistKept(Transaction tx, String name) {
    for (PlaintextCopy copy : tx.withPrefix(PlaintextCopy.TABLE, KEPT + "-")) {
      String streamId = Objects.requireNonNull(copy.streamId());
      if (copy.id().equals(keptId(streamId, name))) {
        StreamInfo stream = StreamInfo.withId(tx, streamId);
        if (stream != null && stream.migrating()) {
          throw Refusal.conflict(
              "Stream '%s' can still serve '%s' wrongly sealed records. Finish `shredlog migrate retire %1$s` first."
                  .formatted(stream.name(), name));
        }
        tx.delete(PlaintextCopy.TABLE, copy.id());
      }
    }
  }

  /** The operator's word that a consumer has only records of the kind that it is served now. */
  public static void purged(Transaction tx, String name) {
    unlistKept(tx, name);
    tx.delete(FORMER, name);
    for (StreamInfo stream : tx.all(StreamInfo.TABLE)) {
      ConsumerInfo consumer = tx.get(ConsumerInfo.TABLE, ConsumerInfo.keyOf(stream.id(), name));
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
