package io.shredlog.raft.core;

import io.shredlog.env.DiskFullException;
import io.shredlog.env.NodeId;
import io.shredlog.env.Refusal;
import io.shredlog.raft.Entry;
import io.shredlog.raft.Membership;
import io.shredlog.raft.ReplicaStatus;
import io.shredlog.raft.Standing;
import io.shredlog.raft.core.Message.Accepted;
import io.shredlog.raft.core.Message.Committed;
import io.shredlog.raft.core.Message.Heartbeat;
import io.shredlog.raft.core.Message.HeartbeatReply;
import io.shredlog.raft.core.Message.Rejected;
import io.shredlog.raft.core.Message.Sender;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Leads for one term: appends, commits, and proves by rounds of heartbeats that it still leads. */
public final class Leader implements ReplicaRole {
  /** A peer that has not answered yet. */
  private static final Sender UNHEARD = new Sender(0, Standing.BEHIND);

  private final Context context;
  private final RaftLog log;
  private final long term;
  private final long startIndex;
  private final long electedNanos;
  private final Runnable giveUp;
  private final Map<NodeId, PeerProgress> peers = new TreeMap<>();

  private long round;
  private long wantedRound;
  private long beatNanos;
  private long commitAtLastBeat;
  private long commitAtEarlierBeat;
  private long leaseEndNanos = Long.MIN_VALUE;
  private long briefFromNanos;

  // Invariant: every heartbeat that was sent after this time has asked for full loyalty.
  private long lastBriefNanos = Long.MIN_VALUE;
  private @Nullable NodeId successor;
  private long transferEndNanos;
  private boolean stopped;

  /** Starts the term with an entry, which commits all that earlier leaders left. */
  Leader(
      Context context,
      Entry.Kind firstKind,
      byte[] firstPayload,
      Map<NodeId, Sender> unanimous,
      Runnable giveUp) {
    this.giveUp = giveUp;
    this.context = context;
    log = context.log();
    term = context.voteState().term();
    electedNanos = context.now();
    briefFromNanos = electedNanos + Timing.BRIEF_AFTER_ELECTION_NANOS;
    startIndex = log.lastIndex() + 1;
    log.append(List.of(new Entry(term, startIndex, firstKind, firstPayload)));
    for (NodeId node : log.membership().all()) {
      if (!node.equals(context.self())) {
        var peer = new PeerProgress(context, node, unanimous.getOrDefault(node, UNHEARD));
        if (unanimous.containsKey(node)) {
          peer.readmitAfter(Long.MIN_VALUE);
        }
        peers.put(node, peer);
      }
    }
    beat();
  }

  public long term() {
    return term;
  }

  /** The index of this term's first entry. */
  public long startIndex() {
    return startIndex;
  }

  /** No other leader can be elected before this time. */
  public long leaseEndNanos() {
    return leaseEndNanos;
  }

  public long electedNanos() {
    return electedNanos;
  }

  /** Whether proposals must wait, so that a successor can catch up. */
  public boolean isTransferring() {
    return successor != null;
  }

  public List<ReplicaStatus.Peer> peers() {
    return peers.values().stream().map(peer -> peer.status(commitAtEarlierBeat)).toList();
  }

  /** Appends commands after the log's last entry, or none of them if the disk is full. */
  public void propose(List<byte[]> commands) {
    var entries = new ArrayList<Entry>(commands.size());
    long index = log.lastIndex();
    for (byte[] command : commands) {
      entries.add(new Entry(term, ++index, Entry.Kind.COMMAND, command));
    }
    log.append(entries);
    peers.values().forEach(PeerProgress::replicate);
  }

  /**
   * Adds or removes at most one voter. Gives the index whose commit makes the change final. The log
   * is busy until the change is in it.
   */
  public long change(Membership next) {
    if (next.equals(log.membership())) {
      return log.lastIndex();
    }
    if (log.commitIndex() < startIndex
        || !log.membershipIsCommitted()
        || isTransferring()
        || log.isBusy()) {
      throw changeUnderWay();
    }
    if (!log.membership().mayBecome(next)) {
      abandonReplacement();
      throw changeUnderWay();
    }
    next.voters().stream()
        .filter(node -> !log.membership().voters().contains(node))
        .forEach(this::requireInSync);
    byte[] payload = MembershipChange.PAYLOAD.encode(next);
    var entry = new Entry(term, log.lastIndex() + 1, Entry.Kind.MEMBERSHIP, payload);
    log.remember(List.of(MembershipChange.of(entry)), () -> appendChange(entry, next));
    return entry.index();
  }

  private static Refusal changeUnderWay() {
    return Refusal.unavailable("The group is in the middle of another change. Try again.");
  }

  /** Has only majorities decide again, unless that would stop the group. */
  private void abandonReplacement() {
    Membership members = log.membership();
    long inSync =
        peers().stream()
            .filter(peer -> peer.inSync() && members.voters().contains(peer.node()))
            .count();
    if (1 + inSync >= members.quorum()) {
      change(new Membership(members.voters(), members.learners()));
    }
  }

  private void appendChange(Entry entry, Membership next) {
    if (stopped) {
      return;
    }
    try {
      log.append(List.of(entry));
    } catch (DiskFullException _) {
      // The saved members would pass for any other entry of this term at that index.
      giveUp.run();
      return;
    }
    peers.values().stream().filter(peer -> !next.contains(peer.node())).forEach(PeerProgress::stop);
    peers.keySet().removeIf(node -> !next.contains(node));
    peers.values().forEach(PeerProgress::replicate);
    for (NodeId node : next.all()) {
      if (!node.equals(context.self())) {
        peers.computeIfAbsent(node, _ -> new PeerProgress(context, node, UNHEARD));
      }
    }
  }

  /** Starts handing over. The transfer is dropped if the voter has not caught up in a second. */
  public void transferTo(NodeId voter) {
    if (!log.membership().voters().contains(voter)) {
      throw Refusal.conflict("Node " + voter + " is not a voter of the group, so it can't lead.");
    }
    requireInSync(voter);
    if (successor == null) {
      transferEndNanos = context.now() + Timing.TRANSFER_NANOS;
    }
    successor = voter;
  }

  /** Gives a round that starts after this call, and has it start soon. */
  public long requestRound() {
    boolean idle = confirmedRound() >= wantedRound;
    long requested = round + 1;
    wantedRound = requested;
    if (idle) {
      beat();
    }
    return requested;
  }

  /** The last round that a majority has answered. */
  public long confirmedRound() {
    return decided(round, PeerProgress::answeredRound);
  }

  void on(NodeId from, Accepted accepted) {
    PeerProgress peer = heard(from, accepted.sender());
    if (peer != null) {
      peer.on(accepted);
      advanceCommit();
    }
  }

  void on(NodeId from, Rejected rejected) {
    PeerProgress peer = heard(from, rejected.sender());
    if (peer != null) {
      peer.on(rejected);
    }
  }

  void on(NodeId from, HeartbeatReply reply) {
    PeerProgress peer = heard(from, reply.sender());
    if (peer != null) {
      peer.on(reply);
      extendLease();
      advanceCommit();
      if (wantedRound > round && confirmedRound() == round) {
        beat();
      }
    }
  }

  void tick() {
    long rested = context.now() - beatNanos;
    // In step with the node's other leaders, so that one packet has all their heartbeats.
    if (rested >= (context.effects().isBeatTick() ? 1 : 2) * Timing.HEARTBEAT_NANOS) {
      commitAtEarlierBeat = commitAtLastBeat;
      commitAtLastBeat = log.commitIndex();
      beatNanos = context.now();
      beat();
    }
    peers.values().forEach(PeerProgress::tick);
    if (successor != null && context.now() > transferEndNanos) {
      successor = null;
    }
  }

  boolean hasLostQuorum() {
    long heard = decided(context.now(), PeerProgress::heardNanos);
    return context.now() - Math.max(heard, electedNanos) > Timing.QUORUM_NANOS;
  }

  /** The successor, once it has the whole log and no proposal is left in doubt. */
  @Nullable NodeId readySuccessor() {
    PeerProgress peer = successor == null ? null : peers.get(successor);
    boolean ready =
        peer != null
            && !log.isBusy()
            && peer.matchIndex() == log.lastIndex()
            && log.commitIndex() == log.lastIndex();
    return ready ? successor : null;
  }

  /** The last entry that every responsive peer has been sent. */
  long sentIndex() {
    long sent = Long.MAX_VALUE;
    for (PeerProgress peer : peers.values()) {
      sent = Math.min(sent, peer.sentIndex());
    }
    return sent;
  }

  void advanceCommit() {
    long index = decided(log.syncedIndex(), PeerProgress::matchIndex);
    // An earlier term's entry can be overwritten even though a majority has it.
    if (index > log.commitIndex() && index >= startIndex) {
      log.commit(index);
      var committed = new Committed(term, index);
      peers.keySet().forEach(node -> context.effects().send(node, committed));
      if (!log.membership().learners().isEmpty()) {
        peers.values().forEach(PeerProgress::replicate);
      }
    }
  }

  void stop() {
    stopped = true;
    peers.values().forEach(PeerProgress::stop);
  }

  private void beat() {
    boolean brief = choosesBriefLease();
    long provenRound = provenRound();
    round++;
    for (PeerProgress peer : peers.values()) {
      peer.considerReadmission(round);
      var beat =
          new Heartbeat(
              term, log.commitIndex(), round, context.now(), peer.readmission(provenRound), brief);
      context.effects().send(peer.node(), beat);
    }
    extendLease();
  }

  /** A brief lease lets a successor in sooner, but would keep lapsing on a busy machine. */
  private boolean choosesBriefLease() {
    long now = context.now();
    long answered = Math.max(electedNanos, decided(now, PeerProgress::answeredBeatNanos));
    if (now - answered > Timing.PROMPT_NANOS) {
      briefFromNanos = now + Timing.BRIEF_AFTER_DELAY_NANOS;
    }
    boolean brief = now >= briefFromNanos;
    lastBriefNanos = brief ? Long.MAX_VALUE : Math.min(lastBriefNanos, now);
    return brief;
  }

  // Counted from when the heartbeat was sent, which is before the follower's loyalty began.
  private void extendLease() {
    long sent = decided(context.now(), PeerProgress::answeredBeatNanos);
    long length = sent > lastBriefNanos ? Timing.LEASE_NANOS : Timing.BRIEF_LEASE_NANOS;
    leaseEndNanos = Math.max(leaseEndNanos, sent + length);
  }

  /** No later leader had been elected when this was answered, by some of all who can decide. */
  private long provenRound() {
    Membership members = log.membership();
    int overlap = members.voters().size() - members.quorum() + 1;
    long proven = reachedBy(members.voters(), overlap, round, PeerProgress::answeredRound);
    List<NodeId> staying = members.staying();
    return staying == null
        ? proven
        : Math.min(proven, reachedBy(staying, 1, round, PeerProgress::answeredRound));
  }

  /** The highest value that sound voters have reached who can decide without the others. */
  private long decided(long own, ToLongFunction<PeerProgress> value) {
    Membership members = log.membership();
    long byMajority = reachedBy(members.voters(), members.quorum(), own, value);
    List<NodeId> staying = members.staying();
    return staying == null
        ? byMajority
        : Math.max(byMajority, reachedBy(staying, staying.size(), own, value));
  }

  /** The highest value that so many of these have reached, if they are sound. */
  private long reachedBy(
      List<NodeId> voters, int count, long own, ToLongFunction<PeerProgress> value) {
    long[] values = new long[voters.size()];
    for (int i = 0; i < values.length; i++) {
      PeerProgress peer = peers.get(voters.get(i));
      values[i] = peer == null ? own : peer.counts() ? value.applyAsLong(peer) : Long.MIN_VALUE;
    }
    Arrays.sort(values);
    return values[values.length - count];
  }

  /** The peer's progress, started afresh if it has restarted, since it may have forgotten. */
  private @Nullable PeerProgress heard(NodeId from, Sender sender) {
    PeerProgress peer = peers.get(from);
    if (peer == null) {
      return null;
    }
    if (peer.life() != sender.life()) {
      peer.stop();
      peer = new PeerProgress(context, from, sender);
      peers.put(from, peer);
    }
    peer.heard(sender);
    return peer;
  }

  private void requireInSync(NodeId node) {
    PeerProgress peer = peers.get(node);
    if (peer == null || !peer.status(commitAtEarlierBeat).inSync()) {
      throw Refusal.unavailable("Node " + node + " has not caught up with the group. Try again.");
    }
  }
}
