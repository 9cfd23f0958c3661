package io.shredlog.migration.retire;

import io.shredlog.env.Env;
import io.shredlog.env.Method;
import io.shredlog.migration.history.BackfillState;
import io.shredlog.migration.history.Histories;
import io.shredlog.migration.history.History;
import io.shredlog.migration.history.Range;
import io.shredlog.migration.history.RangeScanner;
import io.shredlog.raft.GroupId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Says whether this node's replicas could do without the old stream. */
public final class Readiness {
  public static final Method<Query, Answer> ASK =
      Method.of("migration.readiness", Method.Lane.LIVE, Query.class, Answer.class);

  /** The replicas that the node should have, and the round that they should have verified. */
  public record Query(List<GroupId> groups, int generation, int round) {}

  /** How many of them are absent, behind, short of a file, or overdue for reading one back. */
  public record Answer(long replicasUnready) {}

  private final Env env;
  private final Histories histories;

  /** The passes under way. Each lists every replica's folder, so callers share one. */
  private final Map<Query, CompletableFuture<Answer>> passes = new HashMap<>();

  private Readiness(Env env, Histories histories) {
    this.env = env;
    this.histories = histories;
  }

  public static void serve(Env env, Histories histories) {
    var readiness = new Readiness(env, histories);
    env.rpc().serve(ASK, (_, query) -> readiness.join(query));
  }

  private synchronized CompletableFuture<Answer> join(Query query) {
    passes.values().removeIf(CompletableFuture::isDone);
    return passes.computeIfAbsent(query, _ -> env.threads().disk().submit(() -> answer(query)));
  }

  private Answer answer(Query query) {
    Set<GroupId> groups = Set.copyOf(query.groups);
    long ready =
        histories.all().stream()
            .filter(history -> groups.contains(history.group()) && isReady(history, query))
            .count();
    return new Answer(query.groups.size() - ready);
  }

  private static boolean isReady(History history, Query query) {
    BackfillState build = history.build(query.generation);
    if (build == null
        || build.round() != query.round
        || !build.ranges().stream().allMatch(Range::verified)) {
      return false;
    }
    history.sweep();
    return build
        .files()
        .allMatch(
            file -> history.rangeFiles().wasReadBackWithin(RangeScanner.LONGEST_PERIOD, file));
  }
}
