package io.shredlog.cluster.marks;

import io.shredlog.cluster.MetadataEdit;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.Table;

/**
 * Marks a cluster before its first readmission goes to the ledger. So a policy's order, which can't
 * read the ledger as it commits, can depend on there having been none.
 */
public record Readmissions(boolean begun) {
  private static final Table<Readmissions> TABLE = new Table<>("readmissions", Readmissions.class);
  private static final String KEY = "any";

  public static boolean haveBegun(Rows rows) {
    return rows.get(TABLE, KEY) != null;
  }

  public static void begin(MetadataEdit tx) {
    if (!haveBegun(tx)) {
      tx.put(TABLE, KEY, new Readmissions(true));
    }
  }
}
