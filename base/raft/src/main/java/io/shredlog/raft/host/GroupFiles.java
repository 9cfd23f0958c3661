package io.shredlog.raft.host;

import io.shredlog.env.Codec;
import io.shredlog.env.Disk;
import io.shredlog.env.StoredFormat;
import io.shredlog.env.StoredFormat.DamagedException;
import io.shredlog.env.Workers;
import io.shredlog.raft.GroupId;
import io.shredlog.raft.GroupSpec;
import io.shredlog.raft.LogStore;
import io.shredlog.raft.Membership;
import io.shredlog.raft.Standing;
import io.shredlog.raft.core.MembershipChange;
import io.shredlog.raft.core.SnapshotPoint;
import io.shredlog.raft.core.VoteRecord;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A replica's files other than its log, and what to make of them after a crash. Calls block. */
final class GroupFiles {

  /**
   * Has an empty file for each replica ever held, so that one that has gone can't pass for a
   * founder.
   */
  private static final String HELD = "groups-held";

  private static final Logger LOG = LoggerFactory.getLogger(GroupFiles.class);
  private static final StoredFormat<VoteRecord> VOTE =
      new StoredFormat<>("SLVT", 1, Codec.cbor(VoteRecord.class));
  private static final StoredFormat<Changes> MEMBERS =
      new StoredFormat<>("SLMB", 1, Codec.cbor(Changes.class));

  record Changes(List<MembershipChange> changes) {}

  /**
   * What a replica starts from. The snapshot's index is 0 if there is none.
   *
   * @param isNew whether this disk has never had one of the group
   * @param soundInEra if it was left sound and its files are whole, the disk's era then
   */
  record Found(
      VoteRecord vote,
      List<MembershipChange> changes,
      SnapshotPoint snapshot,
      boolean isNew,
      OptionalLong soundInEra) {}

  private final Disk disk;
  private final SharedVotes shared;
  private final GroupId id;

  /** Guarded by this. */
  private boolean foundedAlone;

  /** What the file of members should say, if there should be one. Guarded by this. */
  private @Nullable Changes members;

  /** What the group's own file of its vote should say. Guarded by this. */
  private @Nullable VoteRecord ownVote;

  GroupFiles(Disk disk, SharedVotes shared, GroupId id) {
    this.disk = disk;
    this.shared = shared;
    this.id = id;
  }

  GroupId id() {
    return id;
  }

  SnapshotFile snapshot() {
    return new SnapshotFile(disk, path("snapshot"));
  }

  SnapshotFile nextSnapshot() {
    return new SnapshotFile(disk, path("snapshot.next"));
  }

  synchronized void save(VoteRecord vote) {
    // A shared vote overrides the group's own file.
    if (shared.find(id).isPresent() || disk.exists(path("shares-vote"))) {
      shared.saveNow(id, vote);
    }
    VOTE.write(disk, path("vote"), vote);
    ownVote = vote;
  }

  /** Writes the vote again if its file is damaged or gone, which would cost the right to vote. */
  synchronized void mendVote() {
    if (ownVote != null && !VOTE.isIntact(disk, path("vote"))) {
      LOG.warn("The vote of group {} is damaged, and is written again. Check the disk.", id);
      VOTE.write(disk, path("vote"), ownVote);
    }
    if (shared.find(id).isPresent()) {
      shared.mend();
    }
  }

  /** Saves the vote together with other groups'. This alone does not block. */
  CompletableFuture<Void> share(VoteRecord vote, Workers workers) {
    return shared.save(id, vote).thenRunAsync(this::markShared, workers);
  }

  synchronized void save(List<MembershipChange> changes) {
    var next = new Changes(List.copyOf(changes));
    MEMBERS.write(disk, path("members"), next);
    members = next;
    leaveTrace(path("had-members"));
    noteGrowth(changes);
  }

  private void noteGrowth(List<MembershipChange> changes) {
    if (!changes.isEmpty()) {
      noteGrowth(changes.getLast().membership());
    }
  }

  /** A second voter may lack what the first committed alone, until a third is added. */
  synchronized void noteGrowth(Membership latest) {
    if (foundedAlone && latest.voters().size() > 2) {
      leaveTrace(path("has-peers"));
    } else if (foundedAlone) {
      disk.delete(path("has-peers"));
    }
  }

  /** Writes the members again if their file is damaged, which would cost the whole log. */
  synchronized void mendMembers() {
    try {
      loadChanges();
    } catch (DamagedException _) {
      if (members != null) {
        save(members.changes());
      }
    }
  }

  /** Has the next {@link #load} discard the log and the snapshot. */
  void markVoid() {
    disk.replace(path("void"), new byte[0]);
  }

  /** Ends all mending, so that a late patrol writes nothing into a folder that was deleted. */
  synchronized void close() {
    members = null;
    ownVote = null;
  }

  synchronized void delete() {
    disk.replace(held(), new byte[0]);
    if (disk.exists(id.folder())) {
      // Half of a folder must not pass for a replica.
      markVoid();
      disk.delete(id.logFolder());
      disk.delete(id.folder());
      disk.syncFolder(GroupId.FOLDER);
    }
    shared.forget(id);
  }

  /** Reads the files. Before anything damaged is dropped, the replica durably gives up its vote. */
  synchronized Found load(GroupSpec<?> spec, LogStore log, long diskEra) {
    foundedAlone = spec.founders().size() == 1;
    var none = new SnapshotPoint(0, 0, new Membership(spec.founders(), List.of()), 0, 0, 0L);
    // A killed process may have left a rename that a power cut could still undo.
    if (disk.exists(id.folder())) {
      disk.syncFolder(id.folder());
    }
    boolean isNew = !disk.exists(held());
    VoteRecord vote = loadVote(spec, log, diskEra);
    OptionalLong soundInEra =
        vote.standing() == Standing.SOUND
                && log.lastIndex() > 0
                && !log.endsInDamage()
                && !log.endsInDoubt()
            ? OptionalLong.of(vote.diskEra())
            : OptionalLong.empty();
    // The node may have stopped between finding that its disk was old and telling this replica.
    if (vote.diskEra() != diskEra && vote.standing() != Standing.CONTRADICTED) {
      vote = vote.withStanding(Standing.BEHIND, diskEra);
      save(vote);
    }
    leaveTrace(held());
    disk.delete(nextSnapshot().path());
    if (!disk.exists(path("void"))) {
      try {
        var changes = loadChanges();
        noteGrowth(changes);
        SnapshotPoint snapshot = loadSnapshot(log, none);
        if (log.endsInDamage()) {
          requirePeers(new DamagedException(id.logFolder()));
          vote = giveUp(vote);
        } else if (mayHaveLostEntries(log, vote) && vote.standing() == Standing.SOUND) {
          vote = vote.inDoubt();
          save(vote);
        }
        log.truncateFrom(log.lastIndex() + 1);
        members = new Changes(List.copyOf(changes));
        return new Found(vote, changes, snapshot, isNew, soundInEra);
      } catch (DamagedException damage) {
        requirePeers(damage);
        LOG.warn("{} Group {} will be copied afresh from its leader.", damage.getMessage(), id);
        markVoid();
      }
    }
    vote = giveUp(vote);
    log.reset(0, 0);
    disk.delete(snapshot().path());
    disk.delete(path("members"));
    disk.delete(path("had-members"));
    disk.syncFolder(id.folder());
    disk.delete(path("void"));
    disk.syncFolder(id.folder());
    return new Found(vote, List.of(), none, false, OptionalLong.empty());
  }

  private VoteRecord loadVote(GroupSpec<?> spec, LogStore log, long diskEra) {
    try {
      var stored = VOTE.read(disk, path("vote"));
      if (stored.isPresent()) {
        ownVote = stored.get();
        return latest(ownVote);
      }
    } catch (DamagedException damage) {
      LOG.warn("{} This replica will not vote until it has caught up.", damage.getMessage());
      return giveUp(VoteRecord.blank(Standing.BEHIND, diskEra));
    }
    boolean wasHere = log.lastIndex() > 0 || disk.exists(held());
    Standing standing =
        switch (spec.origin()) {
          // A disk that has been rolled back since the founding may have forgotten the group.
          case FOUNDER -> diskEra == spec.foundingEra() ? Standing.SOUND : Standing.UNPROVEN;
          case BOOTSTRAP -> Standing.UNPROVEN;
          case JOINER -> Standing.BEHIND;
        };
    // Saved now, so that entries with no record beside them always mean that it was lost.
    VoteRecord first = VoteRecord.blank(wasHere ? Standing.BEHIND : standing, diskEra);
    save(first);
    return first;
  }

  private VoteRecord latest(VoteRecord own) {
    Optional<VoteRecord> later = shared.find(id);
    if (later.isPresent()) {
      markShared();
    } else if (disk.exists(path("shares-vote"))) {
      throw new DamagedException(SharedVotes.PATH);
    }
    return later.orElse(own);
  }

  /** Says that the group's own file is out of date, in case the shared one is lost. */
  private void markShared() {
    if (!disk.exists(path("shares-vote"))) {
      leaveTrace(path("shares-vote"));
      disk.syncFolder(id.folder());
    }
  }

  private List<MembershipChange> loadChanges() {
    if (!disk.exists(path("members")) && disk.exists(path("had-members"))) {
      throw new DamagedException(path("members"));
    }
    return MEMBERS.read(disk, path("members")).map(Changes::changes).orElse(List.of());
  }

  /**
   * Every term begins with an entry, so a log with none after a term began may have been deleted.
   */
  private static boolean mayHaveLostEntries(LogStore log, VoteRecord vote) {
    return log.endsInDoubt() || (log.lastIndex() == 0 && vote.term() > 0);
  }

  private SnapshotPoint loadSnapshot(LogStore log, SnapshotPoint none) {
    try {
      SnapshotPoint point = disk.exists(snapshot().path()) ? snapshot().verify().point() : none;
      if (point.index() < log.firstIndex() - 1) {
        throw new DamagedException(snapshot().path());
      }
      return point;
    } catch (DamagedException damage) {
      if (log.firstIndex() > 1 || log.lastIndex() == 0) {
        throw damage;
      }
      LOG.warn("{} The whole log will be applied again.", damage.getMessage());
      return none;
    }
  }

  /** A group's only copy is never dropped: its operator must look at it. */
  private void requirePeers(DamagedException damage) {
    if (foundedAlone && !disk.exists(path("has-peers"))) {
      throw new IllegalStateException(
          damage.getMessage() + " It has no other replica. Restore it from a backup.", damage);
    }
  }

  private VoteRecord giveUp(VoteRecord vote) {
    VoteRecord behind = vote.withStanding(Standing.BEHIND, vote.diskEra());
    save(behind);
    return behind;
  }

  /** Lets a file's deletion be noticed. No crash deletes that file, so the trace needs no sync. */
  private void leaveTrace(String path) {
    disk.create(path).close();
  }

  private String held() {
    return HELD + "/" + id.name();
  }

  private String path(String name) {
    return id.folder() + "/" + name;
  }
}
