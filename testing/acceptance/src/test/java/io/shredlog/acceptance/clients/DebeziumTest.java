package io.shredlog.acceptance.clients;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.json.JsonMapper;

/** Debezium under distributed Connect, through kills, a migration and an erasure. */
class DebeziumTest extends SharedCluster {
  private static final List<String> TABLES = List.of("customers", "addresses");
  private static final String POLICY =
      """
      entities:
        "*": {clear: ["header:*"], people: [{id: key:$.id, owns: [key, $]}]}
        no_value: {clear: ["header:*"], people: [{id: key:$.id, owns: [key]}]}
      """;

  private Postgres database;

  @Test
  void theFoldedTopicsEqualTheTables() throws Exception {
    Path policy = Tables.file(cluster, POLICY);
    Tables.run(cluster, "stream rule add connect-* --no-personal-data");
    Tables.run(cluster, "stream rule add cdc.public.addresses --policy " + policy);
    Tables.run(cluster, "stream create cdc.public.customers --plaintext --compact --partitions 2");
    try (var postgres = new Postgres(cluster.scratch())) {
      database = postgres;
      change("create table %s (id int primary key, name text)");
      change(
          "insert into %s select n, 'private-' || repeat(n || '.', 2) from generate_series(1, 200) n");
      startConnect();
      addConnector();
      awaitTables("true");
      assertThat(Tables.isOnAnyDisk(cluster, 7)).as("one topic is plaintext").isTrue();

      change("update %s set name = name || 'a' where id %% 2 = 1");
      cluster.nodes().getFirst().kill();
      change("delete from %s where id %% 10 = 0");
      cluster.restart();
      awaitTables("true");
      Tables.run(cluster, "stream compact cdc.public.customers");

      Tables.run(cluster, "migrate readers cdc.public.customers --yes --policy " + policy);
      change("update %s set name = name || 'b' where id %% 3 = 1");
      Tables.run(cluster, "migrate run cdc.public.customers --yes --policy " + policy);
      programs.getLast().close();
      change("delete from %s where id %% 10 = 1");
      List.of("connect-configs", "connect-offsets", "connect-status")
          .forEach(topic -> Tables.run(cluster, "stream compact " + topic));
      startConnect();
      awaitTables("true");

      Tables.run(cluster, "erase 7 --ref T-1 --yes");
      assertThat(Tables.isOnAnyDisk(cluster, 7)).isFalse();
      awaitTables("id <> 7");
      change("delete from %s where id in (7, 8)");
      awaitTables("true");
      Tables.run(cluster, "stream compact cdc.public.addresses");
      Program.await(
          () -> Tables.records(reader(), "cdc.public.addresses").size() == 199,
          () -> "one record for each key");
    }
  }

  private void change(String sql) {
    TABLES.forEach(table -> database.run(sql.formatted(table)));
  }

  private static Account reader() {
    return Account.on(cluster, "folder");
  }

  private void awaitTables(String condition) {
    for (String table : TABLES) {
      Map<String, String> wanted =
          database.run("select id, name from " + table + " where " + condition).stream()
              .map(line -> line.split("\\|", 2))
              .collect(Collectors.toMap(row -> "{\"id\":" + row[0] + "}", row -> row[1]));
      Tables.await(() -> names("cdc.public." + table), wanted, programs.getLast());
    }
  }

  private static Map<String, String> names(String topic) {
    Map<String, String> table = Tables.fold(reader(), topic);
    table.replaceAll(
        (_, change) -> JsonMapper.shared().readTree(change).at("/after/name").asString(""));
    return table;
  }

  private String connectsAddress() {
    return "http://127.0.0.1:" + (database.port + 1);
  }

  private void startConnect() {
    Account worker = Account.on(cluster, "connect");
    Properties settings =
        worker.java(
            "group.id=connect",
            "listeners=" + connectsAddress(),
            "plugin.discovery=service_load",
            "config.storage.topic=connect-configs",
            "offset.storage.topic=connect-offsets",
            "status.storage.topic=connect-status",
            "key.converter=org.apache.kafka.connect.json.JsonConverter",
            "key.converter.schemas.enable=false",
            "value.converter=org.apache.kafka.connect.json.JsonConverter",
            "value.converter.schemas.enable=false",
            "offset.flush.interval.ms=1000",
            "scheduled.rebalance.max.delay.ms=0");
    var command =
        Program.java(
            "target/debezium",
            "org.apache.kafka.connect.cli.ConnectDistributed",
            List.of(worker.file(settings)));
    programs.add(new Program(cluster.scratch(), command, Map.of(), List.of()));
  }

  private void addConnector() {
    var settings =
        Map.of(
            "connector.class",
            "io.debezium.connector.postgresql.PostgresConnector",
            "plugin.name",
            "pgoutput",
            "database.hostname",
            "127.0.0.1",
            "database.port",
            "" + database.port,
            "database.user",
            "shop",
            "database.dbname",
            "postgres",
            "topic.prefix",
            "cdc",
            "topic.creation.default.partitions",
            "2",
            "topic.creation.default.replication.factor",
            "-1",
            "topic.creation.default.cleanup.policy",
            "compact");
    HttpRequest request =
        HttpRequest.newBuilder(URI.create(connectsAddress() + "/connectors/shop/config"))
            .header("Content-Type", "application/json")
            .PUT(
                HttpRequest.BodyPublishers.ofString(
                    JsonMapper.shared().writeValueAsString(settings)))
            .build();
    try (HttpClient http = HttpClient.newHttpClient()) {
      Program.await(
          () ->
              http.sendAsync(request, HttpResponse.BodyHandlers.discarding())
                  .handle((reply, error) -> error == null && reply.statusCode() < 300)
                  .join(),
          programs.getLast()::errors);
    }
  }
}
