package io.shredlog.keeper.leader;

import io.shredlog.env.Futures;
import io.shredlog.env.NodeId;
import io.shredlog.env.Refusal;
import io.shredlog.keeper.custody.CustodyCalls;
import io.shredlog.keeper.custody.ShareHolder;
import io.shredlog.keeper.custody.Survey;
import io.shredlog.keeper.keyring.Keyring;
import io.shredlog.keeper.keyring.PageKey;
import io.shredlog.keeper.keyring.Share;
import io.shredlog.keeper.ledger.LedgerState;
import io.shredlog.keeper.ledger.Root;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The committed root, whole, in the leader's memory and nowhere else. If too many of its shares are
 * lost, another root stands in for it until the next is committed: all reach the living alike.
 */
final class MasterKey {
  private static final Duration SHARE_TIMEOUT = Duration.ofSeconds(2);

  private final Term term;
  private final ShareHolder custodian;
  private @Nullable Root root;
  private @Nullable PageKey top;
  private boolean standIn;
  private boolean locked;

  MasterKey(Term term) {
    this.term = term;
    this.custodian = term.setup().custodian();
  }

  /** The root that is held, if any. */
  @Nullable Root root() {
    return root;
  }

  /** The root that is held, unless it only stands in. */
  @Nullable Root committedRoot() {
    return standIn ? null : root;
  }

  /** Whether the last attempt to open the root found too few shares. */
  boolean isLocked() {
    return locked;
  }

  /** Takes ownership of a root's secret, and forgets the one before. */
  void replace(Root committed, PageKey key) {
    wipe();
    root = committed;
    top = key;
    standIn = false;
    locked = false;
  }

  void wipe() {
    if (top != null) {
      top.wipe();
    }
    top = null;
    root = null;
  }

  /**
   * Opens the committed root or, failing that, the newest that these nodes' shares do open. It
   * gives the root that is then held.
   */
  CompletableFuture<Root> open(Root committed, List<NodeId> nodes) {
    return combine(committed, nodes, false)
        .exceptionallyCompose(
            _ ->
                Survey.of(term.env(), nodes, SHARE_TIMEOUT)
                    .thenComposeAsync(
                        surveys -> openNewest(committed, surveys.values(), nodes), term.loop()))
        .whenCompleteAsync((_, error) -> locked = error != null, term.loop());
  }

  private CompletableFuture<Root> openNewest(
      Root committed, Collection<Survey> surveys, List<NodeId> nodes) {
    LedgerState state = term.state();
    // A root that reaches a key which was reported destroyed would bring that key back.
    Root newest =
        Survey.newestOpenable(surveys)
            .filter(root -> root.puncturedThrough() >= state.erasures().keyDestroyedThrough())
            .filter(root -> root.cuts() >= state.cutsDestroyed())
            .orElseThrow(MasterKey::locked);
    return combine(newest, nodes, !newest.equals(committed));
  }

  /** Puts a root together from the first shares that these nodes give. */
  private CompletableFuture<Root> combine(Root wanted, List<NodeId> nodes, boolean asStandIn) {
    var opened = new CompletableFuture<Root>();
    var shares = new ArrayList<Share>();
    var calls = new ArrayList<CompletableFuture<Share>>();
    for (NodeId node : nodes) {
      var call = term.env().rpc().call(node, CustodyCalls.SHARE, wanted, SHARE_TIMEOUT);
      calls.add(call);
      term.when(
          call,
          share -> {
            shares.add(share);
            if (shares.size() == wanted.threshold() && !opened.isDone()) {
              replace(wanted, new PageKey(wanted.top(), Share.combine(shares)));
              standIn = asStandIn;
              opened.complete(wanted);
            }
            if (opened.isDone()) {
              shares.forEach(Share::wipe);
            }
          },
          _ -> {});
    }
    term.when(
        Futures.all(calls.stream().map(call -> call.handle((_, _) -> true)).toList())
            .thenCompose(_ -> term.loop().sleep(Duration.ZERO)),
        _ -> {
          shares.forEach(Share::wipe);
          opened.completeExceptionally(locked());
        },
        _ -> {});
    return opened;
  }

  /** Does some work with the keyring, off the loop. */
  <T> CompletableFuture<T> use(Function<Keyring, T> work) {
    if (root == null || top == null) {
      return CompletableFuture.failedFuture(locked());
    }
    Root used = root;
    PageKey key = top.copy();
    var workers = term.env().threads().live();
    Callable<T> task =
        () -> {
          try (var keyring = Keyring.open(custodian.pages()::read, key)) {
            return work.apply(keyring);
          }
        };
    return workers
        .submit(task)
        .exceptionallyCompose(_ -> custodian.gather(used).thenCompose(_ -> workers.submit(task)))
        .whenComplete((_, _) -> key.wipe());
  }

  private static Refusal locked() {
    return Refusal.unavailable(
        "Too few keepers are in reach to open the master key. See `shredlog keeper status`.");
  }
}
