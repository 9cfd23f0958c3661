package io.shredlog.transactions.coordinator;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.shredlog.cluster.GroupKind;
import io.shredlog.cluster.Hosting;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.Placement;
import io.shredlog.env.Futures;
import io.shredlog.env.Nothing;
import io.shredlog.env.Refusal;
import io.shredlog.raft.GroupSpec;
import io.shredlog.raft.Replica;
import io.shredlog.transactions.Caller;
import io.shredlog.transactions.Participants;
import io.shredlog.transactions.ProducerEpoch;
import io.shredlog.transactions.TransactionCalls;
import io.shredlog.transactions.TransactionShards;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A log node's share of the transactions. Thread-safe. Its answers to producers never fail. */
public final class Transactions {
  /**
   * A producer's request for a transactional id.
   *
   * @param had what it had, if it only wants a new epoch
   * @param marks which of the {@link #MARKS} its producer id is to have
   */
  public record Claim(String id, int timeoutMillis, @Nullable ProducerEpoch had, long marks) {
    /** The bits of a producer id that are not random. */
    static final long MARKS = 3L << 62;
  }

  /** The answer to a claim. */
  public record Granted(Verdict verdict, ProducerEpoch producer) {
    static Granted refused(Verdict why) {
      return new Granted(why, new ProducerEpoch(-1, (short) -1));
    }
  }

  private final NodeContext node;
  private final Participants participants;
  private final Map<Integer, IdTable> shards = new ConcurrentHashMap<>();

  /**
   * Starts hosting the shards that are placed on this node.
   *
   * @param leased whether the node has the keepers' lease, without which nothing is committed
   */
  public Transactions(NodeContext node, BooleanSupplier leased, TransactionLimits limits) {
    this.node = node;
    participants = new Participants(node);
    var host = new Coordinator.Host(node, leased, limits);
    node.env()
        .rpc()
        .serve(TransactionCalls.ASK, (_, open) -> coordinatorOf(open.id()).fateOf(open));
    new TransactionAdmin(node, this::coordinator).serve();
    PausedCommits.serve(node, this::coordinator);
    node.hosting()
        .register(
            GroupKind.TRANSACTION_SHARD, (placement, founded) -> open(host, placement, founded));
  }

  /**
   * As one of many, a shard that was restored from images waits for a recovery, as partitions do.
   */
  private Hosting.Hosted open(Coordinator.Host host, Placement placement, boolean founded) {
    var table =
        new IdTable(
            (ids, replica, term) -> new Coordinator(host, placement.number(), ids, replica, term));
    Replica<Nothing> replica =
        node.groups()
            .open(
                GroupSpec.of(placement.group(), placement.founders(), founded, table)
                    .foundedInEra(placement.foundingEraOf(node.self().id()))
                    .asOneOfMany());
    shards.put(placement.number(), table);
    return new HostedShard(replica, () -> shards.remove(placement.number(), table));
  }

  private record HostedShard(Replica<?> replica, Runnable gone) implements Hosting.Hosted {
    @Override
    public CompletableFuture<Void> release() {
      gone.run();
      return Futures.done();
    }
  }

  /** About how much memory this node's ids take. */
  public long heapBytes() {
    return shards.values().stream().mapToLong(IdTable::heapBytes).sum();
  }

  /** Where this node's partitions and consumer groups make themselves known. */
  public Participants participants() {
    return participants;
  }

  /** Gives an id to a producer. That fences any earlier one, and aborts what it had open. */
  public CompletableFuture<Granted> init(Claim claim, Caller caller) {
    if (claim.id().isEmpty() || claim.id().length() > TransactionLimits.LONGEST_ID) {
      return completedFuture(Granted.refused(Verdict.BAD_ID));
    }
    if (claim.timeoutMillis() <= 0
        || claim.timeoutMillis() > TransactionLimits.LONGEST_TIMEOUT.toMillis()) {
      return completedFuture(Granted.refused(Verdict.BAD_TIMEOUT));
    }
    return ask(
        claim.id(),
        coordinator -> coordinator.init(claim, caller),
        Granted.refused(Verdict.NOT_COORDINATOR));
  }

  /** Lets a producer's transaction write to more participants, and begins one if none is open. */
  public CompletableFuture<Verdict> add(
      String id, ProducerEpoch producer, List<Placement> more, Caller caller) {
    return ask(
        id, coordinator -> coordinator.add(id, producer, more, caller), Verdict.NOT_COORDINATOR);
  }

  /** Commits or aborts a producer's transaction. The answer waits a little for the participants. */
  public CompletableFuture<Verdict> end(
      String id, ProducerEpoch producer, boolean commit, Caller caller) {
    return ask(
        id, coordinator -> coordinator.end(id, producer, commit, caller), Verdict.NOT_COORDINATOR);
  }

  /**
   * Aborts a producer's open transaction, and fences it, unless {@link SkippedSends} are ruled out.
   * After OK its commit may be tried, which then tells it.
   *
   * @param allAdded whether the caller got every participant that it asked for
   */
  public CompletableFuture<Verdict> vet(
      String id, ProducerEpoch producer, Caller caller, boolean allAdded) {
    return ask(
        id,
        coordinator -> coordinator.vet(id, producer, caller, allAdded),
        Verdict.NOT_COORDINATOR);
  }

  /** An id's state, if it has one. It is refused unless this node coordinates it. */
  public CompletableFuture<Optional<IdState>> describe(String id) {
    return Futures.done()
        .thenCompose(_ -> coordinatorOf(id).describe(ids -> Stream.ofNullable(ids.get(id))))
        .thenApply(found -> found.stream().findAny());
  }

  /** The ids that this node coordinates. */
  public CompletableFuture<List<IdState>> listHere() {
    return Futures.all(
            shards.values().stream()
                .flatMap(table -> Stream.ofNullable(table.coordinator()))
                .map(coordinator -> coordinator.describe(ids -> ids.all().stream()))
                .toList())
        .thenApply(all -> all.stream().flatMap(List::stream).toList());
  }

  private <T> CompletableFuture<T> ask(
      String id, Function<Coordinator, CompletableFuture<T>> step, T elsewhere) {
    return Futures.done()
        .thenCompose(_ -> step.apply(coordinatorOf(id)))
        .exceptionally(
            error -> {
              if (Futures.cause(error) instanceof Refusal) {
                return elsewhere;
              }
              throw node.env().halt().now("a transaction's step failed", Futures.cause(error));
            });
  }

  private Coordinator coordinatorOf(String id) {
    return coordinator(TransactionShards.numberOf(id));
  }

  private Coordinator coordinator(int shard) {
    IdTable table = shards.get(shard);
    Coordinator coordinator = table == null ? null : table.coordinator();
    if (coordinator == null || !coordinator.isInOffice()) {
      throw Refusal.notLeader(null);
    }
    return coordinator;
  }
}
