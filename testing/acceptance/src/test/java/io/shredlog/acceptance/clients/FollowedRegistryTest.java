package io.shredlog.acceptance.clients;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import io.shredlog.acceptance.Clusters;
import io.shredlog.benchmark.check.DiskScan;
import io.shredlog.benchmark.operator.Folders;
import io.shredlog.benchmark.operator.LocalCluster;
import io.shredlog.benchmark.operator.Server;
import io.shredlog.benchmark.operator.Shredlog;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.security.KeyStore;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.junit.jupiter.api.Test;

/** A cluster follows a registry behind TLS and a login, while nodes and the registry fail. */
class FollowedRegistryTest {
  private static final String PASSWORD = "Larkspur-registry-password";
  private static final String STORE_PASSWORD = "changeit";
  private static final String POLICY =
      """
      version: 2
      type: schema
      entities:
        shop.Order: {clear: [$.buyer], people: [{id: $.buyer, owns: [$.name]}]}
      """;

  /** The title of each schema. One subject has them all, with each one's id as its version. */
  private final Map<Integer, String> titles = new ConcurrentHashMap<>(Map.of(1, "shop.Order"));

  private final List<Future<RecordMetadata>> sent = new ArrayList<>();
  private volatile boolean broken;

  @Test
  void aNewVersionIsFetchedWithNobodyCalledAndHeldOnesNeedNoRegistry() throws Exception {
    try (LocalCluster cluster = Clusters.start();
        var producer = Account.on(cluster, "shop").producer("batch.size=200")) {
      Shredlog shredlog = cluster.shredlog();
      Path store = cluster.scratch().resolve("registry.p12");
      HttpsServer registry = serve(store);
      try {
        String url = "https://127.0.0.1:" + registry.getAddress().getPort();
        assertThat(shredlog.attempt("schema", "sync", "--from", url).err())
            .contains("TLS handshake");
        assertThat(sync(cluster, url, store, "wrong").err()).contains("refused the login");
        sync(cluster, url, store, PASSWORD).orThrow();
        Path policy = Folders.write(cluster.scratch().resolve("policy.yaml"), POLICY);
        shredlog.run("stream", "create", "orders", "--partitions", 1, "--policy", policy);

        // Whichever node leads the controller, one of these rounds has another take its place.
        for (Server node : cluster.nodes()) {
          node.kill();
          int version = titles.size() + 1;
          titles.put(version, "shop.Order");
          send(producer, version, 1, version);
          awaitAllInOrder();
          cluster.restart();
        }

        broken = true;
        titles.put(9, "shop.Order");
        send(producer, 1, 2, 3, 4);
        awaitAllInOrder();
        send(producer, 9, 1);
        awaitAlarm(shredlog, "unknown-schema", "HTTP 500");
        broken = false;
        awaitAllInOrder();

        // A new leader of the controller makes a pass at once.
        broken = true;
        Server.killTogether(cluster.nodes());
        cluster.restart();
        awaitAlarm(shredlog, "schema-sync-failed", "HTTP 500");
        broken = false;
        awaitEndOfAlarm(shredlog, "schema-sync-failed");

        shredlog.run("erase", "7", "--yes", "--timeout", 120);

        // No version has this id, so only a question about it shows that it was reused.
        titles.put(2, "shop.Other");
        shredlog.run("erase", "8", "--yes", "--until", "key-destroyed");
        awaitAlarm(shredlog, "schema-conflict", "another schema as 2");
        assertThat(shredlog.run("erasure", "show", "8").text())
            .contains("key-destroyed", "reused-schema-2");
        titles.put(2, "shop.Order");
        shredlog.run("copy", "write-off", "reused-schema-2", "--reason", "unused", "--yes");
        shredlog.run("erase", "8", "--yes", "--timeout", 120);

        broken = true;
        assertThat(shredlog.attempt("schema", "unfollow").err()).contains("HTTP 500", "write-off");
        assertThat(sync(cluster, url + "/other", store, PASSWORD).err()).contains("write-off");

        broken = false;

        titles.put(1, "shop.Other");
        assertThat(sync(cluster, url, store, PASSWORD).err()).contains("another schema as 1");
        shredlog.run("erase", "9", "--yes", "--until", "key-destroyed");
        awaitAlarm(shredlog, "schema-conflict", "another schema as 1");
        assertThat(shredlog.json("copy", "list").findValuesAsString("id"))
            .contains("reused-schema-1");
        assertThat(shredlog.json("schema", "unfollow").path("from").asString()).isEqualTo(url);
        awaitEndOfAlarm(shredlog, "schema-conflict");
        assertThat(shredlog.json("schema", "list").findValuesAsString("name"))
            .hasSize(5)
            .containsOnly("shop.Order");
        assertThat(new DiskScan(PASSWORD).all(cluster.folder())).isEmpty();
      } finally {
        registry.stop(0);
      }
    }
  }

  private static Shredlog.Result sync(
      LocalCluster cluster, String url, Path store, String password) {
    String settings =
        """
        ssl.truststore.location=/the/brokers/own
        basic.auth.credentials.source=USER_INFO
        basic.auth.user.info=shredlog:%s
        schema.registry.ssl.truststore.location=%s
        schema.registry.ssl.truststore.password=%s
        """
            .formatted(password, store, STORE_PASSWORD);
    Path file = Folders.write(cluster.scratch().resolve("producer.properties"), settings);
    return cluster
        .shredlog()
        .attempt("schema", "sync", "--from", url, "--source-config", file, "--follow");
  }

  private void send(KafkaProducer<String, String> producer, int... schemas) {
    for (int schema : schemas) {
      String value = "\0\0\0\0" + (char) schema + "{\"buyer\":%d,\"name\":\"Ada\"}";
      IntStream.range(0, 50)
          .forEach(
              n -> sent.add(producer.send(new ProducerRecord<>("orders", value.formatted(n)))));
    }
  }

  private void awaitAllInOrder() throws Exception {
    for (int number = 0; number < sent.size(); number++) {
      assertThat(sent.get(number).get(2, TimeUnit.MINUTES).offset()).isEqualTo(number);
    }
  }

  private static void awaitAlarm(Shredlog shredlog, String kind, String cause) {
    Program.await(
        () ->
            shredlog
                .json("alarms")
                .valueStream()
                .anyMatch(
                    alarm ->
                        alarm.path("kind").asString().equals(kind)
                            && alarm.path("message").asString().contains(cause)),
        () -> kind + " among " + shredlog.json("alarms"));
  }

  private static void awaitEndOfAlarm(Shredlog shredlog, String kind) {
    Program.await(
        () -> !shredlog.json("alarms").findValuesAsString("kind").contains(kind),
        () -> "the end of " + kind);
  }

  private HttpsServer serve(Path store) throws Exception {
    String keytool = Path.of(System.getProperty("java.home"), "bin", "keytool").toString();
    String making = " -genkeypair -keyalg EC -dname CN=registry -ext san=ip:127.0.0.1 -storepass ";
    Shredlog.execute((keytool + making + STORE_PASSWORD + " -keystore " + store).split(" "))
        .orThrow();
    var keys = KeyManagerFactory.getInstance("PKIX");
    keys.init(
        KeyStore.getInstance(store.toFile(), STORE_PASSWORD.toCharArray()),
        STORE_PASSWORD.toCharArray());
    var tls = SSLContext.getInstance("TLS");
    tls.init(keys.getKeyManagers(), null, null);
    var server = HttpsServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.setHttpsConfigurator(new HttpsConfigurator(tls));
    server.createContext("/", this::answer);
    server.start();
    return server;
  }

  private void answer(HttpExchange exchange) throws IOException {
    String last = exchange.getRequestURI().getPath().replaceFirst(".*/", "");
    String body =
        switch (last) {
          case "subjects" -> "[\"orders-value\"]";
          // The first alone, so that only a fetch by id can bring the others.
          case "versions" -> "[1]";
          default ->
              "{\"id\":%s,\"schemaType\":\"JSON\",\"schema\":\"{\\\"title\\\":\\\"%s\\\"}\"}"
                  .formatted(last, titles.get(Integer.valueOf(last)));
        };
    String login = Base64.getEncoder().encodeToString(("shredlog:" + PASSWORD).getBytes(UTF_8));
    boolean known =
        ("Basic " + login).equals(exchange.getRequestHeaders().getFirst("Authorization"));
    try (exchange) {
      boolean fails = broken && !exchange.getRequestURI().getPath().startsWith("/other/");
      exchange.sendResponseHeaders(fails ? 500 : known ? 200 : 401, body.length());
      exchange.getResponseBody().write(body.getBytes(UTF_8));
    }
  }
}
