package io.shredlog.keeper.custody;

import io.shredlog.cluster.Grant;
import io.shredlog.cluster.MetadataEdit;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.NodeInfo;
import io.shredlog.cluster.Placement;
import io.shredlog.cluster.Role;
import io.shredlog.cluster.admin.Route;
import io.shredlog.cluster.keepers.KeeperDirectory.Roll;
import io.shredlog.env.Nothing;
import io.shredlog.env.Refusal;
import io.shredlog.keeper.KeeperService;
import io.shredlog.keeper.Ledger;
import java.util.concurrent.CompletableFuture;

/**
 * Makes borrowed keepers members of the cluster that has taken them over. Only its metadata
 * changes: the ledger and the shares stay as they are, and each keeper joins when it is restarted
 * with this cluster's settings.
 */
public final class Adoption {
  public static final Route<Nothing, NodeInfo[]> ADOPT =
      Route.action(
          "keeper/adopt",
          "After a takeover, list the keepers as members of this cluster.",
          Grant.ADMIN,
          Nothing.class,
          NodeInfo[].class);

  private Adoption() {}

  /** Gives the keepers, once they are listed. It may be repeated. */
  public static CompletableFuture<NodeInfo[]> run(NodeContext node, Ledger ledger) {
    if (node.settings().borrowedKeepers().isEmpty()) {
      throw Refusal.conflict("This cluster founded its keepers, so it has none to adopt.");
    }
    return ledger
        .identity()
        .thenCompose(
            identity -> {
              if (!identity.owner()) {
                throw Refusal.conflict(
                    "This cluster is a drill. Only a takeover can adopt the keepers.");
              }
              return node.leaders().keepers().newestRoll();
            })
        .thenCompose(roll -> node.metadata().transact(tx -> list(tx, roll)));
  }

  private static NodeInfo[] list(MetadataEdit tx, Roll roll) {
    if (Placement.find(tx, KeeperService.LEDGER) == null) {
      for (NodeInfo keeper : roll.keepers()) {
        if (tx.all(NodeInfo.TABLE).stream()
            .anyMatch(own -> own.id().equals(keeper.id()) || own.name().equals(keeper.name()))) {
          throw Refusal.conflict(
              "A node of this cluster has the name or id of %s. Remove that node first."
                  .formatted(keeper.name()));
        }
        keeper.saveIn(tx);
      }
      roll.ledger().saveIn(tx);
    }
    return NodeInfo.withRole(tx, Role.KEEPER).toArray(NodeInfo[]::new);
  }
}
