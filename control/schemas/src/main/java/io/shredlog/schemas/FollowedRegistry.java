package io.shredlog.schemas;

import io.shredlog.cluster.MetadataEdit;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.SealedSettings;
import io.shredlog.cluster.Table;
import io.shredlog.env.Method;
import org.jspecify.annotations.Nullable;

/** The schema registry from which the controller's leader fetches new schemas. */
public record FollowedRegistry(String url, @Nullable SealedSettings login) {
  public static final Table<FollowedRegistry> TABLE =
      new Table<>("schema-registry", FollowedRegistry.class);
  public static final String KEY = "followed";

  /** Has the controller's leader add the schema with this id or GUID. It refuses if it can't. */
  public static final Method<String, Boolean> FETCH =
      Method.of("schemas.fetch", Method.Lane.LIVE, String.class, Boolean.class);

  public static @Nullable FollowedRegistry of(Rows rows) {
    return rows.get(TABLE, KEY);
  }

  public void saveIn(MetadataEdit tx) {
    tx.put(TABLE, KEY, this);
  }

  public static void remove(MetadataEdit tx) {
    tx.delete(TABLE, KEY);
  }
}
