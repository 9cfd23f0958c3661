package io.shredlog.migration.control;

import io.shredlog.cluster.GatheredEdits;
import io.shredlog.cluster.Image;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.PlaintextCopy;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.marks.ExpectedPolicy;
import io.shredlog.cluster.marks.PassingMark;
import io.shredlog.cluster.marks.ScrubTurn;
import io.shredlog.env.Futures;
import io.shredlog.env.Loop;
import io.shredlog.env.Timer;
import io.shredlog.migration.api.MigrationStatus;
import io.shredlog.migration.api.Step;
import io.shredlog.migration.model.Migration;
import io.shredlog.migration.model.MisplacedValues;
import io.shredlog.migration.model.OrderedPolicy;
import io.shredlog.migration.model.ScrubFloor;
import io.shredlog.migration.model.ScrubReach;
import io.shredlog.migration.model.ScrubStart;
import io.shredlog.migration.model.Stage;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The controller's duty: it ends each stage that is under way once the partitions have all that it
 * needs. It remembers nothing, so any node can take over at any moment. Runs on the loop.
 */
public final class MigrationCoordinator {
  private static final Logger LOG = LoggerFactory.getLogger(MigrationCoordinator.class);
  private static final String ACTOR = "the cluster";
  private static final Duration TICK = Duration.ofMillis(50);
  private static final Duration LEAST_REST = Duration.ofMillis(10);
  private static final Duration LONG_REST = Duration.ofMillis(400);
  private static final Duration TIDY_PERIOD = Duration.ofSeconds(30);
  private static final Duration REST_PER_PARTITION = Duration.ofMillis(1);
  private static final Duration LEAST_REST_PER_PARTITION = REST_PER_PARTITION.dividedBy(5);

  private final NodeContext node;
  private final Loop loop;
  private final StateGatherer surveyor;
  private final GatheredEdits edits;
  private final Set<String> busy = new HashSet<>();
  private final Map<String, Waits> waits = new HashMap<>();

  /** The streams that had over a fifth of their history left to verify when last surveyed. */
  private final Set<String> farFromDone = new HashSet<>();

  private boolean leading;
  private boolean lookIsDue;

  public MigrationCoordinator(NodeContext node, Loop loop) {
    this.node = node;
    this.loop = loop;
    this.surveyor = new StateGatherer(node);
    this.edits = new GatheredEdits(node.metadata(), loop);
  }

  public void start() {
    node.metadata().whileLeading(loop, this::lead);
    node.metadata().whileLeading(loop, () -> loop.every(TIDY_PERIOD, this::forgetDeletedStreams));
    PassingMark.liftOld(loop, node.metadata(), ExpectedPolicy.TABLE, ExpectedPolicy.LEAST_LIFE);
  }

  private Timer lead() {
    leading = true;
    Timer watch = node.metadata().watch(loop, _ -> advanceAll());
    return () -> {
      leading = false;
      waits.clear();
      watch.cancel();
    };
  }

  /** Runs at each change of the metadata, and at the end of each rest. */
  private void advanceAll() {
    if (!leading) {
      return;
    }
    Image image = node.metadata().image();
    Map<String, Migration> underWay =
        image.all(Migration.TABLE).stream()
            .filter(migration -> migration.stage().underWay() && !migration.orders().paused())
            .collect(Collectors.toMap(Migration::streamId, migration -> migration));
    List<StreamInfo> streams =
        underWay.isEmpty()
            ? List.of()
            : image.all(StreamInfo.TABLE).stream()
                .filter(stream -> underWay.containsKey(stream.id()))
                .toList();
    int partitions = streams.stream().mapToInt(StreamInfo::partitions).sum();
    for (StreamInfo stream : streams) {
      String id = stream.id();
      Migration migration = Objects.requireNonNull(underWay.get(id));
      if (!busy.contains(id)) {
        Waits seen =
            waits.compute(
                id,
                (_, old) ->
                    old != null && old.areOf(migration.stage())
                        ? old
                        : new Waits(migration.stage(), now()));
        List<PlaintextCopy> left =
            migration.stage() == Stage.DELETING ? Steps.undeleted(image, stream) : List.of();
        // A disk confirms by changing the metadata, so there is nobody to ask.
        seen.note(left.stream().map(PlaintextCopy::description).toList(), now());
        if (left.isEmpty()) {
          occupy(
              id,
              "stream " + stream.name(),
              advance(image, stream, migration, seen),
              rest(stream, seen, partitions));
        }
      }
    }
  }

  /**
   * A stage that has just begun may end at any moment, and a long one can spare the time. Surveys
   * cost by all the partitions that are under way, however many streams they are in.
   */
  private Duration rest(StreamInfo stream, Waits seen, int partitions) {
    Duration base = farFromDone.contains(stream.id()) ? LONG_REST : TICK;
    long longest = REST_PER_PARTITION.multipliedBy(partitions).plus(base).toMillis();
    // One stream's survey takes longer as it has more partitions, but each of many is over at once.
    long least =
        Math.max(
                LEAST_REST.toMillis(),
                LEAST_REST_PER_PARTITION.multipliedBy(stream.partitions()).toMillis())
            + REST_PER_PARTITION.multipliedBy(partitions - stream.partitions()).toMillis();
    return Duration.ofMillis(Math.clamp(seen.millisAt(now()) / 20, least, longest));
  }

  /** Every stream that has a migration has an ordered policy, so that table finds them all. */
  private void forgetDeletedStreams() {
    Image image = node.metadata().image();
    for (OrderedPolicy ordered : image.all(OrderedPolicy.TABLE)) {
      if (StreamInfo.withId(image, ordered.streamId()) == null) {
        occupy(ordered.streamId(), "a deleted stream", forget(ordered.streamId()), TICK);
      }
    }
  }

  private void occupy(String streamId, String stream, CompletableFuture<Void> work, Duration rest) {
    busy.add(streamId);
    node.alarms()
        .watch("advance the migration of " + stream, work)
        .whenComplete(
            (_, error) -> {
              if (error != null) {
                LOG.info(
                    "A migration could not be advanced yet: {}", Futures.cause(error).toString());
              }
              loop.after(
                  error == null ? rest : TICK,
                  () -> {
                    busy.remove(streamId);
                    lookSoon();
                  });
            });
  }

  /** Rests that end close together share one look at all the migrations. */
  private void lookSoon() {
    if (!lookIsDue) {
      lookIsDue = true;
      loop.after(
          busy.isEmpty() ? Duration.ZERO : LEAST_REST,
          () -> {
            lookIsDue = false;
            advanceAll();
          });
    }
  }

  private CompletableFuture<Void> advance(
      Image image, StreamInfo stream, Migration migration, Waits seen) {
    if (migration.stage() == Stage.DELETING) {
      return complete(stream, migration, null);
    }
    return surveyor
        .survey(image, stream, migration)
        .thenComposeAsync(
            survey -> {
              MigrationStatus status = survey.status();
              seen.note(status.waitingFor(), now());
              farFromDone.remove(stream.id());
              if (status.step() == Step.BACKFILL
                  && 5 * status.eventsVerified() < 4 * status.eventsTotal()) {
                farFromDone.add(stream.id());
              }
              return survey.isStageComplete()
                  ? complete(stream, migration, status.eventsTotal())
                  : Futures.done();
            },
            loop);
  }

  private CompletableFuture<Void> complete(
      StreamInfo stream, Migration migration, @Nullable Long events) {
    Waits seen = waits.remove(stream.id());
    if (seen != null) {
      LOG.info("Timing of stream {}: {}", stream.name(), seen.summary(now()));
    }
    long now = node.env().clock().epochMillis();
    return edits.update(
        tx -> {
          new Steps(tx, stream.name(), ACTOR, now).complete(migration);
          Migration next = Migration.find(tx, stream.id());
          if (events != null
              && migration.stage() == Stage.CHECKING
              && next != null
              && next.stage() == Stage.DELETING
              && next.generation() == migration.generation()
              && next.events() == null) {
            next.counted(events).saveIn(tx);
          }
          tx.hurry();
        });
  }

  private long now() {
    return node.env().clock().nanos();
  }

  private CompletableFuture<Void> forget(String streamId) {
    waits.remove(streamId);
    farFromDone.remove(streamId);
    return node.metadata()
        .update(
            tx -> {
              Migration.remove(tx, streamId);
              OrderedPolicy.remove(tx, streamId);
              ScrubFloor.remove(tx, streamId);
              ScrubReach.remove(tx, streamId);
              ScrubStart.remove(tx, streamId);
              ScrubTurn.set(tx, streamId, null);
              MisplacedValues.remove(tx, streamId);
            });
  }
}
