package io.shredlog.migration.audit;

import io.shredlog.cluster.NodeContext;
import io.shredlog.env.Method;
import io.shredlog.env.Refusal;
import io.shredlog.env.Repeat;
import io.shredlog.env.Workers;
import io.shredlog.keeper.LegalHolds;
import io.shredlog.keeper.client.LedgerClient;
import io.shredlog.keyshards.Keys;
import io.shredlog.migration.history.Histories;
import io.shredlog.partitions.EventPage;
import io.shredlog.partitions.Partition;
import io.shredlog.partitions.PartitionState;
import io.shredlog.partitions.PartitionState.AttachedPolicy;
import io.shredlog.partitions.View;
import io.shredlog.raft.GroupId;
import io.shredlog.schemas.HeldSchemas;
import io.shredlog.sealing.KeyChanges;
import io.shredlog.sealing.Policy;
import io.shredlog.sealing.StreamRules;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Looks through a partition for {@link Losses}, a while at a time. A search may outlast the request
 * that needs it, so the leader remembers how far it has got for as long as it is asked again.
 */
public final class LossSearch {
  /**
   * A policy to try.
   *
   * @param kept the purposes that an erasure would keep
   */
  public record Query(GroupId group, String policy, List<String> kept) {}

  /** Asks a partition's leader whether it has searched it all. A loss is refused. */
  public static final Method<Query, Boolean> ASK =
      Method.of("migration.losses", Method.Lane.BULK, Query.class, Boolean.class);

  private static final Duration REMEMBERED_FOR = Duration.ofSeconds(30);

  private record Progress(long next, long end, long atNanos) {}

  private final NodeContext node;
  private final Keys keys;
  private final Histories histories;
  private final LegalHolds holds;
  private final HeldSchemas schemas;
  private final Workers bulk;
  private final Map<Query, Progress> underWay = new ConcurrentHashMap<>();

  public LossSearch(NodeContext node, Keys keys, Histories histories) {
    this.node = node;
    this.keys = keys;
    this.histories = histories;
    holds = new LegalHolds(node);
    schemas = new HeldSchemas(node.metadata());
    bulk = node.env().threads().bulk();
  }

  public void serve() {
    node.env()
        .rpc()
        .serve(
            ASK,
            (_, query) -> {
              long began = now();
              underWay.values().removeIf(one -> began - one.atNanos > REMEMBERED_FOR.toNanos());
              return holds
                  .latest()
                  .thenComposeAsync(
                      held ->
                          new Stint(query, held).run(began + MisplacedSearch.ENOUGH_TIME.toNanos()),
                      bulk);
            });
  }

  private long now() {
    return node.env().clock().nanos();
  }

  /** One call's part of a search. */
  private final class Stint {
    private final Query query;
    private final Partition partition;
    private final View view;
    private final StreamRules present;
    private final StreamRules tried;
    private final Losses losses;
    private final EventPage page = new EventPage();
    private final KeyChanges changes = new KeyChanges();
    private final long end;
    private long next;
    private long unopenable = -1;

    Stint(Query query, LegalHolds.Held held) {
      this.query = query;
      partition = histories.require(query.group).partition();
      if (!partition.replica().hasLeaderLease()) {
        throw Refusal.notLeader(partition.replica().status().leader());
      }
      PartitionState state = partition.state();
      AttachedPolicy attached = state.policy();
      if (attached == null) {
        throw Refusal.unavailable("The partition has yet to take up the latest orders.");
      }
      view = new View(state.oldestGeneration(), true, true);
      present = partition.rules(attached);
      Policy policy = Policy.parse(query.policy);
      tried = present.under(policy, schemas).requirePurposesStarted();
      losses =
          new Losses(
              keys,
              new LedgerClient(node),
              policy,
              policy.joinsSpellingsOf(present.policy()),
              query.kept,
              held.people().keySet());
      Progress soFar = underWay.getOrDefault(query, new Progress(0, state.appendedEnd(), 0));
      next = Math.max(soFar.next, state.startOffset());
      end = Math.min(soFar.end, state.appendedEnd());
    }

    CompletableFuture<Boolean> run(long deadline) {
      return Repeat.on(
              bulk, () -> next >= end ? Repeat.STOP : step().thenApply(_ -> now() - deadline < 0))
          .thenApply(
              _ -> {
                if (now() - deadline >= 0 || underWay.containsKey(query)) {
                  underWay.put(query, new Progress(next, end, now()));
                }
                return next >= end;
              });
    }

    private CompletableFuture<Void> step() {
      if (next >= partition.state().stableEnd()) {
        return partition.replica().loop().sleep(MisplacedSearch.TRANSACTION_POLL);
      }
      return partition
          .readInto(
              page, view, next, unopenable > next ? unopenable : end, MisplacedSearch.PAGE_BYTES)
          .thenComposeAsync(
              _ -> losses.anyIn(changes.in(page.events(), present, tried, losses::mayComeWith)),
              bulk)
          .thenAccept(
              loss -> {
                if (loss.isPresent()) {
                  throw Refusal.conflict(
                      "This policy would destroy values of the event at offset %d of %s. %s"
                          .formatted(loss.get().offset(), partition.id(), loss.get().why()));
                }
                next = changes.endOffset(page.endOffset());
              })
          .exceptionally(this::skipUnopenable);
    }

    private @Nullable Void skipUnopenable(Throwable error) {
      unopenable = MisplacedSearch.unopenableIn(error, next);
      next += unopenable == next ? 1 : 0;
      return null;
    }
  }
}
