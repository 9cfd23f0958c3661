package io.shredlog.partitions.replica;

import io.shredlog.cluster.Alarm;
import io.shredlog.cluster.NodeContext;
import io.shredlog.env.Method;
import io.shredlog.env.NodeId;
import io.shredlog.env.Refusal;
import io.shredlog.env.StoredFormat;
import io.shredlog.partitions.ScrubStamp;
import io.shredlog.raft.Entry;
import io.shredlog.raft.GroupId;
import io.shredlog.segmentlog.SegmentLog;
import io.shredlog.segmentlog.SegmentRewrite;
import io.shredlog.segmentlog.Span;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Mends a partition's damaged file with entries from its peers, one file at a time. */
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

  private static final Logger LOG = LoggerFactory.getLogger(Repair.class);
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  private final NodeContext node;
  private final LocalPartition partition;
  private final SegmentLog log;

  /** An entry that could not be read, or 0. */
  private final AtomicLong damaged = new AtomicLong();

  private volatile boolean running;

  Repair(NodeContext node, LocalPartition partition, SegmentLog log) {
    this.node = node;
    this.partition = partition;
    this.log = log;
    log.onDamage(
        index -> {
          if (damaged.compareAndSet(0, index)) {
            node.env().threads().bulk().execute(this::tick);
          }
        });
  }

  /** Answers a peer. It blocks on the disk. */
  Found serve(Wanted wanted, long committedIndex) {
    Span span = log.spanAt(wanted.from());
    if (span == null || !ScrubStamp.of(span.stamp()).covers(ScrubStamp.of(wanted.cleanThrough()))) {
      throw LogReader.lacking();
    }
    try {
      long to = Math.min(wanted.to(), committedIndex);
      return new Found(log.readToSend(wanted.from(), to, Rewriting.PAGE_BYTES));
    } catch (StoredFormat.DamagedException _) {
      throw LogReader.lacking();
    }
  }

  boolean isPending() {
    return damaged.get() != 0;
  }

  /** Starts or retries a repair, if one is needed. */
  synchronized void tick() {
    long index = damaged.get();
    if (index == 0 || running) {
      return;
    }
    Span span = log.spanAt(index);
    if (span == null) {
      damaged.set(0);
      return;
    }
    running = true;
    Rewriting.run(node.env().threads().bulk(), log, index, span.stamp(), this::intactEntries)
        .whenComplete((_, error) -> finish(index, error == null));
  }

  private void finish(long index, boolean repaired) {
    String where = partition.id() + " on " + node.self().name();
    String message =
        "A file of "
            + where
            + " is damaged, and no peer has a good copy to give. Check the other replicas.";
    Alarm alarm = Alarm.of("damaged-log", message).onStream(partition.id().stream()).about(where);
    if (repaired) {
      LOG.warn("Repaired a damaged file of {} at entry {}. Check the disk.", where, index);
      damaged.set(0);
      node.alarms().clear(alarm);
    } else {
      node.alarms().raise(alarm);
    }
    running = false;
  }

  private CompletableFuture<List<Entry>> intactEntries(SegmentRewrite rewrite) {
    long from = rewrite.nextIndex();
    try {
      return CompletableFuture.completedFuture(
          log.read(from, rewrite.lastIndex(), Rewriting.PAGE_BYTES));
    } catch (StoredFormat.DamagedException _) {
      // One entry at a time, so that a peer's own damage further on does not matter.
      var wanted = new Wanted(partition.replica().id(), from, from, rewrite.oldStamp());
      CompletableFuture<List<Entry>> found = CompletableFuture.failedFuture(LogReader.lacking());
      for (NodeId peer : partition.replica().status().membership().all()) {
        if (!peer.equals(node.env().self())) {
          found = found.exceptionallyCompose(_ -> ask(peer, wanted));
        }
      }
      return found;
    }
  }

  private CompletableFuture<List<Entry>> ask(NodeId peer, Wanted wanted) {
    return node.env()
        .rpc()
        .call(peer, READ, wanted, TIMEOUT)
        .thenApply(
            found -> {
              List<Entry> entries = found.entries();
              if (entries.isEmpty() || entries.getFirst().term() != log.term(wanted.from())) {
                throw Refusal.unavailable("The peer does not have that entry.");
              }
              return entries;
            });
  }
}
