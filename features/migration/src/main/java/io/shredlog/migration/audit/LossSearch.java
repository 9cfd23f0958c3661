package io.shredlog.migration.audit;

import io.shredlog.cluster.NodeContext;
import io.shredlog.env.Futures;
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
import io.shredlog.schemas.MissingSchemas;
import io.shredlog.sealing.Form;
import io.shredlog.sealing.KeyChanges;
import io.shredlog.sealing.Policy;
import io.shredlog.sealing.StreamRules;
import io.shredlog.sealing.ids.KeyId;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Looks through a partition for {@link Losses}, a while at a time. A search may outlast the request
 * that needs it, so the leader remembers how far it has got for as long as it is asked again.
 *
 * <p>What has been searched stands only while no new hold bears on it. An erasure meanwhile brings
 * a second pass but no third, so that a trickle of them can't keep the search from ending.
 */
public final class LossSearch {
  /** What a policy is compared with. */
  public enum Scope {
    /** The events of a stream that has no policy. */
    PLAINTEXT,
    /** What readers get under the present policy, and the keys that it gives. */
    SERVED,
    /** All that is stored of held people, which a reader may not get since an amendment. */
    STORED
  }

  /**
   * A policy to try.
   *
   * @param kept the purposes that an erasure would keep
   */
  public record Query(
      GroupId group,
      String policy,
      List<String> kept,
      Scope scope,
      @Nullable Boolean dropsReadmitted) {}

  /** Asks a partition's leader whether it has searched it all. A loss is refused. */
  public static final Method<Query, Boolean> ASK =
      Method.of("migration.losses", Method.Lane.BULK, Query.class, Boolean.class);

  /** A search that must reach that offset, wherever the log ended when it began. */
  public record Through(Query query, long end) {}

  /** Asks a partition's leader for an offset beyond all events that have been admitted so far. */
  public static final Method<GroupId, Long> END =
      Method.of("migration.losses-end", Method.Lane.BULK, GroupId.class, Long.class);

  /** As {@link #ASK}. */
  public static final Method<Through, Boolean> ASK_THROUGH =
      Method.of("migration.losses-through", Method.Lane.BULK, Through.class, Boolean.class);

  private static final Duration REMEMBERED_FOR = Duration.ofSeconds(30);

  private static final int MOST_EXPOSED = 10_000;

  /** One reading of the partition, with where it and the ledger ended as it began. */
  private record Pass(long end, long ledgerEnd, boolean isSecond) {
    Pass reaching(long leastEnd) {
      return new Pass(Math.max(end, leastEnd), ledgerEnd, isSecond);
    }
  }

  /**
   * How far a pass has got, and under which holds.
   *
   * @param exposed the ids whose hold could change the verdict so far. A full set stands for all.
   */
  private record Progress(
      Pass pass, long next, LegalHolds.Held held, Set<KeyId> exposed, long atNanos) {
    boolean standsUnder(LegalHolds.Held now) {
      return exposed.size() >= MOST_EXPOSED
          ? now.isWithin(held.people())
          : exposed.stream().filter(now.people()::containsKey).allMatch(held.people()::containsKey);
    }
  }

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
    node.env().rpc().serve(ASK, (_, query) -> search(query, 0));
    node.env().rpc().serve(END, (_, group) -> endOf(histories.require(group).partition()));
    node.env().rpc().serve(ASK_THROUGH, (_, rest) -> search(rest.query, rest.end));
  }

  private CompletableFuture<Boolean> search(Query query, long leastEnd) {
    long began = now();
    underWay.values().removeIf(one -> began - one.atNanos > REMEMBERED_FOR.toNanos());
    long deadline = began + MisplacedSearch.ENOUGH_TIME.toNanos();
    // The metadata may have a schema that was added for this search.
    return node.metadata()
        .latest()
        .thenCompose(_ -> holds.latest())
        .thenCombineAsync(
            new LedgerClient(node).progress(),
            (held, ledger) -> new Stint(query, leastEnd, held, ledger.end()),
            bulk)
        .thenCompose(stint -> stint.run(deadline));
  }

  private static CompletableFuture<Long> endOf(Partition partition) {
    return partition
        .replica()
        .confirmLeadership()
        .thenCompose(_ -> partition.commands().settle())
        .thenApply(_ -> partition.state().appendedEnd());
  }

  private long now() {
    return node.env().clock().nanos();
  }

  /** One call's part of a search. */
  private final class Stint {
    private final Query query;
    private final Partition partition;
    private final View view;
    private final @Nullable StreamRules present;
    private final StreamRules tried;
    private final Losses losses;
    private final EventPage page = new EventPage();
    private final KeyChanges changes = new KeyChanges();
    private final LegalHolds.Held held;
    private final long ledgerEnd;
    private final Set<KeyId> exposed = new HashSet<>();
    private Pass pass;
    private long end;
    private long next;
    private long unopenable = -1;

    Stint(Query query, long leastEnd, LegalHolds.Held held, long ledgerEnd) {
      this.query = query;
      this.held = held;
      this.ledgerEnd = ledgerEnd;
      partition = histories.require(query.group).partition();
      if (!partition.speaksForLog()) {
        throw Refusal.notLeader(partition.replica().status().leader());
      }
      PartitionState state = partition.state();
      Policy policy = Policy.parse(query.policy);
      AttachedPolicy attached = state.policy();
      if (query.scope == Scope.PLAINTEXT) {
        view = new View(0, true, true);
        present = null;
        tried = partition.rules(new AttachedPolicy(1, 1, query.policy));
      } else if (attached == null) {
        throw Refusal.unavailable("The partition has yet to take up the latest orders.");
      } else {
        boolean isStored = query.scope == Scope.STORED;
        int generation = state.oldestGeneration();
        if (isStored && generation != attached.generation()) {
          throw Refusal.unavailable("The partition has yet to take up the latest orders.");
        }
        StreamRules inForce = partition.rules(attached);
        view = isStored ? View.unmasked(generation) : new View(generation, true, true);
        present = isStored ? null : inForce;
        tried = inForce.under(policy, schemas).requirePurposesStarted();
      }
      losses =
          new Losses(
              keys,
              new LedgerClient(node),
              policy,
              present != null && policy.joinsSpellingsOf(present.policy()),
              query.kept,
              held.people().keySet(),
              Boolean.TRUE.equals(query.dropsReadmitted));
      Progress soFar = underWay.get(query);
      if (soFar != null && soFar.standsUnder(held)) {
        pass = soFar.pass.reaching(leastEnd);
        next = soFar.next;
        exposed.addAll(soFar.exposed);
      } else {
        pass = new Pass(state.appendedEnd(), ledgerEnd, false);
      }
      next = Math.max(next, state.startOffset());
      end = Math.min(pass.end, state.appendedEnd());
    }

    private void repeatIfOutdated() {
      if (next >= end && !pass.isSecond && pass.ledgerEnd != ledgerEnd) {
        PartitionState state = partition.state();
        pass = new Pass(state.appendedEnd(), ledgerEnd, true);
        next = state.startOffset();
        end = pass.end;
        unopenable = -1;
        exposed.clear();
      }
    }

    CompletableFuture<Boolean> run(long deadline) {
      return Repeat.on(
              bulk, () -> next >= end ? Repeat.STOP : step().thenApply(_ -> now() - deadline < 0))
          .thenApply(
              _ -> {
                repeatIfOutdated();
                if (next < end || now() - deadline >= 0 || underWay.containsKey(query)) {
                  underWay.put(query, new Progress(pass, next, held, exposed, now()));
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
          .thenComposeAsync(_ -> losses.anyIn(changesInPage()), bulk)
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

    private List<KeyChanges.Change> changesInPage() {
      Form form = query.scope == Scope.PLAINTEXT ? Form.PRODUCED : Form.MASKED;
      List<KeyChanges.Change> all =
          changes.in(page.events(), form, present, tried, losses::mayComeWith);
      all.stream()
          .flatMap(losses::idsOf)
          .takeWhile(_ -> exposed.size() < MOST_EXPOSED)
          .forEach(exposed::add);
      return all.stream()
          .filter(change -> query.scope != Scope.STORED || losses.isHeld(change))
          .toList();
    }

    private @Nullable Void skipUnopenable(Throwable error) {
      if (Futures.cause(error) instanceof KeyChanges.UnknownSchemas unknown) {
        throw Refusal.conflict(
            "Nobody can tell yet whether this policy would destroy values in %s. %s"
                .formatted(partition.id(), MissingSchemas.lacking(unknown.names())));
      }
      unopenable = MisplacedSearch.unopenableIn(error, next);
      next += unopenable == next ? 1 : 0;
      return null;
    }
  }
}
