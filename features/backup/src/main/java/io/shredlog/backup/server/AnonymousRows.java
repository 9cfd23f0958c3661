package io.shredlog.backup.server;

import io.shredlog.backup.api.BackupRoutes.Events;
import io.shredlog.backup.api.BackupRoutes.EventsFrom;
import io.shredlog.env.Env;
import io.shredlog.env.Workers;
import io.shredlog.keeper.AnonymousTables;
import io.shredlog.partitions.LogCut;
import io.shredlog.partitions.Partition;
import io.shredlog.partitions.compaction.ExposedRecords;
import io.shredlog.records.BatchHeader;
import io.shredlog.records.BatchWriter;
import io.shredlog.records.Compression;
import io.shredlog.records.EventBatch;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongPredicate;

/**
 * Leaves {@link ExposedRecords} out of the backups of {@link AnonymousTables}. A backup can't have
 * a pass before a day expires, as its table does. Thread-safe.
 */
final class AnonymousRows {
  /** Less than the room that making a chunk takes, which the search precedes. */
  private static final long MAP_BYTES = 8 << 20;

  private static final Duration KEPT_UNUSED = Duration.ofMinutes(5);

  private record Key(String backup, String streamId, int partition, LogCut cut) {}

  /** It serves every chunk from an offset on. */
  private record Search(long from, LongPredicate exposed, long usedAtNanos) {}

  private final Env env;
  private final Workers bulk;
  private final Map<Key, Search> searches = new ConcurrentHashMap<>();

  AnonymousRows(Env env) {
    this.env = env;
    bulk = env.threads().bulk();
  }

  /** Gives the chunk that the reader makes, less any such records. */
  CompletableFuture<Events> read(Partition partition, EventsFrom read, ChunkReader reader) {
    var stream = read.place().stream().info();
    LogCut cut = read.cut();
    // A restore asks before it takes one from within a migration.
    if (cut == null
        || !AnonymousTables.isOne(stream)
        || stream.migrating()
        || read.offset() < partition.state().startOffset()) {
      return reader.read(partition, read);
    }
    return exposedIn(partition, read, cut)
        .thenCompose(
            exposed ->
                reader
                    .read(partition, read)
                    .thenCompose(
                        chunk ->
                            partition
                                .largeEvents()
                                .run(
                                    bulk,
                                    limit ->
                                        bulk.submit(
                                            () -> without(exposed, chunk, reader, limit)))));
  }

  private CompletableFuture<LongPredicate> exposedIn(
      Partition partition, EventsFrom read, LogCut cut) {
    long now = env.clock().nanos();
    searches.values().removeIf(search -> now - search.usedAtNanos > KEPT_UNUSED.toNanos());
    var key = new Key(read.place().backup(), partition.streamId(), read.place().partition(), cut);
    Search known = searches.get(key);
    if (known != null && known.from <= read.offset()) {
      searches.put(key, new Search(known.from, known.exposed, now));
      return CompletableFuture.completedFuture(known.exposed);
    }
    return ExposedRecords.find(env, partition, read.offset(), cut, MAP_BYTES)
        .thenApply(
            exposed -> {
              searches.put(key, new Search(read.offset(), exposed, env.clock().nanos()));
              return exposed;
            });
  }

  private static Events without(
      LongPredicate exposed, Events chunk, ChunkReader reader, int largestEventBytes) {
    var events = new EventBatch();
    var writer = new BatchWriter(Compression.ZSTD);
    boolean anyLeftOut = false;
    for (ByteBuffer batch :
        BatchHeader.split(ByteBuffer.wrap(reader.withoutBlocks(chunk.bytes())))) {
      for (long next = BatchHeader.baseOffset(batch); next <= BatchHeader.lastOffset(batch); ) {
        next = events.clear().readWindow(batch, next, Long.MAX_VALUE, largestEventBytes);
        for (int event = 0; event < events.count(); event++) {
          if (exposed.test(events.offset(event))) {
            anyLeftOut = true;
          } else {
            writer.add(events, event);
          }
        }
        writer.endBatch();
      }
    }
    return anyLeftOut ? new Events(chunk.from(), chunk.to(), writer.toArray()) : chunk;
  }
}
