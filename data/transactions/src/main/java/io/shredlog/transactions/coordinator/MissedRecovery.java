package io.shredlog.transactions.coordinator;

import io.shredlog.cluster.Alarm;
import io.shredlog.cluster.GroupKind;
import io.shredlog.cluster.Metadata;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.Placement;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.Table;
import io.shredlog.env.Futures;
import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/**
 * A participant's recovery of which a shard could not be told, since it lacked its majority. Its
 * next coordinator aborts and names the transactions, and then deletes the row.
 */
record MissedRecovery(int shard, Placement recovered) {
  private static final Table<MissedRecovery> TABLE =
      new Table<>("missed-recoveries", MissedRecovery.class);
  private static final Duration SHOWN_FOR = Duration.ofDays(1);

  static List<MissedRecovery> of(Rows rows, int shard) {
    return rows.withPrefix(TABLE, shard + "/");
  }

  /**
   * Completes once every {@link Metadata#recent} image has them. Release 0.4.0 keeps the rows
   * unread, so its coordinator acts on them only once it is upgraded.
   */
  static CompletableFuture<Void> note(Metadata metadata, List<MissedRecovery> missed) {
    return missed.isEmpty()
        ? Futures.done()
        : metadata
            .update(tx -> missed.forEach(one -> tx.put(TABLE, one.key(), one)))
            .thenCompose(_ -> metadata.awaitSpread());
  }

  /** Names the ids of one shard that have written there, and forgets the recoveries. */
  static CompletableFuture<Void> report(
      NodeContext node, List<MissedRecovery> missed, Collection<IdState> ids) {
    Set<String> streams =
        missed.stream().map(one -> IdState.streamOf(one.recovered)).collect(Collectors.toSet());
    String shard = GroupKind.TRANSACTION_SHARD.group(missed.getFirst().shard).name();
    IdState.naming(
            "A recovery could not reach the coordinator of these ids. Their transactions may have lost a part in it, and kept the rest, unless they were still open and so are aborted",
            ids.stream().filter(id -> !Collections.disjoint(id.streamIds(), streams)).toList())
        .forEach(
            message ->
                node.alarms()
                    .remember(Alarm.of("transaction-torn", message).about(shard), SHOWN_FOR));
    return node.metadata().update(tx -> missed.forEach(one -> tx.delete(TABLE, one.key())));
  }

  private String key() {
    return shard + "/" + recovered.group().name();
  }
}
