package io.shredlog.kafka;

import static io.shredlog.envsim.SimMachine.TRUE_EPOCH_MILLIS;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.Role;
import io.shredlog.cluster.SimCluster;
import io.shredlog.cluster.StreamInfo.Contents;
import io.shredlog.cluster.Streams;
import io.shredlog.envsim.SimWorld;
import io.shredlog.grantlease.GrantLease;
import io.shredlog.kafka.events.ProduceApi;
import io.shredlog.kafka.events.WaitingAppends;
import io.shredlog.kafka.wire.Api;
import io.shredlog.kafka.wire.Peer;
import io.shredlog.kafka.wire.Reply;
import io.shredlog.kafka.wire.Request;
import io.shredlog.keeper.KeeperService;
import io.shredlog.partitions.Appender;
import io.shredlog.partitions.Outcome;
import io.shredlog.records.BatchHeader;
import java.net.InetAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.ProduceRequest;
import org.apache.kafka.common.requests.RequestHeader;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Node 1's clock is a month behind. Retention would delete at once what it stamped by that. */
class AppendTimesTest {
  private final SimWorld world = new SimWorld(1);
  private SimCluster<Guard> cluster;

  private void startCluster(int logNodes) {
    cluster =
        new SimCluster<>(world, SimCluster.withoutConsumerGroups(logNodes), AppendTimesTest::start);
    var stream = new Streams.NewStream("s", 1, Contents.NO_PERSONAL_DATA, null, 0, 0, true, null);
    world.await(cluster.context(1).streams().create(stream));
    world.runFor(ofSeconds(6));
    cluster.machine(1).jumpWallClock(Duration.ofDays(-30));
  }

  @Test
  void itStampsByTheOthersClocksEvenOnceTheyFallSilent() {
    startCluster(3);
    assertThat(BatchHeader.maxTimestamp(produce().bytes())).isGreaterThan(TRUE_EPOCH_MILLIS);

    silenceClocks();
    world.runFor(ofSeconds(40));

    assertThat(BatchHeader.maxTimestamp(produce().bytes())).isGreaterThan(TRUE_EPOCH_MILLIS);
  }

  @Test
  void soItDoesIfItsClockIsAhead() {
    startCluster(3);
    cluster.machine(1).jumpWallClock(Duration.ofDays(60));

    assertThat(BatchHeader.maxTimestamp(produce().bytes()))
        .isBetween(TRUE_EPOCH_MILLIS, TRUE_EPOCH_MILLIS + Duration.ofHours(1).toMillis());
  }

  @Test
  void afterAStartItsProducersWaitUntilItHasHeardThem() {
    assertThatProducersWaitAfterAStart(3);
  }

  @Test
  void soDoThoseOfTheOnlyLogNode() {
    assertThatProducersWaitAfterAStart(1);
  }

  private void assertThatProducersWaitAfterAStart(int logNodes) {
    startCluster(logNodes);
    silenceClocks();
    cluster.machine(1).kill();
    cluster.startAll();
    world.runFor(ofSeconds(6));

    assertThat(produce().refusal().outcome()).isEqualTo(Outcome.TRY_AGAIN);

    world.network().heal();
    world.runFor(ofSeconds(11));
    assertThat(BatchHeader.maxTimestamp(produce().bytes())).isGreaterThan(TRUE_EPOCH_MILLIS);
  }

  private void silenceClocks() {
    world
        .network()
        .intercept((_, _, method, _) -> method.equals("clock.now") ? null : Duration.ZERO);
  }

  /** The batch as the log is handed it. */
  private Appender.Batch produce() {
    var handed = new ArrayList<Appender.Batch>();
    var log =
        new Appender() {
          @Override
          public CompletableFuture<List<Result>> append(List<Batch> request, boolean renumbers) {
            handed.addAll(request);
            return new CompletableFuture<>();
          }

          @Override
          public CompletableFuture<Result> load(Load load, BooleanSupplier wanted) {
            throw new UnsupportedOperationException();
          }
        };
    var records = MemoryRecords.withRecords(Compression.NONE, new SimpleRecord(0, new byte[1]));
    var partition = new ProduceRequestData.PartitionProduceData().setRecords(records);
    var data = new ProduceRequestData().setAcks((short) -1);
    data.topicData()
        .add(
            new ProduceRequestData.TopicProduceData()
                .setName("s")
                .setPartitionData(List.of(partition)));
    Api<?> api =
        new ProduceApi(
                log,
                cluster.context(1),
                cluster.services(1),
                new WaitingAppends(cluster.context(1), () -> log))
            .apis()
            .getFirst();
    var _ = send(api, new ProduceRequest(data, (short) 9));
    return handed.getFirst();
  }

  static <Q extends AbstractRequest> CompletableFuture<Reply> send(
      Api<Q> api, AbstractRequest body) {
    var header = new RequestHeader(body.apiKey(), body.version(), "test", 1);
    var peer = new Peer(InetAddress.getLoopbackAddress(), null, "");
    return api.handler().apply(new Request<>(header, api.type().cast(body), peer));
  }

  static @Nullable Guard start(NodeContext node) {
    if (node.self().has(Role.KEEPER)) {
      KeeperService.start(node);
      return null;
    }
    return new Guard(node, GrantLease.start(node));
  }
}
