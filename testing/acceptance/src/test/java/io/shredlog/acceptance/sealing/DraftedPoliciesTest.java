package io.shredlog.acceptance.sealing;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.cloudevents.CloudEvent;
import io.cloudevents.kafka.KafkaMessageFactory;
import io.shredlog.acceptance.Clusters;
import io.shredlog.benchmark.check.DiskScan;
import io.shredlog.benchmark.operator.LocalCluster;
import io.shredlog.benchmark.operator.Shredlog;
import io.shredlog.benchmark.traffic.Traffic;
import io.shredlog.records.Event;
import io.shredlog.records.EventBatch;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.IntFunction;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.connect.data.Struct;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Takes streams of the shapes that people have from a draft to an erasure, on one cluster. Each
 * personal value holds {@code canary}, its person's number and an underscore.
 */
class DraftedPoliciesTest {
  private static final int PEOPLE = 12;
  private static final int HER = 7;
  private static final String HERS = "canary7_";
  private static final JsonMapper JSON = new JsonMapper();

  /** Her id, and what the author does about the guesses, which is null if there must be none. */
  private record Shape(String id, List<Event> events, UnaryOperator<String> settle) {}

  private final Map<String, Shape> shapes = new LinkedHashMap<>();

  private static Event event(String key, String json, Object... values) {
    return Event.of(0, key, json.replace('\'', '"').formatted(values));
  }

  private static Event keyed(ByteBuffer key, int person) {
    byte[] value =
        event(null, "{'type':'profile','email':'canary%d_@example.org'}", person).value();
    return new Event(0, 0, key.array(), value, List.of());
  }

  private static List<Event> fiveEach(IntFunction<Event> event) {
    return IntStream.range(0, 5 * PEOPLE).mapToObj(event).toList();
  }

  private static List<Event> changes(boolean withSchemas, String keyColumn) {
    return IntStream.range(0, PEOPLE)
        .mapToObj(i -> Formats.lifeOfARow(withSchemas, keyColumn, i, "canary" + i + "_"))
        .flatMap(List::stream)
        .toList();
  }

  private static List<Event> cloudEvents(boolean structured) {
    IntFunction<String> data =
        person ->
            event(null, "{'user_id':'u%d','email':'canary%<d_@example.org'}", person).valueText();
    return fiveEach(
        i -> Formats.cloudEvent(structured, i, "u" + i % PEOPLE, data.apply(i % PEOPLE)));
  }

  private void add(String stream, String id, List<Event> events) {
    shapes.put(stream, new Shape(id, events, null));
  }

  private void addShapes() {
    add(
        "readme",
        "7",
        List.of(event(null, "{'type':'order','user_id':7,'name':'canary7_','total':9}")));
    add(
        "payments",
        "c7",
        fiveEach(
            i ->
                event(
                    null,
                    "{'id':'ch_%d','customer':'c%d','receipt_email':'canary%<d_@example.org'}",
                    i,
                    i % PEOPLE)));
    add(
        "expanded",
        "c7",
        fiveEach(
            i ->
                i < 2 * PEOPLE
                    ? event(null, "{'customer':'c%d','note':'canary%<d_'}", i % PEOPLE)
                    : event(
                        null,
                        "{'customer':{'id':'c%d','email':'canary%<d_@example.org'}}",
                        i % PEOPLE)));
    add("by-address", HERS + "@example.org", changes(false, "email"));
    add("connect", "7", changes(true, "id"));
    add(
        "in-a-string",
        "7",
        fiveEach(
            i ->
                event(
                    null,
                    "{'op':'u','after':'{\\'id\\':%d,\\'email\\':\\'canary%<d_@example.org\\'}'}",
                    i % PEOPLE)));
    add(
        "int-keys",
        "7",
        fiveEach(i -> keyed(ByteBuffer.allocate(4).putInt(i % PEOPLE), i % PEOPLE)));
    add(
        "uuid-keys",
        new UUID(1, HER).toString(),
        fiveEach(i -> keyed(ByteBuffer.allocate(16).putLong(1).putLong(i % PEOPLE), i % PEOPLE)));
    add("structured", "u7", cloudEvents(true));
    add("binary", "u7", cloudEvents(false));
    shapes.put(
        "avro",
        new Shape(
            "7",
            fiveEach(
                i ->
                    Event.of(0, "o-" + i, "\0\0\0\0\1\22canary" + i % PEOPLE + "_")
                        .withHeader("buyer", "" + i % PEOPLE)),
            UnaryOperator.identity()));
    shapes.put(
        "placeholder",
        new Shape(
            "u7",
            fiveEach(
                i ->
                    i < 3 * PEOPLE
                        ? event(
                            null, "{'user_id':'u%d','email':'canary%<d_@example.org'}", i % PEOPLE)
                        : event(null, "{'user_id':'tbd','email':'canary%d_@example.org'}", i)),
            draft ->
                draft.replace("id: $.user_id", "id: [$.user_id, $.email]") + "not_ids: [tbd]\n"));
  }

  @Test
  void eachShapeGoesFromItsDraftToAnErasureThatLeavesNothingOfHersAndAllOfTheirs()
      throws Exception {
    addShapes();
    try (var cluster = Clusters.start();
        var threads = Executors.newFixedThreadPool(4)) {
      var migrations = new ArrayList<Callable<JsonNode>>();
      shapes.forEach((stream, shape) -> migrations.add(() -> migrate(cluster, stream, shape)));
      var checks = new ArrayList<JsonNode>();
      for (Future<JsonNode> migration : threads.invokeAll(migrations)) {
        checks.add(migration.get());
      }
      var erase = new ArrayList<Object>(List.of("erase", "--yes", "--timeout", 60));
      shapes.values().stream().map(Shape::id).distinct().forEach(erase::add);
      cluster.shredlog().run(erase.toArray());

      assertThat(new DiskScan("canary").all(cluster.folder())).isEmpty();
      var read = new LinkedHashMap<String, List<ConsumerRecord<byte[], byte[]>>>();
      shapes.forEach(
          (stream, shape) -> {
            read.put(stream, new Shelf(cluster, stream).read("reader", shape.events.size()));
            assertOnlyHersIsGone(stream, shape.events, Shelf.events(read.get(stream)));
          });
      assertStillCloudEvents(read.get("structured").get(HER));
      assertStillCloudEvents(read.get("binary").get(HER));
      String after =
          JSON.readTree(read.get("in-a-string").get(HER).value()).path("after").asString();
      assertThat(after).isEqualTo("{\"id\":7,\"email\":null}");
      assertConnectStillReads(
          checks.get(List.copyOf(shapes.keySet()).indexOf("connect")), read.get("connect"));
    }
  }

  /** Returns the policy's check. */
  private static JsonNode migrate(LocalCluster cluster, String stream, Shape shape)
      throws Exception {
    Shredlog shredlog = cluster.shredlog();
    var shelf = new Shelf(cluster, stream);
    shredlog.run("stream", "create", stream, "--partitions", 1, "--plaintext");
    shelf.append(shape.events);
    // The shapes are unrelated systems, which give the same addresses to different ids.
    String draft = shredlog.run("policy", "suggest", stream, "--compare-events=0").out();
    assertThat(draft).doesNotContain("canary");
    Path policy = shelf.file(stream + ".yaml", draft);
    if (shape.settle != null) {
      for (Shredlog.Result refused :
          List.of(
              shredlog.attempt(
                  "policy", "check", stream, "--policy", policy, "--strict", "--compare-events=0"),
              shredlog.attempt("migrate", "readers", stream, "--policy", policy, "--yes"))) {
        assertThat(refused.exitCode()).as(draft).isNotZero();
        assertThat(refused.text()).contains("still a draft");
      }
      shelf.file(
          stream + ".yaml", shape.settle.apply(draft.replaceFirst("unsure:\n(  - .*\n)+", "")));
    }
    JsonNode check =
        shredlog.json(
            "policy", "check", stream, "--policy", policy, "--strict", "--compare-events=0");
    shredlog.run("migrate", "run", stream, "--policy", policy, "--yes");
    return check;
  }

  private static void assertOnlyHersIsGone(String stream, List<Event> sent, List<Event> read) {
    assertThat(read).as(stream).hasSameSizeAs(sent);
    assertThat(sent).anyMatch(event -> text(event).contains(HERS));
    for (int i = 0; i < sent.size(); i++) {
      Event was = sent.get(i);
      if (text(was).contains(HERS)) {
        assertThat(text(read.get(i))).as(stream).doesNotContain("canary");
      } else {
        assertThat(read.get(i))
            .as(stream)
            .isEqualTo(new Event(i, 0, was.key(), was.value(), was.headers()));
      }
    }
  }

  private static void assertStillCloudEvents(ConsumerRecord<byte[], byte[]> record) {
    CloudEvent event = KafkaMessageFactory.createReader(record).toEvent();
    assertThat(
            List.of(
                event.getId(), event.getType(), event.getSubject(), event.getSource().getPath()))
        .containsExactly("e-7", "org.example.user.updated", "u7", "/accounts");
    assertThat(event.getTime()).isNotNull();
    assertThat(new String(event.getData().toBytes(), UTF_8))
        .isEqualTo("{\"user_id\":\"u7\",\"email\":null}");
  }

  private static void assertConnectStillReads(
      JsonNode check, List<ConsumerRecord<byte[], byte[]>> records) {
    assertThat(
            check.findParents("required").stream()
                .filter(field -> field.path("required").asBoolean())
                .map(field -> field.path("path").asString()))
        .isEmpty();
    try (var values = Formats.converter(true, false)) {
      records.forEach(record -> values.toConnectData("t", record.value()));
      Struct change = (Struct) values.toConnectData("t", records.get(4 * HER).value()).value();
      assertThat(change.getStruct("after").getString("email")).isEmpty();
      assertThat(change.getStruct("after").getString("first_name")).isNull();
      assertThat(change.getString("op")).isEqualTo("c");
      assertThat(change.getStruct("source").getString("name")).isEqualTo("shop");
      assertThat(change.getStruct("after").getInt32("id")).isEqualTo(HER);
    }
  }

  @Test
  void theDemosStreamHasOneGuessWhichIsThatCouriersAreNumberedApart(@TempDir Path folder)
      throws Exception {
    var traffic = new Traffic(1, 20_000, 2000, 1);
    var made = new io.shredlog.benchmark.traffic.Event();
    var lines = new StringBuilder();
    for (int number = 0; number < traffic.historyEvents(); number++) {
      traffic.generate(number, made);
      var line =
          JSON.createObjectNode().put("topic", "t").put("partition", 0).put("offset", number);
      line.put("key", new String(made.key(), UTF_8))
          .put("payload", new String(made.copyOfValue(), UTF_8));
      lines.append(line).append('\n');
    }
    Path sample = Files.writeString(folder.resolve("sample.jsonl"), lines);
    var shredlog = new Shredlog(Clusters.LAUNCHER, folder.resolve("unused.yaml"));
    String draft = shredlog.run("policy", "suggest", "--sample", sample).out();
    assertThat(draft)
        .contains("owns: [$.buyer, $.ship_to]", "owns: [key, ")
        .containsOnlyOnce("unsure:");
    String guesses = draft.substring(draft.indexOf("unsure:")).split("\n(?=\\S)", 2)[0];
    assertThat(guesses.lines().filter(line -> line.strip().startsWith("- ")))
        .isNotEmpty()
        .allMatch(line -> line.contains("`kind`") && line.contains("courier"));
    Path policy = Files.writeString(folder.resolve("policy.yaml"), draft.replace(guesses, ""));
    shredlog.run("policy", "check", "--sample", sample, "--policy", policy, "--strict");
  }

  private static String text(Event event) {
    EventBatch batch = EventBatch.of(List.of(event));
    return new String(batch.bytes(), 0, batch.sizeBytes(), UTF_8);
  }
}
