package io.shredlog.erasureapi;

import io.shredlog.cluster.Grant;
import io.shredlog.cluster.MetadataEdit;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.NodeInfo;
import io.shredlog.cluster.Placement;
import io.shredlog.cluster.Role;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.admin.Route;
import io.shredlog.cluster.keepers.KeeperDirectory;
import io.shredlog.cluster.keepers.KeepersOwner;
import io.shredlog.env.NodeId;
import io.shredlog.env.Nothing;
import io.shredlog.env.Refusal;
import io.shredlog.keeper.KeeperService;
import io.shredlog.keeper.client.LedgerClient;
import io.shredlog.keeper.custody.Adoption;
import io.shredlog.keeper.custody.LedgerRecovery;
import io.shredlog.keeper.custody.Rewrapper;
import io.shredlog.keeper.custody.Rewrapper.Rewrapped;
import io.shredlog.keeper.ledger.Command;
import io.shredlog.keeper.ledger.Custody;
import io.shredlog.keeper.ledger.LedgerQueries;
import io.shredlog.keeper.ledger.LedgerQueries.Status;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/** Answers the {@code keeper} commands. */
public final class KeeperHandler {
  public static final Route<Nothing, Status> STATUS =
      Route.query(
          "keeper/status",
          "Show the keepers and their root.",
          Grant.ADMIN,
          Nothing.class,
          Status.class);
  public static final Route<Replace, Nothing> REPLACE =
      Route.action(
          "keeper/replace",
          "Start moving a keeper's duties to another node.",
          Grant.ADMIN,
          Replace.class,
          Nothing.class);
  public static final Route<WriteOff, Nothing> WRITE_OFF =
      Route.action(
          "keeper/write-off",
          "Stop waiting for lost keepers to destroy their shares.",
          Grant.ADMIN,
          WriteOff.class,
          Nothing.class);

  public static final Route<Nothing, LedgerRecovery.Recovered> RECOVER =
      Route.action(
          "keeper/recover",
          "Restart the ledger from the keepers that are left, when half are lost for good.",
          Grant.ADMIN,
          Nothing.class,
          LedgerRecovery.Recovered.class);

  public static final Route<Nothing, Rewrapped[]> REWRAP =
      Route.action(
          "keeper/rewrap",
          "Have every keeper wrap its shares under a new key, and say which could not.",
          Grant.ADMIN,
          Nothing.class,
          Rewrapped[].class);

  /** Two nodes with the keeper role, by name. */
  public record Replace(String keeper, String with) {}

  public record WriteOff(String reason) {}

  private final NodeContext node;
  private final LedgerClient ledger;

  public KeeperHandler(NodeContext node, LedgerClient ledger) {
    this.node = node;
    this.ledger = ledger;
  }

  public void serve() {
    node.admin().serve(STATUS, (_, _) -> status());
    node.admin().serve(RECOVER, (_, _) -> recover());
    node.admin().serve(Adoption.ADOPT, (_, _) -> Adoption.run(node, ledger));
    node.admin().serve(REWRAP, (_, _) -> rewrap());
    node.admin().serve(WRITE_OFF, this::writeOff);
    node.admin()
        .serve(
            REPLACE,
            (_, request) -> node.metadata().latest().thenCompose(image -> replace(image, request)));
  }

  private CompletableFuture<LedgerRecovery.Recovered> recover() {
    return KeepersOwner.requireThisOrGone(node)
        .thenCompose(_ -> LedgerRecovery.run(node.env(), node.leaders().keepers()));
  }

  private CompletableFuture<Rewrapped[]> rewrap() {
    return Rewrapper.askAll(node).thenApply(all -> all.toArray(Rewrapped[]::new));
  }

  private CompletableFuture<Status> status() {
    return ledger.call(LedgerQueries.STATUS, Nothing.NOTHING);
  }

  private CompletableFuture<Nothing> writeOff(String principal, WriteOff request) {
    ErasureRoutes.checkRef(request.reason());
    String words = "written off by " + principal + " (" + request.reason() + ")";
    return ledger
        .submit(new Command.WriteOffShares(words))
        .thenApply(
            outcome -> {
              if (outcome.changed() == 0) {
                throw Refusal.conflict(
                    "No former keeper's share is holding erasures up. See `shredlog keeper status`.");
              }
              return Nothing.NOTHING;
            });
  }

  private CompletableFuture<Nothing> replace(Rows rows, Replace request) {
    KeeperDirectory keepers = node.leaders().keepers();
    boolean settled = ledgerIn(rows).leaving().isEmpty();
    return keepers
        .ask(keeper(rows, request.with()).id())
        .handle((_, error) -> error == null)
        .thenCompose(
            answers ->
                (settled
                        ? CompletableFuture.completedFuture(ledgerIn(rows).hosts())
                        : LedgerRecovery.voters(node.env(), keepers))
                    .thenCompose(
                        voters ->
                            node.metadata().update(tx -> replace(tx, request, answers, voters))))
        .thenApply(_ -> Nothing.NOTHING);
  }

  private static Placement ledgerIn(Rows rows) {
    Placement placement = Placement.find(rows, KeeperService.LEDGER);
    if (placement == null) {
      throw Refusal.conflict("The keepers belong to another cluster. See `shredlog keeper adopt`.");
    }
    return placement;
  }

  private static void replace(
      MetadataEdit tx, Replace request, boolean spareAnswers, List<NodeId> voters) {
    Placement placement = ledgerIn(tx);
    NodeId old = keeper(tx, request.keeper()).id();
    NodeInfo fresh = keeper(tx, request.with());
    if (!placement.replicas().contains(old) && placement.replicas().contains(fresh.id())) {
      return;
    }
    if (!placement.replicas().contains(old) || placement.replicas().contains(fresh.id())) {
      throw Refusal.conflict(
          "Name a present keeper, and then a spare one. See `shredlog keeper status`.");
    }
    // One that never became a voter holds the last replacement up, so it must be free to go.
    if (!placement.leaving().isEmpty()
        && !placement.leaving().contains(fresh.id())
        && voters.contains(old)) {
      throw Refusal.conflict(
          "Another keeper is being replaced. Wait for that to finish, or replace its successor with it to go back.");
    }
    if (fresh.disk() == null) {
      throw Refusal.conflict(fresh.name() + " has never run. Start it first.");
    }
    if (!spareAnswers) {
      throw Refusal.conflict(fresh.name() + " does not answer. Start it first.");
    }
    List<NodeId> next =
        placement.replicas().stream().map(id -> id.equals(old) ? fresh.id() : id).toList();
    Custody.objectionTo(
            next.stream().map(id -> Objects.requireNonNull(NodeInfo.find(tx, id)).zone()).toList())
        .ifPresent(
            objection -> {
              throw Refusal.invalid(objection);
            });
    placement.movedTo(next).saveIn(tx);
  }

  private static NodeInfo keeper(Rows rows, String name) {
    return NodeInfo.withRole(rows, Role.KEEPER).stream()
        .filter(keeper -> keeper.name().equals(name))
        .findAny()
        .orElseThrow(
            () ->
                Refusal.notFound(
                    "No node named '"
                        + name
                        + "' has the keeper role. See `shredlog cluster status`."));
  }
}
