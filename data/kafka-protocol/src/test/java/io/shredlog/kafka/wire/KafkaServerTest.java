package io.shredlog.kafka.wire;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shredlog.env.Budget;
import io.shredlog.env.NodeMemory;
import io.shredlog.env.Refusal;
import io.shredlog.env.Room;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.ListGroupsRequestData;
import org.apache.kafka.common.message.ListGroupsResponseData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.ListGroupsRequest;
import org.apache.kafka.common.requests.ProduceRequest;
import org.apache.kafka.common.requests.RequestHeader;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The listener's rules, over real sockets, with handlers that answer when the test says. */
class KafkaServerTest {
  private static final InetSocketAddress ANY_PORT =
      new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
  private static final Duration LONG = Duration.ofMinutes(1);
  private static final Reply PRODUCED = Reply.of(new ProduceResponseData());
  private static final int MEGABYTE = 1 << 20;

  private final BlockingQueue<CompletableFuture<Reply>> started = new LinkedBlockingQueue<>();
  private final List<AutoCloseable> open = new ArrayList<>();
  private final AtomicBoolean refusesNext = new AtomicBoolean();
  private final NodeMemory memory = NodeMemory.usual();
  private KafkaServer server;
  private volatile ReplyMemory replies;
  private int spareFiles = Integer.MAX_VALUE;

  @AfterEach
  void closeAll() throws Exception {
    for (AutoCloseable closeable : open) {
      closeable.close();
    }
  }

  @Test
  void aClientThatIsTooNewIsToldOurVersionsAndKeepsItsConnection() throws Exception {
    RawClient client = start(Limits.standard(memory));
    RequestHeader sent = client.send(new ApiVersionsRequestData(), 5);
    var asVersionZero =
        new RequestHeader(ApiKeys.API_VERSIONS, (short) 0, "", sent.correlationId());

    var refusal = (ApiVersionsResponseData) client.receive(asVersionZero);

    assertThat(refusal.errorCode()).isEqualTo(Errors.UNSUPPORTED_VERSION.code());
    assertThat(refusal.apiKeys().find(ApiKeys.API_VERSIONS.id).maxVersion()).isEqualTo((short) 3);
    assertServes(client);
  }

  @Test
  void appendsOverlapAndAreAnsweredInRequestOrder() throws Exception {
    RawClient client = start(Limits.standard(memory));
    RequestHeader first = client.send(produce(10), 9);
    client.send(produce(10), 9);
    RequestHeader third = client.send(produce(10), 9);
    var replies = List.of(next(), next(), next());

    replies.get(2).complete(PRODUCED);
    replies.get(1).complete(new Reply.Silence());
    replies.get(0).complete(PRODUCED);

    assertThat(client.receive(first)).isEqualTo(new ProduceResponseData());
    assertThat(client.receive(third)).isEqualTo(new ProduceResponseData());
  }

  @Test
  void aFetchStartsOnlyOnceEarlierAppendsAreAnswered() throws Exception {
    RawClient client = start(Limits.standard(memory));
    client.send(produce(10), 9);
    client.send(new FetchRequestData(), 12);
    CompletableFuture<Reply> append = next();
    assertNothingStarts();

    append.complete(PRODUCED);

    assertThat(next()).isNotDone();
  }

  @Test
  void aConnectionHasABoundedNumberOfAppendsInFlight() throws Exception {
    RawClient client = start(Limits.standard(memory));
    for (int i = 0; i <= Limits.PIPELINED_REQUESTS; i++) {
      client.send(produce(1), 9);
    }
    CompletableFuture<Reply> first = next();
    for (int i = 1; i < Limits.PIPELINED_REQUESTS; i++) {
      next();
    }
    assertNothingStarts();

    first.complete(PRODUCED);

    assertThat(next()).isNotDone();
  }

  @Test
  void smallAppendsOverlapOnlyWhileTheNodeHasRoomAndEveryConnectionGoesOn() throws Exception {
    RawClient flooding = start(new Limits(10, rooms(130_000), LONG, LONG, LONG));
    List<RequestHeader> flood = new ArrayList<>();
    for (int i = 0; i < 4; i++) {
      flood.add(flooding.send(produce(10_000), 9));
    }
    var held = List.of(next(), next(), next());
    assertNothingStarts();

    RawClient other = connect();
    other.send(produce(10_000), 9);
    other.send(produce(10_000), 9);
    CompletableFuture<Reply> first = next();
    assertNothingStarts();
    first.complete(PRODUCED);
    assertThat(next()).isNotDone();

    held.forEach(reply -> reply.complete(PRODUCED));
    assertThat(next()).isNotDone();
    // Only an answer shows that its request has given its room back.
    for (RequestHeader answered : flood.subList(0, held.size())) {
      assertThat(flooding.receive(answered)).isEqualTo(new ProduceResponseData());
    }
    other.send(produce(10_000), 9);
    assertThat(next()).as("one that overlaps again").isNotDone();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void smallRequestsThatNameManyPartitionsWaitForTheirUsersShare(boolean appends) throws Exception {
    start(new Limits(100, rooms(MEGABYTE), LONG, LONG, LONG));
    ApiMessage wide = appends ? produceTo(150) : fetchOf(900);
    int version = appends ? 9 : 4;
    connect("wide").send(wide, version);
    CompletableFuture<Reply> first = next();
    connect("wide").send(wide, version);
    assertNothingStarts();

    connect("wide").send(produce(10), 9);
    assertThat(next()).as("a narrow one").isNotDone();
    connect("other").send(wide, version);
    assertThat(next()).as("another user's").isNotDone();

    first.complete(new Reply.Silence());
    assertThat(next()).isNotDone();
  }

  @Test
  void aLongListingIsMadeAgainOnceItsUserHasReadTheOthers() throws Exception {
    start(new Limits(10, rooms(MEGABYTE), LONG, LONG, LONG));
    RawClient deaf = connect("app");
    RequestHeader unread = deaf.send(new FetchRequestData(), 12);
    next().complete(Reply.of(fetched(32 * MEGABYTE)));
    while (replies.hasSpare("app")) {
      Thread.sleep(10);
    }
    RawClient asking = connect("app");
    RequestHeader asked = asking.send(new ListGroupsRequestData(), 4);
    var group = new ListGroupsResponseData.ListedGroup().setGroupId("g".repeat(100));
    var listing = new ListGroupsResponseData().setGroups(Collections.nCopies(1000, group));
    next().complete(Reply.of(listing));
    assertNothingStarts();

    deaf.receive(unread);

    next().complete(Reply.of(listing));
    assertThat(asking.receive(asked)).isEqualTo(listing);
  }

  @Test
  void largeRequestsWaitForMemoryWhileSmallOnesGoOn() throws Exception {
    RawClient holder = start(new Limits(10, rooms(50_000), LONG, LONG, LONG));
    holder.send(produce(30_000), 9);
    CompletableFuture<Reply> held = next();
    connect().send(produce(30_000), 9);
    assertNothingStarts();
    assertServes(connect());

    holder.close();
    assertNothingStarts();
    held.complete(PRODUCED);

    assertThat(next()).isNotDone();
  }

  @Test
  void aRequestThatNeverEndsLosesItsConnectionAndItsMemory() throws Exception {
    RawClient stalled = start(new Limits(10, rooms(50_000), LONG, Duration.ofMillis(100), LONG));
    stalled.sendBytes(ByteBuffer.allocate(100).putInt(40_000).array());

    assertThat(stalled.bytesUntilClosed()).isZero();

    connect().send(produce(40_000), 9);
    assertThat(next()).isNotDone();
  }

  @Test
  void aBadRequestClosesOnlyItsOwnConnection() throws Exception {
    RawClient bystander = start(Limits.standard(memory));
    List<byte[]> bad =
        List.of(
            ByteBuffer.allocate(6).putInt(-1).array(),
            ByteBuffer.allocate(6).putInt(Limits.PRODUCE_BYTES + 1).array(),
            ByteBuffer.allocate(6).putInt(Limits.OTHER_BYTES + 1).putShort((short) 1).array(),
            ByteBuffer.allocate(14).putInt(10).putShort((short) 999).array(),
            ByteBuffer.allocate(14).putInt(10).putShort((short) 0).putShort((short) 2).array(),
            ByteBuffer.allocate(14).putInt(10).putShort((short) 1).putShort((short) 4).array());
    for (byte[] bytes : bad) {
      RawClient client = connect();
      client.sendBytes(bytes);
      assertThat(client.bytesUntilClosed()).isZero();
    }
    RawClient notOffered = connect();
    notOffered.send(new MetadataRequestData(), 12);

    assertThat(notOffered.bytesUntilClosed()).isZero();
    assertThat(started).isEmpty();
    assertServes(bystander);
  }

  @Test
  void aNodeThatCannotServeYetDoesNotHaveItsClientsReconnectAtOnce() throws Exception {
    RawClient client = start(Limits.standard(memory));
    client.send(produce(10), 9);
    CompletableFuture<Reply> reply = next();
    long refusedNanos = System.nanoTime();

    reply.completeExceptionally(Refusal.unavailable("This node is out of touch."));

    assertThat(client.bytesUntilClosed()).isZero();
    assertThat(Duration.ofNanos(System.nanoTime() - refusedNanos))
        .isGreaterThanOrEqualTo(Duration.ofMillis(500));
  }

  @Test
  void aLoginThatLapsesEndsItsConnectionOnlyOnceEarlierAppendsAreAnswered() throws Exception {
    RawClient client = start(Limits.standard(memory));
    RequestHeader stored = client.send(produce(10), 9);
    CompletableFuture<Reply> reply = next();

    refusesNext.set(true);
    client.send(produce(10), 9);
    client.send(produce(10), 9);
    assertNothingStarts();
    reply.complete(PRODUCED);

    assertThat(client.receive(stored)).isEqualTo(new ProduceResponseData());
    assertThat(client.bytesUntilClosed()).isZero();
  }

  @Test
  void aRequestOfCountlessTinyPartsIsRefused() throws Exception {
    ProduceRequestData request = produce(0);
    var empty = new ProduceRequestData.PartitionProduceData();
    request.topicData().iterator().next().setPartitionData(Collections.nCopies(300_000, empty));
    RawClient client = start(Limits.standard(memory));

    client.send(request, 9);

    assertThat(client.bytesUntilClosed()).isZero();
    assertThat(started).isEmpty();
  }

  @Test
  void aReplyThatAnErasureOvertakesNeverFinishesReachingASlowReader() throws Exception {
    start(Limits.standard(memory));
    RawClient slow = connect("app");
    slow.send(new FetchRequestData(), 12);
    var valid = new AtomicBoolean(true);
    var overtaken = new CountDownLatch(1);
    next()
        .complete(
            new Reply.Perishable(
                () -> {
                  valid.set(false);
                  return fetched(32 * MEGABYTE);
                },
                () -> {
                  overtaken.countDown();
                  return valid.get();
                }));

    assertThat(overtaken.await(20, SECONDS)).isTrue();

    assertThat(slow.bytesUntilClosed()).isLessThan(32 * MEGABYTE);
    assertThat(replies.roomBytes("app"))
        .isLessThan(9 * MEGABYTE)
        .isLessThan(replies.roomBytes("another"));
  }

  @Test
  void aSlowReaderGetsAReplyThatStaysValid() throws Exception {
    RawClient slow = start(Limits.standard(memory));
    RequestHeader sent = slow.send(new FetchRequestData(), 12);
    var asked = new CountDownLatch(1);
    next()
        .complete(
            new Reply.Perishable(
                () -> fetched(32 * MEGABYTE),
                () -> {
                  asked.countDown();
                  return true;
                }));

    assertThat(asked.await(20, SECONDS)).isTrue();

    var reply = (FetchResponseData) slow.receive(sent);
    assertThat(reply.responses().getFirst().partitions().getFirst().records().sizeInBytes())
        .isEqualTo(32 * MEGABYTE);
  }

  @Test
  void connectionsPastTheLimitAreClosed() throws Exception {
    RawClient first = start(new Limits(1, rooms(MEGABYTE), LONG, LONG, LONG));
    assertServes(first);

    assertThat(connect().bytesUntilClosed()).isZero();
    assertServes(first);
  }

  @Test
  void connectionsLeaveTheNodeItsFiles() throws Exception {
    spareFiles = 1;
    assertServes(start(Limits.standard(memory)));

    assertThat(connect().bytesUntilClosed()).isZero();
    assertThat(Limits.connectionsWithin(4096, 3)).isLessThan(4096 - 2 * 1024);
    assertThat(Limits.connectionsWithin(26_500, 5000)).isEqualTo(10_000);
  }

  @Test
  void onePrincipalGetsAFifthOfTheConnections() throws Exception {
    assertServes(start(new Limits(10, rooms(MEGABYTE), LONG, LONG, LONG)));
    RawClient first = connect("greedy");
    assertServes(first);
    assertServes(connect("greedy"));
    RawClient third = connect("greedy");

    third.send(new ApiVersionsRequestData(), 2);

    assertThat(third.bytesUntilClosed()).isZero();
    assertServes(connect("modest"));
    first.sendBytes(ByteBuffer.allocate(6).putInt(-1).array());
    assertThat(first.bytesUntilClosed()).isZero();
    assertServes(connect("greedy"));
  }

  @Test
  void aPrincipalWhoseUploadsStallLeavesMemoryForOthers() throws Exception {
    assertServes(start(new Limits(100, rooms(100_000), LONG, LONG, LONG)));
    for (int i = 0; i < 10; i++) {
      RawClient greedy = connect("greedy");
      assertServes(greedy);
      greedy.sendBytes(ByteBuffer.allocate(100).putInt(45_000).array());
    }
    assertNothingStarts();

    connect("modest").send(produce(40_000), 9);

    assertThat(next()).isNotDone();
  }

  @Test
  void withoutTlsOnlyLoopbackIsServed() {
    var beyond = InetSocketAddress.createUnresolved("node.invalid", 0);

    assertThatThrownBy(
            () ->
                new KafkaServer(
                    beyond,
                    null,
                    new Reception(
                        Limits.standard(memory),
                        _ -> true,
                        KafkaServerTest::neverCutOff,
                        (_, _) -> false,
                        _ -> List.of())))
        .isInstanceOf(Refusal.class)
        .hasMessageContaining("only with TLS");
  }

  @Test
  void aPortInUseIsNamed() throws Exception {
    start(Limits.standard(memory));

    assertThatThrownBy(
            () ->
                new KafkaServer(
                    server.address(),
                    null,
                    new Reception(
                        Limits.standard(memory),
                        _ -> true,
                        KafkaServerTest::neverCutOff,
                        (_, _) -> false,
                        _ -> List.of())))
        .isInstanceOf(Refusal.class)
        .hasMessageContaining(":" + server.address().getPort());
  }

  /** So much for large requests and for replies, and a quarter of it for small ones that follow. */
  private static Function<Budget, Room> rooms(long bytes) {
    return budget -> Room.of(budget == Budget.FOLLOWING_APPENDS ? bytes / 4 : bytes);
  }

  private RawClient start(Limits limits) throws IOException {
    List<Api<?>> apis =
        List.of(
            new Api<>(ApiKeys.PRODUCE, 0, 11, ProduceRequest.class, _ -> begin()),
            new Api<>(ApiKeys.FETCH, 4, 12, FetchRequest.class, _ -> begin()),
            new Api<>(ApiKeys.LIST_GROUPS, 0, 4, ListGroupsRequest.class, _ -> begin()));
    server =
        new KafkaServer(
            ANY_PORT,
            null,
            new Reception(
                limits,
                count -> count <= spareFiles,
                KafkaServerTest::neverCutOff,
                (_, _) -> false,
                shared -> {
                  replies = shared;
                  return apis;
                }));
    open.add(server);
    return connect();
  }

  private RawClient connect() throws IOException {
    return connect("client-" + open.size());
  }

  private RawClient connect(String clientId) throws IOException {
    var client = new RawClient(server.address(), clientId);
    open.add(client);
    return client;
  }

  private CompletableFuture<Reply> begin() {
    if (refusesNext.getAndSet(false)) {
      throw Refusal.unavailable("The token has expired.");
    }
    var reply = new CompletableFuture<Reply>();
    started.add(reply);
    return reply;
  }

  private CompletableFuture<Reply> next() throws InterruptedException {
    CompletableFuture<Reply> reply = started.poll(20, SECONDS);
    assertThat(reply).as("a request started").isNotNull();
    return reply;
  }

  private void assertNothingStarts() throws InterruptedException {
    assertThat(started.poll(200, MILLISECONDS)).isNull();
  }

  private static void assertServes(RawClient client) throws IOException {
    var versions = (ApiVersionsResponseData) client.call(new ApiVersionsRequestData(), 2);
    assertThat(versions.apiKeys().find(ApiKeys.PRODUCE.id).minVersion()).isZero();
  }

  private static ProduceRequestData produce(int bytes) {
    var partition =
        new ProduceRequestData.PartitionProduceData()
            .setRecords(MemoryRecords.readableRecords(ByteBuffer.allocate(bytes)));
    var request = new ProduceRequestData().setAcks((short) -1);
    request
        .topicData()
        .add(
            new ProduceRequestData.TopicProduceData()
                .setName("orders")
                .setPartitionData(List.of(partition)));
    return request;
  }

  private static ApiMessage produceTo(int partitions) {
    ProduceRequestData request = produce(10);
    var topic = request.topicData().iterator().next();
    topic.setPartitionData(Collections.nCopies(partitions, topic.partitionData().getFirst()));
    return request;
  }

  private static ApiMessage fetchOf(int partitions) {
    var wanted = Collections.nCopies(partitions, new FetchRequestData.FetchPartition());
    return new FetchRequestData()
        .setTopics(List.of(new FetchRequestData.FetchTopic().setPartitions(wanted)));
  }

  private static ApiMessage fetched(int bytes) {
    var half = ByteBuffer.allocate(bytes / 2);
    var partition =
        new FetchResponseData.PartitionData().setRecords(new Batches(List.of(half, half)));
    var topic = new FetchResponseData.FetchableTopicResponse().setPartitions(List.of(partition));
    return new FetchResponseData().setResponses(List.of(topic));
  }

  private static CompletableFuture<Boolean> neverCutOff(boolean thorough) {
    return CompletableFuture.completedFuture(false);
  }
}
