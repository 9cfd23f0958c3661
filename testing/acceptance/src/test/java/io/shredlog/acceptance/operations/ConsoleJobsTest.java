package io.shredlog.acceptance.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.shredlog.acceptance.Clusters;
import io.shredlog.benchmark.operator.Folders;
import io.shredlog.benchmark.operator.Http;
import io.shredlog.benchmark.operator.LocalCluster;
import io.shredlog.benchmark.operator.Server;
import io.shredlog.benchmark.operator.Shredlog;
import io.shredlog.benchmark.operator.Time;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.TestMethodOrder;
import org.openqa.selenium.By;

/** An operator's and a privacy officer's jobs in the console. The faults come last. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class ConsoleJobsTest {
  private static final String POLICY =
      """
      type: $.type
      entities:
        order: {clear: [$.type, $.user], people: [{id: $.user, owns: [$.name]}]}
      """;
  private static final String HOLD = "CASE-<img src=x>";
  private static final Duration PATIENCE = Duration.ofSeconds(90);

  private LocalCluster cluster;
  private Browser browser;
  private Http http;
  private String admin;
  private String officer;

  @BeforeAll
  void start() {
    cluster = Clusters.start("--secure");
    http = new Http(cluster.profile());
    admin = cluster.profile().token();
    officer = http.post("user/add", Map.of("user", "officer")).path("token").asString();
    cluster.shredlog().run("grant", "officer", "erase");
    erase("TICKET-one", List.of("17"), "erased");
    erase("TICKET-two", List.of("canary-2"), "erased");
    erase("TICKET-three", List.of("canary-3"), "erased");
    erase("BULK", IntStream.range(0, 150).mapToObj(i -> "canary-b" + i).toList(), "erased");
    http.post("hold/add", Map.of("ids", List.of("canary-held"), "ref", HOLD));
    erase("TICKET-kept", List.of("canary-held"), "accepted");
    cluster.shredlog().run("stream", "create", "later", "--partitions", 1, "--no-personal-data");
    http.post("consumer/set", Map.of("name", "Billing", "stream", "later", "reads", "open"));
    http.post("consumer/set", Map.of("name", "mail", "stream", "later", "reads", "open"));
    browser = new Browser(cluster.scratch());
    browser.driver.get(url());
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
  void theEraseGrantAloneShowsErasuresAndABulkRequestHidesNoOther() throws IOException {
    signInAs(officer);
    browser.awaitText("erasures", "BULK150");
    assertThat(browser.text("erasures")).contains("TICKET-one", "TICKET-two", "TICKET-three");
    browser.awaitText("alarms", "No alarms");
    assertThat(visible()).doesNotContain("no streams", "lacks", "Migration", "Nodes");
    browser.screenshot("console-officer");

    IntStream.range(0, 20).forEach(i -> erase("MORE-" + i, List.of("canary-m" + i), "accepted"));
    browser.awaitText("erasures", "MORE-19");
    assertThat(browser.text("erasures")).contains("MORE-0").doesNotContain("BULK");
    press("Older");
    browser.awaitText("erasures", "BULK150");
    assertThat(browser.text("erasures")).contains("TICKET-one").doesNotContain("MORE-", "Older");
    press("Newer");
    browser.awaitText("erasures", "MORE-19");
  }

  @Test
  @Order(2)
  void aRequestIsFoundByAPersonsIdAndItsReceiptVerifies() {
    signInAs(officer);
    browser.type("erasures-filter", "17");
    browser.awaitText("erasures", "person with this id is erased");
    assertThat(browser.text("erasures")).containsPattern("Waits forTICKET-one1");

    press("Receipt");
    browser.awaitText("receipt-text", "TICKET-one");
    browser.driver.findElement(By.id("receipt-download")).click();
    Path receipt = cluster.scratch().resolve("receipt-1.json");
    Time.within(PATIENCE, () -> Files.exists(receipt));
    String key = http.post("erasure/public-key", Map.of()).path("public_key").asString();
    Path keyFile = Folders.write(cluster.scratch().resolve("cluster.pub"), key);
    cluster.shredlog().run("erasure", "verify", receipt, "--public-key", keyFile);
    press("Close");
  }

  @Test
  @Order(3)
  void partOfAReferenceAndAHeldRequestAreFoundAndNoIdIsKept() {
    signInAs(officer);
    browser.type("erasures-filter", "ket-T");
    browser.awaitText("erasures", "TICKET-two");
    assertThat(browser.text("erasures"))
        .contains("TICKET-three", "match only by their reference")
        .doesNotContain("TICKET-one");
    for (String text : List.of("kept", "case-")) {
      browser.type("erasures-filter", text);
      browser.awaitText("erasures", "TICKET-kept1-heldthe release of legal hold " + HOLD);
    }
    assertThat(browser.driver.findElements(By.tagName("img"))).isEmpty();

    browser.type("erasures-filter", "canary-held");
    browser.awaitText("erasures", "this id is held, and waits for the release of a legal hold");
    String kept =
        "return JSON.stringify([location, sessionStorage, localStorage, document.cookie,"
            + " performance.getEntries(), document.documentElement.outerHTML])";
    assertThat((String) browser.driver.executeScript(kept)).doesNotContain("canary");
    assertThat(Shredlog.execute("grep", "-rl", "canary", cluster.folder().toString()).out())
        .isEmpty();
  }

  @Test
  @Order(3)
  void aHeldPersonWhoIsFoundByTheirIdIsShownWithTheHold() {
    signInAs(officer);
    browser.type("erasures-filter", "canary-held");
    browser.awaitText("erasures", "this id is held");

    assertThat(browser.text("erasures")).contains(HOLD);
  }

  @Test
  @Order(3)
  void aSecondRequestForSomeoneErasedOrHeldIsFoundWithItsReceipt() {
    erase("AGAIN-erased", List.of("canary-2"), "erased");
    erase("AGAIN-waiting", List.of("canary-held"), "accepted");
    signInAs(officer);
    browser.type("erasures-filter", "again");
    browser.awaitText("erasures", "AGAIN-erased1, asked for before");
    assertThat(browser.text("erasures")).contains("AGAIN-waiting1-held");

    press("Receipt");
    browser.awaitText("receipt-text", "AGAIN-erased");
    press("Close");
  }

  @Test
  @Order(3)
  void aTabThatIsShownAgainDoesNotCallAHealthyNodeSilent() {
    signInAs(officer);
    String show =
        """
        Object.defineProperty(document, 'hidden', {value: arguments[0], configurable: true});
        document.dispatchEvent(new Event('visibilitychange'));
        return document.getElementById('stale').textContent""";
    browser.driver.executeScript(show, true);
    Time.sleep(Duration.ofSeconds(8));

    assertThat((String) browser.driver.executeScript(show, false)).isEmpty();
  }

  @Test
  @Order(4)
  void noConsumerHasMovedBeforeAMigrationAndAReloadKeepsTheStream() throws IOException {
    cluster.shredlog().run("stream", "classify", "later", "--plaintext", "--yes");
    cluster.shredlog().run("stream", "create", "events", "--partitions", 1, "--plaintext");
    signInAs(admin);
    browser.choose("later");
    browser.driver.navigate().refresh();
    browser.awaitText("consumers", "Billingopennomailopenno");
    assertThat(cluster.shredlog().run("consumer", "list", "--stream", "later").out())
        .containsPattern("Billing.* no\n");

    browser.type("consumers-filter", "bILL");
    browser.type("nodes-filter", "KEEPER");
    Time.within(
        PATIENCE,
        () -> !browser.text("consumers").contains("mail") && !visible().contains("node-1"));
    assertThat(browser.text("consumers")).contains("Billing").doesNotContain("mail");
    assertThat(browser.text("nodes")).contains("keeper-1").doesNotContain("node-1");
  }

  @Test
  @Order(5)
  void aLimitedBackfillShowsATimeLeftFromItsStart() throws IOException {
    String events =
        IntStream.range(0, 6000)
            .mapToObj("{\"type\":\"order\",\"user\":\"u%d\",\"name\":\"n\"}\n"::formatted)
            .collect(Collectors.joining());
    produce("events", events);
    Path policy = Folders.write(cluster.scratch().resolve("policy.yaml"), POLICY);
    cluster
        .shredlog()
        .run("migrate", "run", "events", "--policy", policy, "--yes", "--until", "writers");
    signInAs(admin);
    browser.choose("events");
    http.post("migrate/backfill", Map.of("stream", "events", "max_rate", 400));
    browser.awaitText("migration", "backfill: running");
    assertThat(browser.text("migration")).contains("at most 400events a second");

    var figure = Pattern.compile("events a second([\\d.]+) stime left");
    var said = new LinkedHashMap<Long, Double>();
    for (String shown = browser.text("migration");
        shown.contains("backfill: running");
        shown = browser.text("migration")) {
      var left = figure.matcher(shown);
      assertThat(left.find()).as(shown).isTrue();
      said.put(Time.now(), Double.parseDouble(left.group(1)));
      Time.sleep(Duration.ofSeconds(1));
    }
    long end = Time.now();
    assertThat(browser.text("migration")).contains("backfill: done");
    assertThat(said.firstEntry().getValue()).isBetween(7.5, 15.0);
    // The slack is two refreshes and the last range, which is an eighth of the run at a third of
    // the rate.
    said.forEach((at, left) -> assertThat(left).isCloseTo((end - at) / 1e9, within(10.0)));
  }

  @Test
  @Order(6)
  void anUnfinishedRequestSaysWhatItWaitsForAndThePageFitsAPhone() throws IOException {
    cluster.shredlog().run("stream", "create", "other", "--partitions", 1, "--plaintext");
    produce("other", "a\n");
    erase("TICKET-late", List.of("u5"), "key-destroyed");
    signInAs(admin);
    browser.type("erasures-filter", "late");
    browser.awaitText("erasures", "key-destroyedInterim receipt");
    assertThat(browser.text("erasures"))
        .contains("Interim receiptplaintext of later, other: the stream has no policy")
        .contains("plaintext of events on node-1, node-2, node-3: until it is scrubbed");

    Map<String, Object> phone =
        Map.of("width", 360, "height", 2000, "deviceScaleFactor", 1, "mobile", true);
    browser.driver.executeCdpCommand("Emulation.setDeviceMetricsOverride", phone);
    browser.awaitText("nodes", "keeper-4");
    browser.screenshot("console-phone");
    Object width = browser.driver.executeScript("return document.documentElement.scrollWidth");
    browser.driver.executeCdpCommand("Emulation.clearDeviceMetricsOverride", Map.of());
    assertThat(width).isEqualTo(360L);
  }

  @Test
  @Order(7)
  void metricsGiveAppendLatencyConsumerLagAndErasureTime() {
    http.post("consumer/set", Map.of("name", "admin", "stream", "later", "reads", "open"));
    produce("later", "a\n");
    kcat("later", "-C", "-e");
    produce("later", "b\n".repeat(5));

    String whole = get(url() + "/metrics/cluster", admin);
    assertThat(whole).contains("shredlog_consumer_lag_offsets{stream=\"later\"} 5.0");
    assertThat(metric(whole, "consumer_lag_seconds{stream=\"later\"}")).isPositive();
    assertThat(metric(whole, "erasure_waiting_seconds{state=\"erased\"}")).isPositive();
    assertThat(metric(whole, "erasure_waiting_seconds{state=\"key-destroyed\"}")).isZero();
    assertThat(metric(whole, "erasure_last_seconds{state=\"key-destroyed\"}")).isPositive();
    assertThat(
            cluster.profile().adminUrls().stream()
                .mapToDouble(url -> metric(get(url + "/metrics", admin), "append_seconds_sum"))
                .sum())
        .isPositive();
  }

  @Test
  @Order(8)
  void aSilentNodeIsSaidToBeStaleAndSigningOutLeavesNothing() throws IOException {
    signInAs(admin);
    browser.awaitText("health", "7 of 7 nodes up");
    browser.awaitText("erasures", "TICKET-late");
    Server serving = cluster.nodes().getFirst();
    serving.freeze();
    try {
      browser.awaitText("stale", "node-1, which serves this page, has not answered since");
      assertThat(browser.text("health")).contains("unknown since");
      assertThat(browser.driver.findElement(By.linkText("node-2")).getDomAttribute("href"))
          .startsWith(cluster.profile().adminUrls().get(1));
      browser.type("erasures-filter", "late");
      browser.awaitText("erasures", "Unknown. The node that serves this page does not answer.");
      browser.screenshot("console-stale");

      // The frozen node holds the refusal back.
      press("Sign out");
      browser.signIn("wrong");
      assertThat(browser.driver.getPageSource())
          .doesNotContain("TICKET", "later", "keeper-", "node-1", "nodes up");
    } finally {
      serving.thaw();
    }
    browser.awaitText("sign-in-problem", "The token is missing or wrong");
    browser.signIn(admin);
    browser.awaitText("effects", "Appends go on.");
    assertThat(browser.text("stale")).isEmpty();
  }

  @Test
  @Order(9)
  void aDeadNodeSaysWhatItMeansAndTheOfficerReadsOnlyWhatConcernsErasure() throws IOException {
    signInAs(admin);
    cluster.nodes().get(2).kill();
    browser.awaitText(
        "effects", "Appends go on, with fewer copies.Reads go on.Erasures go on, but");
    browser.awaitText("alarms", "node-down");
    browser.awaitText("alarms", "erasure-blocked");
    browser.screenshot("console-node-down");
    cluster.nodes().getFirst().freeze();
    try {
      browser.awaitText("stale", "has not answered since");
      assertThat(browser.text("stale")).contains("node-2").doesNotContain("node-3");
    } finally {
      cluster.nodes().getFirst().thaw();
    }
    browser.awaitText("effects", "Appends go on, with fewer copies.");

    assertThat(get(url() + "/v1/alarms", officer))
        .contains("erasure-blocked")
        .doesNotContain("node-down");
    Path profile = cluster.scratch().resolve("officer.yaml");
    Files.writeString(profile, Files.readString(cluster.profile().file()).replace(admin, officer));
    var asOfficer = new Shredlog(Clusters.LAUNCHER, profile);
    assertThat(asOfficer.json("audit", "list").findValuesAsString("operation"))
        .containsOnly("erase", "hold add");
    assertThat(asOfficer.json("migrate", "report", "events").has("copies")).isTrue();
    for (String route : List.of("cluster/status", "user/list", "stream/list", "migrate/status")) {
      assertThat(get(url() + "/v1/" + route, officer)).contains("lacks the admin grant");
    }
    String nobody = http.post("user/add", Map.of("user", "nobody")).path("token").asString();
    for (String route : List.of("alarms", "audit/list", "migrate/report", "erasure/search")) {
      assertThat(get(url() + "/v1/" + route, nobody)).contains("'nobody' lacks");
    }
  }

  @Test
  @Order(10)
  void withTwoOfThreeLogNodesDeadUnknownIsShownAsUnknown() throws IOException {
    cluster.nodes().get(1).kill();
    browser.driver.navigate().refresh();
    browser.awaitText("health", "node-1 is up, and the state of the other 6 is unknown");
    assertThat(browser.text("nodes")).contains("node-1up", "node-2unknown", "node-3unknown");
    browser.awaitText("effects", "Appends wait on");
    browser.awaitText("migration", "Unknown");
    browser.screenshot("console-unknown");
    assertThat(visible())
        .doesNotContain("0 of 7", "no streams", "No consumers", "No findings", "`");
    assertThat(get(url() + "/v1/alarms", officer)).contains("other nodes' alarms are missing");
  }

  @Test
  @Order(11)
  void twoDeadKeepersAreSaidToStopAppendsReadsAndErasures() throws IOException {
    cluster.restart();
    Server.killTogether(cluster.keepers().subList(0, 2));
    browser.awaitText("effects", "Appends are refused until most of the keepers are back");
    assertThat(browser.text("effects")).contains("personal data are refused", "can't be accepted");
    browser.awaitText("erasures", "Unknown. The keepers don't answer");
    browser.screenshot("console-keepers-down");
    assertThat(visible()).doesNotContainPattern("Node \\d+ can't");
  }

  @Test
  @Order(12)
  void aStoppedNodeIsSaidToBeStaleToo() {
    cluster.nodes().getFirst().kill();
    browser.awaitText("stale", "has not answered since");
    assertThat(browser.text("health")).contains("unknown since");
    assertThat(browser.text("effects")).isEmpty();
  }

  private String url() {
    return cluster.profile().adminUrls().getFirst();
  }

  private void erase(String ref, List<String> ids, String until) {
    http.post("erase", Map.of("ids", ids, "ref", ref, "until", until));
  }

  private void produce(String stream, String lines) {
    kcat(stream, "-P", "-l", Folders.write(cluster.scratch().resolve("lines"), lines).toString());
  }

  private void kcat(String stream, String... options) {
    String settings = cluster.folder().resolve("librdkafka.properties").toString();
    var command =
        new ArrayList<>(List.of("kcat", "-F", settings, "-b", cluster.bootstrap(), "-t", stream));
    command.addAll(List.of(options));
    Shredlog.execute(command.toArray(String[]::new)).orThrow();
  }

  private String get(String url, String token) {
    String authority = cluster.folder().resolve("config/authority.pem").toString();
    String bearer = "Authorization: Bearer " + token;
    return Shredlog.execute(
            "curl", "-s", "--noproxy", "*", "--cacert", authority, "-H", bearer, url)
        .out();
  }

  private static double metric(String metrics, String series) {
    var found = Pattern.compile(Pattern.quote("\nshredlog_" + series) + " (\\S+)").matcher(metrics);
    assertThat(found.find()).as(series).isTrue();
    return Double.parseDouble(found.group(1));
  }

  private void signInAs(String token) {
    press("Sign out");
    browser.signIn(token);
    Time.within(PATIENCE, () -> !browser.text("user").isEmpty());
  }

  /** In one step, since a refresh may replace the button. */
  private void press(String label) {
    browser.driver.executeScript(
        "[...document.querySelectorAll('button')].find(b => b.textContent === arguments[0]).click()",
        label);
  }

  private String visible() {
    return browser.driver.findElement(By.tagName("body")).getText();
  }
}
