package io.shredlog.migration.history;

import io.shredlog.env.NodeId;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;

/**
 * Says which file to fetch next, and from whom. One connection carries only so much, so each peer
 * has a few turns of its own: a slow one holds up no other, and a backlog is fetched from all.
 */
final class PullQueue<T> {
  /** Enough to keep a connection full while some of what came is being written. */
  static final int MOST_FROM_A_PEER = 3;

  /** A distant peer gets one more for each of these in its round trip, up to half of all. */
  private static final long DISTANCE_A_TURN_NANOS = Duration.ofMillis(10).toNanos();

  private static final int MOST_RUNNING = 24;

  /** A file that has waited this long has probably reached the other replicas. */
  static final Duration PATIENCE = Duration.ofSeconds(1);

  /** A file whose turn has come, and the peers to try. The turn is the first one's. */
  record Turn<T>(T file, List<NodeId> sources) {}

  private record Waiting<T>(T file, List<NodeId> sources, long sinceNanos) {}

  private final ArrayDeque<Waiting<T>> waiting = new ArrayDeque<>();
  private final Map<NodeId, Integer> runningFrom = new HashMap<>();
  private final ToLongFunction<NodeId> roundTripNanos;
  private int running;

  PullQueue(ToLongFunction<NodeId> roundTripNanos) {
    this.roundTripNanos = roundTripNanos;
  }

  /** Queues a file. There is at least one source, and the first is the likeliest to have it. */
  void add(T file, List<NodeId> sources, long nanos) {
    waiting.add(new Waiting<>(file, sources, nanos));
  }

  int waiting() {
    return waiting.size();
  }

  /** Takes every turn that can begin now, the oldest first. */
  List<Turn<T>> begin(long nanos) {
    var turns = new ArrayList<Turn<T>>();
    for (var each = waiting.iterator(); each.hasNext() && running < MOST_RUNNING; ) {
      Waiting<T> next = each.next();
      int choices = nanos - next.sinceNanos < PATIENCE.toNanos() ? 1 : next.sources.size();
      NodeId source =
          next.sources.stream().limit(choices).filter(this::hasRoom).findFirst().orElse(null);
      if (source != null) {
        each.remove();
        running++;
        runningFrom.merge(source, 1, Integer::sum);
        turns.add(new Turn<>(next.file, startingWith(source, next.sources)));
      }
    }
    return turns;
  }

  void end(Turn<T> turn) {
    running--;
    runningFrom.computeIfPresent(turn.sources.getFirst(), (_, n) -> n == 1 ? null : n - 1);
  }

  /** The peers, with this one first. */
  static List<NodeId> startingWith(NodeId first, List<NodeId> peers) {
    var ordered = new ArrayList<>(peers);
    ordered.remove(first);
    ordered.addFirst(first);
    return ordered;
  }

  private boolean hasRoom(NodeId source) {
    long turns = MOST_FROM_A_PEER + roundTripNanos.applyAsLong(source) / DISTANCE_A_TURN_NANOS;
    return runningFrom.getOrDefault(source, 0) < Math.min(turns, MOST_RUNNING / 2);
  }
}
