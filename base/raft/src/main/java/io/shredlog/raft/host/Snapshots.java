package io.shredlog.raft.host;

import io.shredlog.env.DiskFile;
import io.shredlog.env.Env;
import io.shredlog.env.NodeId;
import io.shredlog.env.Refusal;
import io.shredlog.env.StoredFormat.DamagedException;
import io.shredlog.raft.LogStore;
import io.shredlog.raft.StateMachine;
import io.shredlog.raft.core.RaftCore;
import io.shredlog.raft.core.RaftLog;
import io.shredlog.raft.core.SnapshotPoint;
import io.shredlog.raft.host.PeerCalls.Piece;
import io.shredlog.raft.host.PeerCalls.PieceRequest;
import io.shredlog.raft.host.SnapshotFile.Summary;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Takes, fetches, restores and serves a replica's snapshots. It writes one at a time. */
final class Snapshots {
  private static final Logger LOG = LoggerFactory.getLogger(Snapshots.class);
  private static final Duration RETRY = Duration.ofMillis(500);
  private static final Duration SYNC_POLL = Duration.ofMillis(5);

  private final Env env;
  private final GroupFiles files;
  private final LogStore store;
  private final RaftCore core;
  private final RaftLog log;
  private final StateMachine<?> machine;
  private final Applier<?> applier;
  private final ReplicaExecutor executor;
  private final List<CompletableFuture<Void>> requested = new ArrayList<>();
  private final List<CompletableFuture<Void>> beingServed = new ArrayList<>();
  private boolean busy;
  private boolean wantsFresh;
  private boolean peerWantsFresh;
  private long appliedBytesAtLast;
  private long lastBytes;

  Snapshots(
      Env env,
      GroupFiles files,
      LogStore store,
      RaftCore core,
      StateMachine<?> machine,
      Applier<?> applier,
      ReplicaExecutor executor) {
    this.env = env;
    this.files = files;
    this.store = store;
    this.core = core;
    this.log = core.log();
    this.machine = machine;
    this.applier = applier;
    this.executor = executor;
  }

  /** Gives the state machine the snapshot on disk, if there is one. */
  void restore() {
    long index = log.snapshot().index();
    if (index == 0) {
      return;
    }
    busy = true;
    applier.restoring();
    executor.call(
        this::onceCaughtUp,
        () -> files.snapshot().restore(machine),
        install -> {
          install.run();
          applier.restored(index);
          busy = false;
        },
        error -> {
          throw env.halt()
              .now("The snapshot of group " + files.id() + " can't be restored.", error);
        });
  }

  private void onceCaughtUp(Runnable diskWork) {
    machine.caughtUp().thenRun(() -> env.threads().disk().execute(diskWork));
  }

  CompletableFuture<Void> request() {
    requested.add(new CompletableFuture<>());
    return requested.getLast();
  }

  void takeIfDue() {
    if (busy) {
      return;
    }
    long grown = applier.appliedBytes() - appliedBytesAtLast;
    if (!requested.isEmpty() || peerWantsFresh || machine.isSnapshotDue(grown, lastBytes)) {
      take();
    }
  }

  void fetch(NodeId from) {
    if (!busy) {
      busy = true;
      fetchPiece(from, 0, null);
    }
  }

  CompletableFuture<Piece> serve(PieceRequest request) {
    peerWantsFresh |= request.wantsFresh();
    if (request.wantsFresh()) {
      throw Refusal.unavailable("A fresh snapshot is being taken. Try again.");
    }
    SnapshotPoint base = core.pointAt(0);
    var piece = new CompletableFuture<Piece>();
    executor.call(
        env.threads().disk(),
        () -> readPiece(base, request.position()),
        piece::complete,
        error -> {
          peerWantsFresh = true;
          piece.completeExceptionally(
              Refusal.unavailable("The snapshot can't be read. Try again."));
        });
    return piece;
  }

  void close(Refusal reason) {
    beingServed.addAll(requested);
    answer(reason);
  }

  private void take() {
    busy = true;
    peerWantsFresh = false;
    beingServed.addAll(requested);
    requested.clear();
    // The entries since the snapshot before stay, so a peer that is a little behind needs neither.
    long keepAfter = beingServed.isEmpty() ? log.snapshot().index() : applier.appliedIndex();
    long firstNeeded = Math.min(keepAfter + 1, machine.keepFrom());
    long appliedBytes = applier.appliedBytes();
    SnapshotPoint point = core.pointAt(applier.appliedIndex());
    StateMachine.Snapshot state = machine.snapshot();
    executor.call(
        this::onceCaughtUp,
        () -> files.nextSnapshot().write(point, state),
        summary -> {
          lastBytes = summary.stateBytes();
          appliedBytesAtLast = appliedBytes;
          adopt(point, firstNeeded);
        },
        this::failed);
  }

  private void adopt(SnapshotPoint point, long firstNeeded) {
    // Until they are synced, a crash could put entries that were overwritten under the snapshot.
    if (log.syncedIndex() < Math.min(point.index(), log.lastIndex())) {
      executor.after(SYNC_POLL, () -> adopt(point, firstNeeded));
      return;
    }
    executor.perform(
        env.threads().disk(),
        () -> files.nextSnapshot().replace(files.snapshot()),
        () -> {
          log.snapshotTaken(point);
          long first = log.forgetBefore(firstNeeded);
          executor.await(
              store.dropBefore(first, env.threads().disk()), this::taken, this::dropFailed);
        },
        this::failed);
  }

  /** Nothing else need ever ask for another snapshot, and the files would stay until then. */
  private void dropFailed(Throwable error) {
    failed(error);
    request();
  }

  private void taken() {
    busy = false;
    answer(null);
  }

  private void fetchPiece(NodeId from, long position, @Nullable Summary expected) {
    var request = new PieceRequest(files.id(), position, wantsFresh);
    wantsFresh = false;
    executor.when(
        env.rpc().call(from, PeerCalls.SNAPSHOT, request, PeerCalls.TIMEOUT),
        piece -> {
          Summary summary = piece.summary();
          if (expected != null
              && (expected.checksum() != summary.checksum()
                  || expected.point().index() != summary.point().index())) {
            fetchPiece(from, 0, null);
            return;
          }
          long end = position + piece.bytes().length;
          executor.perform(
              env.threads().disk(),
              () -> files.nextSnapshot().writePiece(position, piece.bytes()),
              end < summary.stateBytes()
                  ? () -> fetchPiece(from, end, summary)
                  : () -> check(summary),
              this::failed);
        },
        this::failed);
  }

  private void check(Summary summary) {
    executor.call(
        env.threads().disk(),
        () -> {
          files.noteGrowth(summary.point().membership());
          files.nextSnapshot().finish(summary);
          return files.nextSnapshot().verify();
        },
        verified -> log.whenIdle(() -> install(verified)),
        error -> {
          wantsFresh = error instanceof DamagedException;
          failed(error);
        });
  }

  // The log is held, so that nothing is appended or acknowledged between the check and the reset.
  private void install(Summary summary) {
    SnapshotPoint point = summary.point();
    busy = false;
    boolean keepsLog = log.holds(point.baseIndex(), point.baseTerm());
    if (point.index() < applier.appliedIndex() + (keepsLog ? 1 : 0)) {
      wantsFresh = true;
      return;
    }
    if (keepsLog && point.index() > Math.min(log.commitIndex(), log.syncedIndex())) {
      return;
    }
    busy = true;
    applier.restoring();
    var refusal = new AtomicReference<@Nullable Throwable>();
    log.holdDuring(
        done -> putInPlace(refusal::set, done),
        () -> {
          Throwable refused = refusal.get();
          if (refused != null) {
            applier.restored(applier.appliedIndex());
            failed(refused);
          } else if (keepsLog) {
            log.snapshotTaken(point); // It leaps over entries that are damaged here.
            installed(summary);
          } else {
            core.install(point, () -> installed(summary));
          }
        });
  }

  /** A rename can fail for want of room. While the file has its old name, nothing has changed. */
  private void putInPlace(Consumer<Throwable> refused, Runnable done) {
    executor.perform(
        env.threads().disk(),
        () -> {
          try {
            files.nextSnapshot().replace(files.snapshot());
          } catch (UncheckedIOException failure) {
            if (!env.disk().exists(files.nextSnapshot().path())) {
              throw failure;
            }
            refused.accept(failure);
          }
        },
        done,
        error -> {
          throw env.halt()
              .now("The snapshot of group " + files.id() + " can't be installed.", error);
        });
  }

  private void installed(Summary summary) {
    lastBytes = summary.stateBytes();
    appliedBytesAtLast = applier.appliedBytes();
    LOG.info("Group {} installed a snapshot at index {}.", files.id(), summary.point().index());
    restore();
  }

  private Piece readPiece(SnapshotPoint base, long position) {
    try (DiskFile file = env.disk().open(files.snapshot().path())) {
      Summary stored = files.snapshot().summary(file);
      SnapshotPoint point = stored.point().withBaseOf(base);
      long start = Math.min(position, stored.stateBytes());
      byte[] bytes =
          SnapshotFile.read(
              file, start, Math.min(PeerCalls.PIECE_BYTES, stored.stateBytes() - start));
      return new Piece(new Summary(point, stored.stateBytes(), stored.checksum()), bytes);
    }
  }

  private void failed(Throwable error) {
    if (!(error instanceof Refusal
        || error instanceof UncheckedIOException
        || error instanceof DamagedException)) {
      throw env.halt().now("A snapshot of group " + files.id() + " failed.", error);
    }
    LOG.info("A snapshot of group {} will be tried again: {}", files.id(), error.getMessage());
    answer(Refusal.unavailable("The snapshot could not be written. Check the node's disk."));
    Runnable retry = () -> executor.after(RETRY, () -> busy = false);
    executor.perform(
        env.threads().disk(),
        () -> env.disk().delete(files.nextSnapshot().path()),
        retry,
        _ -> retry.run());
  }

  private void answer(@Nullable Refusal failure) {
    for (CompletableFuture<Void> request : beingServed) {
      if (failure == null) {
        request.complete(null);
      } else {
        request.completeExceptionally(failure);
      }
    }
    beingServed.clear();
  }
}
