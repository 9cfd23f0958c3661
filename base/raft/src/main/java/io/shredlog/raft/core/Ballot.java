package io.shredlog.raft.core;

import io.shredlog.env.NodeId;
import io.shredlog.raft.Membership;
import io.shredlog.raft.Standing;
import io.shredlog.raft.core.Message.Purpose;
import io.shredlog.raft.core.Message.Sender;
import io.shredlog.raft.core.Message.VoteReply;
import io.shredlog.raft.core.Message.VoteRequest;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** One attempt to gather votes, or to learn whether they would be given. */
final class Ballot implements ReplicaRole {
  private final Context context;
  private final Membership members;
  private final VoteRequest request;
  private final Map<NodeId, Sender> granted = new TreeMap<>();

  // A lone voter that may have forgotten entries may also have forgotten that it is no longer
  // alone. So it needs the consent of everyone else whom it knows of: these have yet to give it.
  private final Set<NodeId> unheard = new TreeSet<>();

  private boolean open;

  Ballot(Context context, Purpose purpose, long id) {
    this.context = context;
    RaftLog log = context.log();
    members = log.membership();
    if (members.voters().size() == 1 && context.voteState().standing() != Standing.SOUND) {
      unheard.addAll(log.knownMembers());
      unheard.remove(context.self());
    }
    request =
        new VoteRequest(context.voteState().term(), id, purpose, log.lastIndex(), log.lastTerm());
  }

  boolean isPoll() {
    return request.purpose() == Purpose.POLL;
  }

  boolean isOpen() {
    return open;
  }

  /** Starts asking, once the candidate's own vote is saved. */
  void open() {
    open = true;
    granted.put(context.self(), context.voteState().ownVote());
    ask();
  }

  /** Asks the voters whose vote is missing, or might count for more by now. */
  void ask() {
    for (NodeId voter : members.voters()) {
      Sender known = granted.get(voter);
      if (!voter.equals(context.self())
          && (known == null || known.standing() == Standing.UNPROVEN)) {
        context.voteState().send(voter, request);
      }
    }
    unheard.forEach(member -> context.voteState().send(member, request));
  }

  void on(NodeId from, VoteReply reply) {
    if (reply.ballot() == request.ballot() && reply.granted()) {
      unheard.remove(from);
      if (members.voters().contains(from)) {
        granted.put(from, reply.sender());
      }
    }
  }

  boolean won() {
    boolean sound = context.voteState().standing() == Standing.SOUND;
    return unanimous() || (sound && hasSoundMajority());
  }

  boolean hasSoundMajority() {
    return count(Standing.SOUND) >= members.quorum();
  }

  /** The voters, if all of them voted. Their votes then prove the term as a confirmation would. */
  Map<NodeId, Sender> unanimousVoters() {
    return unanimous() ? granted : Map.of();
  }

  // If every voter votes, the winner has whatever any disk still has. That is all that was ever
  // committed, unless a whole majority has forgotten.
  private boolean unanimous() {
    return unheard.isEmpty()
        && (granted.size() == members.voters().size()
            ? count(Standing.BEHIND) < members.quorum()
            : allOfTheLivingVoted());
  }

  // A power cut can leave logs ending in bad bytes. The long dead can't have what those held.
  private boolean allOfTheLivingVoted() {
    Set<NodeId> longDead = context.voteState().longDead();
    return count(Standing.TORN) > 0
        && count(Standing.SOUND) + count(Standing.TORN) == granted.size()
        && granted.size() >= members.quorum()
        && members.voters().stream()
            .allMatch(voter -> granted.containsKey(voter) || longDead.contains(voter));
  }

  private long count(Standing standing) {
    return granted.values().stream().filter(voter -> voter.standing() == standing).count();
  }
}
