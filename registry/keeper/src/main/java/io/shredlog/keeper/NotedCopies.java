package io.shredlog.keeper;

import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.PlaintextCopy;
import io.shredlog.env.Futures;
import java.util.concurrent.CompletableFuture;

/**
 * Copies that had to be listed while the controller was out of reach. They wait in the ledger, and
 * the controller lists them before it calls anyone erased. Thread-safe.
 */
public final class NotedCopies {
  private static final String PREFIX = "unlisted/";

  private final NodeContext node;
  private final Ledger ledger;

  public NotedCopies(NodeContext node, Ledger ledger) {
    this.node = node;
    this.ledger = ledger;
  }

  /** From when this completes, the copy holds erasures up. Controllers do that from 0.3.0. */
  public CompletableFuture<Void> note(PlaintextCopy copy) {
    // Under a name of its own, or the deletion of an earlier note could take this one too.
    String name = PREFIX + copy.id() + "/" + node.env().entropy().hex(8);
    return ledger.note(name, PlaintextCopy.NOTE.encode(copy));
  }

  /** Moves into the metadata every copy that was noted before the call. */
  public CompletableFuture<?> listAll() {
    return ledger
        .notes(PREFIX)
        .thenCompose(
            notes ->
                notes.isEmpty()
                    ? Futures.done()
                    : node.metadata()
                        .update(
                            tx ->
                                notes.values().stream()
                                    .map(PlaintextCopy.NOTE::decode)
                                    .forEach(copy -> copy.listIn(tx)))
                        .thenCompose(_ -> node.metadata().witnessed())
                        .thenCompose(
                            _ ->
                                Futures.all(
                                    notes.keySet().stream()
                                        .map(name -> ledger.note(name, new byte[0]))
                                        .toList()))
                        .thenRun(() -> {}));
  }
}
