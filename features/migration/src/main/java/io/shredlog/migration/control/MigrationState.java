package io.shredlog.migration.control;

import io.shredlog.cluster.PlaintextCopy;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.readers.ConsumerInfo;
import io.shredlog.migration.api.FindingGroup;
import io.shredlog.migration.api.MigrationStatus;
import io.shredlog.migration.api.MigrationStatus.State;
import io.shredlog.migration.api.Mismatch;
import io.shredlog.migration.api.Opened;
import io.shredlog.migration.model.Hosts;
import io.shredlog.migration.model.Migration;
import io.shredlog.migration.model.OrderedPolicy;
import io.shredlog.migration.model.PartitionProgress;
import io.shredlog.migration.model.Stage;
import io.shredlog.schemas.MissingSchemas;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * A migration's orders beside what its partitions and replicas say, and what follows from the two.
 *
 * @param partitions the answers of the partitions that gave one
 * @param silent the numbers of those that did not
 * @param unready what replicas lack for retirement, if they were asked
 */
record MigrationState(
    Rows rows,
    StreamInfo stream,
    Migration migration,
    List<PartitionProgress> partitions,
    List<String> silent,
    List<String> unready) {

  /** The same answers, beside later metadata. */
  MigrationState under(Rows later) {
    StreamInfo now = StreamInfo.require(later, stream.name());
    return new MigrationState(
        later, now, Steps.after(later, now, Stage.ATTACHING), partitions, silent, unready);
  }

  List<Mismatch> mismatches() {
    return gather(PartitionProgress::mismatches);
  }

  List<FindingGroup> findings() {
    return gather(PartitionProgress::findings);
  }

  boolean quarantinesAny() {
    return findingEvents(true) > 0;
  }

  /** Joins a list from each partition, leaving out rounds that the operator has superseded. */
  <T> List<T> gather(Function<PartitionProgress, List<T>> part) {
    var all = new ArrayList<T>();
    for (PartitionProgress progress : partitions) {
      if (isCurrent(progress)) {
        all.addAll(part.apply(progress));
      }
    }
    return all;
  }

  /**
   * Whether every partition that answered has all its history verified. A recovery can undo that.
   */
  boolean isVerified() {
    return !any(p -> !isCurrent(p) || p.rangesUnverified() > 0);
  }

  /** Whether the stage that is under way has all that it needs. */
  boolean isStageComplete() {
    return migration.stage().underWay()
        && !migration.orders().paused()
        && obstacles().isEmpty()
        && pending(Steps.unmoved(rows, stream).size()).isEmpty();
  }

  MigrationStatus status() {
    List<ConsumerInfo> consumers = ConsumerInfo.of(rows, stream);
    int moved = 0;
    for (ConsumerInfo consumer : consumers) {
      moved += consumer.moved(stream) ? 1 : 0;
    }
    int unmoved = consumers.size() - moved;
    List<String> obstacles = obstacles();
    var waitingFor = new ArrayList<>(obstacles);
    waitingFor.addAll(pending(unmoved));
    long inLogs = sum(PartitionProgress::eventsTotal);
    // What was verified before the deletion stays so, though a partition loses its record of that.
    long unrecorded = Math.max(0, Objects.requireNonNullElse(migration.events(), 0L) - inLogs);
    return new MigrationStatus(
        stream.name(),
        migration.stage().step(),
        state(!obstacles.isEmpty(), unmoved),
        migration.generation(),
        inLogs + unrecorded,
        sum(p -> isVoid(p) ? 0 : p.eventsSealed()) + unrecorded,
        sum(p -> isVoid(p) ? 0 : p.eventsVerified()) + unrecorded,
        gather(PartitionProgress::liveTallies).stream().mapToLong(Opened::events).sum(),
        findingEvents(false),
        findingEvents(true),
        mismatches().size(),
        consumers.size(),
        moved,
        migration.orders().maxRate() == 0 ? null : migration.orders().maxRate(),
        eventsAtOnce(),
        silent.isEmpty() ? null : silent.size(),
        waitingFor);
  }

  private @Nullable Long eventsAtOnce() {
    long limit = migration.orders().maxRate();
    long ranges = sum(PartitionProgress::rangesUnverified);
    if (limit == 0 || ranges == 0) {
      return null;
    }
    long hosts = Math.max(1, Hosts.of(rows, stream).size());
    long left = sum(p -> p.eventsTotal() - p.eventsVerified());
    return hosts * Migration.Orders.sealersAt(limit / hosts) * Math.ceilDiv(left, ranges);
  }

  private State state(boolean hasObstacles, int unmoved) {
    Stage stage = migration.stage();
    // Findings hold up only their own ranges, so the backfill runs on until the rest are done.
    boolean othersLeft =
        stage == Stage.BACKFILLING
            && mismatches().isEmpty()
            && (!silent.isEmpty()
                || any(p -> !isCurrent(p) || p.rangesUnverified() > p.rangesBlocked()));
    if (hasObstacles && !othersLeft) {
      return State.BLOCKED;
    }
    if (migration.orders().paused()) {
      return State.PAUSED;
    }
    boolean moving = stage == Stage.MOVING && unmoved > 0;
    return stage.underWay() || moving || (!stage.isBefore(Stage.VERIFIED) && !isVerified())
        ? State.RUNNING
        : State.DONE;
  }

  /** What only an operator can clear. */
  private List<String> obstacles() {
    var obstacles = new ArrayList<String>();
    if (migration.auditable() && !mismatches().isEmpty()) {
      obstacles.add(mismatchMessage());
    }
    if (findingEvents(false) > 0) {
      List<String> missing =
          findings().stream().flatMap(FindingGroup::missingSchemas).distinct().toList();
      obstacles.add(
          "The policy cannot attribute %,d of the events. ".formatted(findingEvents(false))
              + (missing.isEmpty()
                  ? "See `shredlog findings list %s`, then amend it with `shredlog policy apply`."
                      .formatted(stream.name())
                  : MissingSchemas.lacking(missing)));
    }
    List<String> unmoved =
        migration.stage() == Stage.CHECKING ? Steps.unmoved(rows, stream) : List.of();
    if (!unmoved.isEmpty()) {
      obstacles.add(
          "Consumers have appeared on the old stream: %s. Run `shredlog migrate cutover` for them."
              .formatted(Steps.some(unmoved)));
    }
    if (migration.stage() == Stage.DELETING) {
      for (PlaintextCopy copy : Steps.undeleted(rows, stream)) {
        if (copy.kind().equals(PlaintextCopy.LOST_DISK)) {
          obstacles.add(
              "A lost disk may still hold the old stream (%s). Once it is destroyed, run `shredlog copy write-off %s`."
                  .formatted(copy.description(), copy.id()));
        }
      }
    }
    return obstacles;
  }

  String mismatchMessage() {
    List<String> types =
        mismatches().stream().map(Mismatch::entityType).distinct().sorted().toList();
    Mismatch first = mismatches().getFirst();
    return "The streams have a mismatch in %s. %s %s"
        .formatted(Steps.some(types), first.message(), first.advice(stream.name()));
  }

  /** What will come by itself, or with the operator's next command. */
  private List<String> pending(int unmoved) {
    var pending = new ArrayList<String>();
    if (!silent.isEmpty() && migration.stage().isBefore(Stage.DELETING)) {
      pending.add("No leader answers for partition " + Steps.some(silent) + ".");
    }
    int version = OrderedPolicy.versionOf(rows, stream);
    if (!migration.stage().isBefore(Stage.BACKFILLING)) {
      addUnverified(pending);
    }
    switch (migration.stage()) {
      case ATTACHING ->
          add(pending, count(p -> p.policyVersion() < version), "partition", "attach the policy");
      case MARKING -> {
        add(
            pending,
            count(p -> p.round() < 0 && !p.awaitsTransaction()),
            "partition",
            "commit a marker");
        add(
            pending,
            count(PartitionProgress::awaitsTransaction),
            "partition",
            "end a transaction that began before the marker. See `shredlog transaction list`");
      }
      case ATTACHED, MARKED, BACKFILLING, VERIFIED, RETIRED -> {}
      case MOVING -> add(pending, unmoved, "consumer", "be cut over");
      case CHECKING -> {
        add(pending, sum(PartitionProgress::rangesUnconfirmed), "range", "have keys confirmed");
        pending.addAll(unready);
      }
      case DELETING ->
          Steps.undeleted(rows, stream).stream()
              .filter(copy -> copy.kind().equals(PlaintextCopy.DISK))
              .forEach(
                  copy -> pending.add("Waiting for the deletion of " + copy.description() + "."));
    }
    return pending;
  }

  private void addUnverified(List<String> pending) {
    add(pending, count(p -> !isCurrent(p)), "partition", "take up the latest orders");
    add(pending, sum(PartitionProgress::rangesUnverified), "range", "be sealed and verified");
  }

  private static void add(List<String> pending, long count, String noun, String what) {
    if (count > 0) {
      pending.add(
          "Waiting for %,d %s to %s.".formatted(count, count == 1 ? noun : noun + "s", what));
    }
  }

  private boolean isCurrent(PartitionProgress progress) {
    // Once deletion has begun, a recovered partition redoes its mismatches in rounds of its own.
    return migration.stage().isBefore(Stage.DELETING)
        ? progress.round() == migration.orders().round()
        : progress.round() >= migration.orders().round();
  }

  private boolean isVoid(PartitionProgress progress) {
    return progress.round() < migration.orders().discardBefore();
  }

  private long findingEvents(boolean quarantined) {
    return findings().stream()
        .filter(group -> group.quarantined() == quarantined)
        .mapToLong(FindingGroup::events)
        .sum();
  }

  private long sum(ToLongFunction<PartitionProgress> part) {
    return partitions.stream().mapToLong(part).sum();
  }

  private long count(Predicate<PartitionProgress> test) {
    return partitions.stream().filter(test).count();
  }

  private boolean any(Predicate<PartitionProgress> test) {
    return count(test) > 0;
  }
}
