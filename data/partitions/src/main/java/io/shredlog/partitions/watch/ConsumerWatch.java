package io.shredlog.partitions.watch;

import io.shredlog.cluster.Alarm;
import io.shredlog.cluster.ConsumerInfo;
import io.shredlog.cluster.Image;
import io.shredlog.cluster.NodeContext;
import io.shredlog.env.Futures;
import io.shredlog.env.Loop;
import io.shredlog.env.Method;
import io.shredlog.env.NodeId;
import io.shredlog.env.Nothing;
import io.shredlog.partitions.PartitionId;
import io.shredlog.partitions.fetch.ConsumerProgress;
import io.shredlog.partitions.fetch.FetchPath;
import io.shredlog.partitions.replica.LocalPartition;
import io.shredlog.partitions.replica.Replicas;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * During a migration, raises an alarm for each entity type that waits behind a consumer's position
 * on some partition, if that position has not moved for the consumer's limit. Each partition is
 * judged alone, so progress elsewhere hides nothing; a quiet type or a gap has no events to wait.
 * It also runs the {@link DeliveryCheck}.
 */
public final class ConsumerWatch {
  private static final Duration PERIOD = Duration.ofSeconds(1);
  private static final Duration ALARM_LASTS = Duration.ofSeconds(4);
  private static final int SHARE_EVERY_ROUNDS = 3;

  /** A node with more positions than this saves and shares them less often. */
  private static final int POSITIONS_A_ROUND = 5000;

  /** Outside a migration, positions that have not changed are shared only this much less often. */
  private static final int RESHARE_ONE_IN = 20;

  // Looking behind stalled consumers reads this much in a round at most.
  private static final int LOOKS_PER_ROUND = 8;
  private static final int PAGES_PER_LOOK = 16;

  /** Once some type is known to wait, others are looked for only this many offsets ahead. */
  private static final long FURTHEST_LOOK = 1_000_000;

  /**
   * A leader's record of consumers' positions, so that its successor misses no sleeper.
   *
   * @param stoodNanos for how long each has stood there. Release 0.1.0 doesn't say.
   */
  private record Positions(
      String streamId,
      PartitionId partition,
      Map<String, Long> byConsumer,
      @Nullable Map<String, Long> stoodNanos) {}

  private record Heard(Positions positions, long atNanos) {}

  private static final Method<Positions, Nothing> POSITIONS =
      Method.of("log.positions", Method.Lane.BULK, Positions.class, Nothing.class);

  private record Key(
      String streamId, PartitionId partition, String consumer, long position, List<String> types) {}

  /** A consumer that has stood at one position, short of the end, since some time. */
  private static final class Standstill {
    final long sinceNanos;
    final Backlog backlog;

    long lookedInRound;

    Standstill(long sinceNanos, Backlog backlog) {
      this.sinceNanos = sinceNanos;
      this.backlog = backlog;
    }
  }

  private record Look(Standstill standstill, long endOffset) {}

  private final NodeContext node;
  private final Replicas replicas;
  private final FetchPath fetches;
  private final Loop loop;
  private final DeliveryCheck deliveries;
  private final RestartCheck restarts;
  private final SavedPositions saved;
  private Map<String, Map<String, Long>> remembered = Map.of();
  private long rememberInRound;
  private long remembrances;
  private final Map<PartitionId, Heard> fromLeaders = new ConcurrentHashMap<>();
  private Map<Key, Standstill> standstills = new LinkedHashMap<>();
  private CompletableFuture<?> looks = Futures.done();
  private long round;

  public ConsumerWatch(NodeContext node, Replicas replicas, FetchPath fetches) {
    this.node = node;
    this.replicas = replicas;
    this.fetches = fetches;
    deliveries = new DeliveryCheck(node.alarms());
    restarts = new RestartCheck(node);
    saved = new SavedPositions(node.env());
    loop = node.env().threads().sharedLoop();
  }

  public void start() {
    node.env().rpc().serve(POSITIONS, (_, positions) -> loop.submit(() -> adopt(positions)));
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
    Map<Key, Standstill> standing = new LinkedHashMap<>();
    List<Look> due = new ArrayList<>();
    for (LocalPartition partition : replicas.all()) {
      if (partition.leads() && partition.state().migrating()) {
        Map<Key, Standstill> here = new LinkedHashMap<>();
        watch(partition, here, due);
        standing.putAll(here);
        fromLeaders.remove(partition.id());
        if (round % SHARE_EVERY_ROUNDS == 0) {
          share(partition, here);
        }
      }
    }
    standstills = standing;
    if (round >= rememberInRound) {
      remember();
    }
    fromLeaders.keySet().removeIf(partition -> replicas.find(partition) == null);
    if (looks.isDone()) {
      due.sort(Comparator.comparingLong(look -> look.standstill().lookedInRound));
      looks = Futures.all(due.stream().limit(LOOKS_PER_ROUND).map(this::look).toList());
    }
  }

  /**
   * Keeps every stream's positions through a restart or a change of leader, for {@code consumer
   * lag} too.
   */
  private void remember() {
    Image image = node.metadata().image();
    var all = new TreeMap<String, Map<String, Long>>();
    int count = 0;
    boolean again = ++remembrances % RESHARE_ONE_IN == 0;
    for (LocalPartition partition : replicas.all()) {
      saved
          .claim(partition)
          .forEach((name, at) -> fetches.audience(partition).of(name).standAtUnlessKnown(at));
      var known = new TreeMap<String, Long>();
      for (ConsumerProgress progress : fetches.audience(partition).all()) {
        ConsumerInfo consumer =
            image.get(
                ConsumerInfo.TABLE, ConsumerInfo.keyOf(partition.streamId(), progress.consumer()));
        if (consumer != null && partition.leads()) {
          restarts.check(partition.id(), consumer, progress);
        }
        if (consumer != null && progress.position() >= 0) {
          known.put(consumer.name(), progress.standing());
        }
      }
      if (known.isEmpty()) {
        continue;
      }
      String key = SavedPositions.keyOf(partition);
      all.put(key, known);
      count += known.size();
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

  private CompletableFuture<Void> look(Look look) {
    look.standstill().lookedInRound = round;
    return look.standstill().backlog.count(look.endOffset(), PAGES_PER_LOOK);
  }

  private void watch(LocalPartition partition, Map<Key, Standstill> standing, List<Look> due) {
    Image image = node.metadata().image();
    long now = node.env().clock().nanos();
    Map<String, Long> latest = partition.latestByType();
    long end = partition.state().endOffset();
    for (ConsumerProgress progress : fetches.audience(partition).all()) {
      long position = progress.standing();
      ConsumerInfo consumer =
          image.get(
              ConsumerInfo.TABLE, ConsumerInfo.keyOf(partition.streamId(), progress.consumer()));
      if (consumer == null || position < 0) {
        continue;
      }
      deliveries.check(partition, latest, consumer, progress);
      if (position >= end) {
        continue;
      }
      var key =
          new Key(
              partition.streamId(), partition.id(), consumer.name(), position, consumer.types());
      Standstill standstill = standstills.get(key);
      if (standstill == null) {
        standstill =
            new Standstill(
                standingSince(key, now), new Backlog(partition, position, consumer.types()));
      }
      standing.put(key, standstill);
      long stoodMillis = (now - standstill.sinceNanos) / 1_000_000;
      // Looking starts early, so that the alarm need not wait for it.
      if (stoodMillis >= consumer.maxStallMillis() / 2 && needsLook(standstill.backlog, key, end)) {
        due.add(new Look(standstill, end));
      }
      if (stoodMillis >= consumer.maxStallMillis()) {
        standstill.backlog.byType().keySet().forEach(type -> raise(key, type, stoodMillis));
      }
    }
  }

  /** A change of leader must not start the consumer's limit afresh. */
  private long standingSince(Key key, long now) {
    Heard heard = fromLeaders.get(key.partition());
    if (heard == null) {
      return now;
    }
    Positions said = heard.positions();
    Map<String, Long> stood = said.stoodNanos();
    boolean same =
        said.streamId().equals(key.streamId())
            && said.byConsumer().getOrDefault(key.consumer(), -1L) == key.position();
    return same && stood != null && stood.containsKey(key.consumer())
        ? heard.atNanos() - stood.getOrDefault(key.consumer(), 0L)
        : now;
  }

  private static boolean needsLook(Backlog backlog, Key key, long endOffset) {
    int found = backlog.byType().size();
    boolean enough =
        found > 0
            && (found == key.types().size()
                || backlog.countedTo() - key.position() > FURTHEST_LOOK);
    return !enough && backlog.countedTo() < endOffset;
  }

  private void raise(Key key, String type, long stoodMillis) {
    String message =
        ("Consumer '%s' has stood at offset %d of %s for %d s, with '%s' events waiting. Check the"
                + " consumer, or `shredlog consumer remove` it if it is gone.")
            .formatted(key.consumer(), key.position(), key.partition(), stoodMillis / 1000, type);
    Alarm alarm = Alarm.of("consumer-stalled", message).onStream(key.partition().stream());
    node.alarms().raise(alarm.onConsumer(key.consumer()).onType(type), ALARM_LASTS);
  }

  private void share(LocalPartition partition, Map<Key, Standstill> standing) {
    Map<String, Long> byConsumer = new LinkedHashMap<>();
    fetches
        .audience(partition)
        .all()
        .forEach(one -> byConsumer.put(one.consumer(), one.standing()));
    Map<String, Long> stood = new LinkedHashMap<>();
    long now = node.env().clock().nanos();
    standing.forEach((key, one) -> stood.put(key.consumer(), now - one.sinceNanos));
    var positions = new Positions(partition.streamId(), partition.id(), byConsumer, stood);
    for (NodeId peer : partition.replica().status().membership().all()) {
      if (!peer.equals(node.env().self()) && !byConsumer.isEmpty()) {
        node.env().rpc().send(peer, POSITIONS, positions);
      }
    }
  }

  private Nothing adopt(Positions positions) {
    LocalPartition partition = replicas.find(positions.partition());
    if (partition != null
        && partition.streamId().equals(positions.streamId())
        && !partition.leads()) {
      fromLeaders.put(positions.partition(), new Heard(positions, node.env().clock().nanos()));
      positions
          .byConsumer()
          .forEach((name, at) -> fetches.audience(partition).of(name).standAt(at));
    }
    return Nothing.NOTHING;
  }
}
