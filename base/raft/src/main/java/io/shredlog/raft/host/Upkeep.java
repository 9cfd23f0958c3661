package io.shredlog.raft.host;

import io.shredlog.env.Env;
import io.shredlog.env.StoredFormat.DamagedException;
import io.shredlog.raft.LogStore;
import io.shredlog.raft.Replica;
import io.shredlog.raft.Replica.Damage;
import java.io.UncheckedIOException;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps one replica's files fit for its next start, which drops whatever follows damage. */
final class Upkeep {
  private static final Logger LOG = LoggerFactory.getLogger(Upkeep.class);
  private static final long RETRY_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long SNAPSHOT_EVERY_NANOS = Duration.ofMinutes(1).toNanos();

  private final Env env;
  private final Replica<?> replica;
  private final GroupFiles files;
  private final LogStore store;
  private boolean mending;
  private long mendAtNanos = Long.MIN_VALUE;
  private long snapshotAtNanos = Long.MIN_VALUE;
  private volatile boolean stuck;

  Upkeep(Env env, Replica<?> replica, GroupFiles files, LogStore store) {
    this.env = env;
    this.replica = replica;
    this.files = files;
    this.store = store;
  }

  Damage damage() {
    if (!store.isDamaged()) {
      return Damage.NONE;
    }
    return stuck ? Damage.STUCK : Damage.MENDING;
  }

  /** See {@link LogStore#readBack}. */
  long readBackLog(int maxBytes) {
    return store.readBack(maxBytes);
  }

  /**
   * Checks the other files, and writes a bad one again from memory. Gives the bytes read. Blocks.
   */
  long readBackRest() {
    files.mendMembers();
    files.mendVote();
    if (store.firstIndex() == 1 && !env.disk().exists(files.snapshot().path())) {
      return 0;
    }
    try {
      return files.snapshot().verify().stateBytes();
    } catch (DamagedException | UncheckedIOException _) {
      LOG.warn("The snapshot of group {} is damaged, and is taken again.", files.id());
      replica.snapshotNow();
      return 0;
    }
  }

  /** Starts mending the log, if that is due. Called on the loop. */
  void tick() {
    if (mending || !store.isDamaged() || env.clock().nanos() < mendAtNanos) {
      return;
    }
    mending = true;
    LogStore.Peers peers = index -> replica.readFromPeer(index, index);
    replica
        .loop()
        .when(
            store.mend(replica.status().firstIndex(), peers, env.threads().bulk()),
            _ -> {
              LOG.warn("Repaired a damaged file of group {}. Check the disk.", files.id());
              mending = false;
              stuck = false;
            },
            _ -> failed());
  }

  /** Peers may have dropped the entries. After a snapshot, this replica can too. */
  private void failed() {
    long now = env.clock().nanos();
    mending = false;
    stuck = true;
    mendAtNanos = now + RETRY_NANOS;
    if (now >= snapshotAtNanos) {
      snapshotAtNanos = now + SNAPSHOT_EVERY_NANOS;
      replica.snapshotNow();
    }
  }
}
