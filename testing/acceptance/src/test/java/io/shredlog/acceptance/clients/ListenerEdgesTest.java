package io.shredlog.acceptance.clients;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shredlog.benchmark.operator.Server;
import io.shredlog.envsim.KnownBug;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import javax.net.SocketFactory;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.ConsumerPartitionAssignor.Subscription;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.internals.ConsumerProtocol;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.DescribeGroupsRequestData;
import org.apache.kafka.common.message.DescribeGroupsResponseData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData.JoinGroupRequestProtocol;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.Test;

/** Requests on which a stock client would be left waiting, or told wrongly. */
class ListenerEdgesTest extends SharedCluster {
  private static final List<Errors> ELSEWHERE =
      List.of(
          Errors.NOT_COORDINATOR,
          Errors.COORDINATOR_LOAD_IN_PROGRESS,
          Errors.COORDINATOR_NOT_AVAILABLE,
          Errors.NOT_LEADER_OR_FOLLOWER);

  private static Optional<AbstractResponse> ask(
      int node, String library, ApiMessage request, int version) {
    try (var wire = new Wire(SocketFactory.getDefault(), cluster.bootstrap(), node, "edges")) {
      wire.call(
          new ApiVersionsRequestData().setClientSoftwareName(library).setClientSoftwareVersion("1"),
          3);
      return wire.call(request, version);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** The answer of whichever node is responsible. */
  private static AbstractResponse ask(ApiMessage request, int version) {
    List<AbstractResponse> answers = new ArrayList<>();
    Program.await(
        () -> {
          IntStream.range(0, 3)
              .boxed()
              .flatMap(node -> ask(node, "bare", request, version).stream())
              .filter(answer -> Collections.disjoint(answer.errorCounts().keySet(), ELSEWHERE))
              .forEach(answers::add);
          return !answers.isEmpty();
        },
        () -> "a node that answers");
    return answers.getFirst();
  }

  private static void create(String stream) {
    cluster.shredlog().run("stream", "create", stream, "--partitions", 1, "--no-personal-data");
  }

  private static ConsumerGroupHeartbeatRequestData join(String group, String member) {
    return new ConsumerGroupHeartbeatRequestData()
        .setGroupId(group)
        .setMemberId(member)
        .setRebalanceTimeoutMs(60_000)
        .setTopicPartitions(List.of())
        .setSubscribedTopicNames(List.of("none"));
  }

  @Test
  void aPatternThatWouldFillTheHeapIsRefused() {
    var costly = join("costly", "a").setSubscribedTopicRegex("((a{1000}){1000}){1000}");

    assertThat(ask(costly, 1).errorCounts()).containsOnlyKeys(Errors.INVALID_REGULAR_EXPRESSION);
  }

  /**
   * As after a takeover. Java's consumer stops for good if it hears that there is no such group.
   */
  @Test
  void aMemberOfAGroupThatIsNoLongerKnownIsToldToJoinAgain() {
    assertThat(ask(join("forgotten", "a").setMemberEpoch(2), 1).errorCounts())
        .containsOnlyKeys(Errors.UNKNOWN_MEMBER_ID);
    assertThat(ask(join("forgotten", "a"), 1).errorCounts()).containsOnlyKeys(Errors.NONE);
  }

  @Test
  void aStaticMemberMayRepeatItsJoinButNobodyElseMayTakeItsPlace() {
    for (int twice = 0; twice < 2; twice++) {
      assertThat(ask(join("static", "a").setInstanceId("one"), 1).errorCounts())
          .containsOnlyKeys(Errors.NONE);
    }
    assertThat(ask(join("static", "b").setInstanceId("one"), 1).errorCounts())
        .containsOnlyKeys(Errors.UNRELEASED_INSTANCE_ID);
  }

  @Test
  void aMemberThatJoinsWhileAClassicOneFormsTheGroupIsToldToTryAgain() throws Exception {
    var classic = classicJoin("forming");
    ask(new Requests("none", "forming").sample(ApiKeys.OFFSET_FETCH, 7), 7);

    for (int node = 0; node < 3; node++) {
      try (var first = new Wire(SocketFactory.getDefault(), cluster.bootstrap(), node, "first")) {
        first.send(first.encode(classic, 3));
        Thread.sleep(50);

        assertThat(ask(node, "bare", join("forming", "second"), 1).orElseThrow().errorCounts())
            .doesNotContainKey(Errors.UNKNOWN_SERVER_ERROR);
      }
    }
  }

  @Test
  void norIsTheClassicOneThrownOutOfItsJoin() throws Exception {
    var classic = classicJoin("undisturbed");
    var describe = new DescribeGroupsRequestData().setGroups(List.of("undisturbed"));
    ask(new Requests("none", "undisturbed").sample(ApiKeys.OFFSET_FETCH, 7), 7);

    var answers = new ArrayList<Errors>();
    for (int node = 0; node < 3; node++) {
      try (var first = new Wire(SocketFactory.getDefault(), cluster.bootstrap(), node, "first");
          var second = new Wire(SocketFactory.getDefault(), cluster.bootstrap(), node, "second")) {
        first.send(first.encode(classic, 3));
        while (!first.hasReply()) {
          var found = (DescribeGroupsResponseData) second.call(describe, 5).orElseThrow().data();
          if (!found.groups().getFirst().members().isEmpty()) {
            second.call(join("undisturbed", "second"), 1);
          }
        }
        answers.addAll(first.receive(classic, 3).errorCounts().keySet());
      }
    }

    assertThat(answers).containsOnly(Errors.NONE, Errors.NOT_COORDINATOR);
  }

  @Test
  void norAStaticOneThatComesAtTheSameMoment() throws Exception {
    var answers = new ArrayList<Errors>();
    for (int round = 0; round < 20; round++) {
      String group = "together-" + round;
      var classic = classicJoin(group).setGroupInstanceId("first");
      var newer = join(group, "second");
      ask(new Requests("none", group).sample(ApiKeys.OFFSET_FETCH, 7), 7);
      for (int node = 0; node < 3; node++) {
        try (var first = new Wire(SocketFactory.getDefault(), cluster.bootstrap(), node, "a");
            var second = new Wire(SocketFactory.getDefault(), cluster.bootstrap(), node, "b")) {
          first.send(first.encode(classic, 5));
          second.call(newer, 1);
          answers.addAll(first.receive(classic, 5).errorCounts().keySet());
        }
      }
    }

    assertThat(answers).containsOnly(Errors.NONE, Errors.NOT_COORDINATOR);
  }

  private static JoinGroupRequestData classicJoin(String group) {
    var subscription = ConsumerProtocol.serializeSubscription(new Subscription(List.of("none")));
    var classic =
        new JoinGroupRequestData()
            .setGroupId(group)
            .setSessionTimeoutMs(10_000)
            .setRebalanceTimeoutMs(10_000)
            .setProtocolType("consumer");
    classic
        .protocols()
        .add(
            new JoinGroupRequestProtocol()
                .setName("range")
                .setMetadata(Utils.toArray(subscription)));
    return classic;
  }

  @Test
  void librdkafkaIsCutOffWhereOthersAreToldThatTheCoordinatorHasMoved() {
    ApiMessage request = new Requests("none", "moved").sample(ApiKeys.OFFSET_FETCH, 7);
    ask(request, 7);

    assertThat(List.of(0, 1, 2))
        .map(node -> ask(node, "librdkafka", request, 7))
        .anyMatch(Optional::isEmpty)
        .allMatch(
            answer ->
                answer.stream()
                    .noneMatch(one -> one.errorCounts().containsKey(Errors.NOT_COORDINATOR)));
  }

  @Test
  void whatARequestNamesTwiceCostsNothingMore() {
    var group =
        new OffsetFetchRequestData.OffsetFetchRequestGroup().setGroupId("g").setTopics(null);
    var offsets = new OffsetFetchRequestData().setGroups(Collections.nCopies(1000, group));
    var append = new Requests("twice", "g").produce(Requests.batch(Compression.NONE));
    var topic = append.topicData().iterator().next();
    topic.setPartitionData(Collections.nCopies(2, topic.partitionData().getFirst()));

    assertThat(((OffsetFetchResponseData) ask(offsets, 8).data()).groups()).hasSize(1);
    assertThat(ask(0, "bare", append, 9)).isEmpty();
  }

  @Test
  void aDeletedStreamsOffsetsAreNotListedThoughTheirCoordinatorMissedTheDeletion()
      throws Exception {
    create("remade");
    var at = Map.of(new TopicPartition("remade", 0), new OffsetAndMetadata(777));
    List<String> groups = IntStream.range(0, 12).mapToObj(n -> "remade-" + n).toList();
    try (var admin = Account.on(cluster, "admin").admin()) {
      for (String group : groups) {
        admin.alterConsumerGroupOffsets(group, at).all().get();
        assertThat(admin.listConsumerGroupOffsets(group).partitionsToOffsetAndMetadata().get())
            .isEqualTo(at);
      }
    }
    Server frozen = cluster.nodes().get(2);
    frozen.freeze();
    try {
      cluster.shredlog().run("stream", "delete", "remade", "--yes");
    } finally {
      frozen.thaw();
    }
    create("remade");

    try (var admin = Account.on(cluster, "admin").admin()) {
      for (String group : groups) {
        assertThat(admin.listConsumerGroupOffsets(group).partitionsToOffsetAndMetadata().get())
            .isEmpty();
      }
    }
  }

  @Test
  void eventsWithAppendTimesKeepToTheFetchsLimit() throws Exception {
    Account account = Account.on(cluster, "times");
    try (var admin = account.admin();
        var producer = account.producer("linger.ms=0")) {
      var topic = new NewTopic("times", 1, (short) 3);
      admin
          .createTopics(List.of(topic.configs(Map.of("message.timestamp.type", "LogAppendTime"))))
          .all()
          .get();
      for (int n = 0; n < 100; n++) {
        producer.send(new ProducerRecord<>("times", "event")).get();
      }
    }

    var answer = (FetchResponse) ask(new Requests("times", "g").fetch().setMaxBytes(1000), 11);

    assertThat(
            FetchResponse.recordsSize(answer.data().responses().getFirst().partitions().getFirst()))
        .isBetween(1, 1000);
  }

  @Test
  void aNodeThatIsCutOffAndKnowsOfNoLeaderHangsUp() throws IOException {
    create("cut-off");
    var requests = new Requests("cut-off", "g");
    List<Server> others = cluster.nodes().subList(1, 3);
    List<Server> keepers = cluster.servers().stream().filter(Server::isKeeper).toList();
    others.forEach(Server::freeze);
    try {
      for (ApiKeys key : List.of(ApiKeys.METADATA, ApiKeys.FIND_COORDINATOR)) {
        Program.await(() -> ask(0, "bare", requests.sample(key, 3), 3).isEmpty(), key::toString);
      }
      try (var python = new Wire(SocketFactory.getDefault(), cluster.bootstrap(), 0, "python")) {
        assertThat(python.call(requests.sample(ApiKeys.METADATA, 1), 1)).isEmpty();
      }
      try (var python = new Wire(SocketFactory.getDefault(), cluster.bootstrap(), 0, "python")) {
        assertThat(python.call(requests.sample(ApiKeys.FIND_COORDINATOR, 1), 1)).isEmpty();
      }
      try (var unnamed = new Wire(SocketFactory.getDefault(), cluster.bootstrap(), 0, "kafkajs")) {
        assertThat(unnamed.call(requests.sample(ApiKeys.FIND_COORDINATOR, 2), 2)).isPresent();
        assertThatThrownBy(
                () -> {
                  unnamed.send(unnamed.encode(new ApiVersionsRequestData(), 2));
                  unnamed.receive(new ApiVersionsRequestData(), 2);
                })
            .as("what sends kafkajs to its next address")
            .hasMessage("Connection reset");
      }
      // The keepers have kept it informed so far.
      keepers.forEach(Server::freeze);
      Program.await(ListenerEdgesTest::refusesGreeting, () -> "no greeting");
    } finally {
      keepers.forEach(Server::thaw);
      others.forEach(Server::thaw);
    }
    assertThat(ask(requests.fetch(), 11).errorCounts()).containsOnlyKeys(Errors.NONE);
  }

  @Test
  @KnownBug("sites-3")
  void aNodeThatReachesOnlyTheKeepersGreetsNobody() {
    create("only-keepers");
    List<Server> others = cluster.nodes().subList(1, 3);
    others.forEach(Server::freeze);
    try {
      Instant late = Instant.now().plusSeconds(15);
      Program.await(() -> refusesGreeting() || Instant.now().isAfter(late), () -> "no greeting");
      assertThat(refusesGreeting()).as("it hangs up at a greeting").isTrue();
    } finally {
      others.forEach(Server::thaw);
      // The next test needs leaders.
      ask(new Requests("only-keepers", "g").fetch(), 11);
    }
  }

  private static boolean refusesGreeting() {
    var greeting =
        new ApiVersionsRequestData().setClientSoftwareName("bare").setClientSoftwareVersion("1");
    return ask(0, "bare", greeting, 3).isEmpty();
  }
}
