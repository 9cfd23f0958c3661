package io.shredlog.imports;

import io.shredlog.cluster.ConsumerInfo;
import io.shredlog.cluster.Metadata;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.Table;
import io.shredlog.cluster.Transaction;
import io.shredlog.env.Futures;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The groups that read an imported stream here, and so keep positions that the source forgets.
 *
 * <p>A consumer that assigns itself partitions joins nothing, and asks for its position just as a
 * tool does. So an asker that is named after the group is recorded, and the group counts as reading
 * once that name is a consumer of the stream. Any other name may be a reader's for another group.
 */
record ReadingGroups(Metadata metadata, Import row) {
  /** Java numbers its consumers, so only the latest are kept. */
  static final int MOST_ASKERS = 16;

  record Askers(String group, List<String> names) {}

  /** By stream id and group. */
  private static final Table<Askers> ASKERS = new Table<>("import-askers", Askers.class);

  /** Whether it is the group's own name, or Java's id, which ends in a number or an instance id. */
  static boolean isNamedAfter(String group, String consumer) {
    return consumer.equals(group) || consumer.startsWith("consumer-" + group + "-");
  }

  boolean has(String group) {
    return MovedGroups.joined(metadata, row).has(group)
        || anyReads(metadata.image(), askers(metadata.image(), group));
  }

  /** Needs the controller, unless the group or this asker is known already. */
  CompletableFuture<Void> noteAsker(String group, String name) {
    if (has(group) || askers(metadata.image(), group).contains(name)) {
      return Futures.done();
    }
    return metadata.update(
        tx -> {
          var names = new ArrayList<>(askers(tx, group));
          if (row.isStillIn(tx) && !names.contains(name) && !anyReads(tx, names)) {
            names.addFirst(name);
            var latest = names.stream().limit(MOST_ASKERS).toList();
            tx.put(ASKERS, row.keyOf(group), new Askers(group, latest));
          }
        });
  }

  static void forget(Transaction tx, Import row) {
    tx.withPrefix(ASKERS, row.keyOf("")).forEach(one -> tx.delete(ASKERS, row.keyOf(one.group)));
  }

  private List<String> askers(Rows rows, String group) {
    Askers askers = rows.get(ASKERS, row.keyOf(group));
    return askers == null ? List.of() : askers.names;
  }

  private boolean anyReads(Rows rows, List<String> names) {
    String streamId = String.valueOf(row.streamId());
    return names.stream()
        .anyMatch(name -> rows.get(ConsumerInfo.TABLE, ConsumerInfo.keyOf(streamId, name)) != null);
  }
}
