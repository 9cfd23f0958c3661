package io.shredlog.keys.shard;

import io.shredlog.cluster.GroupKind;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.Placement;
import io.shredlog.keeper.Identity;
import io.shredlog.keeper.Ledger;
import io.shredlog.keys.KeyTables;
import io.shredlog.keys.Restoring;
import io.shredlog.keys.ledger.LedgerView;
import io.shredlog.runtime.Futures;
import io.shredlog.runtime.Method;
import io.shredlog.runtime.NodeId;
import io.shredlog.runtime.Refusal;
import io.shredlog.runtime.Workers;
import java.time.Duration;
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
              CompletableFuture<?> current =
                  read.confirmed ? shard.replica().confirmLeadership() : Futures.done();
              return current.thenApplyAsync(_ -> rowsOf(shard, read.first, read.count), workers);
            });
    node.env()
        .rpc()
        .serve(LOAD, (_, load) -> workers.compose(() -> load(hosted.require(load.shard), load)));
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
    if (first < 0 || rows.length % ShardTable.ROW_BYTES != 0) {
      return CompletableFuture.failedFuture(Refusal.invalid("These are not a key shard's rows."));
    }
    return callLeader(shard, LOAD, new Load(shard, first, rows));
  }

  private CompletableFuture<Optional<Rows>> tryRead(NodeId host, Read read) {
    return node.env()
        .rpc()
        .call(host, READ, read, PER_TRY)
        .handle((rows, _) -> Optional.ofNullable(rows));
  }

  private <Q> CompletableFuture<Rows> callLeader(int shard, Method<Q, Rows> method, Q request) {
    return node.leaders().call(GroupKind.KEY_SHARD.group(shard), method, request, PER_TRY, LIMIT);
  }

  private CompletableFuture<Rows> load(ShardMachine shard, Load load) {
    if (Restoring.find(node.metadata().image()) == null) {
      throw Refusal.unavailable("Keys are loaded only into a cluster that is being restored.");
    }
    return shard
        .propose(ShardFormat.load(view.identity(), load.first, load.rows))
        .thenApply(_ -> rowsOf(shard, 0, 0));
  }

  private static Rows rowsOf(ShardMachine shard, int first, int count) {
    ShardTable table = shard.table();
    int size = table.size();
    int from = Math.clamp(first, 0, size);
    int length = Math.clamp(count, 0, Math.min(MAX_ROWS, size - from));
    return new Rows(size, table.nextSlot(), table.copy(from, length));
  }
}
