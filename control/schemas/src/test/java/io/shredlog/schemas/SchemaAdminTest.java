package io.shredlog.schemas;

import static io.shredlog.sealing.schema.Schema.Format.AVRO;
import static io.shredlog.sealing.schema.Schema.Format.JSON;
import static io.shredlog.sealing.schema.Schema.Format.PROTOBUF;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.SimCluster;
import io.shredlog.cluster.Table;
import io.shredlog.cluster.admin.Route;
import io.shredlog.env.Nothing;
import io.shredlog.envsim.SimWorld;
import io.shredlog.schemas.SchemaRoutes.Batch;
import io.shredlog.schemas.SchemaRoutes.Listed;
import io.shredlog.schemas.SchemaRoutes.Loaded;
import io.shredlog.schemas.SchemaRoutes.Refused;
import io.shredlog.sealing.schema.Schema;
import io.shredlog.sealing.schema.SchemaId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SchemaAdminTest {
  private static final String GUID = "0b9e2c1a-7d34-4f60-a1c5-3e8f6d2b9a47";

  private SimWorld world;
  private SimCluster<HeldSchemas> cluster;

  private void start(long seed) {
    world = new SimWorld(seed);
    cluster = new SimCluster<>(world, SchemaAdminTest::serve);
  }

  private static HeldSchemas serve(NodeContext node) {
    new SchemaAdmin(node).serve();
    return new HeldSchemas(node.metadata());
  }

  private <Q, R> R call(Route<Q, R> route, Q request) {
    return world.await(cluster.context(1).admin().call("tester", route, request));
  }

  private static Definition schema(int id, Schema.Format type, String text) {
    return new Definition(id, null, type, text.replace('\'', '"'), null, null, null);
  }

  private static String recordOf(String name, String type) {
    return "{\"type\":\"record\",\"name\":\"%s\",\"fields\":[{\"name\":\"a\",\"type\":\"%s\"}]}"
        .formatted(name, type);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          AVRO | {'type':'record','name':'s.A','fields':[{'name':'a','type':['null','s.A']}]} \
               | {'namespace':'s', 'doc':'x', 'name':'A','type':'record','fields':[{'name':'a','type':['null','A']}]} \
               | {'type':'record','name':'s.A','fields':[{'name':'a','type':['s.A','null']}]}
          AVRO | 'long' | {'type':'long'} | 'string'
          PROTOBUF | syntax='proto3'; message A {int32 a=1; string b=2;} \
                   | syntax = 'proto3'; /* x */ message A { string b = 2; int32 a = 1; } \
                   | syntax='proto3'; message A {int32 a=2; string b=1;}
          JSON | {'title':'A','type':'object'} | { 'type': 'object', 'title': 'A' } | {'title':'A','type':'array'}
          """)
  void anIdKeepsItsMeaningHoweverItIsSpelt(
      Schema.Format type, String first, String respelt, String other) {
    start(1);
    assertThat(call(SchemaRoutes.ADD, schema(7, type, first)).added()).isOne();

    assertThat(call(SchemaRoutes.ADD, schema(7, type, respelt)).held()).isOne();
    assertThatThrownBy(() -> call(SchemaRoutes.ADD, schema(7, type, other)))
        .hasMessageContaining("another schema as 7");
    assertThat(call(SchemaRoutes.SHOW, new SchemaRoutes.Named("7")).schema())
        .isEqualTo(first.replace('\'', '"'));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void ofTwoVersionsOfAReferenceTheFirstThatIsMetCounts(boolean customerFirst) {
    start(15);
    String order =
        "{'type':'record','name':'Order','fields':[{'name':'by','type':%s},{'name':'to','type':'Address'}]}"
            .replace('\'', '"');
    call(SchemaRoutes.ADD, schema(1, AVRO, recordOf("Address", "int")));
    call(SchemaRoutes.ADD, schema(2, AVRO, recordOf("Address", "string")));
    call(
        SchemaRoutes.ADD,
        new Definition(
            3, null, AVRO, recordOf("Customer", "Address"), Map.of("Address", 1), null, null));
    var references = new TreeMap<>(Map.of("Address", 2, "Customer", 3));
    var both =
        new Definition(
            4,
            null,
            AVRO,
            order.formatted("\"Customer\""),
            customerFirst ? references.descendingMap() : references,
            null,
            null);
    String inline =
        recordOf("Customer", "Address")
            .replace("\"Address\"", recordOf("Address", customerFirst ? "int" : "string"));
    call(SchemaRoutes.ADD, schema(5, AVRO, order.formatted(inline)));

    assertThat(call(SchemaRoutes.ADD, both).added()).isOne();

    assertThat(call(SchemaRoutes.ADD, both).held()).isOne();
    world.runFor(Duration.ofSeconds(1));
    HeldSchemas held = cluster.services(3);
    assertThat(held.find(SchemaId.of(4)).readsAs(held.find(SchemaId.of(5)))).isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"int", "string"})
  void aSyncLeavesItToTheOperatorIfTheVersionsDiffer(String second) {
    start(16);
    call(SchemaRoutes.ADD, schema(1, AVRO, recordOf("Address", "int")));
    call(SchemaRoutes.ADD, schema(2, AVRO, " " + recordOf("Address", second)));
    call(SchemaRoutes.ADD, referring(3, recordOf("Customer", "Address"), Map.of("Address", 1)));
    var references = new TreeMap<>(Map.of("Address", 2, "Customer", 3));
    String order = recordOf("Order", "Customer");
    var sync = new SchemaRoutes.Batch("http://registry", List.of(referring(4, order, references)));

    List<SchemaRoutes.Refused> refused = call(SchemaRoutes.LOAD, sync).refused();

    assertThat(refused)
        .hasSize(second.equals("int") ? 0 : 1)
        .allMatch(one -> !one.conflict() && one.reason().contains("two versions"));
    call(SchemaRoutes.ADD, referring(4, order, references.descendingMap()));
    assertThat(call(SchemaRoutes.LOAD, sync).held()).isOne();
  }

  private static Definition referring(int id, String text, Map<String, Integer> references) {
    return new Definition(id, null, AVRO, text, references, null, null);
  }

  @Test
  void confluentsVariantIsBuiltIn() {
    start(17);
    String text =
        "syntax='proto3'; import 'confluent/type/variant.proto'; message A {confluent.type.Variant a=1;}";
    Definition variant = schema(2, PROTOBUF, text);
    assertThat(call(SchemaRoutes.ADD, variant).added()).isOne();
  }

  @Test
  void aWrongFileDoesNotUseUpItsId() {
    start(6);
    Map.of(
            schema(1, PROTOBUF, ""), "empty",
            schema(1, PROTOBUF, "// An order\rmessage A {}\r"), "CR alone",
            schema(1, JSON, recordOf("A", "int")), "an Avro schema",
            schema(1, JSON, "{'schemaType':'JSON','schema':'{}'}"), "a registry's answer",
            schema(1, JSON, "'{}'"), "an object",
            schema(1, JSON, "{\n'a':1,\n}"), "line 3")
        .forEach(
            (wrong, cause) ->
                assertThatThrownBy(() -> call(SchemaRoutes.ADD, wrong))
                    .hasMessageContaining(cause));

    assertThat(
            call(SchemaRoutes.ADD, schema(1, PROTOBUF, "// An order\r\nmessage A {}\r\n")).added())
        .isOne();
  }

  @Test
  void aGuidStandsForItsSchemaAndForNoOther() {
    start(2);
    call(SchemaRoutes.ADD, schema(1, AVRO, recordOf("A", "int")));
    String upper = GUID.toUpperCase(Locale.ROOT);
    call(SchemaRoutes.ADD, new Definition(1, upper, AVRO, recordOf("A", "int"), null, null, null));
    var usurper = new Definition(2, GUID, AVRO, recordOf("B", "int"), null, null, null);

    assertThatThrownBy(() -> call(SchemaRoutes.ADD, usurper)).hasMessageContaining(GUID);
    assertThat(cluster.services(3).find(SchemaId.of(UUID.fromString(GUID))).name()).isEqualTo("A");
    assertThat(call(SchemaRoutes.LIST, Nothing.NOTHING).schemas())
        .extracting(Listed::guids)
        .containsExactly(List.of(GUID));
  }

  @Test
  void aBatchAddsWhatItCanAndSaysWhyNotTheRest() {
    start(3);
    List<Definition> schemas =
        List.of(
            schema(1, AVRO, recordOf("A", "int")),
            new Definition(2, null, AVRO, recordOf("B", "A"), Map.of("A", 1), "b", 1),
            new Definition(3, null, AVRO, recordOf("C", "B"), Map.of("B", 2), "c", 1),
            new Definition(4, null, AVRO, recordOf("D", "X"), Map.of("X", 9), "d", 1),
            new Definition(5, null, AVRO, recordOf("E", "E"), Map.of("E", 5), "e", 1),
            schema(6, PROTOBUF, "message {"),
            schema(7, JSON, " ".repeat(Definition.MOST_BYTES - 2) + "{}"),
            schema(8, JSON, " ".repeat(Definition.MOST_BYTES - 1) + "{}"));

    Loaded loaded = call(SchemaRoutes.LOAD, new Batch("a test", schemas));

    assertThat(loaded.added()).isEqualTo(4);
    assertThat(loaded.refused()).extracting(Refused::schema).containsExactly("4", "5", "6", "8");
    assertThat(cluster.services(2).find(SchemaId.of(3)).name()).isEqualTo("C");
    assertThat(cluster.services(2).find(SchemaId.of(4))).isNull();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void ofRivalsForAnIdOneWinsEverywhereWhileControllersFail(long seed) {
    start(seed);
    var acknowledged = new TreeMap<Integer, List<String>>();
    for (int round = 0; round < 10; round++) {
      int id = round;
      for (int node : List.of(101, 102, 103)) {
        CompletableFuture<Loaded> added =
            cluster
                .context(node)
                .admin()
                .call("tester", SchemaRoutes.ADD, schema(id, AVRO, recordOf("N" + node, "int")));
        added.thenRun(
            () -> acknowledged.computeIfAbsent(id, _ -> new ArrayList<>()).add("N" + node));
      }
      world.runFor(ofMillis(world.random().nextInt(8)));
      cluster.machine(1 + world.random().nextInt(3)).cutPower();
      world.runFor(ofSeconds(2));
      cluster.startAll();
    }
    world.runFor(ofSeconds(15));

    assertThat(acknowledged).hasSizeGreaterThan(7);
    acknowledged.forEach(
        (id, winners) ->
            cluster
                .ids()
                .forEach(
                    node ->
                        assertThat(winners)
                            .containsExactly(cluster.services(node).find(SchemaId.of(id)).name())));
  }

  private static Definition noise(int id, int bytes) {
    byte[] noise = new byte[bytes];
    new Random(id).nextBytes(noise);
    return schema(id, JSON, "{'description':'" + Base64.getEncoder().encodeToString(noise) + "'}");
  }

  @Test
  void theTotalHasALimitAndWhatIsHeldCanStillBeOffered() {
    start(4);
    IntStream.range(0, 23).forEach(id -> call(SchemaRoutes.ADD, noise(id, 700_000)));

    assertThatThrownBy(() -> call(SchemaRoutes.ADD, noise(23, 700_000)))
        .hasMessageContaining("16 MiB");
    assertThat(call(SchemaRoutes.ADD, noise(0, 700_000)).held()).isOne();
  }

  @Test
  void otherChangesSaveNoSchemaAgainAndALoneNodeStartsWithThemAll() {
    start(5);
    for (int from = 0; from < 3000; from += 200) {
      var some = IntStream.range(from, from + 200).mapToObj(id -> noise(id, 500)).toList();
      call(SchemaRoutes.LOAD, new Batch("a test", some));
    }
    world.runFor(ofSeconds(2));
    var disk = cluster.machine(101).disk();
    List<String> before = schemaFiles(disk.contents().keySet());

    world.await(
        cluster
            .context(1)
            .metadata()
            .update(tx -> tx.put(new Table<>("other", String.class), "a", "b")));
    world.runFor(ofSeconds(2));

    assertThat(disk.contents().get("metadata"))
        .hasSizeLessThan(20_000)
        .asString()
        .contains("other");
    assertThat(schemaFiles(disk.contents().keySet())).hasSize(1).isEqualTo(before);
    cluster.ids().forEach(node -> cluster.machine(node).cutPower());
    cluster.start(101);
    world.runFor(ofSeconds(10));
    assertThat(cluster.services(101).find(SchemaId.of(2999))).isNotNull();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12})
  void aPowerCutWhileSavingLosesNoSchemaThatWasSaved(int change) {
    start(change);
    call(SchemaRoutes.ADD, noise(1, 10));
    world.runFor(ofSeconds(2));
    cluster.machine(101).disk().cutPowerAtChange(change);
    call(SchemaRoutes.ADD, noise(2, 10));
    world.runFor(ofSeconds(2));

    cluster.ids().forEach(node -> cluster.machine(node).cutPower());
    cluster.start(101);
    world.runFor(ofSeconds(10));
    assertThat(cluster.services(101).find(SchemaId.of(1))).isNotNull();
  }

  private static List<String> schemaFiles(Set<String> paths) {
    return paths.stream().filter(path -> path.startsWith("metadata-schemas/")).toList();
  }
}
