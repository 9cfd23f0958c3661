package io.shredlog.acceptance.operations;

import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.acceptance.Clusters;
import io.shredlog.benchmark.operator.Folders;
import io.shredlog.benchmark.operator.Http;
import io.shredlog.benchmark.operator.LocalCluster;
import io.shredlog.benchmark.operator.Shredlog;
import io.shredlog.benchmark.operator.Time;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.TestMethodOrder;
import org.openqa.selenium.By;

/** Whose request the console shows, and what it says that work waits for. Plaintext comes last. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class ConsoleAnswersTest {
  private static final String POLICY =
      """
      type: $.type
      entities:
        order: {clear: [$.type, $.user], people: [{id: $.user, owns: [$.name]}]}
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
    http.post("hold/add", Map.of("ids", List.of("42", "43"), "ref", "CASE-A"));
    http.post("hold/add", Map.of("ids", List.of("55", "56"), "ref", "AUDIT-B"));
    erase("GDPR-4217", "99", "erased");
    erase("GDPR-5000", "42", "accepted");
    erase("GDPR-6000", "43", "accepted");
    erase("GDPR-7000", "17", "erased");
    browser = new Browser(cluster.scratch());
    browser.driver.get(cluster.profile().adminUrls().getFirst());
    browser.signIn(cluster.profile().token());
  }

  @BeforeEach
  void reload() {
    browser.driver.navigate().refresh();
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
  void aHeldPersonsOwnRequestComesFirstAndAStrangersIsSetApart() throws IOException {
    browser.type("erasures-filter", "42");
    browser.awaitText("erasures", "this id is held");
    browser.screenshot("console-held");

    assertThat(browser.text("erasures"))
        .containsSubsequence(
            "GDPR-50001-heldthe release of legal hold CASE-A",
            "match only by their reference",
            "GDPR-4217")
        .doesNotContain("GDPR-6000");
  }

  @Test
  @Order(1)
  void aWholeNumberIsFoundHoweverItIsWritten() {
    browser.type("erasures-filter", "17.0");
    browser.awaitText("erasures", "person with this id is erased");

    assertThat(browser.text("erasures")).contains("GDPR-7000", "as typed").doesNotContain("17.0");
    assertThat(cluster.shredlog().run("erasure", "show", "17.0").out())
        .containsPattern("17\\.0 +none")
        .contains("17.0 also means 17, whose state is erased.");
  }

  @Test
  @Order(1)
  void aHoldWithNoErasureIsFoundByItsReference() {
    browser.type("erasures-filter", "audit-b");
    browser.awaitText("erasures", "AUDIT-B20");

    assertThat(browser.text("erasures")).doesNotContain("CASE-A");
  }

  @Test
  @Order(1)
  void aSearchByReferenceOpensWithTheReference() {
    browser.type("erasures-filter", "GDPR-4217");
    browser.awaitText("erasures", "by their reference");

    assertThat(browser.text("erasures")).startsWith("These requests match");
  }

  @Test
  @Order(1)
  void whatIsKeptOfSomeoneIsToldAlikeByTheCommandsTheReceiptsAndTheConsole() {
    Shredlog shredlog = cluster.shredlog();
    Path invoices =
        Folders.write(
            cluster.scratch().resolve("tax.yaml"), POLICY.replace("owns", "purpose: tax, owns"));
    Object[] create = {"stream", "create", "invoices", "--partitions", 1, "--policy", invoices};
    assertThat(shredlog.attempt(create).text()).contains("purpose set tax");
    shredlog.run("purpose", "set", "tax", "--keep-for", "10y", "--basis", "VAT Act");
    shredlog.run(create);
    produce("invoices", 1);

    var refused =
        shredlog.attempt("erase", "u0", "--ref", "TAX-1", "--keep-until", "2099-12-30", "--yes");
    assertThat(refused.exitCode()).isNotZero();
    assertThat(refused.text()).contains("Kept: tax until 2099-12-31T00:00:00Z (VAT Act).");
    assertThat(shredlog.run("erase", "u0", "--until", "erased-in-part", "--yes").out())
        .contains("erased-in-part: 1 person");
    assertThat(shredlog.json("erasure", "receipts", "u0").at("/0/statement/kept"))
        .hasSize(1)
        .isEqualTo(shredlog.json("erasure", "show", "u0").get("kept"));
    browser.type("erasures-filter", "u0");
    browser.awaitText(
        "erasures", "is erased in part. Kept for tax until 2099-12-31 00:00:00 UTC: VAT Act.");

    assertThat(shredlog.attempt("erase", "u0", "--purpose", "tax", "--yes").text())
        .contains("--override-keep");
    shredlog.run("erase", "u0", "--purpose", "tax", "--override-keep", "--yes");
    shredlog.run("erase", "u0", "--yes");
    Path receipts =
        Folders.write(
            cluster.scratch().resolve("receipts.json"),
            shredlog.json("erasure", "receipts").toString());
    assertThat(shredlog.run("erasure", "verify", receipts).out())
        .contains("tax alone")
        .doesNotContain("in part");
    shredlog.run("stream", "delete", "invoices", "--yes");
    shredlog.run("purpose", "set", "tax", "--keep-for", "0");
  }

  @Test
  @Order(1)
  void aTokenOfSpacesIsRefusedInWords() {
    browser.driver.findElement(By.id("sign-out")).click();
    browser.signIn("   ");
    String said = browser.text("sign-in-problem");
    browser.signIn(cluster.profile().token());

    assertThat(said).contains("Enter your token");
  }

  @Test
  @Order(2)
  void theConsumersOfAStreamThatWasAlwaysSealedHaveNowhereToMove() {
    cluster.shredlog().run("stream", "create", "born", "--partitions", 1, "--policy", policy);
    http.post("consumer/set", Map.of("name", "mail", "stream", "born", "reads", "open"));
    browser.choose("born");
    browser.awaitText("consumers", "mailopen");

    assertThat(browser.text("consumers")).doesNotContain("Moved");
  }

  @Test
  @Order(3)
  void eventsThatWereReadBeforeThePolicyLeaveNoColumn() {
    plaintext("slow", 6000);
    read("slow");
    cluster.shredlog().run("migrate", "readers", "slow", "--policy", policy, "--yes");
    read("slow");
    browser.choose("slow");
    browser.awaitText("consumers", "Movedorder");

    assertThat(browser.text("consumers")).doesNotContain("unknown_type");
  }

  /** No range ends during the test, so the page's clock is all that has to move. */
  @Test
  @Order(4)
  void theTimeLeftCountsDownWhileARangeTakesMinutes() throws IOException {
    cluster.shredlog().run("migrate", "writers", "slow", "--yes");
    http.post("migrate/backfill", Map.of("stream", "slow", "max_rate", 2));
    browser.choose("slow");
    browser.awaitText("migration", "50 mintime left");

    advanceThePagesClock(Duration.ofMinutes(10));
    Time.within(Duration.ofSeconds(90), () -> !browser.text("migration").contains("50 min"));
    browser.screenshot("console-slow");
    assertThat(browser.text("migration"))
        .contains("at most 2events a second40 mintime left", "a whole range at a time");

    advanceThePagesClock(Duration.ofHours(2));
    browser.awaitText("migration", "unknowntime left");
  }

  @Test
  @Order(5)
  void anErasureSaysThatItWaitsForABackfillAndAPauseFreesIt() throws IOException {
    erase("GDPR-8000", "u5", "key-destroyed");
    browser.type("erasures-filter", "GDPR-8000");
    browser.awaitText("erasures", "GDPR-8000");
    assertThat(browser.text("erasures"))
        .contains("for the backfill", "shredlog migrate pause")
        .doesNotContain("migrate writers");
    assertThat(cluster.shredlog().run("erasure", "show", "u5").out()).contains("migrate pause");
    browser.awaitText(
        "effects", "wait up to an hour for the backfill of slow. A pause frees them.");
    browser.screenshot("console-backfill-first");

    http.post("migrate/pause", Map.of("stream", "slow"));
    browser.awaitText("erasures", "erasedReceipt");
    browser.awaitText("effects", "Erasures go on.");
  }

  @Test
  @Order(6)
  void oneRangeIsNotCalledRanges() {
    plaintext("tiny", 200);
    cluster
        .shredlog()
        .run("migrate", "run", "tiny", "--policy", policy, "--yes", "--until", "writers");
    http.post("migrate/backfill", Map.of("stream", "tiny", "max_rate", 1));
    browser.choose("tiny");
    browser.awaitText("migration", "to be sealed");

    assertThat(browser.text("migration")).contains("Waiting for 1 range to");
  }

  @Test
  @Order(7)
  void streamsThatBlockARequestForOneCauseShareALine() throws IOException {
    List<String> names = IntStream.range(10, 33).mapToObj(n -> "old-" + n).toList();
    names.reversed().parallelStream().forEach(name -> plaintext(name, 1));
    erase("GDPR-9000", "u6", "key-destroyed");
    browser.type("erasures-filter", "GDPR-9000");
    browser.awaitText("erasures", "old-10");
    browser.awaitText("alarms", "See shredlog copy list.");
    browser.screenshot("console-many-streams");

    String lines = browser.driver.findElement(By.cssSelector("#erasures td:last-child")).getText();
    assertThat(lines.lines().filter(line -> line.contains("old-")))
        .singleElement()
        .asString()
        .contains(String.join(", ", names), "no policy");
    assertThat(lines).doesNotContainPattern("[0-9a-f]{12}");
  }

  @Test
  @Order(8)
  void onAPhoneARequestsStateAndReceiptAreOnTheScreen() throws IOException {
    browser.awaitText("erasures", "GDPR-9000");
    Map<String, Object> phone =
        Map.of("width", 360, "height", 3000, "deviceScaleFactor", 1, "mobile", true);
    browser.driver.executeCdpCommand("Emulation.setDeviceMetricsOverride", phone);
    browser.screenshot("console-phone-erasures");
    var rightmost =
        (Number)
            browser.driver.executeScript(
                "return Math.max(...[...document.querySelectorAll('#erasures td')]"
                    + ".map(cell => cell.getBoundingClientRect().right))");
    browser.driver.executeCdpCommand("Emulation.clearDeviceMetricsOverride", Map.of());

    assertThat(rightmost.doubleValue()).isBetween(100.0, 360.0);
  }

  @Test
  @Order(9)
  void aStreamOfPlaintextIsToldFromASealedOne() {
    browser.awaitText("estate", "old-10");
    browser.choose("born");
    browser.awaitText("consumers", "mailopen");
    Time.within(Duration.ofSeconds(90), () -> !browser.text("migration").contains("Loading"));
    String sealed = browser.text("migration");
    browser.choose("old-10");
    Time.within(Duration.ofSeconds(90), () -> !browser.text("migration").contains("Loading"));

    assertThat(browser.text("migration")).containsIgnoringCase("plaintext").isNotEqualTo(sealed);
    assertThat(browser.driver.findElement(By.tagName("body")).getText())
        .contains("25 streams hold plaintext");
    browser.awaitText("obstacles", "the stream has no policy");
    assertThat(browser.text("obstacles")).contains("old-10");
  }

  private void advanceThePagesClock(Duration by) {
    browser.driver.executeScript(
        "const now = performance.now.bind(performance), by = arguments[0];"
            + " performance.now = () => now() + by",
        by.toMillis());
  }

  private void erase(String ref, String id, String until) {
    http.post("erase", Map.of("ids", List.of(id), "ref", ref, "until", until));
  }

  private void plaintext(String stream, int events) {
    cluster.shredlog().run("stream", "create", stream, "--partitions", 1, "--plaintext");
    produce(stream, events);
  }

  private void produce(String stream, int events) {
    String lines =
        IntStream.range(0, events)
            .mapToObj("{\"type\":\"order\",\"user\":\"u%d\",\"name\":\"n\"}\n"::formatted)
            .collect(Collectors.joining());
    String file = Folders.write(cluster.scratch().resolve(stream), lines).toString();
    Shredlog.execute("kcat", "-b", cluster.bootstrap(), "-t", stream, "-P", "-l", file).orThrow();
  }

  private void read(String stream) {
    Shredlog.execute("kcat", "-b", cluster.bootstrap(), "-t", stream, "-C", "-e", "-q").orThrow();
  }
}
