package io.shredlog.partitions.watch;

import io.shredlog.cluster.ConsumerInfo;
import io.shredlog.cluster.NodeContext;
import io.shredlog.env.Futures;
import io.shredlog.partitions.fetch.ConsumerProgress;
import io.shredlog.partitions.fetch.FetchPath;
import io.shredlog.partitions.replica.LocalPartition;
import io.shredlog.partitions.replica.Replicas;
import io.shredlog.partitions.watch.LogRoutes.Lag;
import io.shredlog.partitions.watch.LogRoutes.TypeLag;
import io.shredlog.partitions.watch.Standings.Standing;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Counts this node's share of what consumers were sent, and of what waits for them. */
final class LagCount {
  // The pages that one node reads for old events that wait, and again for recent ones.
  private static final int PAGES_FOR_ONE = 512;
  private static final int PAGES_FOR_ALL = 64;

  /** Those who stand at one place. */
  private record Queue(Backlog backlog, long from, long end, boolean recent, List<Standing> who) {
    long behind() {
      return Math.max(0, end - from);
    }
  }

  private final NodeContext node;
  private final FetchPath fetches;
  private final RecentEnds ends = new RecentEnds();

  LagCount(NodeContext node, Replicas replicas, FetchPath fetches) {
    this.node = node;
    this.fetches = fetches;
    node.env().threads().sharedLoop().every(RecentEnds.PERIOD, () -> ends.sample(replicas));
  }

  /**
   * Gives parts that are yet to be added up by consumer.
   *
   * @param here one stream's partitions. A follower has what it sent while it led.
   */
  CompletableFuture<List<Lag>> of(
      List<LocalPartition> here,
      List<LocalPartition> led,
      Standings standings,
      @Nullable String only) {
    Predicate<String> wanted = name -> only == null || only.equals(name);
    Map<Backlog.Place, Queue> queues = new LinkedHashMap<>();
    for (LocalPartition partition : led) {
      for (Standing standing : standings.on(partition, fetches.audience(partition))) {
        if (wanted.test(standing.consumer().name())) {
          var place = new Backlog.Place(partition, standing.offset(), standing.consumer().types());
          queues.computeIfAbsent(place, _ -> queueAt(partition, place)).who().add(standing);
        }
      }
    }
    List<Lag> sent = here.stream().flatMap(partition -> sent(partition, wanted)).toList();
    int budget = only == null ? PAGES_FOR_ALL : PAGES_FOR_ONE;
    // Each consumer that commits is a little behind, and must not use up a stranded one's pages.
    return count(queues.values().stream().filter(queue -> !queue.recent()), budget)
        .thenCombine(
            count(queues.values().stream().filter(Queue::recent), budget),
            (_, _) ->
                Stream.concat(sent.stream(), queues.values().stream().flatMap(this::waiting))
                    .toList());
  }

  private Queue queueAt(LocalPartition partition, Backlog.Place place) {
    long end = partition.state().stableEnd();
    boolean recent = place.offset() >= end || ends.isRecent(partition, place.offset());
    return new Queue(new Backlog(place), place.offset(), end, recent, new ArrayList<>());
  }

  /** Those furthest behind are counted first, in case there are not pages enough for all. */
  private static CompletableFuture<?> count(Stream<Queue> queues, int budget) {
    List<Queue> lagging =
        queues
            .filter(queue -> queue.behind() > 0)
            .sorted(Comparator.comparingLong(Queue::behind).reversed())
            .limit(budget)
            .toList();
    return Futures.all(
        lagging.stream()
            .map(queue -> queue.backlog().count(queue.end(), Math.ceilDiv(budget, lagging.size())))
            .toList());
  }

  private Stream<Lag> sent(LocalPartition partition, Predicate<String> wanted) {
    List<Lag> lags = new ArrayList<>();
    for (ConsumerProgress progress : fetches.audience(partition).all()) {
      String name = progress.consumer();
      String key = ConsumerInfo.keyOf(partition.streamId(), name);
      if (wanted.test(name) && node.metadata().image().get(ConsumerInfo.TABLE, key) != null) {
        List<TypeLag> types = new ArrayList<>();
        progress.delivered().forEach((type, count) -> types.add(new TypeLag(type, count, 0, 0)));
        lags.add(new Lag(name, 0, true, true, List.of(), types));
      }
    }
    return lags.stream();
  }

  private Stream<Lag> waiting(Queue queue) {
    long now = node.env().clock().epochMillis();
    List<TypeLag> types = new ArrayList<>();
    queue
        .backlog()
        .byType()
        .forEach(
            (type, waiting) -> {
              long ageMillis = waiting.oldestTimestamp() < 0 ? 0 : now - waiting.oldestTimestamp();
              types.add(new TypeLag(type, 0, waiting.events(), Math.max(0, ageMillis) / 1000.0));
            });
    return queue.who().stream()
        .map(
            standing ->
                new Lag(
                    standing.consumer().name(),
                    queue.behind(),
                    queue.backlog().countedTo() >= queue.end(),
                    queue.recent(),
                    Stream.ofNullable(queue.behind() > 0 ? standing.group() : null).toList(),
                    types));
  }
}
