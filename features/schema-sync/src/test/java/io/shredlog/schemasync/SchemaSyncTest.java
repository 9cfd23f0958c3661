package io.shredlog.schemasync;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.shredlog.env.Refusal;
import io.shredlog.schemas.Definition;
import io.shredlog.schemas.SchemaRoutes.Loaded;
import io.shredlog.schemas.SchemaRoutes.Refused;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Against the answers that Confluent's API reference gives, for what Apicurio does not offer. */
class SchemaSyncTest {
  private static final String GUID = "0b9e2c1a-7d34-4f60-a1c5-3e8f6d2b9a47";

  private final Map<String, String> answers = new ConcurrentHashMap<>();
  private final List<Definition> sent = new ArrayList<>();
  private final AtomicInteger busyFor = new AtomicInteger();
  private volatile String login;
  private HttpServer server;

  @BeforeEach
  void start() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/", this::answer);
    server.start();
  }

  @AfterEach
  void stop() {
    server.stop(0);
  }

  private void answer(HttpExchange exchange) throws IOException {
    String body = answers.get(exchange.getRequestURI().toString());
    boolean denied =
        login != null && !login.equals(exchange.getRequestHeaders().getFirst("Authorization"));
    int status = denied ? 401 : busyFor.getAndDecrement() > 0 ? 429 : body == null ? 404 : 200;
    byte[] bytes =
        (status == 200 ? body.replace('\'', '"') : "{\"error_code\":40401}").getBytes(UTF_8);
    exchange.getResponseHeaders().add("Connection", "close");
    exchange.sendResponseHeaders(status, bytes.length);
    try (exchange) {
      exchange.getResponseBody().write(bytes);
    }
  }

  private SchemaSync sync(Map<String, String> settings) {
    return new SchemaSync(
        "http://127.0.0.1:" + server.getAddress().getPort() + "/",
        settings,
        batch -> {
          sent.addAll(batch.schemas());
          return new Loaded(batch.schemas().size(), 0, List.of());
        });
  }

  private void register(String subject, int id, String more) {
    answers.put("/subjects/" + subject + "/versions?deleted=true", "[1]");
    answers.put(
        "/subjects/" + subject + "/versions/1?deleted=true",
        "{'id':%d,'schema':'x'%s}".formatted(id, more));
  }

  private static String referringTo(String subject) {
    return ",'references':[{'name':'n','subject':'%s','version':1}]".formatted(subject);
  }

  @Test
  void itSendsEachSchemaOnceAfterThoseThatItRefersToAndOnlyNewOnesLater() {
    answers.put(
        "/subjects?deleted=true", "['order','a/b c','twin',':.other:order','xml','orphan','gone']");
    register("order", 1, referringTo("a/b c") + ",'schemaType':'PROTOBUF','guid':'" + GUID + "'");
    register("a%2Fb%20c", 2, ",'schemaType':'PROTOBUF','deleted':true");
    register("twin", 2, ",'schemaType':'PROTOBUF'");
    register("%3A.other%3Aorder", 9, "");
    register("xml", 3, ",'schemaType':'XSD'");
    register("orphan", 4, referringTo("gone"));
    busyFor.set(1);

    try (SchemaSync sync = sync(Map.of())) {
      assertThat(sync.copyAll(_ -> {}).refused())
          .extracting(Refused::schema)
          .containsExactly("3", "4");
      answers.put("/subjects/twin/versions?deleted=true", "[1,5]");
      answers.put("/subjects/twin/versions/5?deleted=true", "{'id':6,'schema':'x'}");
      sync.copyAll(_ -> {});
    }

    assertThat(sent).extracting(Definition::id).containsExactly(2, 1, 6);
    assertThat(sent.get(1).references()).isEqualTo(Map.of("n", 2));
    assertThat(sent.get(1).guid()).isEqualTo(GUID);
  }

  @Test
  void itReadsOnPastTheRegistrysLimitOnAList() {
    answers.put(
        "/subjects?deleted=true",
        IntStream.range(0, 250)
            .mapToObj(n -> "'s" + n + "'")
            .collect(Collectors.joining(",", "[", "]")));
    answers.put("/subjects?deleted=true&offset=250", "['s250']");
    IntStream.rangeClosed(0, 250).forEach(n -> register("s" + n, n, ""));

    try (SchemaSync sync = sync(Map.of())) {
      assertThat(sync.copyAll(_ -> {}).added()).isEqualTo(251);
    }
  }

  @Test
  void itFetchesOneByIdOrGuid() {
    register("person", 2, "");
    answers.put("/schemas/ids/1", "{'schema':'x'" + referringTo("person") + "}");
    answers.put("/schemas/guids/" + GUID, "{'schema':'y'}");

    try (SchemaSync sync = sync(Map.of())) {
      sync.copy("1");
      sync.copy(GUID);
      assertThatThrownBy(() -> sync.copy("3")).hasMessageContaining("lacks it too");
    }

    assertThat(sent).extracting(Definition::id).containsExactly(2, 1, null);
    assertThat(sent.getLast().guid()).isEqualTo(GUID);
  }

  @Test
  void itLogsInAndShowsNoSecret() {
    answers.put("/subjects?deleted=true", "[]");
    login = "Bearer canary";
    try (SchemaSync right = sync(Map.of(RegistrySettings.TOKEN, "canary"));
        SchemaSync wrong = sync(Map.of(RegistrySettings.LOGIN, "me:canary"))) {
      right.check();
      assertThatThrownBy(wrong::check)
          .hasMessageContaining("HTTP 401")
          .hasMessageNotContaining("canary");
    }
    for (String name :
        List.of(RegistrySettings.TOKEN, RegistrySettings.LOGIN, "ssl.truststore.location")) {
      assertThatThrownBy(() -> sync(Map.of(name, "canary\n")))
          .isInstanceOf(Refusal.class)
          .hasMessageNotContaining("canary");
    }
    for (String url :
        List.of("http://me:canary@127.0.0.1", "http://127.0.0.1?canary", "canary:8081")) {
      assertThatThrownBy(() -> new FollowRoutes.Follow(url, null))
          .isInstanceOf(Refusal.class)
          .hasMessageNotContaining("canary");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "<html>",
        "",
        "[]",
        "{'id':1}",
        "{'schema':'x'}",
        "{'id':'a','schema':'x'}",
        "{'id':1,'schema':'x','references':[{}]}",
        "{'id':1,'schema':'x','references':[{'name':null,'subject':null,'version':1}]}"
      })
  void aWrongAnswerIsRefused(String answer) {
    answers.put("/subjects?deleted=true", "['s']");
    register("s", 1, "");
    answers.put("/subjects/s/versions/1?deleted=true", answer);

    try (SchemaSync sync = sync(Map.of())) {
      assertThatThrownBy(() -> sync.copyAll(_ -> {}))
          .hasMessageContaining("doesn't answer as a schema registry");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {":.shared:address", ":.:address"})
  void onlyAReferenceIntoItsOwnContextIsFollowed(String subject) {
    answers.put("/subjects?deleted=true", "['order','user']");
    register("order", 2, referringTo(subject));
    register(subject.replace(":", "%3A"), 7, "");
    register("user", 1, "");

    try (SchemaSync sync = sync(Map.of())) {
      List<Refused> refused = sync.copyAll(_ -> {}).refused();
      if (subject.contains("shared")) {
        assertThat(refused).singleElement().asString().contains("Schema 2", "another context");
        assertThat(sent).extracting(Definition::id).containsExactly(1);
      } else {
        assertThat(sent).extracting(Definition::id).containsExactly(7, 2, 1);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"x", "y"})
  void anUnusableSchemaIsAConflictIfTheClusterHasAnotherText(String held) {
    answers.put("/subjects?deleted=true", "['order']");
    register("order", 1, referringTo(":.shared:address"));

    try (SchemaSync sync = sync(Map.of())) {
      assertThat(sync.compareAll(List.of(1), _ -> Optional.of(held)).refused())
          .extracting(Refused::conflict)
          .containsExactly(held.equals("y"));
    }
  }

  @Test
  void twoTextsUnderOneIdAreAConflict() {
    answers.put("/subjects?deleted=true", "['order','user']");
    register("order", 1, "");
    register("user", 1, "");
    answers.put("/subjects/user/versions/1?deleted=true", "{'id':1,'schema':'y'}");

    try (SchemaSync sync = sync(Map.of())) {
      assertThat(sync.copyAll(_ -> {}).refused())
          .extracting(Refused::conflict)
          .containsExactly(true);
    }
  }
}
