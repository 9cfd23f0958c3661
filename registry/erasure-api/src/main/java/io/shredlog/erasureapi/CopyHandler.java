package io.shredlog.erasureapi;

import io.shredlog.cluster.Grant;
import io.shredlog.cluster.Metadata;
import io.shredlog.cluster.PlaintextCopy;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.admin.AdminApi;
import io.shredlog.cluster.admin.Route;
import io.shredlog.cluster.marks.Purge;
import io.shredlog.env.Futures;
import io.shredlog.env.Nothing;
import io.shredlog.env.Refusal;
import io.shredlog.keeper.Identity;
import io.shredlog.keeper.Ledger;
import io.shredlog.keeper.client.LedgerClient;
import io.shredlog.keeper.ledger.LedgerQueries.Progress;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Answers the {@code copy} commands. */
public final class CopyHandler {
  public static final Route<Filter, Copy[]> LIST =
      Route.query(
          "copy/list", "List where plaintext may remain.", Grant.ERASE, Filter.class, Copy[].class);
  public static final Route<Nothing, Backfills> BACKFILLS =
      Route.query(
          "copy/backfills",
          "Name the streams whose running backfill an erasure waits for.",
          Grant.ADMIN,
          Nothing.class,
          Backfills.class);
  public static final Route<Nothing, Obstacles> OBSTACLES =
      Route.query(
          "copy/obstacles",
          "Say what an erasure that was requested now would wait for.",
          Grant.ADMIN,
          Nothing.class,
          Obstacles.class);
  public static final Route<WriteOff, Nothing> WRITE_OFF =
      Route.action(
          "copy/write-off",
          "Stop waiting for a copy that the cluster can't clean.",
          Grant.ADMIN,
          WriteOff.class,
          Nothing.class);

  /** Copies that were written off are left out unless {@code all} is true. */
  public record Filter(@Nullable Boolean all) {}

  /**
   * Somewhere that may hold plaintext.
   *
   * @param blocking whether an erasure is waiting for it now
   */
  public record Copy(
      String id,
      String kind,
      String description,
      @Nullable String stream,
      long cleanThrough,
      boolean blocking,
      @Nullable String writtenOff) {}

  public record Backfills(List<String> streams) {}

  /** A line for each kind of place that may hold plaintext, which names its streams. */
  public record Obstacles(List<String> waitingFor) {}

  public record WriteOff(String id, @Nullable String reason) {}

  private final Metadata metadata;
  private final LedgerClient ledger;

  public CopyHandler(Metadata metadata, LedgerClient ledger) {
    this.metadata = metadata;
    this.ledger = ledger;
  }

  public void serve(AdminApi admin) {
    admin.serve(LIST, (_, filter) -> list(Boolean.TRUE.equals(filter.all())));
    admin.serve(
        BACKFILLS,
        (_, _) ->
            ledger
                .progress()
                .thenApply(now -> new Backfills(Copies.awaitedBackfills(metadata.image(), now))));
    admin.serve(
        OBSTACLES,
        (_, _) ->
            ledger
                .progress()
                .thenCombine(
                    metadata.latest(),
                    (now, rows) -> new Obstacles(Copies.inTheWayOfTheNext(rows, now))));
    admin.serve(WRITE_OFF, this::writeOff);
  }

  private CompletableFuture<Copy[]> list(boolean all) {
    return ledger
        .progress()
        .thenCombine(
            metadata.latest(),
            (progress, image) ->
                Copies.all(image, progress).stream()
                    .filter(copy -> all || copy.writtenOff() == null)
                    .map(
                        copy ->
                            new Copy(
                                copy.id(),
                                copy.kind(),
                                copy.description(),
                                copy.stream(),
                                copy.cleanThrough(),
                                progress.erased() < progress.end() && copy.holdsUp(progress.end()),
                                copy.writtenOff()))
                    .toArray(Copy[]::new));
  }

  private CompletableFuture<Nothing> writeOff(String principal, WriteOff request) {
    ErasureRoutes.checkRef(request.reason());
    String words =
        "written off by "
            + principal
            + (request.reason() == null ? "" : " (" + request.reason() + ")");
    return ledger
        .identity()
        .thenAccept(CopyHandler::requireOwner)
        .thenCompose(_ -> ledger.progress())
        .thenCompose(
            progress ->
                metadata
                    .transact(
                        tx -> {
                          PlaintextCopy copy = require(tx, progress, request.id());
                          if (copy.writtenOff() == null) {
                            copy = copy.writeOff(words);
                            copy.saveIn(tx);
                          }
                          return copy;
                        })
                    .thenCompose(
                        copy ->
                            progress.drills().containsKey(request.id())
                                ? withdrawDrill(copy)
                                : Futures.done()))
        // Whoever adds to the copy afterwards must know to list it again.
        .thenCompose(_ -> metadata.awaitSpread())
        .thenApply(_ -> Nothing.NOTHING);
  }

  /** A write-off in a drill's own metadata would be in no receipt. */
  private static void requireOwner(Identity identity) {
    if (!identity.owner()) {
      throw Refusal.conflict(
          "This cluster is a drill. Write the copy off with the profile of the cluster that owns the keepers.");
    }
  }

  /** Receipts must go on naming the drill after a takeover, which lacks this cluster's rows. */
  private CompletableFuture<Void> withdrawDrill(PlaintextCopy copy) {
    return ledger
        .note(Ledger.WRITE_OFF_NOTES + copy.id(), PlaintextCopy.NOTE.encode(copy))
        .thenCompose(_ -> ledger.note(copy.id(), new byte[0]));
  }

  private static PlaintextCopy require(Rows rows, Progress progress, String id) {
    PlaintextCopy copy =
        Copies.all(rows, progress).stream()
            .filter(listed -> listed.id().equals(id))
            .findFirst()
            .orElseThrow(
                () -> Refusal.notFound("There is no copy '" + id + "'. See `shredlog copy list`."));
    // Nothing cleans a file of what a trim has left in it, which may never have been personal.
    if (copy.kind().equals(PlaintextCopy.DISK)
        && copy.writtenOff() == null
        && Purge.find(rows, copy.streamId()) == null) {
      throw Refusal.conflict(
          "That disk is still part of the cluster, which will clean it. If it is gone for good,"
              + " remove its node with `shredlog node remove`, or start the node on an empty folder.");
    }
    return copy;
  }
}
