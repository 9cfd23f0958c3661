package io.shredlog.partitions.replica;

import io.shredlog.cluster.NodeContext;
import io.shredlog.env.Futures;
import io.shredlog.env.Method;
import io.shredlog.env.NodeId;
import io.shredlog.env.Refusal;
import io.shredlog.env.StoredFormat;
import io.shredlog.partitions.ScrubStamp;
import io.shredlog.raft.Entry;
import io.shredlog.raft.GroupId;
import io.shredlog.raft.LogStore;
import io.shredlog.segmentlog.SegmentLog;
import io.shredlog.segmentlog.Span;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Exchanges the entries that mend a partition's damaged files, without undoing a scrub. */
final class Repair {
  /**
   * Asks for committed entries.
   *
   * @param cleanThrough the peer's copy must be scrubbed this far, or it would bring erased
   *     people's plaintext back to a disk that has confirmed its removal
   */
  record Wanted(GroupId group, long from, long to, long cleanThrough) {}

  record Found(List<Entry> entries) {}

  static final Method<Wanted, Found> READ =
      Method.of("log.repair", Method.Lane.BULK, Wanted.class, Found.class);

  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  private final NodeContext node;
  private final LocalPartition partition;
  private final SegmentLog log;

  Repair(NodeContext node, LocalPartition partition, SegmentLog log) {
    this.node = node;
    this.partition = partition;
    this.log = log;
    log.mendFrom(this::fromAnyPeer);
  }

  /** Answers a peer. */
  CompletableFuture<Found> serve(Wanted wanted, long committedIndex) {
    Span span = log.spanAt(wanted.from());
    if (span == null || !ScrubStamp.of(span.stamp()).covers(ScrubStamp.of(wanted.cleanThrough()))) {
      throw LogReader.lacking();
    }
    long to = Math.min(wanted.to(), committedIndex);
    return log.load(
            wanted.from(), to, Rewriting.PAGE_BYTES, LogStore.Use.SEND, node.env().threads().bulk())
        .thenApply(Found::new)
        .exceptionallyCompose(
            error ->
                CompletableFuture.failedFuture(
                    Futures.cause(error) instanceof StoredFormat.DamagedException
                        ? LogReader.lacking()
                        : error));
  }

  private CompletableFuture<List<Entry>> fromAnyPeer(long index, long stamp) {
    var wanted = new Wanted(partition.replica().id(), index, index, stamp);
    CompletableFuture<List<Entry>> found = CompletableFuture.failedFuture(LogReader.lacking());
    for (NodeId peer : partition.replica().status().membership().all()) {
      if (!peer.equals(node.env().self())) {
        found = found.exceptionallyCompose(_ -> ask(peer, wanted));
      }
    }
    return found;
  }

  private CompletableFuture<List<Entry>> ask(NodeId peer, Wanted wanted) {
    return node.env()
        .rpc()
        .call(peer, READ, wanted, TIMEOUT)
        .thenApply(
            found -> {
              List<Entry> entries = found.entries();
              if (entries.isEmpty()) {
                throw Refusal.unavailable("The peer does not have that entry.");
              }
              return entries;
            });
  }
}
