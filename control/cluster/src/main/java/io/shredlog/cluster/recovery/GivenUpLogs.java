package io.shredlog.cluster.recovery;

import io.shredlog.cluster.Alarm;
import io.shredlog.cluster.GroupKind;
import io.shredlog.cluster.Image;
import io.shredlog.cluster.Metadata;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.Placement;
import io.shredlog.env.Futures;
import io.shredlog.raft.GroupId;
import io.shredlog.raft.Replica;
import io.shredlog.raft.ReplicaStatus;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Compares the logs that this node leads with their {@link RecoveryCount}s. It raises an alarm for
 * a shard's that was given up, as a partition does for its own, and lists old recoveries.
 */
public final class GivenUpLogs {
  private static final Duration PERIOD = Duration.ofSeconds(1);
  private static final int MOST_AT_ONCE = 256;
  private static final Alarm REPLACED =
      Alarm.of(
          "partition-replaced",
          "A shard of consumer groups or transactions serves nothing, since its leader's disk was given up by a recovery. Start a node that has the later log, or see docs/recovery.md.");

  private final NodeContext context;
  private CompletableFuture<?> listing = Futures.done();

  private GivenUpLogs(NodeContext context) {
    this.context = context;
  }

  public static void watch(NodeContext context) {
    context.env().threads().sharedLoop().every(PERIOD, new GivenUpLogs(context)::look);
  }

  /**
   * Whether a shard's replica may answer for its group, if it leads: no recovery has given its log
   * up, and this node would have heard of one. Ask at each request. Any thread may.
   */
  public static boolean mayAnswer(Metadata metadata, Replica<?> replica) {
    return metadata.isInformed()
        && replica.status().lastRecovery() >= RecoveryCount.inForce(metadata.image(), replica.id());
  }

  private void look() {
    Image image = context.metadata().image();
    Map<GroupId, Long> unlisted = new LinkedHashMap<>();
    for (Replica<?> replica : context.groups().replicas()) {
      ReplicaStatus status = replica.status();
      long inForce = status.leading() ? RecoveryCount.inForce(image, replica.id()) : 0;
      if (status.lastRecovery() < inForce) {
        raiseForShard(Placement.find(image, replica.id()));
      } else if (status.leading()
          && status.lastRecovery() > inForce
          && unlisted.size() < MOST_AT_ONCE
          && RecoveryCount.isKeptFor(image, replica.id())) {
        unlisted.put(replica.id(), status.lastRecovery());
      }
    }
    if (listing.isDone() && !unlisted.isEmpty()) {
      listing =
          context
              .metadata()
              .update(
                  tx ->
                      unlisted.forEach((group, number) -> RecoveryCount.adopt(tx, group, number)));
    }
  }

  private void raiseForShard(@Nullable Placement placement) {
    if (placement != null && placement.kind() != GroupKind.PARTITION) {
      context.alarms().raise(REPLACED.about(placement.group().name()), PERIOD.multipliedBy(3));
    }
  }
}
