package io.shredlog.kafka.groups;

import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.Placement;
import io.shredlog.env.Futures;
import io.shredlog.env.Method;
import io.shredlog.raft.GroupId;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.concurrent.CompletableFuture;

/**
 * When this node was last asked to fetch at each of the {@link FirstPositions} that are out of
 * range. Groups' coordinators ask, since the commit that follows looks just like a seek.
 * Thread-safe.
 */
public final class NowhereFetches {
  record Place(long position, GroupId partition) {}

  record Question(Place place, long withinNanos) {}

  private static final Method<Question, Boolean> ASK =
      Method.of("groups.fetched-nowhere", Method.Lane.CONTROL, Question.class, Boolean.class);
  static final Duration LIMIT = Duration.ofSeconds(1);
  private static final int MOST = 10_000;

  private final NodeContext node;
  private final LinkedHashMap<Place, Long> atNanos = new LinkedHashMap<>();

  public NowhereFetches(NodeContext node) {
    this.node = node;
    node.env().rpc().serve(ASK, (_, asked) -> CompletableFuture.completedFuture(has(asked)));
  }

  /** Call it only on a node that has a replica of the partition. */
  public synchronized void note(long position, GroupId partition) {
    atNanos.putLast(new Place(position, partition), node.env().clock().nanos());
    if (atNanos.size() > MOST) {
      atNanos.pollFirstEntry();
    }
  }

  private synchronized boolean has(Question asked) {
    Long nanos = atNanos.get(asked.place);
    return nanos != null && node.env().clock().nanos() - nanos <= asked.withinNanos;
  }

  /** Fails if no replica says yes, and one is silent for {@link #LIMIT}. */
  CompletableFuture<Boolean> cameWithin(Duration age, long position, GroupId partition) {
    Placement placement = Placement.find(node.metadata().image(), partition);
    if (placement == null) {
      return CompletableFuture.completedFuture(false);
    }
    var question = new Question(new Place(position, partition), age.toNanos());
    var came = new CompletableFuture<Boolean>();
    var answers =
        placement.hosts().stream()
            .map(host -> node.env().rpc().call(host, ASK, question, LIMIT))
            .map(answer -> answer.thenApply(yes -> yes && came.complete(true)))
            .toArray(CompletableFuture[]::new);
    Futures.forward(CompletableFuture.allOf(answers).thenApply(_ -> false), came);
    return came;
  }
}
