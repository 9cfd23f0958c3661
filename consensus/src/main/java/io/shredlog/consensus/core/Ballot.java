package io.shredlog.consensus.core;

import io.shredlog.consensus.Membership;
import io.shredlog.consensus.Standing;
import io.shredlog.consensus.core.Message.Purpose;
import io.shredlog.consensus.core.Message.Sender;
import io.shredlog.consensus.core.Message.VoteReply;
import io.shredlog.consensus.core.Message.VoteRequest;
import io.shredlog.runtime.NodeId;
import java.util.Map;
import java.util.TreeMap;

/** One attempt to gather votes, or to learn whether they would be given. */
final class Ballot implements Role {
  private final Context context;
  private final Membership members;
  private final VoteRequest request;
  private final Map<NodeId, Sender> granted = new TreeMap<>();
  private boolean open;

  Ballot(Context context, Purpose purpose, long id) {
    this.context = context;
    RaftLog log = context.log();
    members = log.membership();
    request =
        new VoteRequest(context.promises().term(), id, purpose, log.lastIndex(), log.lastTerm());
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
    granted.put(context.self(), context.promises().sender());
    ask();
  }

  /** Asks the voters whose vote is missing, or might count for more by now. */
  void ask() {
    for (NodeId voter : members.voters()) {
      Sender known = granted.get(voter);
      if (!voter.equals(context.self())
          && (known == null || known.standing() == Standing.UNPROVEN)) {
        context.promises().send(voter, request);
      }
    }
  }

  void on(NodeId from, VoteReply reply) {
    if (reply.ballot() == request.ballot() && reply.granted() && members.voters().contains(from)) {
      granted.put(from, reply.sender());
    }
  }

  boolean won() {
    boolean sound = context.promises().standing() == Standing.SOUND;
    return unanimous() || (sound && count(Standing.SOUND) >= members.quorum());
  }

  /** The voters, if all of them voted. Their votes then prove the term as a confirmation would. */
  Map<NodeId, Sender> unanimousVoters() {
    return unanimous() ? granted : Map.of();
  }

  // If every voter votes, the winner has whatever any disk still has. That is all that was ever
  // committed, unless a whole majority has forgotten.
  private boolean unanimous() {
    return granted.size() == members.voters().size() && count(Standing.BEHIND) < members.quorum();
  }

  private long count(Standing standing) {
    return granted.values().stream().filter(voter -> voter.standing() == standing).count();
  }
}
