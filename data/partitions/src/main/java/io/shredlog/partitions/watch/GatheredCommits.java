package io.shredlog.partitions.watch;

import io.shredlog.cluster.NodeContext;
import io.shredlog.env.Futures;
import io.shredlog.env.Method;
import io.shredlog.env.NodeId;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

/**
 * A deputy's part in watching commits: it asks the coordinators once for all the nodes that have
 * just asked it. No answer is older than its question. Thread-safe.
 */
final class GatheredCommits {
  private static final Duration GATHER_FOR = Duration.ofSeconds(1);

  private record Question(String streamId, String stream, List<Integer> partitions) {}

  private record Round(Set<Integer> partitions, CompletableFuture<GroupCommits> answer) {}

  private static final Method<Question, GroupCommits> ASK =
      Method.of("groups.commits-gathered", Method.Lane.BULK, Question.class, GroupCommits.class);

  private final NodeContext node;

  // Guarded by this: the rounds that are still gathering, by stream id.
  private final Map<String, Round> rounds = new HashMap<>();

  private GatheredCommits(NodeContext node) {
    this.node = node;
  }

  static void serve(NodeContext node) {
    var gathered = new GatheredCommits(node);
    node.env().rpc().serve(ASK, (_, asked) -> gathered.join(asked));
  }

  /** The same as {@link GroupCommits#ask}, through a deputy. */
  static CompletableFuture<GroupCommits> ask(
      NodeContext node, NodeId deputy, String streamId, String stream, List<Integer> partitions) {
    var question = new Question(streamId, stream, partitions);
    return node.env()
        .rpc()
        .call(deputy, ASK, question, GroupCommits.LIMIT.plus(GATHER_FOR).plusSeconds(1))
        .exceptionally(_ -> GroupCommits.NONE);
  }

  private synchronized CompletableFuture<GroupCommits> join(Question asked) {
    Round round = rounds.computeIfAbsent(asked.streamId(), _ -> begin(asked));
    round.partitions().addAll(asked.partitions());
    return round.answer().thenApply(all -> all.about(asked.partitions()));
  }

  private Round begin(Question first) {
    var round = new Round(new TreeSet<>(), new CompletableFuture<>());
    node.env().threads().sharedLoop().after(GATHER_FOR, () -> send(first, round));
    return round;
  }

  private void send(Question first, Round round) {
    synchronized (this) {
      rounds.remove(first.streamId());
    }
    Futures.forward(
        GroupCommits.ask(node, first.streamId(), first.stream(), List.copyOf(round.partitions())),
        round.answer());
  }
}
