package io.shredlog.acceptance.operations;

import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.acceptance.Clusters;
import io.shredlog.benchmark.operator.Folders;
import io.shredlog.benchmark.operator.Http;
import io.shredlog.benchmark.operator.LocalCluster;
import io.shredlog.benchmark.operator.Shredlog;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.TestMethodOrder;

/** What the console says of purposes, and of a migration's figures. Plaintext comes last. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class ConsolePurposesTest {
  private static final String POLICY =
      """
      type: $.type
      entities:
        order: {clear: [key, $.type, $.user], people: [{id: $.user, purpose: tax, owns: [$.name]}]}
      """;

  private LocalCluster cluster;
  private Browser browser;
  private Http http;
  private Path policy;

  @BeforeAll
  void start() {
    cluster = Clusters.start();
    http = new Http(cluster.profile());
    policy = Folders.write(cluster.scratch().resolve("policy.yaml"), POLICY);
    http.post("purpose/set", Map.of("name", "tax", "keep_for", "10y"));
    http.post("purpose/set", Map.of("name", "ads"));
    create("invoices", order(6) + order(10) + order(14), "--policy", policy);
    browser = new Browser(cluster.scratch());
    browser.driver.get(cluster.profile().adminUrls().getFirst());
    browser.signIn(cluster.profile().token());
    browser.awaitText("health", "nodes up");
  }

  @AfterAll
  void stop() {
    try {
      browser.close();
    } finally {
      cluster.close();
    }
  }

  @Test
  @Order(1)
  void aHoldOnWhatIsKeptIsNamed() {
    http.post("erase", Map.of("ids", List.of("6"), "until", "erased"));
    http.post("hold/add", Map.of("ids", List.of("6"), "ref", "CASE-TAX"));
    assertThat(searchFor("6")).contains("erased in part", "CASE-TAX");
  }

  @Test
  @Order(1)
  void aHeldRequestForAPurposeIsShownAsThat() {
    http.post("hold/add", Map.of("ids", List.of("5"), "ref", "CASE-B"));
    http.post("erase", Map.of("ids", List.of("5"), "purpose", "ads", "ref", "CONSENT-B"));
    assertThat(searchFor("5"))
        .contains("CONSENT-B1-ads alone: heldthe release of legal hold CASE-B");
  }

  @Test
  @Order(1)
  void someoneWithOnlyAPurposeErasedHasItsRequestAndReceipt() {
    http.post(
        "erase",
        Map.of("ids", List.of("4"), "purpose", "ads", "ref", "CONSENT-D", "until", "erased"));
    assertThat(searchFor("4")).containsSubsequence("CONSENT-D", "ads alone: erasedReceipt");
  }

  @Test
  @Order(1)
  void nothingIsShownAsKeptOfSomeoneWhoOnlySharesAList() {
    http.post("erase", Map.of("ids", List.of("10", "11"), "ref", "LIST", "until", "erased"));
    assertThat(searchFor("11"))
        .contains("LIST", "erasedReceipt")
        .doesNotContain("Kept for", "erased-in-part");
  }

  @Test
  @Order(1)
  void aClusterThatIsNotSecureSaysWhyItTakesNoUsers() {
    assertThat(cluster.shredlog().attempt("user", "add", "ada").text()).contains("not secure");
  }

  @Test
  @Order(2)
  void theSizeOfPlaintextLeavesOutTheSealedCopy() {
    create(
        "orders",
        IntStream.range(0, 3000).mapToObj(n -> order(100 + n)).collect(Collectors.joining()),
        "--plaintext");
    long before = plaintextBytes();
    cluster
        .shredlog()
        .run("migrate", "run", "orders", "--policy", policy, "--yes", "--until", "backfill");
    assertThat(plaintextBytes()).isBetween(before * 9 / 10, before * 12 / 10);
  }

  @Test
  @Order(3)
  void anErasureNamesTheFindingThatItWaitsFor() {
    create("odd", "k|{\"type\":\"note\",\"text\":\"x\"}\n", "--plaintext");
    backfill("odd", 0);
    http.post("erase", Map.of("ids", List.of("7"), "until", "key-destroyed"));
    browser.awaitText("alarms", "erasure-held-by-finding");
    assertThat(searchFor("7")).contains("some events of odd", "policy apply");
  }

  @Test
  @Order(7)
  void aPurposeThatIsDestroyedEarlyIsNotShownAsKept() {
    http.post("hold/add", Map.of("ids", List.of("10"), "ref", "CASE-LATE"));
    http.post(
        "erase",
        Map.of("ids", List.of("10"), "purpose", "tax", "override_keep", true, "ref", "EARLY"));
    http.post("hold/release", Map.of("ids", List.of("10")));
    browser.type("erasures-filter", "10");

    browser.awaitText("erasures", "tax alone: key-destroyed");
    assertThat(browser.text("erasures"))
        .contains("LIST", "EARLY", "no longer kept")
        .doesNotContain("Kept for");
  }

  @Test
  @Order(1)
  void aPersonsEarlierAndRepeatedRequestsAreAllFound() {
    http.post(
        "erase",
        Map.of("ids", List.of("12"), "purpose", "ads", "ref", "CONSENT-E", "until", "erased"));
    http.post("erase", Map.of("ids", List.of("12"), "ref", "WHOLE", "until", "erased"));
    http.post("erase", Map.of("ids", List.of("12"), "ref", "AGAIN", "until", "erased"));
    assertThat(searchFor("12"))
        .containsOnlyOnce("WHOLE")
        .contains("CONSENT-E", "AGAIN1, asked for before");
  }

  @Test
  @Order(1)
  void eachLifeHasItsOwnRequestsAndStanding() {
    erase("CONSENT-L", "ads", "15");
    erase("LIFE-1", null, "14", "15");
    erase("ONCE-MORE", null, "15");
    http.post("person/readmit", Map.of("ids", List.of("15"), "ref", "BACK"));
    http.post("hold/add", Map.of("ids", List.of("15"), "ref", "CASE-L"));
    erase("LIFE-2", null, "15");

    assertThat(searchFor("15"))
        .contains("is in life 2", "is held, and waits for the release", "LIFE-21-held")
        .contains("CONSENT-L", "ONCE-MORE1, asked for before", "values of others")
        .containsOnlyOnce("LIFE-1")
        .doesNotContain("Kept for", "erased-in-part", "heldReceipt");
    var receipts = cluster.shredlog().attempt("erasure", "receipts", "15");
    assertThat(receipts.text()).contains("CONSENT-L", "LIFE-1", "have no receipt");
    http.post("hold/release", Map.of("ids", List.of("15")));
    erase("LIFE-2", null, "15");
    assertThat(cluster.shredlog().run("erasure", "receipts", "15").out())
        .containsSubsequence("CONSENT-L", "LIFE-1", "LIFE-2", "ONCE-MORE");
  }

  private void erase(String ref, String purpose, String... ids) {
    var request =
        new HashMap<String, Object>(Map.of("ids", List.of(ids), "ref", ref, "until", "erased"));
    request.computeIfAbsent("purpose", _ -> purpose);
    http.post("erase", request);
  }

  @Test
  @Order(1)
  void aHeldRequestNamesWhatItWillKeep() {
    http.post("hold/add", Map.of("ids", List.of("13"), "ref", "CASE-K"));
    http.post("erase", Map.of("ids", List.of("13"), "ref", "WAITING"));
    assertThat(searchFor("13")).contains("will then keep their tax.");
  }

  @Test
  @Order(5)
  void aTablesBackfillHasALatestEndAndASmallStreamASize() {
    create(
        "keys",
        IntStream.range(0, 40_000).mapToObj(n -> n + order(1)).collect(Collectors.joining()),
        "--plaintext",
        "--compact");
    backfill("keys", 1000);
    browser.choose("keys");
    browser.awaitText("migration", "at most 1,000events a second");

    assertThat(browser.text("migration")).containsPattern("at most [0-9.]+ stime left");
    assertThat(browser.text("estate")).containsPattern("a-idle[0-9.]+ k?B");
  }

  @Test
  @Order(4)
  void aTablesOffsetsAreNotCalledEventsAndMigrationsAreListedFirst() {
    create("a-idle", order(1), "--plaintext");
    create("table", order(1).repeat(2000), "--plaintext", "--compact");
    backfill("table", 1);
    browser.choose("table");
    browser.awaitText("migration", "at most 1events a second");
    assertThat(browser.text("migration"))
        .contains("at most 2,000events in history", "unknowntime left");
    assertThat(cluster.shredlog().run("migrate", "status", "table").out())
        .contains("at most 2,000 events");
    browser.awaitText("estate", "2,000backfill: running");
    assertThat(browser.text("estate")).containsSubsequence("table", "a-idle");
  }

  @Test
  @Order(5)
  void aConsumerThatNeverFetchedIsBehindIfEventsWait() {
    http.post("consumer/set", Map.of("name", "mail", "stream", "invoices", "reads", "open"));
    browser.choose("invoices");
    browser.awaitText("consumers", "mailopen");
    assertThat(browser.text("consumers")).contains("1 of 1 are behind");
  }

  @Test
  @Order(6)
  void aRefusalCallsNoNodeByItsNumber() {
    browser.driver.executeScript(
        """
        const real = window.fetch;
        const refusal = { message: "Node 101 did not answer in time." };
        window.fetch = async (url, request) =>
            url.endsWith("consumer/lag") ? Response.json(refusal, { status: 409 }) : real(url, request);
        """);
    browser.awaitText("consumers", "did not answer in time");
    assertThat(browser.text("consumers")).doesNotContain("101");
  }

  private long plaintextBytes() {
    return http.post("migrate/estate", Map.of()).get("plaintext_bytes").asLong();
  }

  private void backfill(String stream, int rate) {
    cluster
        .shredlog()
        .run("migrate", "run", stream, "--policy", policy, "--yes", "--until", "writers");
    http.post("migrate/backfill", Map.of("stream", stream, "max_rate", rate));
  }

  private String searchFor(String id) {
    browser.type("erasures-filter", id);
    browser.awaitText("erasures", "person with this id");
    return browser.text("erasures");
  }

  private static String order(int user) {
    return "k|{\"type\":\"order\",\"user\":%d,\"name\":\"n\"}\n".formatted(user);
  }

  private void create(String stream, String lines, Object... options) {
    cluster
        .shredlog()
        .run(
            Stream.concat(
                    Stream.of("stream", "create", stream, "--partitions", "1"), Stream.of(options))
                .toArray());
    String file = Folders.write(cluster.scratch().resolve(stream), lines).toString();
    Shredlog.execute("kcat", "-b", cluster.bootstrap(), "-t", stream, "-K|", "-P", "-l", file)
        .orThrow();
  }
}
