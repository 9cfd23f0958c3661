package io.shredlog.partitions.watch;

import io.shredlog.cluster.Image;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.Placement;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.readers.ConsumerInfo;
import io.shredlog.cluster.readers.UnclaimedGroup;
import io.shredlog.env.Futures;
import io.shredlog.env.Method;
import io.shredlog.env.Refusal;
import io.shredlog.partitions.PartitionFiles;
import io.shredlog.partitions.PartitionState;
import io.shredlog.partitions.fetch.FetchPath;
import io.shredlog.partitions.replica.LocalPartition;
import io.shredlog.partitions.replica.Replicas;
import io.shredlog.partitions.replica.Tally;
import io.shredlog.partitions.watch.LogRoutes.Lag;
import io.shredlog.partitions.watch.LogRoutes.Lags;
import io.shredlog.partitions.watch.LogRoutes.PartitionStats;
import io.shredlog.partitions.watch.LogRoutes.StreamStats;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Serves {@link LogRoutes} by asking every node that has a replica of the stream. */
public final class StreamStatsHandler {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  /** Release 0.3.0 sends no commits. */
  private record Question(
      String streamId, boolean lags, @Nullable String consumer, @Nullable GroupCommits commits) {}

  /** The partitions that a node leads, and its share of each consumer's figures. */
  private record Answer(List<PartitionStats> led, List<Lag> lags) {}

  private static final Method<Question, Answer> ASK =
      Method.of("log.survey", Method.Lane.BULK, Question.class, Answer.class);

  private final NodeContext node;
  private final Replicas replicas;
  private final LagCount count;
  private final SkippedOffsets gaps = new SkippedOffsets();

  public StreamStatsHandler(NodeContext node, Replicas replicas, FetchPath fetches) {
    this.node = node;
    this.replicas = replicas;
    count = new LagCount(node, replicas, fetches);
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
    return askAll(stream, new Question(stream.id(), false, null, null))
        .thenApply(all -> new StreamStats(all.led(), unreachable(stream, all)));
  }

  private CompletableFuture<Lags> lags(String name, @Nullable String consumer) {
    StreamInfo stream = StreamInfo.require(node.metadata().image(), name);
    if (consumer != null
        && consumer(stream.id(), consumer) == null
        && !UnclaimedGroup.on(node.metadata().image(), stream.id()).contains(consumer)) {
      throw Refusal.notFound(
          "Stream '"
              + name
              + "' has no consumer '"
              + consumer
              + "'. See `shredlog consumer list`.");
    }
    return GroupCommits.ask(node, stream.id(), name, null)
        .thenCompose(
            commits ->
                askAll(stream, new Question(stream.id(), true, consumer, commits))
                    .thenApply(all -> lags(stream, consumer, commits, all)));
  }

  private Lags lags(StreamInfo stream, @Nullable String wanted, GroupCommits commits, Answer all) {
    Image image = node.metadata().image();
    var standings = new Standings(image, stream.id(), commits);
    Set<String> seen = all.lags().stream().map(Lag::consumer).collect(Collectors.toSet());
    List<String> names =
        ConsumerInfo.of(image, stream).stream()
            .map(ConsumerInfo::name)
            .filter(name -> wanted == null || wanted.equals(name))
            .toList();
    return new Lags(
        all.lags().stream().filter(lag -> standings.knows(lag.consumer())).toList(),
        unreachable(stream, all),
        names.stream().filter(name -> standings.knows(name) && !seen.contains(name)).toList(),
        standings.unknown().stream()
            .filter(name -> wanted == null || wanted.equals(name))
            .toList());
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
      answer.lags().forEach(lag -> lags.merge(lag.consumer(), lag, Lag::plus));
    }
    return new Answer(List.copyOf(led.values()), List.copyOf(lags.values()));
  }

  private CompletableFuture<Answer> answer(Question question) {
    List<LocalPartition> here = replicas.of(question.streamId());
    List<LocalPartition> led = here.stream().filter(LocalPartition::serves).toList();
    return Futures.all(
            led.stream()
                .map(one -> gaps.endsIn(one).thenApply(ends -> statsOf(one, ends)))
                .toList())
        .thenCompose(stats -> withLags(question, here, led, stats));
  }

  private CompletableFuture<Answer> withLags(
      Question question,
      List<LocalPartition> here,
      List<LocalPartition> led,
      List<PartitionStats> stats) {
    if (!question.lags()) {
      return CompletableFuture.completedFuture(new Answer(stats, List.of()));
    }
    GroupCommits commits = Objects.requireNonNullElse(question.commits(), GroupCommits.NONE);
    var standings = new Standings(node.metadata().image(), question.streamId(), commits);
    return count
        .of(here, led, standings, question.consumer())
        .thenApply(lags -> merge(List.of(new Answer(stats, lags))));
  }

  private PartitionStats statsOf(LocalPartition partition, List<Long> resumedAt) {
    PartitionState state = partition.state();
    Tally tally = partition.tally();
    return new PartitionStats(
        partition.id().index(),
        node.self().name(),
        state.startOffset(),
        state.appendedEnd(),
        state.boundaries().isEmpty() ? null : state.boundaries().getLast(),
        partition.logBytes() + partition.history().bytes(),
        tally.lateWrites(),
        tally.drifted(),
        tally.quarantined() + partition.history().quarantined(),
        state.boundaries().isEmpty() ? null : unsealedBytes(partition, state),
        resumedAt);
  }

  private static long unsealedBytes(LocalPartition partition, PartitionState state) {
    return state.oldestGeneration() > 0
        ? 0
        : partition.files().weightsBelow(state.boundary(1)).stream()
            .mapToLong(PartitionFiles.Weight::bytes)
            .sum();
  }
}
