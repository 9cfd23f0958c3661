package io.shredlog.cluster;

import io.shredlog.env.Refusal;
import java.util.List;

/**
 * The purposes that a policy may name. The ledger has their settings. A name comes here only once
 * every node with a lease has heard of it.
 */
public final class PurposeNames {
  public static final Table<String> TABLE = Table.lasting("purposes", String.class);

  private PurposeNames() {}

  /** Refuses unless all are set. */
  public static void require(Rows rows, List<String> names) {
    for (String name : names) {
      if (rows.get(TABLE, name) == null) {
        throw unset(name);
      }
    }
  }

  public static Refusal unset(String name) {
    return Refusal.invalid(
        "The purpose '%s' is not set. See `shredlog purpose list`, or run `shredlog purpose set %<s`."
            .formatted(name));
  }
}
