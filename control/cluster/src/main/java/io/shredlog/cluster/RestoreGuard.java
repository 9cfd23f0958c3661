package io.shredlog.cluster;

import io.shredlog.env.Futures;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * What a cluster must hold back for the sake of restores, its own or later ones. Thread-safe, and
 * cheap.
 */
public interface RestoreGuard {
  /** For a node that restores nothing. */
  RestoreGuard NONE = new RestoreGuard() {};

  /**
   * Whether readers and groups must wait: a stream may lack events, its groups' offsets, or the
   * policy that masks it.
   */
  default boolean hidesStreams() {
    return false;
  }

  /** Whether a restored cluster may not know whose some of a stream's quarantined events are. */
  default boolean withholdsQuarantine(String streamId) {
    return false;
  }

  /** Whether this is a drill, and has the stream as it was before a migration. */
  default boolean predatesMigration(String streamId) {
    return false;
  }

  /** Tells later restores of the assignments out of quarantine that their backups lack. */
  default CompletableFuture<?> noteAssignments() {
    return Futures.done();
  }

  /** Tells a later takeover of the stream's retention, which its backups may lack. */
  default CompletableFuture<?> noteRetention(String streamId) {
    return Futures.done();
  }

  /** Tells later restores of the streams' policies and contents, which their backups may lack. */
  default CompletableFuture<?> notePolicies() {
    return Futures.done();
  }

  /** The consumers that may have personal data from a drill. */
  default CompletableFuture<Set<String>> drillReaders(Rows rows) {
    return CompletableFuture.completedFuture(Set.of());
  }

  /** Takes one out of the {@link #drillReaders}, and says whether it had read on a drill. */
  default CompletableFuture<Boolean> forgetDrillReader(String name) {
    return CompletableFuture.completedFuture(false);
  }

  /** Whether the cluster is filled from a backup, and has not taken over. */
  default boolean isDrill(Rows rows) {
    return false;
  }

  /** Refuses to alter or delete what a takeover would take for the backup. */
  default void requireChangeable(Rows rows) {}

  /** Refuses if a new migration of the stream could undo erasures that a takeover can't repeat. */
  default void requireMigratable(Rows rows, StreamInfo stream) {}

  /** The same, for a change that a restore may have to make while it loads. */
  default void requireChangeableUnlessLoading(Rows rows) {}

  /** Refuses while the stream's newest backup needs a quarantine key that the stream does not. */
  default CompletableFuture<Void> requireBackupWithoutQuarantine(Rows rows, StreamInfo stream) {
    return Futures.done();
  }
}
