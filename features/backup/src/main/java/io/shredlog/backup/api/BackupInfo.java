package io.shredlog.backup.api;

import io.shredlog.env.Refusal;
import java.util.List;
import java.util.Objects;

/**
 * A backup, as the ledger has it.
 *
 * @param plaintext the streams whose copy here an erasure can't reach, and waits for
 * @param revokedStreams the streams that can no longer be restored from it
 * @param unsearched the streams that an earlier release may have sealed wrongly, which erasures
 *     wait to have searched
 */
public record BackupInfo(
    String id,
    State state,
    String createdAt,
    String destination,
    long bytes,
    List<String> streams,
    List<String> plaintext,
    List<String> revokedStreams,
    List<String> unsearched) {

  /** Releases before 0.3.0 do not give the last. */
  public BackupInfo {
    unsearched = Objects.requireNonNullElse(unsearched, List.of());
  }

  /** Only a complete backup can be restored. */
  public enum State {
    INCOMPLETE,
    COMPLETE,
    REVOKED
  }

  /** Refuses if the backup, or any of these streams in it, has been revoked. */
  public void requireReadable(List<String> wanted) {
    if (state == State.REVOKED) {
      throw Refusal.conflict("Backup " + id + " has been revoked. Use another backup.");
    }
    for (String stream : wanted) {
      if (revokedStreams.contains(stream)) {
        throw Refusal.conflict(
            "Backup %s has been revoked for stream '%s'. Use a later backup, or --skip-stream."
                .formatted(id, stream));
      }
    }
  }
}
