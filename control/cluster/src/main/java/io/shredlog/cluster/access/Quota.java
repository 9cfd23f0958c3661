package io.shredlog.cluster.access;

import io.shredlog.cluster.Image;
import io.shredlog.cluster.MetadataEdit;
import io.shredlog.cluster.Table;
import java.util.Objects;

/**
 * The bytes a second that one principal may send to each node, and fetch from it. 0 means that the
 * quota doesn't say.
 */
public record Quota(String user, long produceBytesPerSecond, long fetchBytesPerSecond) {
  public static final Table<Quota> TABLE = Table.lasting("quotas", Quota.class);

  /** The name of the quota that each principal has where its own doesn't say. */
  public static final String DEFAULT = "*";

  static final Quota NONE = new Quota(DEFAULT, 0, 0);

  /** What holds for a principal. Here 0 means no limit. */
  public static Quota of(Image image, String principal) {
    if (image.sizeOf(TABLE) == 0) {
      return NONE;
    }
    Quota usual = Objects.requireNonNullElse(image.get(TABLE, DEFAULT), NONE);
    Quota own = Objects.requireNonNullElse(image.get(TABLE, principal), NONE);
    return new Quota(
        principal,
        (own.produceBytesPerSecond > 0 ? own : usual).produceBytesPerSecond,
        (own.fetchBytesPerSecond > 0 ? own : usual).fetchBytesPerSecond);
  }

  public void saveIn(MetadataEdit tx) {
    tx.put(TABLE, user, this);
  }

  public static void remove(MetadataEdit tx, String user) {
    tx.delete(TABLE, user);
  }
}
