package io.shredlog.scenarios.system;

import io.shredlog.cluster.StreamInfo.Contents;
import io.shredlog.cluster.Streams;
import io.shredlog.cluster.streams.StreamRoutes;
import io.shredlog.env.NodeId;
import io.shredlog.env.Refusal;
import io.shredlog.envsim.SimMachine;
import io.shredlog.envsim.SimWorld;
import io.shredlog.node.Node;
import io.shredlog.partitions.Appender;
import io.shredlog.partitions.Outcome;
import io.shredlog.partitions.Partition;
import io.shredlog.partitions.PartitionId;
import io.shredlog.records.BatchWriter;
import io.shredlog.records.Compression;
import io.shredlog.records.Event;
import io.shredlog.records.EventBatch;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** A second stream with a retention, whose one event a misled leader must not delete. */
final class Expiry {
  private static final String LEAPT = "retention: the leader's clock leapt past it";
  private static final String LIFTED = "retention: it was lifted, and the leader did not hear";
  private static final Duration SHORT = Duration.ofSeconds(12);
  private static final Duration SEVERAL_PASSES = Duration.ofSeconds(8);

  private final Participants cast;
  private final Site site;
  private final SimWorld world;
  private final PartitionId partition;

  Expiry(Participants cast) {
    this.cast = cast;
    this.site = cast.site();
    this.world = site.world();
    partition = new PartitionId("expiring-" + world.nanos(), 0);
  }

  static Stream<String> required() {
    return Stream.of(LEAPT, LIFTED);
  }

  /** The leader's clock leaps a month ahead, and later back. */
  void leapPastRetention() {
    create(Duration.ofDays(1));
    append(SimMachine.TRUE_EPOCH_MILLIS + world.nanos() / 1_000_000);
    SimMachine leader = site.machineOf(awaitLeader());
    leader.jumpWallClock(Duration.ofDays(30));
    world.runFor(SEVERAL_PASSES);
    leader.jumpWallClock(Duration.ofDays(-30));
    requireKept(LEAPT, "one wrong clock");
  }

  /** The leader hears no metadata while the retention is lifted, nor until the old one is over. */
  void liftRetentionBehindLeader() {
    create(Duration.ZERO);
    Node leader = awaitLeader();
    NodeId deaf = leader.context().self().id();
    long now = leader.context().time().bestGuess();
    append(now);
    retainFor(SHORT);
    site.shun(deaf);
    world
        .network()
        .intercept(
            (from, to, method, _) ->
                (from.equals(deaf) || to.equals(deaf)) && method.startsWith("metadata.")
                    ? null
                    : Duration.ZERO);
    boolean lifted = tryToLift();
    // Otherwise the event may have expired rightly.
    if (lifted && leader.context().time().bestGuess() < now + SHORT.toMillis() / 2) {
      world.runFor(SHORT.plus(SEVERAL_PASSES));
      requireKept(LIFTED, "a retention that had been lifted");
    }
    cast.recover();
  }

  /** It can't be done while that node leads the controller too. */
  private boolean tryToLift() {
    return world.await(
        site.admin(StreamRoutes.ALTER, change(Duration.ZERO)).handle((_, error) -> error == null));
  }

  private void requireKept(String reached, String cause) {
    site.violations()
        .require(
            site.logNodes().stream()
                .flatMap(node -> replicaOn(node).stream())
                .allMatch(replica -> replica.state().startOffset() == 0),
            () -> "P1: an event was deleted by " + cause);
    site.coverage().reached(reached);
  }

  private void create(Duration retention) {
    new Terminal(site)
        .call(
            StreamRoutes.CREATE,
            new Streams.NewStream(
                partition.stream(), 1, Contents.NO_PERSONAL_DATA, null, retention.toMillis(), 0));
  }

  private void retainFor(Duration retention) {
    new Terminal(site).call(StreamRoutes.ALTER, change(retention));
    world.runFor(Duration.ofMillis(200));
  }

  private Streams.Alteration change(Duration retention) {
    return new Streams.Alteration(partition.stream(), null, retention.toMillis(), null, null, null);
  }

  private void append(long timestamp) {
    ByteBuffer batch =
        new BatchWriter(Compression.NONE)
            .addAll(EventBatch.of(List.of(new Event(0, timestamp, null, new byte[1], List.of()))))
            .buffer();
    new Terminal(site).persist(() -> site.ask(site.pickFor(partition), node -> send(node, batch)));
  }

  private CompletableFuture<Void> send(Node node, ByteBuffer batch) {
    return Site.partitions(node)
        .appender()
        .append(List.of(new Appender.Batch(partition, batch.duplicate())))
        .thenAccept(
            results -> {
              if (results.getFirst().outcome() != Outcome.OK) {
                throw Refusal.unavailable(results.getFirst().toString());
              }
            });
  }

  private Node awaitLeader() {
    site.demand("a new stream has a leader", () -> leader().isPresent(), site::describeReplicas);
    return leader().orElseThrow();
  }

  private Optional<Node> leader() {
    return site.logNodes().stream()
        .filter(node -> replicaOn(node).filter(one -> one.replica().hasLeaderLease()).isPresent())
        .findAny();
  }

  private Optional<Partition> replicaOn(Node node) {
    return Site.partitions(node).find(partition);
  }
}
