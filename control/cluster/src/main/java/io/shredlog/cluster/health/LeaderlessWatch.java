package io.shredlog.cluster.health;

import io.shredlog.cluster.Alarm;
import io.shredlog.cluster.Alarms;
import io.shredlog.cluster.GroupKind;
import io.shredlog.cluster.Image;
import io.shredlog.cluster.Leaders;
import io.shredlog.cluster.Metadata;
import io.shredlog.cluster.NodeInfo;
import io.shredlog.cluster.Placement;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.metadata.ControllerCalls;
import io.shredlog.env.Env;
import io.shredlog.env.Loop;
import io.shredlog.env.NodeId;
import io.shredlog.raft.GroupHost;
import io.shredlog.raft.GroupId;
import io.shredlog.raft.Replica;
import io.shredlog.raft.ReplicaStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Raises an alarm for groups that stay without a leader. The controller's leader does this, or
 * while there is none, each of its replicas.
 */
public final class LeaderlessWatch {
  private static final Duration PERIOD = Duration.ofSeconds(3);
  private static final long ALARM_AFTER_NANOS = Duration.ofSeconds(8).toNanos();
  private static final int MOST_NAMED = 10;

  private final Env env;
  private final Loop loop;
  private final GroupHost groups;
  private final Metadata metadata;
  private final Leaders leaders;
  private final HealthBoard board;
  private final Alarms alarms;
  private Map<GroupId, Long> missedSinceNanos = Map.of();
  private List<Alarm> raised = List.of();

  private LeaderlessWatch(
      Env env,
      GroupHost groups,
      Metadata metadata,
      Leaders leaders,
      HealthBoard board,
      Alarms alarms) {
    this.env = env;
    this.loop = env.threads().sharedLoop();
    this.groups = groups;
    this.metadata = metadata;
    this.leaders = leaders;
    this.board = board;
    this.alarms = alarms;
  }

  public static void start(
      Env env,
      GroupHost groups,
      Metadata metadata,
      Leaders leaders,
      HealthBoard board,
      Alarms alarms) {
    var watch = new LeaderlessWatch(env, groups, metadata, leaders, board, alarms);
    watch.loop.every(PERIOD, watch::look);
  }

  private void look() {
    ReplicaStatus controller = groups.find(ControllerCalls.GROUP).map(Replica::status).orElse(null);
    boolean onDuty = controller != null && (controller.leading() || controller.leader() == null);
    Image image = metadata.image();
    List<Placement> placements = onDuty ? image.all(Placement.TABLE) : List.of();
    loop.when(
        leaders.locate(placements.stream().map(Placement::group).toList()),
        led -> judge(image, placements, led.keySet()),
        _ -> {});
  }

  private void judge(Image image, List<Placement> placements, Set<GroupId> led) {
    long now = env.clock().nanos();
    var missed = new HashMap<GroupId, Long>();
    var alike = new TreeMap<String, List<Placement>>();
    for (Placement placement : placements) {
      if (!led.contains(placement.group())) {
        long since = missedSinceNanos.getOrDefault(placement.group(), now);
        missed.put(placement.group(), since);
        if (now - since >= ALARM_AFTER_NANOS) {
          alike
              .computeIfAbsent(
                  placement.kind() + " " + placement.streamId(), _ -> new ArrayList<>())
              .add(placement);
        }
      }
    }
    missedSinceNanos = missed;
    List<Alarm> due = alike.values().stream().map(same -> alarm(image, same)).toList();
    Set<String> lasting = due.stream().map(Alarm::identity).collect(Collectors.toSet());
    raised.stream().filter(old -> !lasting.contains(old.identity())).forEach(alarms::clear);
    due.forEach(alarms::raise);
    raised = due;
  }

  /** One alarm for the groups of a kind, or of a stream. */
  private Alarm alarm(Image image, List<Placement> same) {
    Placement first = same.getFirst();
    StreamInfo stream =
        first.streamId() == null ? null : StreamInfo.withId(image, first.streamId());
    String numbers =
        same.stream()
                .map(Placement::number)
                .sorted()
                .limit(MOST_NAMED)
                .map(String::valueOf)
                .collect(Collectors.joining(", "))
            + (same.size() > MOST_NAMED ? " and %d more".formatted(same.size() - MOST_NAMED) : "");
    String what = words(first.kind());
    String which =
        switch (first.kind()) {
          case CONTROLLER, AUDIT, LEDGER -> "the " + what;
          case KEY_SHARD, GROUP_SHARD, PARTITION, TRANSACTION_SHARD ->
              what + (same.size() > 1 ? "s " : " ") + numbers;
        };
    // A group with no sound majority waits even for a node that was only joining it.
    Set<NodeId> down = board.knownDown();
    String awaited =
        same.stream()
            .flatMap(placement -> placement.hosts().stream())
            .filter(down::contains)
            .distinct()
            .sorted()
            .limit(MOST_NAMED)
            .map(node -> NodeInfo.nameOf(image, node))
            .collect(Collectors.joining(", "));
    String message =
        "No node leads %s%s. See `shredlog cluster status`, and start the replicas that are down%s."
            .formatted(
                which,
                stream == null ? "" : " of stream '" + stream.name() + "'",
                awaited.isEmpty() ? "" : ", on " + awaited);
    Alarm alarm = Alarm.of("no-leader", message).about(what);
    return stream == null ? alarm : alarm.onStream(stream.name());
  }

  private static String words(GroupKind kind) {
    return switch (kind) {
      case CONTROLLER -> "controller";
      case AUDIT -> "audit trail";
      case LEDGER -> "erasure ledger";
      case KEY_SHARD -> "key shard";
      case GROUP_SHARD -> "consumer-group shard";
      case PARTITION -> "partition";
      case TRANSACTION_SHARD -> "transaction shard";
    };
  }
}
