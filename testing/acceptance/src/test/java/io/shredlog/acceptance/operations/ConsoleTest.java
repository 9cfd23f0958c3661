package io.shredlog.acceptance.operations;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.acceptance.Clusters;
import io.shredlog.benchmark.operator.Folders;
import io.shredlog.benchmark.operator.Http;
import io.shredlog.benchmark.operator.LocalCluster;
import io.shredlog.benchmark.operator.Shredlog;
import io.shredlog.benchmark.operator.Time;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.openqa.selenium.By;

/** Drives the console in Chromium. Screenshots are left in {@code target/}. */
class ConsoleTest {
  private static final String HOSTILE = "x<img src=x onerror=alert(1)>";
  private static final String POLICY =
      """
      type: $.type
      entities:
        order: &event
          clear: [$.type, $.user]
          people: [{id: $.user, owns: [$.name]}]
        refund: *event
        review: *event
        shipment: *event
        "<img src=y>": *event
      """;
  private static final List<String> TYPES = List.of("order", "refund", "review", "shipment");
  private static final String HOSTILE_TYPE = "<img src=y>";

  @Test
  void showsAMigrationItsConsumersAndErasuresButNoPersonalValue() throws IOException {
    try (var cluster = Clusters.start()) {
      beginMigration(cluster);
      try (var browser = new Browser(cluster.scratch())) {
        browser.driver.get(cluster.profile().adminUrls().getFirst());
        browser.signIn("wrong");
        browser.awaitText("sign-in-problem", "The token is missing or wrong");
        browser.signIn(cluster.profile().token());

        browser.awaitText("migration", "writers: done");
        cluster.shredlog().run("migrate", "backfill", "events", "--max-rate", 20_000, "--no-wait");
        browser.awaitText("migration", "backfill: running");
        assertThat(browser.text("migration"))
            .containsPattern("\\devents a second.*\\d (s|min)time left");
        browser.awaitText("consumers", "consumer-stalled");
        browser.awaitText("findings", "malformed");
        browser.awaitText("erasures", "TICKET-2");
        browser.awaitText("nodes", "keeper-4");
        assertThat(browser.text("consumers")).contains("service-299");
        browser.screenshot("console");

        cluster
            .shredlog()
            .run(
                "consumer",
                "set",
                HOSTILE,
                "--stream",
                "events",
                "--reads",
                "open",
                "--start",
                "earliest",
                "--types",
                HOSTILE_TYPE);
        browser.awaitText("consumers", HOSTILE_TYPE);
        browser.awaitText("consumers", HOSTILE);
        assertThat(browser.driver.findElements(By.tagName("img"))).isEmpty();
        assertThat(browser.driver.getPageSource()).doesNotContain("canary");
        assertThat(cluster.shredlog().run("migrate", "report", "events").out()).contains(HOSTILE);

        browser.driver.executeScript(
            "document.querySelector('#erasures tr:last-child button').click()");
        browser.awaitText("receipt-text", "signature");
        assertThat(browser.text("receipt-text")).contains("TICKET-1").doesNotContain("canary");
        browser.screenshot("console-receipt");
        browser.driver.findElement(By.cssSelector("#receipt button")).click();

        addNodesThatNeverStart(new Http(cluster.profile()), 993);
        browser.awaitText("health", "7 of 1000 nodes up");
        browser.driver.executeScript(
            "document.querySelector('#nodes [data-name=spare-992]').click()");
        browser.awaitText("nodes", "spare-992");
        browser.driver.executeScript(
            "document.querySelector('#consumers [data-name=service-7]').click()");
        Time.within(
            Duration.ofSeconds(90), () -> !browser.text("consumers").contains("service-299"));
        assertThat(browser.text("consumers")).contains("service-7").doesNotContain("service-299");
        assertThat(browser.text("alarms"))
            .as("not hidden by the nodes' alarms")
            .contains("consumer-stalled");
        browser.screenshot("console-large");
      }
    }
  }

  private static void beginMigration(LocalCluster cluster) throws IOException {
    Shredlog shredlog = cluster.shredlog();
    shredlog.run("erase", "canary-gone", "--ref", "TICKET-1", "--yes");
    shredlog.run("stream", "create", "events", "--partitions", 2, "--plaintext");
    Path events = cluster.scratch().resolve("events");
    try (var out = Files.newBufferedWriter(events, UTF_8)) {
      out.write("{\"canary\": broken\n");
      for (int i = 0; i < 400_000; i++) {
        out.write(
            "{\"type\":\"%s\",\"user\":\"canary-%d\",\"name\":\"canary\"}\n"
                .formatted(TYPES.get(i % 4), i % 999));
      }
    }
    kcat(cluster, "-P", "-p", "0", "-l", events.toString());
    Path policy = Folders.write(cluster.scratch().resolve("policy.yaml"), POLICY);
    String consumers =
        IntStream.range(0, 300)
            .mapToObj(
                i ->
                    "- {name: service-%d, reads: %s, types: [order, %s], start: latest, max_stall: 1h}\n"
                        .formatted(i, i % 3 == 0 ? "sealed" : "open", TYPES.get(i % 4)))
            .collect(Collectors.joining("", "stream: events\nconsumers:\n", ""));
    shredlog.run(
        "consumer", "apply", Folders.write(cluster.scratch().resolve("consumers.yaml"), consumers));
    shredlog.run(
        "consumer", "set", "billing", "--stream", "events", "--reads", "open", "--max-stall", "2s");
    shredlog.run("migrate", "run", "events", "--policy", policy, "--yes", "--until", "writers");
    shredlog.run("erase", "canary-7", "--ref", "TICKET-2", "--yes", "--until", "key-destroyed");
    for (int i = 0; i < 8; i++) {
      kcat(cluster, "-C", "-e", "-q", "-X", "client.id=service-" + i);
    }
    IntStream.range(8, 300)
        .parallel()
        .forEach(
            i ->
                kcat(
                    cluster,
                    "-C",
                    "-e",
                    "-q",
                    "-o",
                    "-8",
                    "-X",
                    "fetch.wait.max.ms=10",
                    "-X",
                    "client.id=service-" + i));
    kcat(
        cluster, "-C", "-c", "1", "-X", "queued.max.messages.kbytes=10", "-X", "client.id=billing");
  }

  private static void kcat(LocalCluster cluster, String... options) {
    var command = new ArrayList<>(List.of("kcat", "-b", cluster.bootstrap(), "-t", "events"));
    command.addAll(List.of(options));
    Shredlog.execute(command.toArray(String[]::new)).orThrow();
  }

  private static void addNodesThatNeverStart(Http http, int count) {
    IntStream.range(0, count)
        .parallel()
        .forEach(
            i ->
                http.post(
                    "node/add",
                    Map.of(
                        "id",
                        1000 + i,
                        "name",
                        "spare-" + i,
                        "roles",
                        List.of("log"),
                        "zone",
                        "z",
                        "host",
                        "127.0.0.1")));
  }
}
