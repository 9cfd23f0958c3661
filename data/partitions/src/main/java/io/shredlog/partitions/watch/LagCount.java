package io.shredlog.partitions.watch;

import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.marks.LostOffsets;
import io.shredlog.cluster.readers.ConsumerInfo;
import io.shredlog.env.Futures;
import io.shredlog.partitions.fetch.ConsumerProgress;
import io.shredlog.partitions.fetch.FetchPath;
import io.shredlog.partitions.replica.LocalPartition;
import io.shredlog.partitions.replica.Replicas;
import io.shredlog.partitions.watch.LogRoutes.Lag;
import io.shredlog.partitions.watch.LogRoutes.TypeLag;
import io.shredlog.partitions.watch.Standings.Standing;
import java.util.ArrayList;
import java.util.Collection;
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

  /** A transaction that is open for less is at work, and its events are not late. */
  private static final long HELD_AFTER_MILLIS = 10_000;

  /** Those who stand at one place. */
  private record Queue(
      LocalPartition partition,
      Backlog backlog,
      long from,
      long end,
      boolean recent,
      List<Standing> who) {
    long behind() {
      return Math.max(0, end - from);
    }
  }

  private final NodeContext node;
  private final FetchPath fetches;
  private final RecentEnds ends;

  LagCount(NodeContext node, Replicas replicas, FetchPath fetches) {
    this.node = node;
    this.fetches = fetches;
    ends = new RecentEnds(node.env().clock());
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
    return countInTurns(lagging(queues.values(), false), budget)
        .thenCombine(
            count(lagging(queues.values(), true), budget),
            (_, _) ->
                Stream.concat(sent.stream(), queues.values().stream().flatMap(this::waiting))
                    .toList());
  }

  private Queue queueAt(LocalPartition partition, Backlog.Place place) {
    long end = partition.state().stableEnd();
    boolean recent = place.offset() >= end || ends.isRecent(partition, place.offset());
    return new Queue(partition, new Backlog(place), place.offset(), end, recent, new ArrayList<>());
  }

  /** Those furthest behind are counted first, in case there are not pages enough for all. */
  private static List<Queue> lagging(Collection<Queue> queues, boolean recent) {
    return queues.stream()
        .filter(queue -> queue.recent() == recent && queue.behind() > 0)
        .sorted(Comparator.comparingLong(Queue::behind).reversed())
        .toList();
  }

  /**
   * Passes on what short queues leave of their pages. Thousands may hold only a transaction's end.
   */
  private static CompletableFuture<?> countInTurns(List<Queue> queues, int pages) {
    return countFrom(0, queues, (long) pages * Backlog.PAGE_BYTES);
  }

  private static CompletableFuture<Void> countFrom(int first, List<Queue> queues, long bytes) {
    int pages = (int) (bytes / Backlog.PAGE_BYTES);
    if (first >= queues.size() || pages <= 0) {
      return Futures.done();
    }
    return count(queues.subList(first, queues.size()), pages)
        .thenCompose(read -> countFrom(first + pages, queues, bytes - read));
  }

  /** Shares some pages among the first queues, and gives the bytes read. */
  private static CompletableFuture<Long> count(List<Queue> queues, int pages) {
    List<Queue> first = queues.stream().limit(pages).toList();
    return Futures.all(
            first.stream()
                .map(queue -> queue.backlog().count(queue.end(), Math.ceilDiv(pages, first.size())))
                .toList())
        .thenApply(_ -> first.stream().mapToLong(queue -> queue.backlog().bytesRead()).sum());
  }

  private Stream<Lag> sent(LocalPartition partition, Predicate<String> wanted) {
    List<Lag> lags = new ArrayList<>();
    for (ConsumerProgress progress : fetches.audience(partition).all()) {
      String name = progress.consumer();
      String key = ConsumerInfo.keyOf(partition.streamId(), name);
      if (wanted.test(name) && node.metadata().image().get(ConsumerInfo.TABLE, key) != null) {
        List<TypeLag> types = new ArrayList<>();
        progress.delivered().forEach((type, count) -> types.add(new TypeLag(type, count, 0, 0)));
        lags.add(new Lag(name, 0, 0L, true, true, List.of(), types));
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
              long knownMillis = ends.waitedMillis(queue.partition(), waiting.oldestOffset());
              types.add(
                  new TypeLag(
                      type, 0, waiting.events(), Math.max(knownMillis, ageMillis) / 1000.0));
            });
    long behind = queue.backlog().size(queue.end());
    long held = heldAt(queue);
    return queue.who().stream()
        .map(
            standing ->
                new Lag(
                    standing.consumer().name(),
                    behind + held,
                    held,
                    held == 0 && queue.backlog().countedTo() >= queue.end(),
                    held == 0 && queue.recent(),
                    Stream.ofNullable(behind > 0 ? standing.group() : null).toList(),
                    types));
  }

  /** What has come since a lasting transaction began. Nobody can read it, so it has no types. */
  private long heldAt(Queue queue) {
    long end = queue.partition().state().appendedEnd();
    return ends.waitedMillis(queue.partition(), queue.end()) < HELD_AFTER_MILLIS
        ? 0
        : Math.max(0, LostOffsets.between(Math.max(queue.from(), queue.end()), end));
  }
}
