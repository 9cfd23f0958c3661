package io.shredlog.migration.backfill;

import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.NodeInfo;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.env.Disk;
import io.shredlog.env.Futures;
import io.shredlog.env.Method;
import io.shredlog.env.NodeId;
import io.shredlog.env.Refusal;
import io.shredlog.env.Repeat;
import io.shredlog.env.Workers;
import io.shredlog.migration.api.DiskNeeds;
import io.shredlog.migration.history.BackfillState;
import io.shredlog.migration.history.Histories;
import io.shredlog.migration.history.History;
import io.shredlog.migration.history.RangeFiles;
import io.shredlog.migration.model.Hosts;
import io.shredlog.partitions.Partition;
import io.shredlog.partitions.PartitionFiles;
import io.shredlog.partitions.PartitionState;
import io.shredlog.partitions.PartitionState.AttachedPolicy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Estimates the space that a backfill still needs on each node: the old bytes of the ranges that
 * the node lacks, times the growth of samples spread evenly over those bytes.
 */
public final class DiskForecast {
  private static final int SAMPLES = 12;
  private static final Duration PATIENCE = Duration.ofSeconds(10);

  private record Query(String streamId, int generation, int replicas) {}

  private static final Method<Query, DiskNeeds.OfNode> ASK =
      Method.of("migration.forecast", Method.Lane.BULK, Query.class, DiskNeeds.OfNode.class);

  /** One file of the old stream, with the share of its bytes that is still to be sealed. */
  private record Piece(
      Partition partition, AttachedPolicy policy, long from, long to, double bytes) {}

  private final NodeContext node;
  private final Histories histories;
  private final Workers bulk;

  private DiskForecast(NodeContext node, Histories histories) {
    this.node = node;
    this.histories = histories;
    this.bulk = node.env().threads().bulk();
  }

  public static void serve(NodeContext node, Histories histories) {
    var forecast = new DiskForecast(node, histories);
    node.env().rpc().serve(ASK, (_, query) -> forecast.bulk.compose(() -> forecast.answer(query)));
  }

  /** Asks each of the stream's nodes. The future never fails. */
  public static CompletableFuture<DiskNeeds> ask(NodeContext node, Rows rows, StreamInfo stream) {
    var replicas = Hosts.replicasByNode(rows, stream);
    List<NodeId> hosts = List.copyOf(replicas.keySet());
    return Futures.all(
            replicas.entrySet().stream()
                .map(host -> ask(node, stream, host.getKey(), host.getValue().size()))
                .toList())
        .thenApply(
            answers ->
                new DiskNeeds(
                    stream.name(),
                    answers.stream().flatMap(Optional::stream).toList(),
                    IntStream.range(0, hosts.size())
                        .filter(n -> answers.get(n).isEmpty())
                        .mapToObj(n -> NodeInfo.nameOf(rows, hosts.get(n)))
                        .toList()));
  }

  private static CompletableFuture<Optional<DiskNeeds.OfNode>> ask(
      NodeContext node, StreamInfo stream, NodeId host, int replicas) {
    return node.env()
        .rpc()
        .call(host, ASK, new Query(stream.id(), stream.newestGeneration(), replicas), PATIENCE)
        .handle((answer, _) -> Optional.ofNullable(answer));
  }

  private CompletableFuture<DiskNeeds.OfNode> answer(Query query) {
    List<History> here = histories.of(query.streamId());
    if (here.size() < query.replicas()) {
      throw Refusal.unavailable("Some replicas have not opened yet. Try again.");
    }
    List<Piece> pieces =
        here.stream().flatMap(history -> piecesOf(history, query.generation())).toList();
    double oldBytes = pieces.stream().mapToDouble(Piece::bytes).sum();
    if (oldBytes == 0) {
      return CompletableFuture.completedFuture(needing(0L));
    }
    var trial = new TrialSeal(node);
    return Repeat.forEach(
            bulk,
            IntStream.range(0, SAMPLES).boxed().toList(),
            n -> sampleAt(oldBytes * (n + 0.5) / SAMPLES, pieces, trial))
        .thenApplyAsync(
            _ -> {
              OptionalDouble growth = trial.growth();
              return needing(growth.isEmpty() ? null : Math.round(oldBytes * growth.getAsDouble()));
            },
            node.env().threads().disk());
  }

  private DiskNeeds.OfNode needing(@Nullable Long bytes) {
    Disk disk = node.env().disk();
    return DiskNeeds.OfNode.of(
        node.self().name(), bytes, disk.freeBytes(), RangeFiles.reserveOn(disk));
  }

  private static CompletableFuture<Void> sampleAt(
      double position, List<Piece> pieces, TrialSeal trial) {
    double rest = position;
    for (Piece piece : pieces) {
      if (rest < piece.bytes()) {
        long offset = piece.from() + (long) ((piece.to() - piece.from()) * (rest / piece.bytes()));
        return trial.sample(piece.partition(), piece.policy(), offset);
      }
      rest -= piece.bytes();
    }
    return Futures.done();
  }

  private static Stream<Piece> piecesOf(History history, int generation) {
    Partition partition = history.partition();
    PartitionState state = partition.state();
    if (state.oldestGeneration() >= generation) {
      return Stream.empty();
    }
    AttachedPolicy policy = state.policyOf(generation);
    if (policy == null) {
      throw Refusal.unavailable("A replica is behind. Try again.");
    }
    long start = state.startOffset();
    long end = state.generation() < generation ? state.appendedEnd() : state.boundary(generation);
    double lacking = shareLacking(history, generation);
    List<Piece> pieces = new ArrayList<>();
    history
        .namedFiles()
        .filter(file -> file.generation() == generation - 1)
        .forEach(
            file ->
                pieces.add(
                    new Piece(
                        partition,
                        policy,
                        Math.max(start, file.from()),
                        file.to(),
                        file.bytes() * lacking)));
    for (PartitionFiles.Weight file : partition.files().weightsBelow(end)) {
      long from = Math.max(start, file.from());
      long to = Math.min(end, file.to());
      pieces.add(new Piece(partition, policy, from, to, file.bytes() * lacking));
    }
    return pieces.stream().filter(piece -> piece.from() < piece.to());
  }

  private static double shareLacking(History history, int generation) {
    BackfillState build = history.build(generation);
    if (build == null || build.ranges().isEmpty()) {
      return 1;
    }
    return 1
        - (double) build.files().filter(history.rangeFiles()::has).count() / build.ranges().size();
  }
}
