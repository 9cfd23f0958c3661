package io.shredlog.partitions;

import static io.shredlog.partitions.LogWorld.POLICY;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.cluster.Alarm;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.SimCluster;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.Streams;
import io.shredlog.cluster.readers.ConsumerInfo;
import io.shredlog.cluster.readers.Readerships;
import io.shredlog.env.Futures;
import io.shredlog.envsim.SimWorld;
import io.shredlog.partitions.watch.GroupCommits;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** In a large cluster a group's coordinator deals with few nodes. The test stands in for it. */
class DeputiesTest {
  private static final int NODES = 40;
  private static final int DEPUTY = 16;
  private static final int ITS_NEIGHBOUR = 20;

  private final SimWorld world = new SimWorld(1);
  private final SimCluster<Optional<LogWorld.Services>> cluster =
      new SimCluster<>(world, SimCluster.withoutConsumerGroups(NODES), LogWorld::start);
  private final NodeContext last = cluster.context(NODES);
  private final Map<Integer, Long> commits = new TreeMap<>();
  private final Set<Integer> dealtWith = new TreeSet<>();
  private final Set<Integer> unanswered = new TreeSet<>();

  @BeforeEach
  void createStream() {
    var stream = new Streams.NewStream("orders", NODES, StreamInfo.Contents.PLAINTEXT, null, 0, 0);
    world.await(last.streams().create(stream));
    world.runFor(ofSeconds(15));
  }

  @Test
  void onlyDeputiesAskForCommitsAndEachPartitionIsJudgedByItsOwn() {
    int partition = appendTwoOn(ITS_NEIGHBOUR);
    commits.put(partition, 1L);
    commits.put(appendTwoOn(ITS_NEIGHBOUR + 1), 2L);
    migrate();

    world.runFor(ofSeconds(55));
    assertThat(stalls()).singleElement().asString().contains("offset 1 of " + id(partition));
    commits.put(partition, 2L);
    world.runFor(ofSeconds(12));
    assertThat(stalls()).isEmpty();
    assertThat(dealtWith).containsExactly(1, DEPUTY, 32);
  }

  @Test
  void aGroupThatHasCommittedOnlyElsewhereIsNotTakenForOneThatNeverCommits() {
    int partition = appendTwoOn(ITS_NEIGHBOUR);
    commits.put(
        IntStream.range(0, NODES)
            .filter(other -> partitions(ITS_NEIGHBOUR).find(id(other)).isEmpty())
            .findFirst()
            .orElseThrow(),
        0L);
    migrate();

    world.runFor(ofSeconds(55));
    assertThat(stalls()).singleElement().asString().contains(id(partition) + " ", "Its group 'g'");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aStallIsFoundInAMinuteThoughTheDeputyIsFrozenOrCannotReachTheCoordinator(boolean frozen) {
    commits.put(appendTwoOn(ITS_NEIGHBOUR), 1L);
    unanswered.add(DEPUTY);
    migrate();
    if (frozen) {
      cluster.machine(DEPUTY).pause();
    }

    world.runFor(ofSeconds(59));
    assertThat(stalls()).singleElement().asString().contains("offset 1 ");
  }

  @Test
  void theEndsOfAllPartitionsAreAskedOfDeputiesUnlessOneIsFrozen() {
    int written = appendTwoOn(ITS_NEIGHBOUR);
    List<Long> expected = IntStream.range(0, NODES).mapToObj(p -> p == written ? 2L : 0L).toList();
    world
        .network()
        .intercept(
            (from, to, method, reply) -> {
              if (from.value() == NODES && !reply && method.matches("log\\.(end|bound.*)")) {
                dealtWith.add(to.value());
              }
              return Duration.ZERO;
            });

    assertThat(ends()).isEqualTo(expected);
    assertThat(dealtWith).containsExactly(1, DEPUTY, 32);
    cluster.machine(DEPUTY).pause();
    assertThat(ends()).isEqualTo(expected);
  }

  private List<Long> ends() {
    return world.await(
        Futures.all(stream().groups().stream().map(partitions(NODES).bounds()::end).toList()));
  }

  private void migrate() {
    StreamInfo migrating = stream().migratingTo(POLICY);
    var consumer =
        new ConsumerInfo(
            "billing", migrating.id(), true, ConsumerInfo.Reads.OPEN, List.of(), 45_000, 0);
    world.await(
        last.metadata()
            .update(
                tx -> {
                  tx.put(StreamInfo.TABLE, "orders", migrating);
                  tx.put(ConsumerInfo.TABLE, consumer.key(), consumer);
                }));
    world.await(last.metadata().awaitSpread());
    for (int node = 1; node <= NODES; node++) {
      serveCommits(node);
      var policy = new PartitionState.AttachedPolicy(1, 1, POLICY);
      ledBy(node).forEach(partition -> world.await(partition.commands().attachPolicy(policy)));
    }
    new Readerships(last).commits("billing", migrating.id(), "g");
  }

  private void serveCommits(int node) {
    cluster
        .context(node)
        .env()
        .rpc()
        .serve(
            GroupCommits.ASK,
            (_, asked) -> {
              dealtWith.add(node);
              var these = new TreeMap<>(commits);
              these.keySet().retainAll(asked.partitions());
              return CompletableFuture.completedFuture(
                  unanswered.contains(node)
                      ? GroupCommits.NONE
                      : new GroupCommits(Map.of("g", these.isEmpty() ? commits : these)));
            });
  }

  /** Gives the partition, which that node leads. */
  private int appendTwoOn(int node) {
    PartitionId id = ledBy(node).getFirst().id();
    var batch = new Appender.Batch(id, LogWorld.batch(LogWorld.order("a"), LogWorld.order("b")));
    assertThat(world.await(partitions(node).appender().append(List.of(batch))).getFirst().outcome())
        .isEqualTo(Outcome.OK);
    return id.index();
  }

  private List<Partition> ledBy(int node) {
    return IntStream.range(0, NODES)
        .boxed()
        .flatMap(index -> partitions(node).find(id(index)).stream())
        .filter(partition -> partition.replica().hasLeaderLease())
        .toList();
  }

  private List<String> stalls() {
    return world.await(last.alarms().list()).stream()
        .filter(alarm -> alarm.kind().equals("consumer-stalled"))
        .map(Alarm::message)
        .toList();
  }

  private Partitions partitions(int node) {
    return cluster.services(node).orElseThrow().partitions();
  }

  private StreamInfo stream() {
    return StreamInfo.require(last.metadata().image(), "orders");
  }

  private static PartitionId id(int index) {
    return new PartitionId("orders", index);
  }
}
