package io.shredlog.raft.core;

import io.shredlog.env.Clock;
import io.shredlog.env.DiskFullException;
import io.shredlog.env.NodeId;
import io.shredlog.raft.Entry;
import io.shredlog.raft.Membership;
import io.shredlog.raft.Standing;
import io.shredlog.raft.Succession;
import io.shredlog.raft.core.Message.Accepted;
import io.shredlog.raft.core.Message.Append;
import io.shredlog.raft.core.Message.Committed;
import io.shredlog.raft.core.Message.Deposed;
import io.shredlog.raft.core.Message.Heartbeat;
import io.shredlog.raft.core.Message.HeartbeatReply;
import io.shredlog.raft.core.Message.Purpose;
import io.shredlog.raft.core.Message.Rejected;
import io.shredlog.raft.core.Message.Sender;
import io.shredlog.raft.core.Message.TakeOver;
import io.shredlog.raft.core.Message.VoteReply;
import io.shredlog.raft.core.Message.VoteRequest;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One Raft replica as a state machine: messages and ticks go in, and {@link Effects} come out. This
 * class moves between terms and roles; the roles do the work.
 *
 * <pre>
 * no role --timeout--> poll --won--> election --won--> leader
 * any role --later term, or given up--> no role --a leader is heard--> follower
 * </pre>
 */
public final class RaftCore {

  private final Context context;
  private final RaftLog log;
  private final VoteState voteState;
  private final CommittedEntries committedEntries;
  private final AbandonedEntries abandonedEntries;
  private final RandomGenerator random;
  private @Nullable ReplicaRole role;

  // Lasts for the term, through any polls: the leader does not repeat what was agreed.
  private @Nullable Follower following;

  // Leaders' leases rest on this. It outlives changes of term, and a restart assumes the worst.
  private long promisedUntilNanos;

  // Invariant: it is never before the promise ends.
  private long loyalUntilNanos;

  // What the last heartbeat of this term asked for.
  private long promiseNanos = Timing.LOYALTY_NANOS;
  private long missedFromNanos = Long.MAX_VALUE;
  private long campaignAtNanos;
  private long tickNanos;
  private long graceUntilNanos;

  // Both count from when the group last had a leader.
  private boolean campaigned;
  private int electionsLost;

  private long handedOverTerm = -1;

  public RaftCore(
      NodeId self,
      Clock clock,
      RandomGenerator random,
      RaftLog log,
      VoteRecord record,
      Effects effects) {
    this.log = log;
    this.random = random;
    // Entries and snapshots can reach the disk before the term that they came in.
    long seen = Math.max(log.lastTerm(), log.snapshot().term());
    VoteRecord current = record.term() < seen ? record.inTerm(seen) : record;
    voteState = new VoteState(effects, current, random.nextLong() | 1);
    context = new Context(self, clock, log, voteState, effects);
    committedEntries = new CommittedEntries(log);
    abandonedEntries = new AbandonedEntries(log);
    log.onSynced(this::synced);
    tickNanos = clock.nanos();
    graceUntilNanos = tickNanos;
    List<NodeId> voters = log.membership().voters();
    loyalUntilNanos = current.term() == 0 ? tickNanos : tickNanos + Timing.LOYALTY_NANOS;
    promisedUntilNanos = loyalUntilNanos;
    postponeCampaign();
    if (voters.indexOf(self) == 0 && (current.term() == 0 || voters.size() == 1)) {
      campaignAtNanos = tickNanos;
    }
  }

  public RaftLog log() {
    return log;
  }

  public CommittedEntries committedEntries() {
    return committedEntries;
  }

  public AbandonedEntries abandonedEntries() {
    return abandonedEntries;
  }

  public long term() {
    return voteState.term();
  }

  public Standing standing() {
    return voteState.standing();
  }

  public @Nullable Leader asLeader() {
    return role instanceof Leader leader ? leader : null;
  }

  /** Whether this term began with its last leader's handing over to this replica. */
  public boolean wasHandedOver() {
    return handedOverTerm == term();
  }

  /** Whether this replica is gathering votes, or handing over to one that soon will. */
  public boolean isElecting() {
    return role instanceof Ballot || (role instanceof Leader leader && leader.isTransferring());
  }

  public @Nullable NodeId knownLeader() {
    return switch (role) {
      case Leader _ -> context.self();
      case Follower follower -> follower.leader();
      case Ballot _ -> null;
      case null -> null;
    };
  }

  /** The witnesses have said which era the disk is in. */
  public void witnessed(long diskEra) {
    voteState.witnessed(diskEra);
    campaignAfresh();
  }

  /**
   * The witnesses say that all power was cut, and that these nodes had stopped well before.
   * Whatever was committed in the last moments is on a majority of the others.
   */
  public void afterPowerCut(Set<NodeId> longDead, boolean lostOnlyLastWrites) {
    if (knownLeader() == null) {
      voteState.afterPowerCut(longDead, lostOnlyLastWrites);
    }
  }

  /** Whatever is found of the disk later, nothing is missing from this replica. */
  public void knownWhole() {
    voteState.knownWhole();
    campaignAfresh();
  }

  /**
   * The disk was trusted, and has since been shown to be old. A replica that has caught up is left
   * as it is: either it lacks nothing, or its group has gone on without what it lost.
   */
  public void disproved(Standing most) {
    if (voteState.disproved(most)) {
      campaignAfresh();
    }
  }

  /** Whether the disk is old only for having been replaced, and not in this group. */
  public void spared(boolean spared) {
    voteState.spared(spared);
  }

  /** Whether no leader has been heard for a good part of the time after which it would vote. */
  public boolean maySoonVote() {
    return !(role instanceof Leader) && loyalUntilNanos - context.now() < Timing.NOTICE_NANOS;
  }

  /** The leader that this replica follows, if it has gone quiet and is not known to refuse. */
  public @Nullable NodeId missedLeader() {
    return role instanceof Follower follower && context.now() >= missedFromNanos
        ? follower.leader()
        : null;
  }

  /**
   * The port of the {@link #missedLeader} refuses connections, so loyalty ends with what was
   * promised. It may still run behind a firewall, but its lease ends before that does.
   */
  public void leaderRefuses() {
    missedFromNanos = Long.MAX_VALUE;
    long soonest = Math.max(promisedUntilNanos, context.now() + Timing.LEAST_NOTICE_NANOS);
    loyalUntilNanos = Math.min(loyalUntilNanos, soonest);
    campaignAtNanos =
        Math.min(campaignAtNanos, loyalUntilNanos + random.nextLong(Timing.BRIEF_SPREAD_NANOS));
  }

  private void campaignAfresh() {
    if (role instanceof Ballot) {
      resign();
      campaignAtNanos = context.now();
    }
  }

  /** An operator says that this replica has forgotten nothing. */
  public void vouchedFor() {
    if (log.lastIndex() > 0) {
      voteState.vouchedFor();
    }
  }

  /** Where a snapshot taken at this committed index would stand. */
  public SnapshotPoint pointAt(long index) {
    return log.pointAt(index, term());
  }

  /** Replaces the log, which does not hold its base, with a peer's snapshot that is durable. */
  public void install(SnapshotPoint fetched, Runnable installed) {
    // An earlier leader could otherwise fill the log under the snapshot with entries that lost.
    if (fetched.term() > term()) {
      enter(fetched.term());
    }
    log.install(fetched, installed);
  }

  /** Entries up to the index are applied, so memory need hold them only for peers. */
  public void applied(long index) {
    log.release(role instanceof Leader leader ? Math.min(index, leader.sentIndex()) : index);
  }

  public void tick() {
    long now = context.now();
    // After a pause of our own, silence proves nothing until the waiting messages have been read.
    if (now - tickNanos > Timing.PAUSE_NANOS && now - graceUntilNanos > Timing.LOYALTY_NANOS) {
      graceUntilNanos = now + Timing.PAUSE_NANOS;
    }
    tickNanos = now;
    boolean trustSilence = now >= graceUntilNanos;
    if (role instanceof Leader leader) {
      leader.tick();
      if (trustSilence && leader.hasLostQuorum()) {
        resign();
      }
    } else if (role instanceof Ballot ballot && !ballot.isOpen()) {
      postponeCampaign();
    } else if (trustSilence && now >= campaignAtNanos) {
      timeOut(now);
    } else if (role instanceof Ballot ballot) {
      ballot.ask();
      // No message brings the word of where the group is placed.
      if (!log.isBusy()) {
        count(ballot);
      }
    }
  }

  /** The leader has gone quiet, or a ballot has failed. */
  private void timeOut(long now) {
    boolean lost = role instanceof Ballot ballot && !ballot.isPoll();
    resign();
    // One split vote is bad luck. More are a sign of overload, which haste makes worse.
    if (lost && ++electionsLost > 1) {
      long longest = Timing.ELECTION_SPREAD_NANOS << Math.min(electionsLost - 1, Byte.SIZE);
      campaignAtNanos = now + random.nextLong(Math.min(longest, Timing.LONGEST_REST_NANOS));
    } else if (!mayStand()) {
      postponeCampaign();
    } else if (!log.isBusy() && context.effects().mayCampaign(now - campaignAtNanos, campaigned)) {
      campaigned = true;
      campaign(Purpose.POLL);
    }
  }

  private boolean mayStand() {
    return log.membership().voters().contains(context.self())
        && standing() != Standing.CONTRADICTED
        && log.lastIndex() >= log.snapshot().index();
  }

  public void receive(NodeId from, Message message) {
    if (standing() == Standing.CONTRADICTED) {
      return;
    }
    // Heartbeats change nothing in the log, and keep the leader in place meanwhile.
    if (log.isBusy() && !(message instanceof Heartbeat || message instanceof HeartbeatReply)) {
      log.defer(
          message instanceof Append append ? append.entries() : List.of(),
          () -> receive(from, message));
      return;
    }
    // A snapshot that is ahead of its log can't be compared with a recovered leader's entries.
    if (Terms.recoveredBetween(term(), message.term())
        && log.lastIndex() < log.snapshot().index()) {
      context.effects().superseded();
      return;
    }
    if (message instanceof VoteRequest request) {
      answer(from, request);
      return;
    }
    if (message.term() > term()) {
      enter(message.term());
    }
    if (message.term() == term() || message instanceof VoteReply) {
      dispatch(from, message);
    } else if (message instanceof Heartbeat) {
      voteState.send(from, new Deposed(term()));
    }
  }

  /** Gives up leading or campaigning. */
  public void resign() {
    if (role instanceof Leader leader) {
      leader.stop();
      context.effects().leadershipEnded();
      postponeCampaign();
    }
    role = null;
  }

  /** Steps down for the successor of a transfer, if it is ready. Gives whether it did. */
  public boolean finishTransfer() {
    NodeId successor = role instanceof Leader leader ? leader.readySuccessor() : null;
    if (successor == null) {
      return false;
    }
    // The successor may be elected at any time from now on, so the lease must end first.
    resign();
    voteState.send(successor, new TakeOver(term()));
    return true;
  }

  /**
   * Leads as the only voter, in a term that overrules what others have committed.
   *
   * @param leastRecoveries how many recoveries the term counts, even if this replica knows of fewer
   * @param successions show which of its entries were replaced, and are to be dropped
   */
  public void recoverAlone(long leastRecoveries, List<Succession> successions) {
    NodeId self = context.self();
    var alone = new Membership(List.of(self), log.membership().without(self).all());
    enter(Terms.afterRecovery(term(), leastRecoveries));
    voteState.readmit(self);
    long term = term();
    postponeCampaign();
    byte[] payload = MembershipChange.PAYLOAD.encode(alone);
    voteState.whenSaved(() -> log.whenIdle(() -> leadAlone(term, payload, successions)));
  }

  /** Whether the log goes on past what is known to be committed. */
  public boolean hasUncommittedEntries() {
    return log.isBusy() || log.lastIndex() > committedEntries.lastIndex();
  }

  /** Drops the entries that these leaders replaced, unless one of this run will see to that. */
  public void dropReplaced(List<Succession> successions, Runnable then) {
    log.whenIdle(
        () -> {
          long standing = lastStanding(successions);
          if (knownLeader() == null && standing < log.lastIndex()) {
            // No leader of this term may go on counting on them.
            enter(term() + 1);
            log.truncateFrom(standing + 1, then);
          } else {
            then.run();
          }
        });
  }

  /** How far the log is known to be committed, from this run or an earlier one. */
  public long knownCommitted() {
    return committedEntries.lastIndex();
  }

  /** The last entry that none of these leaders replaced. */
  public long lastStanding(List<Succession> successions) {
    return Math.min(
        log.lastIndex(),
        Succession.lastStanding(successions, log.lastTerm(), committedEntries.lastIndex()));
  }

  private void leadAlone(long term, byte[] members, List<Succession> successions) {
    long index =
        Math.min(
                lastStanding(successions),
                abandonedEntries.lastStanding(committedEntries.lastIndex()))
            + 1;
    var first = new Entry(term, index, Entry.Kind.MEMBERSHIP, members);
    if (term() == term
        && log.makeRoomFor(List.of(first), () -> leadAlone(term, members, successions))) {
      lead(first.kind(), members, Map.of());
    }
  }

  private void dispatch(NodeId from, Message message) {
    switch (message) {
      case Append append when committedEntries.areContradictedBy(append) -> {
        resign();
        voteState.contradicted();
      }
      case Append append -> follow(from).on(append, () -> receive(from, append));
      case Heartbeat beat -> {
        promiseNanos = beat.brief() ? Timing.BRIEF_LOYALTY_NANOS : Timing.LOYALTY_NANOS;
        follow(from).on(beat);
      }
      case Committed committed -> follow(from).commit(committed.commitIndex());
      case TakeOver _ -> campaign(Purpose.HANDOVER);
      case VoteReply reply when role instanceof Ballot ballot -> {
        ballot.on(from, reply);
        count(ballot);
      }
      case Accepted accepted when role instanceof Leader leader -> leader.on(from, accepted);
      case Rejected rejected when role instanceof Leader leader -> leader.on(from, rejected);
      case HeartbeatReply reply when role instanceof Leader leader -> leader.on(from, reply);
      case VoteRequest _, VoteReply _, Accepted _, Rejected _, HeartbeatReply _, Deposed _ -> {}
    }
  }

  private Follower follow(NodeId leader) {
    foundLeader();
    long now = context.now();
    promisedUntilNanos = Math.max(promisedUntilNanos, now + promiseNanos);
    loyalUntilNanos = now + Timing.LOYALTY_NANOS;
    missedFromNanos = now + Timing.MISSED_NANOS;
    postponeCampaign();
    if (following == null) {
      following = new Follower(context, leader);
      voteState.leaderKnown();
    }
    if (role instanceof Leader || !following.leader().equals(leader)) {
      throw new IllegalStateException("term " + term() + " has two leaders");
    }
    role = following;
    return following;
  }

  private void answer(NodeId candidate, VoteRequest request) {
    boolean poll = request.purpose() == Purpose.POLL;
    boolean loyal = role instanceof Leader || context.now() < loyalUntilNanos;
    if (loyal && request.purpose() != Purpose.HANDOVER) {
      return;
    }
    if (!poll && request.term() > term()) {
      enter(request.term());
    }
    int lead =
        request.lastTerm() == log.lastTerm()
            ? Long.compare(request.lastIndex(), log.lastIndex())
            : Long.compare(request.lastTerm(), log.lastTerm());
    boolean granted =
        request.term() >= term() && lead >= 0 && (poll || voteState.mayVoteFor(candidate));
    granted &=
        poll || request.lastIndex() > 0 || Terms.recoveries(request.term()) >= recoveriesOwed();
    Sender voter = voteState.voter(request.lastIndex());
    if (granted && !poll) {
      if (voter.standing() == Standing.BEHIND) {
        voteState.fallBehind();
      }
      voteState.voteFor(candidate);
      resign();
      postponeCampaign();
    } else if (granted
        && voter.standing() == Standing.SOUND
        && (lead > 0 || candidate.compareTo(context.self()) < 0)) {
      yieldBriefly();
    }
    voteState.send(candidate, new VoteReply(term(), request.ballot(), granted, voter));
  }

  /**
   * An empty founder whose disk has gone back may have forgotten a whole life of the group. So it
   * helps to begin the log again only in a term that counts as a recovery, which tells the state
   * machine that entries may be lost. A sound majority needs no such help.
   */
  private long recoveriesOwed() {
    return log.lastIndex() == 0 && standing() != Standing.SOUND
        ? context.effects().recoveriesIfForgotten()
        : 0;
  }

  /** Lets a better rival go first, so that two who time out together don't split the vote. */
  private void yieldBriefly() {
    long soon = context.now() + Timing.RESEND_NANOS;
    if (role instanceof Ballot ballot && ballot.isPoll()) {
      resign();
      campaignAtNanos = soon;
    } else if (!(role instanceof Ballot)) {
      campaignAtNanos = Math.max(campaignAtNanos, soon);
    }
  }

  private void campaign(Purpose purpose) {
    resign();
    postponeCampaign();
    if (!mayStand()) {
      return;
    }
    if (purpose != Purpose.POLL) {
      long owed = recoveriesOwed();
      enter(Terms.recoveries(term()) < owed ? Terms.afterRecovery(term(), owed) : term() + 1);
      voteState.voteFor(context.self());
      handedOverTerm = purpose == Purpose.HANDOVER ? term() : -1;
    }
    var ballot = new Ballot(context, purpose, random.nextLong());
    role = ballot;
    voteState.whenSaved(
        () -> {
          if (ballot.equals(role)) {
            postponeCampaign();
            ballot.open();
            log.whenIdle(() -> count(ballot));
          }
        });
  }

  private void count(Ballot ballot) {
    // A ballot ends by the clock, even in a frozen process: readmission waits for no longer.
    if (!ballot.equals(role) || !ballot.won() || context.now() >= campaignAtNanos) {
      return;
    }
    if (!ballot.hasSoundMajority() && !context.effects().mayWinWithoutSoundMajority()) {
      resign();
    } else if (!ballot.isPoll()) {
      lead(Entry.Kind.TERM_START, new byte[0], ballot.unanimousVoters());
    } else if (recoveriesOwed() > 0 && ballot.hasSoundMajority()) {
      // They have forgotten nothing, and one of them will be elected in an ordinary term.
      resign();
    } else {
      campaign(Purpose.ELECTION);
    }
  }

  private void lead(Entry.Kind firstKind, byte[] firstPayload, Map<NodeId, Sender> unanimous) {
    try {
      role = new Leader(context, firstKind, firstPayload, unanimous, this::resign);
      foundLeader();
    } catch (DiskFullException _) {
      resign();
      return;
    }
    voteState.leaderKnown();
    voteState.caughtUp();
    if (standing() != Standing.SOUND) {
      voteState.readmit(context.self());
    }
  }

  private void foundLeader() {
    campaigned = false;
    electionsLost = 0;
  }

  private void enter(long term) {
    resign();
    following = null;
    promiseNanos = Timing.LOYALTY_NANOS;
    voteState.enter(term);
  }

  private void postponeCampaign() {
    campaignAtNanos =
        context.now() + Timing.LOYALTY_NANOS + random.nextLong(Timing.ELECTION_SPREAD_NANOS);
  }

  private void synced() {
    if (role instanceof Leader leader) {
      leader.advanceCommit();
    } else if (role instanceof Follower follower) {
      follower.synced();
    }
  }
}
