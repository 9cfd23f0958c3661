package io.shredlog.raft.host;

import io.shredlog.env.NodeId;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * What a new disk has told its witnesses of the groups in which it has never counted.
 *
 * <p>Invariant: it follows no leader in a group while most witnesses may still believe that, since
 * they would count it among its predecessor's {@link SparedGroups}.
 */
final class UnservedGroups {
  private final Map<NodeId, Set<String>> believedBy = new HashMap<>();
  private List<String> latest = List.of();
  private volatile Set<String> believed = Set.of();

  void set(List<String> groups) {
    latest = groups;
  }

  /** Gives the list to send to that node. */
  List<String> tell(NodeId node, List<NodeId> witnesses) {
    if (!latest.isEmpty()) {
      believedBy.computeIfAbsent(node, _ -> new HashSet<>()).addAll(latest);
      tally(witnesses);
    }
    return latest;
  }

  void heard(NodeId node, List<String> sent, List<NodeId> witnesses) {
    Set<String> theirs = believedBy.get(node);
    if (theirs != null && sent.equals(latest) && theirs.retainAll(Set.copyOf(sent))) {
      tally(witnesses);
    }
  }

  /** On any thread, unlike the rest, which is for the control loop. */
  boolean mayBeBelievedOf(String group) {
    return believed.contains(group);
  }

  private void tally(List<NodeId> witnesses) {
    believed =
        witnesses.stream()
            .flatMap(witness -> believedBy.getOrDefault(witness, Set.of()).stream())
            .collect(Collectors.groupingBy(group -> group, Collectors.counting()))
            .entrySet()
            .stream()
            .filter(votes -> votes.getValue() >= Testimony.answersNeeded(witnesses.size()))
            .map(Map.Entry::getKey)
            .collect(Collectors.toUnmodifiableSet());
  }
}
