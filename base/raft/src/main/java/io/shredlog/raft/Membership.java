package io.shredlog.raft;

import io.shredlog.env.NodeId;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Who is in a group. Learners are sent the log, and count for nothing.
 *
 * @param staying while one of three voters is being replaced, the two that stay. They are a
 *     majority of both the old three and the new, so they decide without the other two.
 */
public record Membership(
    List<NodeId> voters, List<NodeId> learners, @Nullable List<NodeId> staying) {
  public Membership {
    voters = List.copyOf(voters);
    learners = List.copyOf(learners);
  }

  public Membership(List<NodeId> voters, List<NodeId> learners) {
    this(voters, learners, null);
  }

  /** Voters, then learners. */
  public List<NodeId> all() {
    return Stream.concat(voters.stream(), learners.stream()).toList();
  }

  public boolean contains(NodeId node) {
    return voters.contains(node) || learners.contains(node);
  }

  /** How many voters make a majority. */
  public int quorum() {
    return voters.size() / 2 + 1;
  }

  /** Whether these voters can decide without the others. */
  public boolean decide(Collection<NodeId> some) {
    return some.size() >= quorum() || (staying != null && some.containsAll(staying));
  }

  /** Whether, after a change of at most one voter, all who can decide still overlap today's. */
  public boolean mayBecome(Membership next) {
    return staying == null
        || next.voters.equals(voters)
        || (next.voters.size() < voters.size() && next.voters.containsAll(staying));
  }

  /** These members, with the node as a voter. */
  public Membership withVoter(NodeId node) {
    return voters.contains(node) ? this : new Membership(plus(voters, node), minus(learners, node));
  }

  /** The same, where another voter is to be removed next. */
  public Membership withVoter(NodeId node, NodeId replaced) {
    Membership next = withVoter(node);
    return voters.size() == 3 && voters.contains(replaced) && !voters.contains(node)
        ? new Membership(next.voters, next.learners, minus(voters, replaced))
        : next;
  }

  /** These members, with the node as a learner unless it is a member already. */
  public Membership withLearner(NodeId node) {
    return contains(node) ? this : new Membership(voters, plus(learners, node), staying);
  }

  public Membership without(NodeId node) {
    return new Membership(
        minus(voters, node), minus(learners, node), voters.contains(node) ? null : staying);
  }

  private static List<NodeId> plus(List<NodeId> nodes, NodeId node) {
    return Stream.concat(nodes.stream(), Stream.of(node)).toList();
  }

  private static List<NodeId> minus(List<NodeId> nodes, NodeId node) {
    return nodes.stream().filter(other -> !other.equals(node)).toList();
  }
}
