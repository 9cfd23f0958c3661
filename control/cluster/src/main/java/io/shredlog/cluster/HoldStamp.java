package io.shredlog.cluster;

import io.shredlog.env.Refusal;

/**
 * Changes after each legal hold is placed, and before that is acknowledged. A deletion reads it
 * before the holds, and commits only if it is the same, so it has seen every acknowledged hold.
 */
public record HoldStamp(String value) {
  private static final Table<HoldStamp> TABLE = new Table<>("hold-stamp", HoldStamp.class);
  private static final Table<HoldStamp> OVERRIDES =
      new Table<>("holds-overridden", HoldStamp.class);
  private static final String KEY = "latest";

  public static HoldStamp of(Rows rows) {
    HoldStamp stamp = rows.get(TABLE, KEY);
    return stamp == null ? new HoldStamp("") : stamp;
  }

  /** Makes this, which must be drawn at random, the stamp. */
  public void put(MetadataEdit tx) {
    tx.put(TABLE, KEY, this);
  }

  /**
   * Makes sure that there is one, which tells a new policy to wait for the keepers. Early releases
   * placed holds with no stamp. Overrides stay in force.
   */
  public static void stampIfNone(MetadataEdit tx) {
    if (of(tx).value.isEmpty()) {
      var stamp = new HoldStamp("first");
      tx.all(StreamInfo.TABLE).stream()
          .filter(stream -> isOverridden(tx, stream.id()))
          .forEach(stream -> stamp.override(tx, stream.id()));
      stamp.put(tx);
    }
  }

  /** Refuses to go on if a hold has been placed since this was read. */
  public void requireCurrent(Rows rows) {
    if (!equals(of(rows))) {
      throw placedMeanwhile();
    }
  }

  public static Refusal placedMeanwhile() {
    return Refusal.conflict(
        "A legal hold was placed meanwhile, so nothing was deleted. Run the command again.");
  }

  /** Records the operator's word that the holds so far cover none of a stream's unknown people. */
  public void override(MetadataEdit tx, String streamId) {
    tx.put(OVERRIDES, streamId, this);
  }

  /** Whether that word was given, and no hold has been placed since. */
  public static boolean isOverridden(Rows rows, String streamId) {
    return of(rows).equals(rows.get(OVERRIDES, streamId));
  }

  public static void forgetOverride(MetadataEdit tx, String streamId) {
    if (tx.get(OVERRIDES, streamId) != null) {
      tx.delete(OVERRIDES, streamId);
    }
  }
}
