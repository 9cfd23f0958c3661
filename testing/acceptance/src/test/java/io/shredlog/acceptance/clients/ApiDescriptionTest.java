package io.shredlog.acceptance.clients;

import static org.assertj.core.api.Assertions.assertThat;

import com.networknt.schema.SchemaRegistry;
import com.networknt.schema.SpecificationVersion;
import io.swagger.v3.parser.OpenAPIV3Parser;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import javax.net.ssl.SSLContext;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** Holds {@code /v1/openapi} against a parser of OpenAPI, and against what the node answers. */
class ApiDescriptionTest extends SharedCluster {
  private static final JsonMapper JSON = JsonMapper.shared();
  private static final SchemaRegistry SCHEMAS =
      SchemaRegistry.withDefaultDialect(SpecificationVersion.DRAFT_2020_12);

  /** Values that make a query about this test's cluster, by the request member's name. */
  private static final Map<String, Object> SUBJECTS =
      Map.of("stream", "orders", "name", "node-1", "id", "ben", "position", 1, "until", "accepted");

  private static AdminHttp http;
  private static JsonNode api;

  private final Set<String> answered = new HashSet<>();
  private JsonNode lastAnswer;

  @BeforeAll
  static void fetchDescription() throws Exception {
    http = new AdminHttp(cluster, SSLContext.getDefault());
    api = http.openApi();
  }

  @Test
  void theDescriptionIsValidOpenApi() {
    var parsed = new OpenAPIV3Parser().readContents(api.toString());

    assertThat(parsed.isOpenapi31()).isTrue();
    assertThat(parsed.getMessages()).isEmpty();
    assertThat(parsed.getOpenAPI().getPaths()).hasSize(api.get("paths").size()).isNotEmpty();
  }

  @Test
  void everyDescribedOperationIsServedAndRefusesAsDescribed() throws Exception {
    for (var operation : http.operations().entrySet()) {
      var response = http.postAsAdmin(operation.getKey(), "{\"no_such_member\":1}");

      assertThat(response.statusCode()).as(operation.getKey()).isEqualTo(400);
      assertFits(operation.getKey(), "/responses/default", JSON.readTree(response.body()));
    }
    assertThat(http.postAsAdmin("/v1/undescribed", "{}").statusCode()).isEqualTo(404);
  }

  @Test
  void theAnswersDuringAndAfterAMigrationFitTheirSchemas() throws Exception {
    var orders = Map.of("stream", "orders");
    Path policyFile = Orders.policyIn(cluster.scratch());
    String policy = Files.readString(policyFile);
    call("erase", Map.of("ids", Set.of("ada"), "ref", "T-1", "until", "erased"));
    call("hold/add", Map.of("ids", Set.of("cat"), "ref", "C-1"));
    call("schema/add", Map.of("id", 1, "type", "avro", "schema", "\"string\""));
    call("schema/show", Map.of("name", "1"));
    call("stream/create", Map.of("name", "orders", "partitions", 1, "contents", "plaintext"));
    try (var producer = Account.on(cluster, "shop").producer()) {
      producer.send(new ProducerRecord<>("orders", Orders.order("shop", 0, "ben"))).get();
      producer.send(new ProducerRecord<>("orders", "{malformed")).get();
    }
    call("consumer/set", Map.of("name", "billing", "stream", "orders", "reads", "open"));
    call(
        "migrate/try-matching", Map.of("match", Set.of("*"), "policies", Map.of("orders", policy)));
    call("migrate/readers", Map.of("stream", "orders", "policy", policy));
    cluster.shredlog().run("migrate", "readers", "orders", "--policy", policyFile, "--yes");
    cluster.shredlog().run("migrate", "writers", "orders", "--yes");
    call("migrate/backfill", orders);
    call("migrate/pause", orders);
    call("migrate/resume", orders);
    cluster.shredlog().attempt("migrate", "backfill", "orders");
    askEveryQuery();

    call("policy/apply", Map.of("stream", "orders", "policy", policy + "unattributed: quarantine"));
    cluster.shredlog().run("migrate", "backfill", "orders");
    call("migrate/cutover", Map.of("stream", "orders", "all", true));
    cluster.shredlog().run("migrate", "cutover", "orders", "--all");
    cluster.shredlog().run("migrate", "retire", "orders", "--yes");
    cluster.shredlog().run("backup", "create", cluster.scratch().resolve("backup"));
    askEveryQuery();
    call("quarantine/show", Map.of("stream", "orders", "partition", 0, "offset", 1));
    var ids = Set.of("ben");
    call("person/export", Map.of("ids", ids));
    String pass = lastAnswer.get("pass").asString();
    call("person/export", Map.of("ids", ids, "pass", pass, "from", lastAnswer.get("next").get(0)));
    call("person/export/recheck", Map.of("ids", ids, "pass", pass, "position", 0));
    call("person/find", Map.of("ids", ids));
    pass = lastAnswer.get("pass").asString();
    call("person/find", Map.of("ids", ids, "pass", pass, "from", lastAnswer.get("next").get(0)));
    call("person/readmit/dry-run", Map.of("ids", Set.of("ada")));
    call("hold/release", Map.of("ids", Set.of("cat")));
    call("stream/delete", Map.of("name", "orders"));

    var unanswered = new HashSet<String>();
    http.operations()
        .forEach(
            (path, operation) -> {
              if (!operation.get("x-changes").asBoolean() && !answered.contains(path)) {
                unanswered.add(path);
              }
            });
    assertThat(unanswered)
        .as(
            "queries that need an import or its source, a restore, a backup or recovery in progress or a reader's lease")
        .allMatch(
            path ->
                path.matches(
                    "/v1/(stream/import-status|key-shard/(load|unaccounted)|(restore|backup|reader|source)/.*)"));
  }

  private void askEveryQuery() throws Exception {
    for (var operation : http.operations().entrySet()) {
      if (!operation.getValue().get("x-changes").asBoolean()) {
        String reference = schemaOf(operation.getKey(), "/requestBody").get("$ref").asString();
        JsonNode members = api.at(reference.substring(1)).path("properties");
        ObjectNode request = JSON.valueToTree(SUBJECTS);
        request.putArray("ids").add("ada").add("ben").add("cat");
        exchange(operation.getKey(), request.retain(members.propertyNames()));
      }
    }
  }

  private void call(String route, Map<String, ?> request) throws Exception {
    assertThat(exchange("/v1/" + route, JSON.valueToTree(request))).isNull();
  }

  /** Returns the refusal, or null after a success. */
  private JsonNode exchange(String path, JsonNode request) throws Exception {
    var response = http.postAsAdmin(path, request.toString());
    JsonNode answer = JSON.readTree(response.body());
    if (response.statusCode() != 200) {
      assertFits(path, "/responses/default", answer);
      return answer;
    }
    assertFits(path, "/requestBody", request);
    assertFits(path, "/responses/200", answer);
    answered.add(path);
    lastAnswer = answer;
    return null;
  }

  private static JsonNode schemaOf(String path, String part) {
    return api.get("paths").get(path).at("/post" + part + "/content/application~1json/schema");
  }

  /** The description lets later releases add members. Here, one that it lacks is a fault. */
  private static void assertFits(String path, String part, JsonNode body) {
    ObjectNode schema = schemaOf(path, part).deepCopy().asObject();
    schema.set("components", api.get("components").deepCopy());
    schema
        .at("/components/schemas")
        .forEach(record -> record.asObject().put("additionalProperties", false));
    assertThat(SCHEMAS.getSchema(schema).validate(body)).as(path + part).isEmpty();
  }
}
