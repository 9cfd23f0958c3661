package io.shredlog.migration.control;

import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.Role;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.health.StatusRoutes;
import io.shredlog.env.Futures;
import io.shredlog.env.Nothing;
import io.shredlog.migration.api.MigrationStatus.State;
import io.shredlog.migration.model.Migration;
import io.shredlog.migration.model.ScheduledRun;
import io.shredlog.migration.model.Stage;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Chooses which of a job's backfills run now. A stream takes its space twice until it is retired,
 * so all at once could fill the disks with none finished. The smallest go first.
 *
 * @param open the runs that are neither finished nor paused
 */
record BackfillTurns(NodeContext node, Rows rows, Map<ScheduledRun, Migration> open) {
  /** Enough to keep a node's cores busy. More would only make each stream take longer. */
  private static final long BYTES_PER_NODE = 2L << 30;

  /**
   * Three replicas, of events that may take four times the space once sealed, in half of what is
   * free.
   */
  private static final int FREE_BYTES_PER_BYTE = 24;

  /** Under a limit, so many share it. Each node takes a whole event a second at least. */
  private static final int MOST_UNDER_A_LIMIT = 4;

  boolean mayChange() {
    List<ScheduledRun> running = at(Stage.BACKFILLING, Stage.BACKFILLING);
    return !at(Stage.MARKED, Stage.MARKED).isEmpty()
        || running.stream().anyMatch(run -> run.maxRate() > 0);
  }

  /** The backfills to begin or adjust, each with its limit in events a second. */
  CompletableFuture<Map<ScheduledRun, Long>> next() {
    var moving =
        Futures.all(
            at(Stage.BACKFILLING, Stage.DELETING).stream().map(this::unlessBlocked).toList());
    return moving.thenCombine(
        room(), (runs, room) -> choose(runs.stream().flatMap(Optional::stream).toList(), room));
  }

  private Map<ScheduledRun, Long> choose(List<ScheduledRun> moving, long roomBytes) {
    var running = new ArrayList<>(at(Stage.BACKFILLING, Stage.BACKFILLING));
    running.retainAll(Set.copyOf(moving));
    long bytes = moving.stream().mapToLong(ScheduledRun::bytes).sum();
    for (ScheduledRun run : at(Stage.MARKED, Stage.MARKED)) {
      bytes += run.bytes();
      if (!running.isEmpty()
          && (bytes > roomBytes || (run.maxRate() > 0 && running.size() >= MOST_UNDER_A_LIMIT))) {
        break;
      }
      running.add(run);
    }
    long sharing = running.stream().filter(run -> run.maxRate() > 0).count();
    Map<ScheduledRun, Long> rates = new LinkedHashMap<>();
    running.forEach(
        run -> rates.put(run, run.maxRate() == 0 ? 0 : Math.max(1, run.maxRate() / sharing)));
    return rates;
  }

  private List<ScheduledRun> at(Stage first, Stage last) {
    return open.entrySet().stream()
        .filter(entry -> entry.getValue().stage().isWithin(first, last))
        .map(Map.Entry::getKey)
        .sorted(Comparator.comparingLong(ScheduledRun::bytes))
        .toList();
  }

  /** One that waits for an operator must not keep the others from their turns. */
  private CompletableFuture<Optional<ScheduledRun>> unlessBlocked(ScheduledRun run) {
    return new StateGatherer(node)
        .survey(rows, StreamInfo.require(rows, run.stream()), Objects.requireNonNull(open.get(run)))
        .thenApply(
            survey ->
                Optional.of(run)
                    .filter(
                        _ -> run.problem() == null && survey.status().state() != State.BLOCKED));
  }

  private CompletableFuture<Long> room() {
    return node.admin()
        .call("the cluster", StatusRoutes.STATUS, Nothing.NOTHING)
        .thenApply(
            status -> {
              var free =
                  status.nodes().stream()
                      .filter(
                          one ->
                              one.roles().contains(Role.LOG)
                                  && one.state() == StatusRoutes.NodeState.UP)
                      .mapToLong(StatusRoutes.NodeView::freeBytes)
                      .summaryStatistics();
              return free.getCount()
                  * Math.min(BYTES_PER_NODE, free.getMin() / FREE_BYTES_PER_BYTE);
            });
  }
}
