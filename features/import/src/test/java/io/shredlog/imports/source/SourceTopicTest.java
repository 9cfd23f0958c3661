package io.shredlog.imports.source;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shredlog.env.Refusal;
import io.shredlog.imports.CheckProgress;
import io.shredlog.imports.Import;
import io.shredlog.imports.ImportStopped;
import io.shredlog.imports.MockBroker;
import io.shredlog.imports.Setbacks;
import io.shredlog.imports.work.HistoryCheck;
import io.shredlog.records.HeaderNames;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.GroupListing;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.message.DescribeGroupsResponseData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchResponseData.FetchableTopicResponse;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.apache.kafka.common.message.ListGroupsResponseData;
import org.apache.kafka.common.message.ListGroupsResponseData.ListedGroup;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseBroker;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponsePartition;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.ListGroupsRequest;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.apache.kafka.common.requests.ListOffsetsResponse;
import org.apache.kafka.common.requests.MetadataRequest;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What an import makes of a source of two brokers, each of which says that it leads. */
class SourceTopicTest {
  private static final Uuid TOPIC = new Uuid(7, 7);

  private final List<MockBroker> brokers;
  private final Import row;
  private Source source;
  private volatile int offsetsLeader = 0;
  private volatile int clusterRights = 1 << AclOperation.DESCRIBE.code();

  SourceTopicTest() throws IOException {
    brokers = List.of(new MockBroker(), new MockBroker());
    var address = new Import.Address("127.0.0.1:" + brokers.getFirst().port(), "orders", null);
    row =
        new Import(
            "orders",
            "ab",
            0,
            address,
            TOPIC.toString(),
            List.of(0L),
            null,
            false,
            null,
            Import.Groups.UNTOLD,
            null,
            null);
  }

  @BeforeEach
  void start() {
    lead(0, 1000);
    lead(1, 1500);
    source = new Source(row.source().servers(), Map.of());
  }

  @AfterEach
  void stop() throws IOException {
    source.close();
    for (MockBroker broker : brokers) {
      broker.close();
    }
  }

  @Test
  void theEndIsNotTakenFromADeposedLeader() {
    for (int look = 0; look < 8; look++) {
      try (var afresh = new Source(row.source().servers(), Map.of())) {
        assertThat(afresh.topic("orders").ends(1)).containsExactly(1500L);
      }
    }
  }

  @Test
  void aDeposedLeaderDoesNotStopTheImportButALossDoes() {
    try (var history = new HistoryCheck(source)) {
      assertThatThrownBy(() -> history.require(Map.of(row, comparedThrough(1500)), throwing()))
          .isNotInstanceOf(ImportStopped.class);
      assertThatThrownBy(() -> source.topic("orders").requireLacking(0, 1500))
          .isInstanceOf(Refusal.class)
          .hasMessageContaining("disagree");
      assertThatThrownBy(() -> history.require(Map.of(row, comparedThrough(1501)), throwing()))
          .isInstanceOf(ImportStopped.class);
    }
  }

  @Test
  void groupsOfKafkaStreamsAreListedAndShareGroupsAreNot() {
    assertThat(source.groups().list())
        .extracting(GroupListing::groupId)
        .containsExactlyInAnyOrder("classic", "consumer", "streams");
  }

  @Test
  void aGroupOfConnectWorkersReadsNoTopic() {
    var listed =
        new ListedGroup()
            .setGroupId("workers")
            .setGroupType("classic")
            .setProtocolType("connect")
            .setGroupState("Stable");
    var found =
        new FindCoordinatorResponseData.Coordinator()
            .setKey("workers")
            .setHost("127.0.0.1")
            .setPort(brokers.getFirst().port());
    var described =
        new DescribeGroupsResponseData.DescribedGroup()
            .setGroupId("workers")
            .setProtocolType("connect");
    for (MockBroker broker : brokers) {
      broker.answers.put(
          ApiKeys.LIST_GROUPS, _ -> new ListGroupsResponseData().setGroups(List.of(listed)));
      broker.answers.put(
          ApiKeys.FIND_COORDINATOR,
          _ -> new FindCoordinatorResponseData().setCoordinators(List.of(found)));
      broker.answers.put(
          ApiKeys.DESCRIBE_GROUPS,
          _ -> new DescribeGroupsResponseData().setGroups(List.of(described)));
    }

    try (var afresh = new Source(row.source().servers(), Map.of())) {
      assertThat(afresh.groups().assignedByTopic(afresh.groups().list())).isEmpty();
    }
  }

  @Test
  void theListOfGroupsIsDoubtedWithoutEveryCoordinatorOrTheRightToSeeAll() {
    assertThat(source.groups().doubt()).isEmpty();
    offsetsLeader = -1;
    assertThat(source.groups().doubt().orElseThrow()).contains("has no leader");
    clusterRights = 0;
    assertThat(source.groups().doubt().orElseThrow()).contains("Describe on the cluster");
  }

  @Test
  void aSourceThatCannotListRightsIsDoubtedAndNotTakenForUnreadable() {
    brokers.forEach(broker -> broker.newest.put(ApiKeys.METADATA, 12));
    clusterRights = Integer.MIN_VALUE;

    assertThat(source.groups().doubt().orElseThrow()).contains("doesn't say");
  }

  @Test
  void largeEventsThatCompressWellAreReadAFewAtATime() {
    var large = new SimpleRecord(new byte[500_000]);
    var events = IntStream.range(0, 200).mapToObj(_ -> large).toArray(SimpleRecord[]::new);

    assertThat(firstRun(MemoryRecords.withRecords(Compression.gzip().build(), events)).to())
        .isLessThanOrEqualTo(32);
  }

  @ParameterizedTest
  @ValueSource(strings = {"key", "value", "header"})
  void veryLargeOnesAreReadOneAtATimeAndNoneIsSkipped(String part) {
    byte[] large = new byte[9 << 20];
    var event =
        new SimpleRecord(
            0,
            part.equals("key") ? large : new byte[1],
            part.equals("value") ? large : new byte[1],
            new Header[] {new RecordHeader("h", part.equals("header") ? large : null)});
    serve(MemoryRecords.withRecords(Compression.gzip().build(), event, event, event, event));
    var read = new ArrayList<List<Long>>();

    try (var reader = new SourceReader(source, _ -> new IllegalStateException())) {
      reader.add(Map.of(row, Map.of(0, 0L)));
      for (int poll = 0; poll < 300 && read.size() < 5; poll++) {
        for (var run : reader.poll(throwing())) {
          read.add(List.of(run.from(), run.to(), run.gaps()));
          assertThat(source.turnAtLargeEvents().availablePermits()).isZero();
          if (read.size() == 2) {
            reader.putBack(run);
            reader.resume(run.place());
          }
        }
      }
    }

    assertThat(read)
        .containsExactly(
            List.of(0L, 1L, 0L),
            List.of(1L, 2L, 0L),
            List.of(1L, 2L, 0L),
            List.of(2L, 3L, 0L),
            List.of(3L, 4L, 0L));
    assertThat(source.turnAtLargeEvents().availablePermits()).isOne();
  }

  @Test
  void smallEventsAreReadAsOneRun() {
    var events =
        IntStream.range(0, 200)
            .mapToObj(_ -> new SimpleRecord(new byte[5]))
            .toArray(SimpleRecord[]::new);

    SourceReader.Run run = firstRun(MemoryRecords.withRecords(Compression.NONE, events));

    assertThat(List.of(run.from(), run.to(), (long) run.end(), run.last().offset()))
        .containsExactly(0L, 200L, 200L, 199L);
  }

  @Test
  void aDamagedBatchSetsBackOnlyItsOwnImport() {
    List<String> topics = List.of("a", "b", "damaged", "c", "d");
    brokers.forEach(
        broker ->
            broker.answers.put(ApiKeys.FETCH, request -> nextOfThree((FetchRequest) request)));
    var failures = new HashMap<String, String>();
    var setbacks = new Setbacks((of, cause) -> failures.put(of.topic(), cause.getMessage()));
    var read = new ArrayList<String>();

    try (var reader = new SourceReader(source, _ -> new IllegalStateException())) {
      for (String topic : topics) {
        var address = new Import.Address(row.source().servers(), topic, null);
        reader.add(
            Map.of(
                Import.claim(topic, 0, address, source.topic(topic).describe(), List.of(0L)),
                Map.of(0, 0L)));
      }
      for (int poll = 0; poll < 300 && read.size() < 12; poll++) {
        for (var run : reader.poll(setbacks)) {
          IntStream.range(run.first(), run.end())
              .forEach(n -> read.add(run.topic() + run.events().offset(n)));
        }
        reader.drop(failures.keySet());
      }
    }

    assertThat(failures).containsOnlyKeys("damaged");
    assertThat(failures.get("damaged")).contains("damaged batch");
    assertThat(read).containsExactlyInAnyOrder("a0 a1 a2 b0 b1 b2 c0 c1 c2 d0 d1 d2".split(" "));
  }

  /** Every topic has three events, and gives one at a time. */
  private static FetchResponseData nextOfThree(FetchRequest request) {
    var answer = new FetchResponseData();
    for (var topic : request.data().topics()) {
      long offset = topic.partitions().getFirst().fetchOffset();
      var records =
          MemoryRecords.withRecords(offset, Compression.NONE, new SimpleRecord(new byte[5]));
      if (topic.topic().equals("damaged")) {
        records.buffer().put(records.sizeInBytes() - 2, (byte) 1);
      }
      var partition =
          new PartitionData()
              .setHighWatermark(3)
              .setLastStableOffset(3)
              .setRecords(offset < 3 ? records : MemoryRecords.EMPTY);
      answer
          .responses()
          .add(
              new FetchableTopicResponse()
                  .setTopic(topic.topic())
                  .setPartitions(List.of(partition)));
    }
    return answer;
  }

  @Test
  void aHeaderNameThatIsNotUtf8KeepsItsBytes() {
    ByteBuffer name = ByteBuffer.wrap("caf\u00e9".getBytes(ISO_8859_1));

    assertThat(HeaderNames.bytesOf(new RecordHeader(name.duplicate(), null))).isEqualTo(name);
  }

  private void serve(MemoryRecords records) {
    var partition =
        new PartitionData().setHighWatermark(200).setLastStableOffset(200).setRecords(records);
    var topic = new FetchableTopicResponse().setTopic("orders").setPartitions(List.of(partition));
    brokers.forEach(
        broker ->
            broker.answers.put(
                ApiKeys.FETCH, _ -> new FetchResponseData().setResponses(List.of(topic))));
  }

  private SourceReader.Run firstRun(MemoryRecords records) {
    serve(records);
    try (var reader = new SourceReader(source, _ -> new IllegalStateException())) {
      reader.add(Map.of(row, Map.of(0, 0L)));
      List<SourceReader.Run> runs = List.of();
      for (int poll = 0; poll < 300 && runs.isEmpty(); poll++) {
        runs = reader.poll(throwing());
      }
      return runs.getFirst();
    }
  }

  private static Setbacks throwing() {
    return new Setbacks(
        (_, failure) -> {
          throw failure;
        });
  }

  private static List<CheckProgress> comparedThrough(long end) {
    return List.of(
        new CheckProgress("ab", 0, end, Map.of(), 0, new CheckProgress.Mark(end - 1, 1, 0), null));
  }

  private void lead(int id, long end) {
    var answers = brokers.get(id).answers;
    answers.put(ApiKeys.METADATA, request -> metadata(id, (MetadataRequest) request));
    answers.put(
        ApiKeys.LIST_OFFSETS,
        request -> {
          long time =
              ((ListOffsetsRequest) request)
                  .topics()
                  .getFirst()
                  .partitions()
                  .getFirst()
                  .timestamp();
          long offset = time == ListOffsetsRequest.EARLIEST_TIMESTAMP ? 0 : end;
          return new ListOffsetsResponseData()
              .setTopics(
                  List.of(
                      ListOffsetsResponse.singletonListOffsetsTopicResponse(
                          new TopicPartition("orders", 0), Errors.NONE, -1, offset, id)));
        });
    answers.put(
        ApiKeys.LIST_GROUPS, request -> groups(((ListGroupsRequest) request).data().typesFilter()));
  }

  private static ListGroupsResponseData groups(List<String> types) {
    var data = new ListGroupsResponseData();
    for (String type : List.of("classic", "consumer", "streams", "share")) {
      if (types.isEmpty() || types.stream().anyMatch(type::equalsIgnoreCase)) {
        String protocol = type.equals("classic") ? "consumer" : type;
        data.groups()
            .add(
                new ListedGroup()
                    .setGroupId(type)
                    .setGroupType(type)
                    .setProtocolType(protocol)
                    .setGroupState("Empty"));
      }
    }
    return data;
  }

  private MetadataResponseData metadata(int leader, MetadataRequest request) {
    var data =
        new MetadataResponseData()
            .setClusterId("mock")
            .setClusterAuthorizedOperations(clusterRights);
    for (int id = 0; id < brokers.size(); id++) {
      data.brokers()
          .add(
              new MetadataResponseBroker()
                  .setNodeId(id)
                  .setHost("127.0.0.1")
                  .setPort(brokers.get(id).port()));
    }
    for (String name : request.isAllTopics() ? List.<String>of() : request.topics()) {
      var partition =
          new MetadataResponsePartition()
              .setLeaderId(name.equals("orders") ? leader : offsetsLeader)
              .setLeaderEpoch(leader)
              .setReplicaNodes(List.of(0, 1))
              .setIsrNodes(List.of(0, 1));
      data.topics()
          .add(
              new MetadataResponseTopic()
                  .setName(name)
                  .setTopicId(name.equals("orders") ? TOPIC : new Uuid(8, name.hashCode()))
                  .setPartitions(List.of(partition)));
    }
    return data;
  }
}
