package io.shredlog.raft.host;

import io.shredlog.env.Env;
import io.shredlog.env.NodeId;
import io.shredlog.env.Refusal;
import io.shredlog.raft.Entry;
import io.shredlog.raft.GroupId;
import io.shredlog.raft.LogStore;
import io.shredlog.raft.core.RaftCore;
import io.shredlog.raft.core.RaftLog;
import io.shredlog.raft.host.PeerCalls.Entries;
import io.shredlog.raft.host.PeerCalls.EntriesRequest;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads entries that have left memory: from the store or, where that is damaged, from a peer. */
final class LogReads {
  private static final Logger LOG = LoggerFactory.getLogger(LogReads.class);
  private static final Duration RETRY = Duration.ofMillis(500);

  private final Env env;
  private final GroupId id;
  private final LogStore store;
  private final LoadTurns turns;
  private final RaftCore core;
  private final RaftLog log;
  private final Snapshots snapshots;
  private final ReplicaExecutor executor;

  LogReads(
      Env env,
      GroupId id,
      LogStore store,
      LoadTurns turns,
      RaftCore core,
      Snapshots snapshots,
      ReplicaExecutor executor) {
    this.env = env;
    this.id = id;
    this.store = store;
    this.turns = turns;
    this.core = core;
    this.log = core.log();
    this.snapshots = snapshots;
    this.executor = executor;
  }

  void toApply(long from, long to, int maxBytes, Consumer<List<Entry>> loaded) {
    load(from, to, maxBytes, LogStore.Use.APPLY, loaded);
  }

  void toSend(long from, long to, int maxBytes, Consumer<List<Entry>> loaded) {
    load(from, to, maxBytes, LogStore.Use.SEND, loaded);
  }

  /** A replica that closes doesn't wait for a load, which may itself be waiting for room. */
  private void load(
      long from, long to, int maxBytes, LogStore.Use use, Consumer<List<Entry>> loaded) {
    executor.when(
        turns.load(store, from, to, maxBytes, use),
        loaded,
        error -> {
          LOG.warn(
              "Group {} can't read entry {}, and asks its peers: {}", id, from, error.toString());
          executor.when(
              fromPeers(from, to), entries -> borrowed(entries, loaded), _ -> stuck(loaded));
        });
  }

  CompletableFuture<List<Entry>> fromPeers(long from, long to) {
    return ask(log.membership().without(env.self()).all(), new EntriesRequest(id, from, to));
  }

  CompletableFuture<Entries> serve(EntriesRequest request) {
    return stored(request.from(), Math.min(request.to(), log.commitIndex()))
        .thenApply(Entries::new);
  }

  private CompletableFuture<List<Entry>> stored(long from, long to) {
    if (from < log.firstIndex() || from > to) {
      throw Refusal.unavailable("This replica does not have those entries.");
    }
    var read = new CompletableFuture<List<Entry>>();
    executor.when(
        turns.load(store, from, to, PeerCalls.PIECE_BYTES, LogStore.Use.SEND),
        read::complete,
        _ -> read.completeExceptionally(Refusal.unavailable("This replica can't read them.")));
    return read;
  }

  // A deposed leader's log may differ from what a peer has committed since.
  private void borrowed(List<Entry> entries, Consumer<List<Entry>> loaded) {
    if (log.holds(entries.getLast().index(), entries.getLast().term())) {
      loaded.accept(entries);
    } else {
      stuck(loaded);
    }
  }

  /** No replica has the entries to hand. Another leader, or a snapshot, may do without them. */
  private void stuck(Consumer<List<Entry>> loaded) {
    NodeId leader = core.knownLeader();
    if (core.asLeader() != null && log.membership().voters().size() > 1) {
      snapshots.request();
      core.resign();
    } else if (leader != null && !leader.equals(env.self())) {
      snapshots.fetch(leader);
    }
    executor.after(RETRY, () -> loaded.accept(List.of()));
  }

  private CompletableFuture<List<Entry>> ask(List<NodeId> peers, EntriesRequest request) {
    if (peers.isEmpty()) {
      return CompletableFuture.failedFuture(
          Refusal.unavailable("No other replica of " + id + " has the entries to hand."));
    }
    return env.rpc()
        .call(peers.getFirst(), PeerCalls.ENTRIES, request, PeerCalls.TIMEOUT)
        .handleAsync(
            (reply, error) ->
                error == null && !reply.entries().isEmpty()
                    ? CompletableFuture.completedFuture(reply.entries())
                    : ask(peers.subList(1, peers.size()), request),
            executor.loop())
        .thenCompose(entries -> entries);
  }
}
