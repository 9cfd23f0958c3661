package io.shredlog.cluster;

import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A consistent view of the metadata. */
public interface Rows {
  /** One row, if it exists. */
  <V> @Nullable V get(Table<V> table, String key);

  /** The rows whose keys start with a prefix, in key order. */
  <V> List<V> withPrefix(Table<V> table, String prefix);

  /** Every row, in key order. */
  default <V> List<V> all(Table<V> table) {
    return withPrefix(table, "");
  }

  /** The rows that pass a test, which an image runs once for each name and version of the table. */
  default <V> List<V> where(Table<V> table, Object name, Predicate<V> test) {
    return all(table).stream().filter(test).toList();
  }
}
