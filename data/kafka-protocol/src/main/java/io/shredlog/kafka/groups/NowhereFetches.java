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
 * Who has fetched at {@link FirstPositions#NOWHERE} from this node, and when. Groups' coordinators
 * ask, since the commit that follows looks just like a seek. Thread-safe.
 */
public final class NowhereFetches {
  record Fetcher(String consumer, GroupId partition) {}

  record Question(Fetcher fetcher, long withinNanos) {}

  private static final Method<Question, Boolean> ASK =
      Method.of("groups.fetched-nowhere", Method.Lane.CONTROL, Question.class, Boolean.class);
  static final Duration LIMIT = Duration.ofSeconds(1);
  private static final int MOST = 10_000;

  private final NodeContext node;
  private final LinkedHashMap<Fetcher, Long> atNanos = new LinkedHashMap<>();

  public NowhereFetches(NodeContext node) {
    this.node = node;
    node.env().rpc().serve(ASK, (_, asked) -> CompletableFuture.completedFuture(has(asked)));
  }

  /** Call it only on a node that has a replica of the partition. */
  public synchronized void note(String consumer, GroupId partition) {
    atNanos.putLast(new Fetcher(consumer, partition), node.env().clock().nanos());
    if (atNanos.size() > MOST) {
      atNanos.pollFirstEntry();
    }
  }

  private synchronized boolean has(Question asked) {
    Long nanos = atNanos.get(asked.fetcher);
    return nanos != null && node.env().clock().nanos() - nanos <= asked.withinNanos;
  }

  /** Fails if no replica says yes, and one is silent for {@link #LIMIT}. */
  CompletableFuture<Boolean> cameWithin(Duration age, String consumer, GroupId partition) {
    Placement placement = Placement.find(node.metadata().image(), partition);
    if (placement == null) {
      return CompletableFuture.completedFuture(false);
    }
    var question = new Question(new Fetcher(consumer, partition), age.toNanos());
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
