package io.shredlog.policytools;

import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.PlaintextCopy;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.env.Futures;
import io.shredlog.env.Loop;
import io.shredlog.env.Refusal;
import io.shredlog.keeper.Ledger;
import io.shredlog.keeper.LegalHolds;
import io.shredlog.keyshards.Keys;
import io.shredlog.partitions.holds.DeletionCheck;
import io.shredlog.partitions.quarantine.OldDisks;
import io.shredlog.partitions.quarantine.Quarantines;
import io.shredlog.policytools.PolicyRoutes.Destruction;
import io.shredlog.sealing.ids.KeyId;
import io.shredlog.sealing.ids.KeyIds;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Destroys quarantine keys. The erasure entry is the only state: whichever node sees that it has
 * reached key-destroyed takes the key off the list of copies, whatever crashed in between.
 */
final class QuarantineHandler {
  private static final Duration SWEEP_EVERY = Duration.ofSeconds(2);
  private static final Duration POLL_EVERY = Duration.ofMillis(100);
  private static final long PATIENCE_NANOS = Duration.ofSeconds(20).toNanos();

  private final NodeContext node;
  private final Keys keys;
  private final Ledger ledger;
  private final LegalHolds holds;
  private final Loop loop;

  QuarantineHandler(NodeContext node, Keys keys, Ledger ledger) {
    this.node = node;
    this.keys = keys;
    this.ledger = ledger;
    this.holds = new LegalHolds(node);
    this.loop = node.env().threads().sharedLoop();
  }

  void serve() {
    node.admin()
        .serve(
            PolicyRoutes.DESTROY_QUARANTINE,
            (principal, request) ->
                node.metadata().latest().thenCompose(image -> destroy(image, request, principal)));
    loop.every(SWEEP_EVERY, () -> node.alarms().watch("unlist destroyed quarantine keys", sweep()));
  }

  private CompletableFuture<Destruction> destroy(
      Rows rows, PolicyRoutes.Destroy request, String principal) {
    String name = request.stream();
    StreamInfo stream = rows.get(StreamInfo.TABLE, name);
    if (stream != null && stream.migrating()) {
      throw Refusal.conflict(
          "The old stream still holds these events in the clear. Run `shredlog migrate retire "
              + name
              + "` first.");
    }
    List<PlaintextCopy> copies =
        Quarantines.listed(rows).stream().filter(copy -> name.equals(copy.stream())).toList();
    if (copies.isEmpty()) {
      return CompletableFuture.completedFuture(
          new Destruction(StreamInfo.require(rows, name).name(), 0));
    }
    copies.forEach(copy -> requireNoPlaintext(rows, copy));
    if (stream != null && !Boolean.TRUE.equals(request.noOldDisks())) {
      OldDisks.requireHarmless(rows, stream);
    }
    KeyIds ids = KeyIds.of(copies.stream().map(Quarantines::keyOf).toList());
    long deadline = node.env().clock().nanos() + PATIENCE_NANOS;
    CompletableFuture<Void> backedUp =
        stream == null || copies.stream().noneMatch(copy -> stream.id().equals(copy.streamId()))
            ? Futures.done()
            : node.streams().restoreGuard().requireBackupWithoutQuarantine(rows, stream);
    return backedUp
        .thenCompose(_ -> noteDestruction(stream, copies))
        .thenCompose(
            _ ->
                holds.eraseAfter(
                    () -> requireNothingToKeep(stream, ids, request),
                    ids,
                    Ledger.QUARANTINE_REF + name,
                    principal))
        .thenCompose(_ -> awaitUnlisted(copies, deadline))
        .thenApply(_ -> new Destruction(name, copies.size()));
  }

  private CompletableFuture<Void> noteDestruction(
      @Nullable StreamInfo stream, List<PlaintextCopy> copies) {
    if (stream == null) {
      return Futures.done();
    }
    return node.metadata()
        .update(
            tx ->
                copies.stream()
                    .filter(copy -> stream.id().equals(copy.streamId()))
                    .map(Quarantines::keyOf)
                    .forEach(key -> Quarantines.noteDestruction(tx, stream, key)));
  }

  /** The policy may say whose some events are. Of the rest nobody can tell, so any hold counts. */
  private CompletableFuture<?> requireNothingToKeep(
      @Nullable StreamInfo stream, KeyIds ids, PolicyRoutes.Destroy request) {
    return (stream == null
            ? Futures.done()
            : new DeletionCheck(node, holds).checkUnder(stream, ids))
        .thenCompose(_ -> holds.latest())
        .thenAccept(
            held -> {
              if (!held.people().isEmpty() && !Boolean.TRUE.equals(request.overrideHolds())) {
                throw Refusal.conflict(
                    "These events may be about people under %s. If you know that none is, add --override-holds, which is audited."
                        .formatted(held.refs()));
              }
            });
  }

  /** A scrub leaves events that name nobody, so only this key's row holds erasures up for them. */
  static void requireNoPlaintext(Rows rows, PlaintextCopy quarantine) {
    for (PlaintextCopy copy : rows.all(PlaintextCopy.TABLE)) {
      boolean disk =
          copy.kind().equals(PlaintextCopy.DISK) || copy.kind().equals(PlaintextCopy.LOST_DISK);
      if (disk
          && copy.writtenOff() == null
          && Objects.equals(copy.streamId(), quarantine.streamId())) {
        throw Refusal.conflict(
            "These events may still be in the clear on %s. Wait until it confirms their deletion, or see `shredlog copy write-off %s`."
                .formatted(copy.description(), copy.id()));
      }
    }
  }

  private CompletableFuture<Void> awaitUnlisted(List<PlaintextCopy> copies, long deadlineNanos) {
    if (copies.stream()
        .allMatch(copy -> node.metadata().image().get(PlaintextCopy.TABLE, copy.id()) == null)) {
      return Futures.done();
    }
    if (node.env().clock().nanos() - deadlineNanos > 0) {
      throw Refusal.timedOut(
          "The key's destruction is accepted, and will finish by itself. See `shredlog copy list`.");
    }
    return sweep()
        .thenCompose(_ -> loop.sleep(POLL_EVERY))
        .thenCompose(_ -> awaitUnlisted(copies, deadlineNanos));
  }

  private CompletableFuture<Void> sweep() {
    List<PlaintextCopy> doomed =
        Quarantines.listed(node.metadata().image()).stream()
            .filter(copy -> erasedAt(copy) > 0)
            .toList();
    if (doomed.isEmpty()) {
      return Futures.done();
    }
    return ledger
        .keyDestroyedThrough()
        .thenCompose(
            through ->
                node.metadata()
                    .update(
                        tx ->
                            doomed.stream()
                                .filter(copy -> erasedAt(copy) <= through)
                                .forEach(copy -> PlaintextCopy.remove(tx, copy.id()))));
  }

  private long erasedAt(PlaintextCopy copy) {
    KeyId key = Quarantines.keyOf(copy);
    return keys.erasedAt(key.hi(), key.lo());
  }
}
