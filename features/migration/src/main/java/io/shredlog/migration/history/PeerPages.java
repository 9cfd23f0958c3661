package io.shredlog.migration.history;

import io.shredlog.env.Env;
import io.shredlog.env.Method;
import io.shredlog.env.NodeId;
import io.shredlog.env.Refusal;
import io.shredlog.partitions.LargeEvents;
import io.shredlog.partitions.StoredBatch;
import io.shredlog.partitions.StoredPage;
import io.shredlog.raft.GroupId;
import io.shredlog.sealing.Form;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;

/**
 * Reads a range that this replica lacks from a peer that has it. A leader may be without a file for
 * long, as when its disk has no room for one, and its consumers must not wait for that.
 */
final class PeerPages {
  private record Wanted(GroupId group, RangeRef file, long offset, int maxBytes) {}

  private record Page(List<byte[]> batches, long endOffset) {}

  private static final Method<Wanted, Page> READ =
      Method.of("migration.read-page", Method.Lane.BULK, Wanted.class, Page.class);
  private static final Duration TIMEOUT = Duration.ofSeconds(3);

  private PeerPages() {}

  static void serve(Env env, Histories histories) {
    env.rpc()
        .serve(
            READ,
            (_, wanted) ->
                env.threads()
                    .disk()
                    .compose(() -> serve(env, histories.require(wanted.group()), wanted)));
  }

  private static CompletableFuture<Page> serve(Env env, History history, Wanted wanted) {
    return history
        .partition()
        .largeEvents()
        .run(
            env.threads().disk(),
            limit -> CompletableFuture.completedFuture(read(history, wanted, limit)));
  }

  private static Page read(History history, Wanted wanted, int largestEventBytes) {
    StoredPage page =
        history
            .rangeFiles()
            .page(
                wanted.file(),
                wanted.offset(),
                wanted.maxBytes(),
                LargeEvents.admitting(largestEventBytes),
                history.partition()::hasher);
    return new Page(page.batches().stream().map(PeerPages::bytesOf).toList(), page.endOffset());
  }

  private static byte[] bytesOf(StoredBatch batch) {
    var bytes = new byte[batch.bytes().remaining()];
    batch.bytes().duplicate().get(bytes);
    return bytes;
  }

  /** Asks each peer in turn, and fails as unavailable if none has the file. */
  static CompletableFuture<StoredPage> read(
      Env env, History history, RangeRef file, long offset, int maxBytes, IntConsumer admit) {
    var wanted = new Wanted(history.group(), file, offset, maxBytes);
    CompletableFuture<Page> found = CompletableFuture.failedFuture(lacking());
    for (NodeId peer : history.partition().replica().status().membership().all()) {
      if (!peer.equals(env.self())) {
        found = found.exceptionallyCompose(_ -> env.rpc().call(peer, READ, wanted, TIMEOUT));
      }
    }
    return found.handle(
        (page, _) -> {
          if (page == null) {
            throw lacking();
          }
          page.batches().forEach(bytes -> admit.accept(bytes.length));
          return new StoredPage(
              page.batches().stream()
                  .map(
                      bytes ->
                          new StoredBatch(
                              ByteBuffer.wrap(bytes), Form.SEALED, history.partition()::hasher))
                  .toList(),
              page.endOffset());
        });
  }

  private static Refusal lacking() {
    return Refusal.unavailable("No replica in reach has that file of the new stream. Try again.");
  }
}
