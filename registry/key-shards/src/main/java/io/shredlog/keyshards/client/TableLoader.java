package io.shredlog.keyshards.client;

import io.shredlog.cluster.GroupKind;
import io.shredlog.cluster.NodeContext;
import io.shredlog.env.Repeat;
import io.shredlog.env.RequestScope;
import io.shredlog.keyshards.TableMark;
import io.shredlog.keyshards.shard.LookupRequest;
import io.shredlog.keyshards.shard.TableRows;
import io.shredlog.sealing.ids.KeyIds;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Brings other nodes' whole tables of keys into the bulk cache, where they fit and bulk work is
 * about to meet everyone many times. Each key then crosses the network once, and few look-ups wait
 * for a shard. It only chooses whom to ask about: their keys come by an ordinary look-up, so the
 * same leases, erasures and marks hold. Thread-safe.
 */
final class TableLoader {
  /** Loading a key costs about as much as asking for it twice, and some are never needed. */
  private static final int USES_OF_A_KEY_TO_BEGIN = 6;

  private static final int USES_OF_A_KEY_TO_GO_ON = 2;

  /** A long stream may be about few of the cluster's people, whom the cache soon has anyway. */
  private static final int ROWS_FOR_EACH_MISS_TO_BEGIN = 16;

  /** Long enough to show how fast a table grows. */
  private static final long LEAST_WATCH_NANOS = Duration.ofSeconds(1).toNanos();

  /** A table is followed once it has grown by so many rows, or has doubled. */
  private static final int ROWS_WORTH_A_CALL = 256;

  /** What is known of one shard's table, since the cache was last wiped. */
  private static final class Progress {
    final int wipes;
    volatile int rows;
    CompletableFuture<?> loading = CompletableFuture.completedFuture(null);

    // Before loading begins: the misses since a time at which the table had so many rows.
    long misses;
    long sinceNanos;
    int rowsThen;

    Progress(int wipes) {
      this.wipes = wipes;
    }
  }

  private final NodeContext node;
  private final LeasedCache cache;
  private final Function<KeyIds, CompletableFuture<?>> load;
  private final Progress[] shards;
  private volatile long lookUpsAhead;

  /** While tables are being loaded or followed, the cache's count of wipes; and otherwise -1. */
  private volatile int activeAtWipes = -1;

  /** {@code load} brings the keys of some ids into the cache. */
  TableLoader(NodeContext node, LeasedCache cache, Function<KeyIds, CompletableFuture<?>> load) {
    this.node = node;
    this.cache = cache;
    this.load = load;
    this.shards =
        Stream.generate(() -> new Progress(cache.wipes()))
            .limit(node.settings().keyShards())
            .toArray(Progress[]::new);
  }

  /** See {@link io.shredlog.keyshards.Keys#expectBulkLookUps}. */
  void expect(long lookUps) {
    lookUpsAhead = lookUps;
  }

  /** Whether the cache is to have every key, so that those which are asked for should stay. */
  boolean isActive() {
    return activeAtWipes == cache.wipes();
  }

  /** A bulk look-up has had to ask about so many people, of a table with no replica here. */
  synchronized void missed(TableMark table, int people) {
    if (shards[table.shard()].wipes != cache.wipes()) {
      shards[table.shard()] = new Progress(cache.wipes());
    }
    Progress progress = shards[table.shard()];
    if (!isActive()) {
      watch(progress, table.rows(), people);
    } else if (!repays(table.rows(), USES_OF_A_KEY_TO_GO_ON)) {
      activeAtWipes = -1;
    }
    if (isActive()
        && progress.loading.isDone()
        && table.rows() - progress.rows >= Math.clamp(progress.rows, 1, ROWS_WORTH_A_CALL)) {
      // After a failure, the next miss goes on from where this stopped.
      RequestScope.apart(
          () ->
              progress.loading =
                  Repeat.on(node.env().threads().bulk(), () -> loadMore(table.shard(), progress)));
    }
  }

  /** Begins if it would repay even were the table to go on growing as it has lately. */
  private void watch(Progress progress, int rows, int people) {
    long now = node.env().clock().nanos();
    if (progress.misses > 0
        && progress.misses >= rows / ROWS_FOR_EACH_MISS_TO_BEGIN
        && now - progress.sinceNanos >= LEAST_WATCH_NANOS) {
      double rowsAMiss = (double) Math.max(0, rows - progress.rowsThen) / progress.misses;
      if (repays(rows + rowsAMiss * lookUpsAhead / shards.length, USES_OF_A_KEY_TO_BEGIN)) {
        activeAtWipes = progress.wipes;
      }
      progress.misses = 0;
    }
    if (progress.misses == 0) {
      progress.sinceNanos = now;
      progress.rowsThen = rows;
    }
    progress.misses += people;
  }

  /** Ids are hashes, so every shard's table is about as long. */
  private boolean repays(double rowsOfOneShard, int uses) {
    double people = rowsOfOneShard * shards.length;
    return people <= cache.mostKeys() && people * uses <= lookUpsAhead;
  }

  private CompletableFuture<Boolean> loadMore(int shard, Progress progress) {
    if (progress.wipes != cache.wipes() || !isActive()) {
      return Repeat.STOP;
    }
    Duration patience = LookupRequest.bulkTry(node.metadata().image());
    return node.leaders()
        .call(
            GroupKind.KEY_SHARD.group(shard),
            LookupRequest.amongShards(shards.length, TableRows.LIST),
            new TableRows.Wanted(shard, progress.rows),
            patience,
            patience)
        .thenComposeAsync(listed -> take(listed.ids(), progress), node.env().threads().bulk());
  }

  private CompletableFuture<Boolean> take(KeyIds ids, Progress progress) {
    int end = progress.rows + ids.size();
    return load.apply(ids)
        .thenApply(
            _ -> {
              progress.rows = end;
              return ids.size() == LookupRequest.MAX_IDS;
            });
  }
}
