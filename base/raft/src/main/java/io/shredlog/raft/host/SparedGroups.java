package io.shredlog.raft.host;

import io.shredlog.env.NodeId;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The groups in which a replaced disk has forgotten nothing, since its successor never counted
 * there. Most witnesses must say so, and half of the outsiders, since the others may have gone back
 * together. Any one can deny it, for the rest of the run.
 */
final class SparedGroups {
  private final Set<NodeId> agreeing = new HashSet<>();

  /** What every answer so far leaves; null before the first. */
  private @Nullable Set<String> left;

  private volatile Set<String> agreed = Set.of();

  /** Someone has shown that the disk is old, in all but these groups. On the control loop. */
  void hear(NodeId from, List<String> spared, List<NodeId> witnesses, List<NodeId> outsiders) {
    if (left == null) {
      left = new HashSet<>(spared);
    } else {
      left.retainAll(Set.copyOf(spared));
    }
    agreeing.add(from);
    boolean enough =
        agreeingOf(witnesses) >= Testimony.answersNeeded(witnesses.size())
            && 2 * agreeingOf(outsiders) >= outsiders.size();
    agreed = enough ? Set.copyOf(left) : Set.of();
  }

  private long agreeingOf(List<NodeId> nodes) {
    return nodes.stream().filter(agreeing::contains).count();
  }

  boolean include(String group) {
    return agreed.contains(group);
  }
}
