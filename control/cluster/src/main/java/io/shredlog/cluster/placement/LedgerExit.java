package io.shredlog.cluster.placement;

import io.shredlog.cluster.GroupKind;
import io.shredlog.cluster.Leaders;
import io.shredlog.env.Env;
import io.shredlog.env.Method;
import io.shredlog.env.NodeId;
import io.shredlog.env.Nothing;
import io.shredlog.env.Refusal;
import io.shredlog.raft.GroupHost;
import io.shredlog.raft.GroupId;
import io.shredlog.raft.Replica;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * Lets a keeper ask the ledger itself whether it has been removed. Nothing can replace the ledger,
 * so no replica of it is deleted on the word of the metadata, which may have gone back.
 */
final class LedgerExit {
  static final GroupId LEDGER = GroupKind.LEDGER.group(0);

  private static final Duration PATIENCE = Duration.ofSeconds(2);
  private static final Method<Nothing, Nothing> CONFIRM =
      Method.of("ledger.confirm-exit", Method.Lane.CONTROL, Nothing.class, Nothing.class);

  private final Leaders leaders;

  /** Answers for this node's replica, if it has one. */
  LedgerExit(Env env, GroupHost host, Leaders leaders) {
    this.leaders = leaders;
    env.rpc().serve(CONFIRM, (from, _) -> confirm(host, from).thenApply(_ -> Nothing.NOTHING));
  }

  /** Is refused unless the ledger has committed this node's removal. */
  CompletableFuture<?> confirmed() {
    return leaders.call(LEDGER, CONFIRM, Nothing.NOTHING, PATIENCE, PATIENCE);
  }

  private static CompletableFuture<Void> confirm(GroupHost host, NodeId node) {
    Replica<?> replica = host.find(LEDGER).orElseThrow(() -> Refusal.notLeader(null));
    return replica
        .confirmLeadership()
        .thenCompose(
            _ -> {
              if (replica.status().membership().contains(node)) {
                throw Refusal.conflict("That keeper is a member of the ledger.");
              }
              // Removing a non-member succeeds only once its removal is committed.
              return replica.remove(node);
            });
  }
}
