package io.shredlog.cluster.marks;

import io.shredlog.cluster.Metadata;
import io.shredlog.cluster.MetadataEdit;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.Table;
import io.shredlog.env.Loop;
import io.shredlog.env.Timer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * A row that one request puts on a stream for a short while, and that no other request's equals.
 */
public interface PassingMark {
  /** By stream id. */
  Table<? extends PassingMark> table();

  String streamId();

  default boolean stands(Rows rows) {
    return equals(rows.get(table(), streamId()));
  }

  default void lift(MetadataEdit tx) {
    if (stands(tx)) {
      tx.delete(table(), streamId());
    }
  }

  /** Has the controller lift each of a table's marks after between once and twice that time. */
  static void liftOld(
      Loop loop, Metadata metadata, Table<? extends PassingMark> table, Duration age) {
    metadata.whileLeading(loop, () -> keepLifting(loop, metadata, table, age));
  }

  private static Timer keepLifting(
      Loop loop, Metadata metadata, Table<? extends PassingMark> table, Duration age) {
    var seen = new ArrayList<PassingMark>();
    return loop.every(
        age,
        () -> {
          List<PassingMark> old =
              seen.stream().filter(mark -> mark.stands(metadata.image())).toList();
          seen.clear();
          seen.addAll(metadata.image().all(table));
          if (!old.isEmpty()) {
            metadata.update(tx -> old.forEach(mark -> mark.lift(tx)));
          }
        });
  }
}
