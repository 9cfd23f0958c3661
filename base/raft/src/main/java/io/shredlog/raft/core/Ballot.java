package io.shredlog.raft.core;

import io.shredlog.env.NodeId;
import io.shredlog.raft.Membership;
import io.shredlog.raft.Standing;
import io.shredlog.raft.core.Message.Purpose;
import io.shredlog.raft.core.Message.Sender;
import io.shredlog.raft.core.Message.VoteReply;
import io.shredlog.raft.core.Message.VoteRequest;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/** One attempt to gather votes, or to learn whether they would be given. */
final class Ballot implements ReplicaRole {
  private final Context context;
  private final Membership members;
  private final VoteRequest request;
  private final Map<NodeId, Sender> granted = new TreeMap<>();

  /** Those that are not voters, and have said that they would vote for it. */
  private final Set<NodeId> consenting = new TreeSet<>();

  private boolean open;

  Ballot(Context context, Purpose purpose, long id) {
    this.context = context;
    RaftLog log = context.log();
    members = log.membership();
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

  /** Asks the voters whose vote is missing, or might count for more by now, and then the others. */
  void ask() {
    for (NodeId voter : members.voters()) {
      Sender known = granted.get(voter);
      if (!voter.equals(context.self())
          && (known == null || known.standing() == Standing.UNPROVEN)) {
        context.voteState().send(voter, request);
      }
    }
    if (!hasSoundMajority() && unanimous()) {
      unheard().ifPresent(all -> all.forEach(other -> context.voteState().send(other, request)));
    }
  }

  void on(NodeId from, VoteReply reply) {
    if (reply.ballot() == request.ballot() && reply.granted()) {
      if (members.voters().contains(from)) {
        granted.put(from, reply.sender());
      } else {
        consenting.add(from);
      }
    }
  }

  boolean won() {
    return hasSoundMajority()
        ? context.voteState().standing() == Standing.SOUND || unanimous()
        : unanimous() && unheard().filter(List::isEmpty).isPresent();
  }

  /**
   * Voters that may have forgotten entries may also have forgotten that they are no longer the
   * group. So they need the consent of every other node that may have a replica. These have yet to
   * give it, once it is known where the group is placed.
   */
  private Optional<List<NodeId>> unheard() {
    Set<NodeId> excused = lostOnlyLastWrites() ? context.voteState().longDead() : Set.of();
    return context
        .effects()
        .placedHosts()
        .map(
            placed ->
                Stream.concat(context.log().knownMembers().stream(), placed.stream())
                    .distinct()
                    .filter(node -> !members.voters().contains(node))
                    .filter(node -> !consenting.contains(node) && !excused.contains(node))
                    .toList());
  }

  boolean hasSoundMajority() {
    return members.decide(votersThatAre(Standing.SOUND));
  }

  /** The voters, if all of them voted. Their votes then prove the term as a confirmation would. */
  Map<NodeId, Sender> unanimousVoters() {
    return unanimous() ? granted : Map.of();
  }

  // If every voter votes, the winner has whatever any disk still has. That is all that was ever
  // committed, unless a whole majority has forgotten.
  private boolean unanimous() {
    return granted.size() == members.voters().size()
        ? !members.decide(votersThatAre(Standing.BEHIND))
        : allOfTheLivingVoted();
  }

  private boolean allOfTheLivingVoted() {
    Set<NodeId> longDead = context.voteState().longDead();
    return lostOnlyLastWrites()
        && members.decide(granted.keySet())
        && members.voters().stream()
            .allMatch(voter -> granted.containsKey(voter) || longDead.contains(voter));
  }

  // A power cut can leave logs ending in bad bytes. The long dead can't have what those held.
  private boolean lostOnlyLastWrites() {
    int torn = votersThatAre(Standing.TORN).size();
    return torn > 0 && votersThatAre(Standing.SOUND).size() + torn == granted.size();
  }

  private List<NodeId> votersThatAre(Standing standing) {
    return granted.entrySet().stream()
        .filter(vote -> vote.getValue().standing() == standing)
        .map(Map.Entry::getKey)
        .toList();
  }
}
