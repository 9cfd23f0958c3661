package io.shredlog.cluster;

import io.shredlog.cluster.Hosting.Hosted;
import io.shredlog.raft.Entry;
import io.shredlog.raft.GroupId;
import io.shredlog.raft.GroupSpec;
import io.shredlog.raft.Replica;
import io.shredlog.raft.StateMachine;
import java.io.IOException;
import java.io.InputStream;
import java.util.HashMap;
import java.util.Map;

/** Hosts every kind of group as a count of its commands, to test placement without the rest. */
public final class Tallies {
  private final Map<GroupId, Tally> tallies = new HashMap<>();

  public Tallies(NodeContext node) {
    for (GroupKind kind : GroupKind.values()) {
      if (kind != GroupKind.CONTROLLER && kind != GroupKind.AUDIT) {
        node.hosting().register(kind, (placement, founded) -> open(node, placement, founded));
      }
    }
  }

  int count(GroupId group) {
    return tallies.containsKey(group) ? tallies.get(group).count : -1;
  }

  private Hosted open(NodeContext node, Placement placement, boolean founded) {
    var tally = new Tally();
    tallies.put(placement.group(), tally);
    Replica<?> replica =
        node.groups().open(GroupSpec.of(placement.group(), placement.founders(), founded, tally));
    return new HostedTally(replica, 100);
  }

  private record HostedTally(Replica<?> replica, long memoryBytes) implements Hosted {}

  private static final class Tally implements StateMachine<Integer> {
    int count;

    @Override
    public Integer apply(Entry command) {
      return ++count;
    }

    @Override
    public Snapshot snapshot() {
      int captured = count;
      return out -> out.write(captured);
    }

    @Override
    public Runnable restore(long index, InputStream in) throws IOException {
      int restored = in.read();
      return () -> count = restored;
    }
  }
}
