package io.shredlog.partitions.watch;

import io.shredlog.cluster.Image;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.readers.ConsumerInfo;
import io.shredlog.cluster.readers.Readerships;
import io.shredlog.env.Loop;
import io.shredlog.env.Method;
import io.shredlog.env.NodeId;
import io.shredlog.env.Nothing;
import io.shredlog.partitions.PartitionId;
import io.shredlog.partitions.fetch.ConsumerProgress;
import io.shredlog.partitions.fetch.FetchPath;
import io.shredlog.partitions.replica.LocalPartition;
import io.shredlog.partitions.replica.Replicas;
import io.shredlog.partitions.watch.StallCheck.Standstill;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Keeps consumers' positions through restarts and changes of leader. During a migration, it also
 * runs the {@link StallCheck} and the {@link DeliveryCheck}.
 */
public final class ConsumerWatch {
  private static final Duration PERIOD = Duration.ofSeconds(1);
  private static final int SHARE_EVERY_ROUNDS = 3;

  /** A node with more positions than this saves and shares them less often. */
  private static final int POSITIONS_A_ROUND = 5000;

  /** Outside a migration, positions that have not changed are shared only this much less often. */
  private static final int RESHARE_ONE_IN = 20;

  /**
   * A leader's record of consumers' positions, so that its successor misses no sleeper.
   *
   * @param began where each began to fetch. Release 0.3.0 doesn't say.
   * @param stoodNanos for how long each has stood still
   * @param stoodAt where it has. In release 0.3.0 that is its position.
   */
  private record Positions(
      String streamId,
      PartitionId partition,
      Map<String, Long> byConsumer,
      @Nullable Map<String, Long> began,
      Map<String, Long> stoodNanos,
      @Nullable Map<String, Long> stoodAt) {}

  private record Heard(String streamId, Map<String, Standstill> standstills) {}

  private static final Method<Positions, Nothing> POSITIONS =
      Method.of("log.positions", Method.Lane.BULK, Positions.class, Nothing.class);

  /** One migrating stream, as this round has it. */
  private record Watched(RecentCommits commits, Standings standings) {}

  private final NodeContext node;
  private final Replicas replicas;
  private final FetchPath fetches;
  private final Loop loop;
  private final DeliveryCheck deliveries;
  private final StallCheck stalls;
  private final Readerships readerships;
  private final SavedPositions saved;
  private Map<String, SavedPositions.Known> remembered = Map.of();
  private long rememberInRound;
  private long remembrances;
  private final Map<PartitionId, Heard> fromLeaders = new ConcurrentHashMap<>();
  private Map<String, Watched> watched = Map.of();
  private long round;

  public ConsumerWatch(NodeContext node, Replicas replicas, FetchPath fetches) {
    this.node = node;
    this.replicas = replicas;
    this.fetches = fetches;
    deliveries = new DeliveryCheck(node.alarms());
    stalls = new StallCheck(node);
    readerships = new Readerships(node);
    saved = new SavedPositions(node.env());
    loop = node.env().threads().sharedLoop();
  }

  public void start() {
    node.env().rpc().serve(POSITIONS, (_, positions) -> loop.submit(() -> adopt(positions)));
    GatheredCommits.serve(node);
    ServedReport.serve(node.env(), replicas, fetches);
    scheduleRound();
  }

  private void scheduleRound() {
    loop.after(
        PERIOD,
        () ->
            node.env()
                .threads()
                .live()
                .execute(
                    () -> {
                      runRound();
                      scheduleRound();
                    }));
  }

  private void runRound() {
    round++;
    deliveries.startRound();
    Map<String, Watched> migrating = new HashMap<>();
    for (LocalPartition partition : replicas.all()) {
      if (partition.state().migrating()) {
        // A follower asks for the commits too, so that it can judge as soon as it leads.
        Watched stream = migrating.computeIfAbsent(partition.streamId(), _ -> refresh(partition));
        if (partition.leads()) {
          watch(partition, stream);
        }
      }
    }
    watched = migrating;
    stalls.endRound();
    if (round >= rememberInRound) {
      remember();
    }
    fromLeaders.keySet().removeIf(partition -> replicas.find(partition) == null);
  }

  private Watched refresh(LocalPartition partition) {
    String streamId = partition.streamId();
    Watched before = watched.get(streamId);
    RecentCommits commits =
        before == null
            ? new RecentCommits(node, replicas, streamId, partition.id().stream())
            : before.commits();
    return new Watched(
        commits, new Standings(node.metadata().image(), streamId, commits.refresh()));
  }

  private void watch(LocalPartition partition, Watched stream) {
    Image image = node.metadata().image();
    Map<String, Long> latest = partition.latestByType();
    for (ConsumerProgress progress : fetches.audience(partition).all()) {
      ConsumerInfo consumer = consumerOf(image, partition, progress);
      if (consumer != null) {
        deliveries.check(partition, latest, consumer, progress);
      }
    }
    Heard heard = fromLeaders.remove(partition.id());
    Map<String, Standstill> still =
        stalls.check(
            partition,
            stream.standings().on(partition, fetches.audience(partition)),
            stream.commits(),
            heard != null && heard.streamId().equals(partition.streamId())
                ? heard.standstills()
                : Map.of());
    if (round % SHARE_EVERY_ROUNDS == 0) {
      share(partition, still);
    }
  }

  /** None, unless it is known and has fetched the partition. */
  private static @Nullable ConsumerInfo consumerOf(
      Image image, LocalPartition partition, ConsumerProgress progress) {
    return progress.position() < 0
        ? null
        : image.get(
            ConsumerInfo.TABLE, ConsumerInfo.keyOf(partition.streamId(), progress.consumer()));
  }

  private void remember() {
    Image image = node.metadata().image();
    var all = new TreeMap<String, SavedPositions.Known>();
    int count = 0;
    boolean again = ++remembrances % RESHARE_ONE_IN == 0;
    for (LocalPartition partition : replicas.all()) {
      SavedPositions.Known earlier = saved.claim(partition);
      earlier
          .positions()
          .forEach(
              (name, at) ->
                  fetches
                      .audience(partition)
                      .of(name)
                      .standAtUnlessKnown(at, earlier.began().getOrDefault(name, at)));
      var known = new SavedPositions.Known(new TreeMap<>(), new TreeMap<>());
      for (ConsumerProgress progress : fetches.audience(partition).all()) {
        if (consumerOf(image, partition, progress) != null) {
          known.positions().put(progress.consumer(), progress.position());
          known.began().put(progress.consumer(), progress.began());
          if (partition.leads()) {
            readerships.fetches(progress.consumer(), partition.streamId());
          }
        }
      }
      if (known.positions().isEmpty()) {
        continue;
      }
      String key = SavedPositions.keyOf(partition);
      all.put(key, known);
      count += known.positions().size();
      if (partition.leads()
          && !partition.state().migrating()
          && (again || !known.equals(remembered.get(key)))) {
        share(partition, Map.of());
      }
    }
    saved.save(all);
    remembered = all;
    rememberInRound = round + Math.max(SHARE_EVERY_ROUNDS, count / POSITIONS_A_ROUND);
  }

  private void share(LocalPartition partition, Map<String, Standstill> still) {
    Map<String, Long> byConsumer = new LinkedHashMap<>();
    Map<String, Long> began = new LinkedHashMap<>();
    for (ConsumerProgress progress : fetches.audience(partition).all()) {
      byConsumer.put(progress.consumer(), progress.position());
      began.put(progress.consumer(), progress.began());
    }
    Map<String, Long> stood = new LinkedHashMap<>();
    Map<String, Long> stoodAt = new LinkedHashMap<>();
    long now = node.env().clock().nanos();
    still.forEach(
        (name, one) -> {
          stood.put(name, now - one.sinceNanos());
          stoodAt.put(name, one.mark());
        });
    var positions =
        new Positions(partition.streamId(), partition.id(), byConsumer, began, stood, stoodAt);
    for (NodeId peer : partition.replica().status().membership().all()) {
      if (!peer.equals(node.env().self()) && !(byConsumer.isEmpty() && still.isEmpty())) {
        node.env().rpc().send(peer, POSITIONS, positions);
      }
    }
  }

  private Nothing adopt(Positions said) {
    LocalPartition partition = replicas.find(said.partition());
    if (partition != null && partition.streamId().equals(said.streamId()) && !partition.leads()) {
      long now = node.env().clock().nanos();
      Map<String, Long> marks = Objects.requireNonNullElse(said.stoodAt(), said.byConsumer());
      Map<String, Standstill> still = new HashMap<>();
      said.stoodNanos()
          .forEach(
              (name, stood) ->
                  still.put(name, new Standstill(marks.getOrDefault(name, -1L), now - stood)));
      fromLeaders.put(said.partition(), new Heard(said.streamId(), still));
      Map<String, Long> began = Objects.requireNonNullElse(said.began(), Map.of());
      said.byConsumer()
          .forEach(
              (name, at) ->
                  fetches.audience(partition).of(name).standAt(at, began.getOrDefault(name, at)));
    }
    return Nothing.NOTHING;
  }
}
