package io.shredlog.partitions.watch;

import io.shredlog.cluster.ConsumerInfo;
import io.shredlog.cluster.Image;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.Placement;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.env.Futures;
import io.shredlog.env.Method;
import io.shredlog.env.Refusal;
import io.shredlog.partitions.PartitionState;
import io.shredlog.partitions.fetch.ConsumerProgress;
import io.shredlog.partitions.fetch.FetchPath;
import io.shredlog.partitions.replica.LocalPartition;
import io.shredlog.partitions.replica.Replicas;
import io.shredlog.partitions.replica.Tally;
import io.shredlog.partitions.watch.LogRoutes.Lag;
import io.shredlog.partitions.watch.LogRoutes.Lags;
import io.shredlog.partitions.watch.LogRoutes.PartitionStats;
import io.shredlog.partitions.watch.LogRoutes.StreamStats;
import io.shredlog.partitions.watch.LogRoutes.TypeLag;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Serves {@link LogRoutes} by asking every node that has a replica of the stream. */
public final class StreamStatsHandler {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  // The pages that one node reads to count waiting events.
  private static final int PAGES_FOR_ONE = 512;
  private static final int PAGES_FOR_ALL = 64;

  /** One consumer on one partition. On a follower it has only what was delivered while that led. */
  private record Reading(
      LocalPartition partition,
      ConsumerInfo consumer,
      Map<String, Long> delivered,
      long position,
      long behind) {}

  private record Question(String streamId, boolean lags, @Nullable String consumer) {}

  /** The partitions that a node leads, and its share of each consumer's figures. */
  private record Answer(List<PartitionStats> led, List<Lag> lags) {}

  private static final Method<Question, Answer> ASK =
      Method.of("log.survey", Method.Lane.BULK, Question.class, Answer.class);

  private final NodeContext node;
  private final Replicas replicas;
  private final FetchPath fetches;

  public StreamStatsHandler(NodeContext node, Replicas replicas, FetchPath fetches) {
    this.node = node;
    this.replicas = replicas;
    this.fetches = fetches;
  }

  public void start() {
    node.env()
        .rpc()
        .serve(ASK, (_, asked) -> node.env().threads().live().compose(() -> answer(asked)));
    node.admin()
        .serve(
            LogRoutes.STATS,
            (_, asked) -> node.metadata().recent().thenCompose(_ -> stats(asked.stream())));
    node.admin()
        .serve(
            LogRoutes.LAG,
            (_, asked) ->
                node.metadata().recent().thenCompose(_ -> lags(asked.stream(), asked.consumer())));
  }

  private CompletableFuture<StreamStats> stats(String name) {
    StreamInfo stream = StreamInfo.require(node.metadata().image(), name);
    return askAll(stream, new Question(stream.id(), false, null))
        .thenApply(all -> new StreamStats(all.led(), unreachable(stream, all)));
  }

  private CompletableFuture<Lags> lags(String name, @Nullable String consumer) {
    StreamInfo stream = StreamInfo.require(node.metadata().image(), name);
    if (consumer != null && consumer(stream.id(), consumer) == null) {
      throw Refusal.notFound(
          "Stream '"
              + name
              + "' has no consumer '"
              + consumer
              + "'. See `shredlog consumer list`.");
    }
    return askAll(stream, new Question(stream.id(), true, consumer))
        .thenApply(
            all -> new Lags(all.lags(), unreachable(stream, all), unseen(stream, consumer, all)));
  }

  private List<String> unseen(StreamInfo stream, @Nullable String wanted, Answer all) {
    Set<String> seen = all.lags().stream().map(Lag::consumer).collect(Collectors.toSet());
    return ConsumerInfo.of(node.metadata().image(), stream).stream()
        .map(ConsumerInfo::name)
        .filter(name -> !seen.contains(name) && (wanted == null || wanted.equals(name)))
        .toList();
  }

  private @Nullable ConsumerInfo consumer(String streamId, String name) {
    return node.metadata().image().get(ConsumerInfo.TABLE, ConsumerInfo.keyOf(streamId, name));
  }

  private static List<Integer> unreachable(StreamInfo stream, Answer all) {
    List<Integer> reached = all.led().stream().map(PartitionStats::partition).toList();
    return IntStream.range(0, stream.partitions())
        .boxed()
        .filter(n -> !reached.contains(n))
        .toList();
  }

  private CompletableFuture<Answer> askAll(StreamInfo stream, Question question) {
    Image image = node.metadata().image();
    var silent = new Answer(List.of(), List.of());
    return Futures.all(
            stream.groups().stream()
                .map(group -> Placement.find(image, group))
                .filter(Objects::nonNull)
                .flatMap(placement -> placement.hosts().stream())
                .distinct()
                .map(
                    host ->
                        node.env()
                            .rpc()
                            .call(host, ASK, question, TIMEOUT)
                            .exceptionally(_ -> silent))
                .toList())
        .thenApply(StreamStatsHandler::merge);
  }

  private static Answer merge(List<Answer> answers) {
    Map<Integer, PartitionStats> led = new TreeMap<>();
    Map<String, Lag> lags = new TreeMap<>();
    for (Answer answer : answers) {
      answer.led().forEach(stats -> led.put(stats.partition(), stats));
      answer.lags().forEach(lag -> lags.merge(lag.consumer(), lag, StreamStatsHandler::sum));
    }
    return new Answer(List.copyOf(led.values()), List.copyOf(lags.values()));
  }

  private static Lag sum(Lag one, Lag other) {
    Map<String, TypeLag> types = new TreeMap<>();
    Stream.concat(one.types().stream(), other.types().stream())
        .forEach(type -> types.merge(type.entityType(), type, TypeLag::plus));
    return new Lag(
        one.consumer(),
        one.offsetsBehind() + other.offsetsBehind(),
        one.counted() && other.counted(),
        List.copyOf(types.values()));
  }

  private CompletableFuture<Answer> answer(Question question) {
    List<LocalPartition> here =
        replicas.all().stream().filter(one -> one.streamId().equals(question.streamId())).toList();
    List<LocalPartition> led = here.stream().filter(LocalPartition::serves).toList();
    List<Reading> readings = new ArrayList<>();
    for (LocalPartition partition : question.lags() ? here : List.<LocalPartition>of()) {
      for (ConsumerProgress progress : fetches.audience(partition).all()) {
        ConsumerInfo consumer = consumer(question.streamId(), progress.consumer());
        if (consumer != null
            && (question.consumer() == null || consumer.name().equals(question.consumer()))) {
          long position = led.contains(partition) ? progress.standing() : -1;
          long behind = position < 0 ? 0 : Math.max(0, partition.state().endOffset() - position);
          readings.add(new Reading(partition, consumer, progress.delivered(), position, behind));
        }
      }
    }
    // Those furthest behind are counted first, in case there are not pages enough for all.
    readings.sort(Comparator.comparingLong(Reading::behind).reversed());
    int lagging = (int) readings.stream().filter(reading -> reading.behind() > 0).count();
    int budget = question.consumer() == null ? PAGES_FOR_ALL : PAGES_FOR_ONE;
    List<CompletableFuture<Lag>> lags = new ArrayList<>();
    for (Reading reading : readings) {
      lags.add(lag(reading, lags.size() < budget ? Math.ceilDiv(budget, Math.max(1, lagging)) : 0));
    }
    List<PartitionStats> stats = led.stream().map(this::statsOf).toList();
    return Futures.all(lags).thenApply(all -> merge(List.of(new Answer(stats, all))));
  }

  private CompletableFuture<Lag> lag(Reading reading, int pages) {
    ConsumerInfo consumer = reading.consumer();
    List<TypeLag> delivered = new ArrayList<>();
    reading.delivered().forEach((type, count) -> delivered.add(new TypeLag(type, count, 0, 0)));
    var sent = new Lag(consumer.name(), 0, true, delivered);
    long position = reading.position();
    long end = position + reading.behind();
    if (reading.behind() == 0) {
      return CompletableFuture.completedFuture(sent);
    }
    var backlog = new Backlog(reading.partition(), position, consumer.types());
    return backlog
        .count(end, pages)
        .thenApply(
            _ ->
                sum(
                    sent,
                    new Lag(
                        consumer.name(),
                        end - position,
                        backlog.countedTo() >= end,
                        waiting(backlog))));
  }

  private List<TypeLag> waiting(Backlog backlog) {
    long now = node.env().clock().epochMillis();
    List<TypeLag> types = new ArrayList<>();
    backlog
        .byType()
        .forEach(
            (type, waiting) -> {
              long ageMillis = waiting.oldestTimestamp() < 0 ? 0 : now - waiting.oldestTimestamp();
              types.add(new TypeLag(type, 0, waiting.events(), Math.max(0, ageMillis) / 1000.0));
            });
    return types;
  }

  private PartitionStats statsOf(LocalPartition partition) {
    PartitionState state = partition.state();
    Tally tally = partition.tally();
    return new PartitionStats(
        partition.id().index(),
        node.self().name(),
        state.startOffset(),
        state.endOffset(),
        state.markers().isEmpty() ? null : state.markers().getLast(),
        partition.logBytes() + partition.history().bytes(),
        tally.lateWrites(),
        tally.drifted(),
        tally.quarantined() + partition.history().quarantined());
  }
}
