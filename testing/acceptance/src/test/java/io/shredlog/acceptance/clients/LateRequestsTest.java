package io.shredlog.acceptance.clients;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.benchmark.operator.Http;
import io.shredlog.benchmark.operator.Server;
import io.shredlog.benchmark.operator.Time;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.Socket;
import java.net.SocketException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import javax.net.SocketFactory;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.DeleteRecordsRequestData;
import org.apache.kafka.common.message.DeleteRecordsRequestData.DeleteRecordsPartition;
import org.apache.kafka.common.message.DeleteRecordsRequestData.DeleteRecordsTopic;
import org.apache.kafka.common.message.DeleteTopicsRequestData;
import org.apache.kafka.common.message.DeleteTopicsRequestData.DeleteTopicState;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;

/** Requests from clients that send nothing to say how long they will wait. */
class LateRequestsTest extends SharedCluster {
  private static final Duration LONG_SILENCE = Duration.ofSeconds(9);

  /** A filter on its own socket drops all that comes, as a cut does. That needs no root. */
  private static final String SEND_AFTER_A_CUT =
      """
      import ctypes, socket, struct, sys, time
      ATTACH_FILTER, DETACH_FILTER, RETURN = 26, 27, 6
      link = socket.create_connection(("127.0.0.1", int(sys.argv[1])))
      drop = ctypes.create_string_buffer(struct.pack("HBBI", RETURN, 0, 0, 0))
      link.setsockopt(socket.SOL_SOCKET, ATTACH_FILTER, struct.pack("HP", 1, ctypes.addressof(drop)))
      time.sleep(9)
      link.setsockopt(socket.SOL_SOCKET, DETACH_FILTER, 0)
      frame = bytes.fromhex(sys.argv[2])
      link.sendall(struct.pack(">i", len(frame)) + frame)
      print("answered" if link.recv(1) else "hung up")
      """;

  private final URI first = URI.create(cluster.profile().adminUrls().getFirst());

  @Test
  void deletionsThatAFrozenNodeReadsLateSpareAStreamThatWasMadeSince() throws Exception {
    Server node = cluster.nodes().getFirst();
    try (var wire = wire();
        var http = new Socket(first.getHost(), first.getPort())) {
      node.freeze();
      try {
        wire.send(wire.encode(deletionOf("again"), 4));
        askToDelete(http, "again");
        create("again");
        Time.sleep(Duration.ofSeconds(3));
      } finally {
        node.thaw();
      }

      assertThat(statusUnlessClosed(http))
          .as("closed, if the pause outlasted its idle time")
          .containsAnyOf("503", "closed");
      Time.sleep(Duration.ofSeconds(5));
      assertThat(cluster.shredlog().json("stream", "list").toString()).contains("again");
    }
  }

  @Test
  void aDeletionWhoseConnectionHasClosedIsNotCarriedOut() throws Exception {
    create("kept");
    try (var http = new Socket(first.getHost(), first.getPort())) {
      // The audit trail can't be written until the others thaw, and by then the client has left.
      List<Server> others = cluster.nodes().subList(1, 3);
      others.forEach(Server::freeze);
      try {
        askToDelete(http, "kept");
        http.shutdownOutput();
      } finally {
        others.forEach(Server::thaw);
      }

      assertThat(status(http)).contains("503");
      assertThat(cluster.shredlog().json("stream", "list").toString()).contains("kept");
    }
  }

  /** That is how a closed socket's last request comes when its own network has been cut. */
  @Test
  void deletionsThatEndALongSilenceAreNotCarriedOutIfTheirConnectionsThenClose() throws Exception {
    create("quiet");
    try (var wire = wire();
        var http = new Socket(first.getHost(), first.getPort())) {
      Time.sleep(LONG_SILENCE);
      wire.send(wire.encode(deletionOf("quiet"), 4));
      askToDelete(http, "quiet");
      Time.sleep(Duration.ofMillis(300));
    }

    Time.sleep(Duration.ofSeconds(4));
    assertThat(streams()).contains("quiet");
    assertThat(cluster.shredlog().run("audit", "list", "--operation", "stream delete").out())
        .as("neither was begun")
        .doesNotContain("quiet");
  }

  @Test
  void clientsThatWereOnlyIdleHaveTheirDeletionsCarriedOut() throws Exception {
    Stream.of("idle-first", "idle-http", "idle-java", "idle-wire")
        .forEach(LateRequestsTest::create);
    var http = new Http(cluster.profile());
    try (var wire = wire();
        var admin = Admin.create(Map.of("bootstrap.servers", cluster.bootstrap()))) {
      admin.deleteTopics(List.of("idle-first")).all().get();
      http.succeedsAt(first.toString(), "stream/list", Map.of());
      Time.sleep(LONG_SILENCE);

      assertThat(http.succeedsAt(first.toString(), "stream/delete", Map.of("name", "idle-http")))
          .isTrue();
      assertThat(wire.call(deletionOf("idle-wire"), 4)).isPresent();
      admin.deleteTopics(List.of("idle-java")).all().get();
    }

    assertThat(streams()).doesNotContain("idle-");
  }

  @Test
  void aLateDeletionIsNotCarriedOutThoughItsClosingIsHeldUpForSeconds() throws Exception {
    create("unlucky");
    String request = deletionRequest("unlucky", "");
    int end = request.length() - 1;
    try (var whole = new Socket(first.getHost(), first.getPort());
        var inHead = new Socket(first.getHost(), first.getPort());
        var inBody = new Socket(first.getHost(), first.getPort())) {
      write(inHead, request.substring(0, 10));
      write(inBody, request.substring(0, end));
      Time.sleep(LONG_SILENCE);
      write(whole, request);
      write(inHead, request.substring(10));
      write(inBody, request.substring(end));

      assertThat(status(inHead)).contains("503");
      assertThat(status(inBody)).contains("503");
      Time.sleep(Duration.ofSeconds(3));
    }

    Time.sleep(Duration.ofSeconds(2));
    assertThat(streams()).contains("unlucky");
  }

  /** A proxy can hold up the connection itself, so that nothing about it looks old. */
  @Test
  void aDeletionThatEchoesAnOldTimeIsRefusedOnANewConnection() throws Exception {
    create("dated");
    String old = timeOf(first);
    Time.sleep(Duration.ofSeconds(5));

    assertThat(deleteEchoing("dated", old)).contains("503");
    assertThat(deleteEchoing("dated", timeOf(URI.create(cluster.profile().adminUrls().get(1)))))
        .contains("503");
    assertThat(deleteEchoing("dated", timeOf(first))).contains("200");
  }

  @Test
  void aKafkaDeletionThatEndsACutIsRefusedThoughItsConnectionStaysOpen() throws Exception {
    create("cut");
    String frame;
    try (var wire = wire()) {
      frame = HexFormat.of().formatHex(wire.encode(deletionOf("cut"), 4));
    }
    String port = cluster.bootstrap().split(",", -1)[0].replaceAll(".*:", "");

    Process client =
        new ProcessBuilder("python3", "-c", SEND_AFTER_A_CUT, port, frame)
            .redirectErrorStream(true)
            .start();

    assertThat(new String(client.getInputStream().readAllBytes(), UTF_8)).isEqualTo("hung up\n");
    assertThat(streams()).contains("cut");
  }

  @Test
  void kafkaRequestsThatAProxyHeldUpUndoNothingThatWasDoneSince() throws Exception {
    create("read");
    var partition = new TopicPartition("read", 0);
    var late = new ArrayList<Wire>();
    try (var deleter = wire();
        var admin = Admin.create(Map.of("bootstrap.servers", cluster.bootstrap()))) {
      for (int node = 0; node < 3; node++) {
        late.add(new Wire(SocketFactory.getDefault(), cluster.bootstrap(), node, "late"));
      }
      Time.sleep(LONG_SILENCE);
      create("since");
      admin
          .alterConsumerGroupOffsets("g", Map.of(partition, new OffsetAndMetadata(30)))
          .all()
          .get();

      assertThat(errorsOf(deleter, deletionOf("since"), 4)).containsExactly(Errors.NOT_CONTROLLER);
      var offset = new OffsetCommitRequestPartition().setCommittedOffset(10);
      var topic = new OffsetCommitRequestTopic().setName("read").setPartitions(List.of(offset));
      for (Wire wire : late) {
        wire.call(new OffsetCommitRequestData().setGroupId("g").setTopics(List.of(topic)), 7);
      }

      assertThat(streams()).contains("since");
      assertThat(
              admin
                  .listConsumerGroupOffsets("g")
                  .partitionsToOffsetAndMetadata()
                  .get()
                  .get(partition)
                  .offset())
          .isEqualTo(30);
    } finally {
      for (Wire wire : late) {
        wire.close();
      }
    }
  }

  @Test
  void aCommitThatAProxyHeldUpUndoesNoResetAndNoDeletion() throws Exception {
    create("replayed");
    var partition = new TopicPartition("replayed", 0);
    var late = new ArrayList<Wire>();
    try (var admin = Admin.create(Map.of("bootstrap.servers", cluster.bootstrap()))) {
      admin
          .alterConsumerGroupOffsets("gone", Map.of(partition, new OffsetAndMetadata(5)))
          .all()
          .get();
      for (int n = 0; n < 6; n++) {
        late.add(new Wire(SocketFactory.getDefault(), cluster.bootstrap(), n % 3, "late"));
      }
      Time.sleep(LONG_SILENCE);
      var rewound =
          Map.of(
              "group", "reset", "stream", "replayed", "partition", 0, "offset", 10, "metadata", "");
      new Http(cluster.profile()).post("offsets/set", Map.of("offsets", List.of(rewound)));
      admin.deleteConsumerGroups(List.of("gone")).all().get();

      var offset = new OffsetCommitRequestPartition().setCommittedOffset(90);
      var topic = new OffsetCommitRequestTopic().setName("replayed").setPartitions(List.of(offset));
      for (int n = 0; n < 6; n++) {
        String group = n < 3 ? "reset" : "gone";
        late.get(n)
            .call(new OffsetCommitRequestData().setGroupId(group).setTopics(List.of(topic)), 7);
      }

      assertThat(
              admin
                  .listConsumerGroupOffsets("reset")
                  .partitionsToOffsetAndMetadata()
                  .get()
                  .get(partition)
                  .offset())
          .isEqualTo(10);
      assertThat(admin.listConsumerGroupOffsets("gone").partitionsToOffsetAndMetadata().get())
          .isEmpty();
    } finally {
      for (Wire wire : late) {
        wire.close();
      }
    }
  }

  @Test
  void kafkaRequestsThatAProxyHeldUpSpareTheEventsThatWereAppendedMeanwhile() throws Exception {
    Stream.of("named", "by-id", "emptied", "trimmed", "settled").forEach(LateRequestsTest::create);
    var account = Account.on(cluster, "meanwhile");
    var late = new ArrayList<Wire>();
    try (var admin = account.admin();
        var producer = account.producer()) {
      for (String stream : List.of("trimmed", "settled")) {
        producer.send(new ProducerRecord<>(stream, "old")).get();
      }
      Uuid id = admin.describeTopics(List.of("by-id")).allTopicNames().get().get("by-id").topicId();
      Time.sleep(Duration.ofSeconds(1));
      for (int n = 0; n < 5; n++) {
        late.add(wire());
      }
      late.getFirst()
          .call(
              new ApiVersionsRequestData()
                  .setClientSoftwareName("apache-kafka-java")
                  .setClientSoftwareVersion("4"),
              3);
      Time.sleep(Duration.ofSeconds(1));
      for (String stream : List.of("named", "by-id", "emptied", "trimmed")) {
        producer.send(new ProducerRecord<>(stream, "new")).get();
      }
      Time.sleep(LONG_SILENCE);

      var byId =
          new DeleteTopicsRequestData().setTopics(List.of(new DeleteTopicState().setTopicId(id)));
      assertThat(errorsOf(late.get(0), deletionOf("named"), 4))
          .containsExactly(Errors.NOT_CONTROLLER);
      assertThat(errorsOf(late.get(1), byId, 6)).containsExactly(Errors.NOT_CONTROLLER);
      assertThat(late.get(2).call(trimOf("emptied", -1), 1)).isEmpty();
      assertThat(errorsOf(late.get(3), trimOf("trimmed", 1), 1)).containsExactly(Errors.NONE);
      assertThat(errorsOf(late.get(4), deletionOf("settled"), 4)).containsExactly(Errors.NONE);
      assertThat(streams()).contains("named", "by-id").doesNotContain("settled");
      var emptied = new TopicPartition("emptied", 0);
      var start = admin.listOffsets(Map.of(emptied, OffsetSpec.earliest()));
      assertThat(start.partitionResult(emptied).get().offset()).isZero();
    } finally {
      for (Wire wire : late) {
        wire.close();
      }
    }
  }

  @Test
  void aDeletionThatAwaitedTheControllersNameIsInTimeButOneThatCameWithTheQuestionIsNot()
      throws Exception {
    List<String> names = List.of("awaited", "pipelined");
    names.forEach(LateRequestsTest::create);
    var question = new MetadataRequestData().setTopics(null);
    try (var producer = Account.on(cluster, "again").producer();
        var waiting = wire();
        var held = wire()) {
      Time.sleep(Duration.ofSeconds(1));
      for (String stream : names) {
        producer.send(new ProducerRecord<>(stream, "new")).get();
      }
      Time.sleep(LONG_SILENCE);

      held.send(held.encode(question, 5));
      held.send(held.encode(deletionOf("pipelined"), 4));
      assertThat(waiting.call(question, 5)).isPresent();

      assertThat(errorsOf(waiting, deletionOf("awaited"), 4)).containsExactly(Errors.NONE);
      held.receive(question, 5);
      assertThat(held.receive(deletionOf("pipelined"), 4).errorCounts())
          .containsOnlyKeys(Errors.NOT_CONTROLLER);
      assertThat(streams()).contains("pipelined").doesNotContain("awaited");
    }
  }

  @Test
  void aDeletionThatAProxyHasReadWholeMustEchoTheTime() throws Exception {
    create("proxied");
    String forwarded = "X-Forwarded-For: 127.0.0.1\r\n";

    assertThat(deleteWith("proxied", forwarded)).contains("400");
    assertThat(deleteWith("proxied", forwarded + echoOf(timeOf(first)))).contains("200");
  }

  private static Set<Errors> errorsOf(Wire wire, ApiMessage request, int version)
      throws IOException {
    return wire.call(request, version).orElseThrow().errorCounts().keySet();
  }

  private static DeleteRecordsRequestData trimOf(String stream, long offset) {
    var partitions = List.of(new DeleteRecordsPartition().setOffset(offset));
    return new DeleteRecordsRequestData()
        .setTopics(List.of(new DeleteRecordsTopic().setName(stream).setPartitions(partitions)));
  }

  private static Wire wire() throws IOException {
    return new Wire(SocketFactory.getDefault(), cluster.bootstrap(), 0, "late");
  }

  private static DeleteTopicsRequestData deletionOf(String stream) {
    return new DeleteTopicsRequestData().setTopicNames(List.of(stream)).setTimeoutMs(60_000);
  }

  private static String streams() {
    return cluster.shredlog().json("stream", "list").toString();
  }

  private static String timeOf(URI node) throws IOException {
    return node.resolve("/ready").toURL().openConnection().getHeaderField("Shredlog-Time");
  }

  private String deleteEchoing(String stream, String time) throws IOException {
    return deleteWith(stream, echoOf(time));
  }

  private static String echoOf(String time) {
    return "Shredlog-Time: " + time + "\r\n";
  }

  private String deleteWith(String stream, String headers) throws IOException {
    try (var http = new Socket(first.getHost(), first.getPort())) {
      write(http, deletionRequest(stream, headers));
      return status(http);
    }
  }

  private static void askToDelete(Socket http, String stream) throws IOException {
    write(http, deletionRequest(stream, ""));
  }

  private static String deletionRequest(String stream, String headers) {
    String body = "{\"name\": \"" + stream + "\"}";
    return "POST /v1/stream/delete HTTP/1.1\r\nHost: node\r\n%sAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%s"
        .formatted(headers, cluster.profile().token(), body.length(), body);
  }

  private static void write(Socket http, String text) throws IOException {
    http.getOutputStream().write(text.getBytes(UTF_8));
  }

  private static String statusUnlessClosed(Socket http) throws IOException {
    try {
      return Objects.requireNonNullElse(status(http), "closed");
    } catch (SocketException _) {
      return "closed";
    }
  }

  private static String status(Socket http) throws IOException {
    return new BufferedReader(new InputStreamReader(http.getInputStream(), UTF_8)).readLine();
  }

  private static void create(String stream) {
    var http = new Http(cluster.profile());
    String url = cluster.profile().adminUrls().get(1);
    var request = Map.of("name", stream, "partitions", 1, "contents", "no-personal-data");
    Program.await(() -> http.succeedsAt(url, "stream/create", request), () -> "to make " + stream);
  }
}
