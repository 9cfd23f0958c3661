package io.shredlog.keyshards.shard;

import io.shredlog.cluster.GroupKind;
import io.shredlog.cluster.NodeContext;
import io.shredlog.env.Futures;
import io.shredlog.env.Method;
import io.shredlog.env.Refusal;
import io.shredlog.env.Workers;
import io.shredlog.keeper.ShardKeyring;
import io.shredlog.keyshards.KeyProof;
import io.shredlog.keyshards.TableMark;
import io.shredlog.keyshards.ledger.LedgerView;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Both ends of the call for a shard's {@link KeyProof}. Thread-safe. */
public final class Prover {
  private static final Logger LOG = LoggerFactory.getLogger(Prover.class);
  private static final Duration PER_TRY = Duration.ofSeconds(3);
  private static final Duration LIMIT = Duration.ofSeconds(20);

  /** How long a finished check answers those who ask on the same occasion. */
  private static final Duration KEPT = Duration.ofSeconds(20);

  /**
   * A slow one answers this many times as long as it took. A proof needs an answer from every shard
   * at about the same time, so each must have one for most of the time.
   */
  private static final int KEPT_PER_WORK = 10;

  /** One that found a fault is soon made again, since an erasure in flight can look like one. */
  private static final Duration FAULT_KEPT = Duration.ofSeconds(1);

  private record Request(int shard, String occasion, List<TableMark> marks) {}

  private record Occasion(int shard, String name) {}

  private static final Method<Request, KeyProof> PROVE =
      Method.of("keys.prove", Method.Lane.BULK, Request.class, KeyProof.class);

  private final NodeContext node;
  private final LedgerView view;
  private final Workers bulk;
  private final Map<Occasion, CompletableFuture<TableCheck>> checks = new HashMap<>();

  public Prover(NodeContext node, LedgerView view) {
    this.node = node;
    this.view = view;
    this.bulk = node.env().threads().bulk();
  }

  /** See {@link io.shredlog.keyshards.Keys#prove}. */
  public CompletableFuture<KeyProof> prove(String occasion, List<TableMark> marks) {
    return Futures.all(
            IntStream.range(0, node.settings().keyShards())
                .mapToObj(shard -> ask(shard, occasion, marks))
                .toList())
        .thenApply(proofs -> proofs.stream().reduce(KeyProof.EMPTY, KeyProof::and));
  }

  private CompletableFuture<KeyProof> ask(int shard, String occasion, List<TableMark> marks) {
    List<TableMark> own = marks.stream().filter(mark -> mark.shard() == shard).toList();
    return node.leaders()
        .call(
            GroupKind.KEY_SHARD.group(shard),
            LookupRequest.amongShards(node.settings().keyShards(), PROVE),
            new Request(shard, occasion, own),
            PER_TRY,
            LIMIT);
  }

  void serve(HostedShards hosted) {
    node.env().rpc().serve(PROVE, (_, request) -> answer(hosted.require(request.shard), request));
  }

  private CompletableFuture<KeyProof> answer(ShardMachine shard, Request request) {
    return shard
        .requireWhole()
        .thenCompose(_ -> checkFor(new Occasion(request.shard, request.occasion), shard))
        .thenApplyAsync(
            check -> {
              // A check that was kept says nothing of keepers that have been lost since.
              view.requireLease();
              if (!check.isOf(shard.table())) {
                throw changed(shard);
              }
              return check.proof(request.marks);
            },
            bulk);
  }

  private synchronized CompletableFuture<TableCheck> checkFor(
      Occasion occasion, ShardMachine shard) {
    CompletableFuture<TableCheck> known = checks.get(occasion);
    if (known != null
        && !known.isCompletedExceptionally()
        && (!known.isDone() || known.resultNow().isOf(shard.table()))) {
      return known;
    }
    long began = node.env().clock().nanos();
    CompletableFuture<TableCheck> begun = bulk.compose(() -> check(shard));
    begun.thenAccept(
        check ->
            LOG.info(
                "Timing of key shard {}: its proof over {} keys took {} ms, and {}.",
                shard.number(),
                shard.table().size(),
                (node.env().clock().nanos() - began) / 1_000_000,
                check.proof(List.of()).holds() ? "holds" : "does not hold yet"));
    checks.put(occasion, begun);
    begun.whenComplete(
        (check, _) ->
            node.env()
                .threads()
                .controlLoop()
                .sleep(
                    check != null && check.proof(List.of()).holds() ? keptSince(began) : FAULT_KEPT)
                .thenRun(() -> forget(occasion, begun)));
    return begun;
  }

  private Duration keptSince(long beganNanos) {
    long took = node.env().clock().nanos() - beganNanos;
    return Duration.ofNanos(Math.max(KEPT.toNanos(), KEPT_PER_WORK * took));
  }

  private synchronized void forget(Occasion occasion, CompletableFuture<TableCheck> check) {
    checks.remove(occasion, check);
  }

  private CompletableFuture<TableCheck> check(ShardMachine shard) {
    view.requireLease();
    return shard
        .replica()
        .confirmLeadership()
        .thenComposeAsync(
            _ -> {
              var check = new TableCheck(shard.table(), bulk, node.env().threads().cores());
              CompletableFuture<?> keys =
                  view.keyring(shard.number())
                      .thenCompose(
                          fresh ->
                              bulk.compose(() -> checkKeys(check, shard, fresh))
                                  .whenComplete((_, _) -> fresh.close()));
              return check.checkTable().thenCombine(keys, (_, _) -> check);
            },
            bulk);
  }

  private CompletableFuture<Void> checkKeys(
      TableCheck check, ShardMachine shard, ShardKeyring fresh) {
    ShardKeyring held = shard.keyring().get();
    if (held == null) {
      throw changed(shard);
    }
    return view.reachEnd()
        .thenCompose(_ -> check.checkKeys(new TableCheck.Keyrings(held, fresh), erasuresOf(shard)))
        .thenRun(
            () -> {
              // A wiped keyring makes every slot look punctured.
              if (!held.equals(shard.keyring().get()) || !view.leased()) {
                throw changed(shard);
              }
            });
  }

  private TableCheck.Erasures erasuresOf(ShardMachine shard) {
    return new TableCheck.Erasures(
        view.erased(), view.position(), shard.number(), node.settings().keyShards());
  }

  private static Refusal changed(ShardMachine shard) {
    return Refusal.unavailable(
        "Key shard %d is catching up, so it can prove nothing. Try again."
            .formatted(shard.number()));
  }
}
