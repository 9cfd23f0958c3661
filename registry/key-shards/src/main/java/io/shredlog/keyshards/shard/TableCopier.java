package io.shredlog.keyshards.shard;

import io.shredlog.cluster.GroupKind;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.Placement;
import io.shredlog.env.Futures;
import io.shredlog.env.Method;
import io.shredlog.env.NodeId;
import io.shredlog.env.Refusal;
import io.shredlog.env.Workers;
import io.shredlog.keeper.Identity;
import io.shredlog.keeper.Ledger;
import io.shredlog.keeper.ShardExtent;
import io.shredlog.keyshards.KeyTables;
import io.shredlog.keyshards.Restoring;
import io.shredlog.keyshards.ledger.LedgerView;
import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Both ends of the calls that copy a shard's rows out of a cluster and into another. */
public final class TableCopier implements KeyTables {
  private static final int MAX_ROWS = 1 << 17;
  private static final Duration PER_TRY = Duration.ofSeconds(5);
  private static final Duration LIMIT = Duration.ofSeconds(20);

  private record Read(int shard, int first, int count, boolean confirmed) {}

  private record Load(int shard, int first, byte[] rows) {}

  private record Cut(int shard, int epoch, int rowsKept) {}

  private record Mend(int shard, int epoch, int first, byte[] rows) {}

  private static final Method<Integer, ShardExtent> EXTENT =
      Method.of("keys.extent", Method.Lane.BULK, Integer.class, ShardExtent.class);
  private static final Method<Cut, Rows> CUT =
      Method.of("keys.cut-rows", Method.Lane.BULK, Cut.class, Rows.class);
  private static final Method<Mend, Rows> MEND =
      Method.of("keys.mend-rows", Method.Lane.BULK, Mend.class, Rows.class);
  private static final Method<Read, Rows> READ =
      Method.of("keys.read-rows", Method.Lane.BULK, Read.class, Rows.class);
  private static final Method<Load, Rows> LOAD =
      Method.of("keys.load-rows", Method.Lane.BULK, Load.class, Rows.class);

  private final NodeContext node;
  private final LedgerView view;

  public TableCopier(NodeContext node, LedgerView view) {
    this.node = node;
    this.view = view;
  }

  /** Starts answering for the replicas on this node. */
  public void serve(HostedShards hosted) {
    Workers workers = node.env().threads().bulk();
    node.env()
        .rpc()
        .serve(
            READ,
            (_, read) -> {
              ShardMachine shard = hosted.require(read.shard);
              return read.confirmed
                  ? readConfirmed(shard, read, workers)
                  : workers.submit(() -> rowsOf(shard, read.first, read.count));
            });
    node.env()
        .rpc()
        .serve(LOAD, (_, load) -> workers.compose(() -> load(hosted.require(load.shard), load)));
    node.env().rpc().serve(EXTENT, (_, number) -> extentOf(hosted.require(number)));
    node.env()
        .rpc()
        .serve(
            CUT,
            (_, cut) ->
                commit(
                    hosted.require(cut.shard),
                    ShardFormat.cut(view.identity(), cut.epoch, cut.rowsKept)));
    node.env()
        .rpc()
        .serve(MEND, (_, mend) -> workers.compose(() -> mend(hosted.require(mend.shard), mend)));
  }

  /**
   * The row that enters an epoch ends a recovery, so newer disks can no longer return. Its leader
   * then leaves its note, which deletes those of the history that was given up.
   */
  private CompletableFuture<Rows> mend(ShardMachine shard, Mend mend) {
    byte[] command = ShardFormat.mend(view.identity(), mend.epoch, mend.first, mend.rows);
    return Arrays.equals(mend.rows, ShardTable.rowThatEnters(mend.epoch))
        ? shard.propose(command).thenApply(_ -> rowsOf(shard, 0, 0))
        : commit(shard, command);
  }

  @Override
  public Ledger ledger() {
    return view.ledger();
  }

  @Override
  public CompletableFuture<Identity> identity() {
    return view.refreshIdentity();
  }

  @Override
  public CompletableFuture<Rows> read(int shard, int first, int count) {
    return callLeader(shard, READ, new Read(shard, first, count, true));
  }

  @Override
  public CompletableFuture<Rows> salvage(int shard, int first, int count) {
    Placement placement = Placement.find(node.metadata().image(), GroupKind.KEY_SHARD.group(shard));
    List<NodeId> hosts = placement == null ? List.of() : placement.hosts();
    var read = new Read(shard, first, count, false);
    return Futures.all(hosts.stream().map(host -> tryRead(host, read)).toList())
        .thenApply(
            copies ->
                copies.stream()
                    .flatMap(Optional::stream)
                    .max(Comparator.comparingInt(Rows::size))
                    .orElseGet(() -> new Rows(0, 0, new byte[0])));
  }

  @Override
  public CompletableFuture<Rows> load(int shard, int first, byte[] rows) {
    return areRows(first, rows) ? callLeader(shard, LOAD, new Load(shard, first, rows)) : notRows();
  }

  @Override
  public CompletableFuture<ShardExtent> extent(int shard) {
    return callLeader(shard, EXTENT, shard);
  }

  @Override
  public CompletableFuture<Rows> cut(int shard, int epoch, int rowsKept) {
    return callLeader(shard, CUT, new Cut(shard, epoch, rowsKept));
  }

  @Override
  public CompletableFuture<Rows> mend(int shard, int epoch, int first, byte[] rows) {
    return areRows(first, rows)
        ? callLeader(shard, MEND, new Mend(shard, epoch, first, rows))
        : notRows();
  }

  @Override
  public CompletableFuture<Rows> enter(int shard, int epoch, int rows) {
    return cut(shard, epoch, rows)
        .thenCompose(_ -> mend(shard, epoch, rows, ShardTable.rowThatEnters(epoch)));
  }

  private static boolean areRows(int first, byte[] rows) {
    return first >= 0 && rows.length % ShardTable.ROW_BYTES == 0;
  }

  private static CompletableFuture<Rows> notRows() {
    return CompletableFuture.failedFuture(Refusal.invalid("These are not a key shard's rows."));
  }

  /** No backup gets a row whose loss would go unnoticed, or later backups could not build on it. */
  private static CompletableFuture<Rows> readConfirmed(
      ShardMachine shard, Read read, Workers workers) {
    return shard
        .replica()
        .confirmLeadership()
        .thenApplyAsync(_ -> rowsOf(shard, read.first, read.count), workers)
        .thenCompose(rows -> shard.requireRecorded(rows.extent()).thenApply(_ -> rows));
  }

  private static CompletableFuture<ShardExtent> extentOf(ShardMachine shard) {
    return shard.replica().confirmLeadership().thenApply(_ -> shard.table().extent());
  }

  private static CompletableFuture<Rows> commit(ShardMachine shard, byte[] command) {
    return shard.proposeCopy(command).thenApply(_ -> rowsOf(shard, 0, 0));
  }

  private CompletableFuture<Optional<Rows>> tryRead(NodeId host, Read read) {
    return node.env()
        .rpc()
        .call(host, READ, read, PER_TRY)
        .handle((rows, _) -> Optional.ofNullable(rows));
  }

  private <Q, R> CompletableFuture<R> callLeader(int shard, Method<Q, R> method, Q request) {
    return node.leaders().call(GroupKind.KEY_SHARD.group(shard), method, request, PER_TRY, LIMIT);
  }

  private CompletableFuture<Rows> load(ShardMachine shard, Load load) {
    if (Restoring.find(node.metadata().image()) == null) {
      throw Refusal.unavailable("Keys are loaded only into a cluster that is being restored.");
    }
    return commit(shard, ShardFormat.load(view.identity(), load.first, load.rows));
  }

  private static Rows rowsOf(ShardMachine shard, int first, int count) {
    ShardTable table = shard.table();
    int size = table.size();
    int from = Math.clamp(first, 0, size);
    int length = Math.clamp(count, 0, Math.min(MAX_ROWS, size - from));
    return new Rows(size, table.nextSlot(), table.copy(from, length));
  }
}
