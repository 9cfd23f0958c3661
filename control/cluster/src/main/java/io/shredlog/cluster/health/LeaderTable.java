package io.shredlog.cluster.health;

import io.shredlog.cluster.Image;
import io.shredlog.cluster.Leaders.Leader;
import io.shredlog.cluster.Metadata;
import io.shredlog.cluster.NodeInfo;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.Table;
import io.shredlog.cluster.health.HealthCalls.Lead;
import io.shredlog.cluster.topology.RelayTree;
import io.shredlog.env.Loop;
import io.shredlog.env.NodeId;
import io.shredlog.raft.GroupId;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The controller's duty, in a large cluster, of publishing who says that they lead each group. It
 * is only a hint, which saves asking every node whenever a Kafka client wants its metadata.
 */
public final class LeaderTable {
  /** How soon a change of leader is reported, and then published. */
  static final Duration PERIOD = Duration.ofMillis(100);

  /** A leader that misses two reports loses its rows, so that nodes ask the replicas. */
  private static final Duration SILENCE = Duration.ofMillis(2500);

  /** By group name. */
  private static final Table<Lead> TABLE = new Table<>("leaders", Lead.class);

  private final Loop loop;
  private final Metadata metadata;
  private final HealthBoard board;
  private boolean busy;

  private LeaderTable(Loop loop, Metadata metadata, HealthBoard board) {
    this.loop = loop;
    this.metadata = metadata;
    this.board = board;
  }

  public static void start(Loop loop, Metadata metadata, HealthBoard board) {
    var table = new LeaderTable(loop, metadata, board);
    metadata.whileLeading(loop, () -> loop.every(PERIOD, table::publish));
  }

  /** The published leader of a group, if any. */
  public static @Nullable Leader find(Rows rows, GroupId group) {
    Lead lead = rows.get(TABLE, group.name());
    return lead == null ? null : new Leader(lead.node(), lead.term());
  }

  /** The published leader of each group that has one. */
  public static Stream<NodeId> leaders(Rows rows) {
    return rows.all(TABLE).stream().map(Lead::node);
  }

  /** In a small cluster it is quicker to ask the replicas. */
  public static boolean isKept(Image image) {
    return image.sizeOf(NodeInfo.TABLE) > RelayTree.FAN_OUT;
  }

  private void publish() {
    Image image = metadata.image();
    if (busy || (!isKept(image) && image.sizeOf(TABLE) == 0)) {
      return;
    }
    List<Lead> listed = image.all(TABLE);
    Map<String, Lead> wanted = isKept(image) ? claims(listed) : new TreeMap<>();
    List<String> gone =
        listed.stream()
            .map(lead -> lead.group().name())
            .filter(g -> !wanted.containsKey(g))
            .toList();
    listed.forEach(lead -> wanted.remove(lead.group().name(), lead));
    if (!gone.isEmpty() || !wanted.isEmpty()) {
      busy = true;
      metadata
          .update(
              tx -> {
                gone.forEach(group -> tx.delete(TABLE, group));
                wanted.forEach((group, lead) -> tx.put(TABLE, group, lead));
              })
          .whenCompleteAsync((_, _) -> busy = false, loop);
    }
  }

  /** A new controller keeps a node's rows until that node has had time to report. */
  private Map<String, Lead> claims(List<Lead> listed) {
    Set<NodeId> silent = board.silentFor(SILENCE);
    var claims = new TreeMap<String, Lead>();
    Stream.concat(listed.stream().filter(lead -> !board.hasHeardFrom(lead.node())), board.leads())
        .filter(lead -> !silent.contains(lead.node()))
        .forEach(
            lead ->
                claims.merge(lead.group().name(), lead, (a, b) -> a.term() >= b.term() ? a : b));
    return claims;
  }
}
