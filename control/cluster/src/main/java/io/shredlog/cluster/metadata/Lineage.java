package io.shredlog.cluster.metadata;

import io.shredlog.cluster.Table;
import io.shredlog.env.Codec;
import io.shredlog.raft.core.Terms;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The leaderships that have made an image, as one of its rows. Each draws an id and writes it here
 * before any other change, so the row's version is the first of its own.
 *
 * @param earlier the latest of the leaderships before, oldest first
 * @param recoveryTerm the first term after the last recovery of the controller that is dealt with
 */
record Lineage(String cluster, String leader, List<Leg> earlier, long recoveryTerm) {
  static final Table<Lineage> TABLE = new Table<>("lineage", Lineage.class);

  private static final String KEY = "metadata";
  private static final int MOST_LEGS = 256;

  record Leg(String leader, long firstVersion) {}

  static @Nullable Lineage of(StoredImage image) {
    return image.get(TABLE, KEY);
  }

  /** The change by which a new leadership begins to add to an image. */
  static Delta.Change extend(StoredImage image, String cluster, String leader, long term) {
    List<Leg> legs = legsOf(image);
    var next =
        new Lineage(
            cluster,
            leader,
            legs.subList(Math.max(0, legs.size() - MOST_LEGS), legs.size()),
            Terms.lastRecovery(term));
    return new Delta.Change(TABLE.name(), KEY, Codec.cbor(Lineage.class).encode(next));
  }

  /** Whether the controller has been recovered in or before a term, and the image predates that. */
  static boolean predatesRecovery(StoredImage image, long term) {
    Lineage lineage = of(image);
    return (lineage == null ? image.version() : lineage.recoveryTerm) < Terms.lastRecovery(term);
  }

  /**
   * Whether an image leaves nothing to be learnt from the one with that stamp: it is that one,
   * descends from it, or comes after a restart that gave it up. One with no lineage has no say.
   */
  static boolean covers(StoredImage image, Stamp other) {
    if (other.leader() == null || other.equals(image.stamp())) {
      return true;
    }
    if (of(image) == null || other.version() >= image.version()) {
      return false;
    }
    if (Terms.recoveries(other.version()) < Terms.recoveries(image.version())) {
      return true;
    }
    List<Leg> legs = legsOf(image);
    return legs.reversed().stream()
        .filter(leg -> leg.firstVersion <= other.version())
        .findFirst()
        .map(leg -> leg.leader.equals(other.leader()))
        .orElse(legs.size() > MOST_LEGS);
  }

  /** Whether a node that has the other image is to take this one. */
  static boolean supersedes(StoredImage image, StoredImage other) {
    return of(image) == null
        ? (of(other) == null && image.version() > other.version())
        : (covers(image, other.stamp()) && !image.stamp().equals(other.stamp()));
  }

  private static List<Leg> legsOf(StoredImage image) {
    Lineage lineage = of(image);
    return lineage == null
        ? List.of()
        : Stream.concat(
                lineage.earlier.stream(),
                Stream.of(new Leg(lineage.leader, image.versionOf(TABLE.name(), KEY))))
            .toList();
  }
}
