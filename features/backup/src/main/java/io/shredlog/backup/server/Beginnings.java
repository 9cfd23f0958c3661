package io.shredlog.backup.server;

import io.shredlog.backup.api.BackupRoutes;
import io.shredlog.backup.server.BackupFact.Begun;
import io.shredlog.env.Sha256;
import io.shredlog.keeper.Ledger;
import java.util.concurrent.CompletableFuture;

/**
 * Keeps a repeated request from replacing what is on record, and may be listed, of its backup.
 *
 * <p>The ledger has no conditional write. So each request notes its own version and then looks for
 * others: of two that differ, at least the later one sees both.
 */
final class Beginnings {
  private static final String PREFIX = "beginning/";
  private static final byte[] PRESENT = {1};

  private Beginnings() {}

  /** Fails as overtaken if another request has come with other streams or generations. */
  static CompletableFuture<Void> claim(Ledger ledger, Begun begun) {
    var timeless =
        new Begun(begun.backup(), 0, "", begun.epoch(), begun.held(), begun.recoveries());
    String versions = PREFIX + begun.backup() + "/";
    String digest = Sha256.hex(BackupFact.FORMAT.encode(timeless)).substring(0, 16);
    return ledger
        .note(versions + digest, PRESENT)
        .thenCompose(_ -> ledger.notes(versions))
        .thenAccept(
            all -> {
              if (all.size() > 1) {
                throw BackupRoutes.overtaken("The streams changed as the backup began.");
              }
            });
  }
}
