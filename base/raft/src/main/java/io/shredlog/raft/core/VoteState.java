package io.shredlog.raft.core;

import io.shredlog.env.NodeId;
import io.shredlog.raft.Standing;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * A replica's term, vote and standing. Nothing that depends on them is said until they are saved.
 */
final class VoteState {
  /** Messages held for a save. More are dropped, as the network might drop them. */
  private static final int MAX_WAITING = 1024;

  private final Effects effects;
  private final long life;
  private VoteRecord record;
  private VoteRecord saved;
  private boolean saving;
  private List<Runnable> waiting = new ArrayList<>();
  private boolean witnessed;
  private boolean readmitted;
  private boolean caughtUp;
  private boolean spared;
  private Set<NodeId> longDead = Set.of();
  private boolean torn;

  VoteState(Effects effects, VoteRecord record, long life) {
    this.effects = effects;
    this.record = record;
    this.saved = record;
    this.life = life;
  }

  long term() {
    return record.term();
  }

  long life() {
    return life;
  }

  Standing standing() {
    boolean doubted = record.standing() == Standing.SOUND && !witnessed && !readmitted;
    return doubted ? Standing.UNPROVEN : record.standing();
  }

  Message.Sender sender() {
    return new Message.Sender(life, standing());
  }

  /** How this replica presents itself to a candidate whose log ends there. */
  Message.Sender voter(long candidateLastIndex) {
    boolean missedFounding =
        record.standing() == Standing.UNPROVEN && !record.everVoted() && candidateLastIndex > 0;
    return missedFounding ? new Message.Sender(life, Standing.BEHIND) : ownVote();
  }

  /** The same, to itself as a candidate. */
  Message.Sender ownVote() {
    if (spared && record.standing() == Standing.BEHIND) {
      return new Message.Sender(life, Standing.UNPROVEN);
    }
    return torn && record.standing() == Standing.UNPROVEN
        ? new Message.Sender(life, Standing.TORN)
        : sender();
  }

  /** Nodes that had stopped well before a cut of all power, until there is a leader again. */
  Set<NodeId> longDead() {
    return longDead;
  }

  void afterPowerCut(Set<NodeId> dead, boolean lostOnlyLastWrites) {
    longDead = dead;
    torn = lostOnlyLastWrites && !dead.isEmpty();
  }

  /** From now on the dead may return, and hold entries that the living don't. */
  void leaderKnown() {
    longDead = Set.of();
    torn = false;
  }

  boolean mayVoteFor(NodeId candidate) {
    return record.votedFor() == null || candidate.equals(record.votedFor());
  }

  void enter(long term) {
    change(record.inTerm(term));
  }

  void voteFor(NodeId candidate) {
    change(record.votingFor(candidate));
  }

  void fallBehind() {
    change(record.withStanding(Standing.BEHIND, record.diskEra()));
  }

  /** The witnesses have said which era the disk is in. */
  void witnessed(long diskEra) {
    witnessed = true;
    if (diskEra != record.diskEra() && record.standing() != Standing.CONTRADICTED) {
      // A founder that has seen nothing yet stands as if it had been opened in the new era.
      boolean blank = record.standing() == Standing.SOUND && term() == 0 && !record.everVoted();
      Standing unsound = blank ? Standing.UNPROVEN : Standing.BEHIND;
      change(record.withStanding(readmitted ? Standing.SOUND : unsound, diskEra));
    }
  }

  /** It then votes as an unproven replica. That is never saved, since a witness may deny it. */
  void spared(boolean now) {
    spared = now;
  }

  void knownWhole() {
    readmitted |= record.standing() == Standing.SOUND;
  }

  /** An operator says that the bad bytes at the end of the log were only a torn write. */
  void vouchedFor() {
    if (record.standing() == Standing.UNPROVEN && record.everVoted()) {
      change(record.withStanding(Standing.SOUND, record.diskEra()));
    }
  }

  /** Whether, since it opened, it has led, or has had all that its leader had committed. */
  boolean hasCaughtUp() {
    return caughtUp;
  }

  void caughtUp() {
    caughtUp = true;
  }

  /** Lowers the standing to unproven or behind, unless it has caught up. Gives whether it did. */
  boolean disproved(Standing most) {
    Standing now = record.standing();
    if (caughtUp || now == most || (now != Standing.SOUND && now != Standing.UNPROVEN)) {
      return false;
    }
    change(
        most == Standing.UNPROVEN ? record.inDoubt() : record.withStanding(most, record.diskEra()));
    return true;
  }

  void contradicted() {
    change(record.withStanding(Standing.CONTRADICTED, record.diskEra()));
  }

  /** Counts again. Any vote of this term may be forgotten, so it is spent on the leader. */
  void readmit(NodeId leader) {
    readmitted = true;
    caughtUp = true;
    change(record.votingFor(leader).withStanding(Standing.SOUND, record.diskEra()));
  }

  void send(NodeId to, Message message) {
    if (!saving) {
      effects.send(to, message);
    } else if (waiting.size() < MAX_WAITING) {
      waiting.add(() -> effects.send(to, message));
    }
  }

  void whenSaved(Runnable task) {
    if (saving) {
      waiting.add(task);
    } else {
      task.run();
    }
  }

  private void change(VoteRecord changed) {
    record = changed;
    if (!saving && !record.equals(saved)) {
      save();
    }
  }

  private void save() {
    saving = true;
    VoteRecord written = record;
    effects.save(
        written,
        () -> {
          saved = written;
          if (!record.equals(saved)) {
            save();
            return;
          }
          saving = false;
          List<Runnable> ready = waiting;
          waiting = new ArrayList<>();
          ready.forEach(Runnable::run);
        });
  }
}
