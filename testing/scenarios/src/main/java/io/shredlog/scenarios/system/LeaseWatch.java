package io.shredlog.scenarios.system;

import io.shredlog.env.NodeId;
import io.shredlog.keeper.KeeperService;
import io.shredlog.keeper.ledger.Command;
import io.shredlog.keeper.ledger.LedgerCalls;
import io.shredlog.keyshards.client.Resolver;
import io.shredlog.node.Node;
import io.shredlog.raft.ReplicaStatus;
import java.util.HashMap;
import java.util.Map;

/** Overhears renewals, to see what the ledger's leader knows of each lease. */
final class LeaseWatch {
  private static final int NEWEST = 16;

  private final Site site;
  // The term of the last leader that heard from each holder.
  private final Map<NodeId, Long> heardInTerm = new HashMap<>();

  private LeaseWatch(Site site) {
    this.site = site;
  }

  static void start(Site site) {
    new LeaseWatch(site).listen();
  }

  private void listen() {
    site.world()
        .network()
        .tap(
            LedgerCalls.RENEW,
            (holder, keeper, _) -> {
              heardInTerm.merge(holder, termLedBy(keeper), Math::max);
              site.node(holder).filter(node -> node.keys() != null).ifPresent(this::checkOpenKeys);
              return null;
            });
    site.world()
        .network()
        .tap(
            LedgerCalls.SUBMIT,
            (_, keeper, submission) -> {
              long term = termLedBy(keeper);
              return submission.request() instanceof Command.Erase
                      || submission.request() instanceof Command.ErasePeople
                  ? outcome -> accepted(term, outcome.position())
                  : null;
            });
  }

  /** Looks at the newest erasure entries that a node has passed. */
  private void checkOpenKeys(Node node) {
    if (Site.keys(node) instanceof Resolver keys) {
      long passed = keys.ledgerPosition();
      for (long position = Math.max(1, passed - NEWEST); position <= passed; position++) {
        site.violations()
            .require(
                !keys.holdsOpenKey(keys.erasureEntryAt(position)),
                () -> "P3: a key stayed open on a node that had passed its tombstone");
      }
    }
  }

  private void accepted(long term, long position) {
    for (Node node : site.logNodes()) {
      if (Site.keys(node).leased()
          && Site.keys(node).ledgerPosition() < position
          && heardInTerm.getOrDefault(node.context().self().id(), term) < term) {
        site.reached(Trap.UNKNOWN_LEASE);
      }
    }
  }

  private long termLedBy(NodeId keeper) {
    return site.status(keeper, KeeperService.LEDGER)
        .filter(ReplicaStatus::leading)
        .map(ReplicaStatus::term)
        .orElse(0L);
  }
}
