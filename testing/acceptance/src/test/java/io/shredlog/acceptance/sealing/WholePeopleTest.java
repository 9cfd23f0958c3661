package io.shredlog.acceptance.sealing;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.acceptance.Clusters;
import io.shredlog.benchmark.clients.Connection;
import io.shredlog.benchmark.operator.LocalCluster;
import io.shredlog.benchmark.operator.Shredlog;
import io.shredlog.records.Event;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** People with several ids, on a secure cluster, and where that meets each other feature. */
class WholePeopleTest {
  private static final String POLICY =
      """
      version: 2
      type: $.type
      unattributed: quarantine
      entities:
        order:
          people:
            - {id: $.user, owns: [$.email, $.to], also_known_as: [{id: $.email}]}
        invoice:
          clear: [$.user]
          people:
            - {id: $.user, purpose: tax, owns: [$.email], also_known_as: [{id: $.email}]}
        signup: {people: [{id: $.email, owns: [$.to]}]}
        advert: {clear: [$.email], people: [{id: $.email, purpose: ads, owns: [$.to]}]}
        visit:
          anonymous: {expire: 30d}
          people: [{id: $.user, owns: [$.email], also_known_as: [{id: $.email}]}]
      """;

  private static LocalCluster cluster;
  private static Shredlog shredlog;
  private static Shelf shop;

  @BeforeAll
  static void start() throws Exception {
    cluster = Clusters.start("--secure");
    shredlog = cluster.shredlog();
    shredlog.run("purpose", "set", "tax", "--keep-for", "10y", "--basis", "law", "--yes");
    shredlog.run("purpose", "set", "ads", "--yes");
    shop = create("shop", POLICY);
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @Test
  void fromTheRequestToTheReceipt() throws Exception {
    shop.append(
        List.of(
            signup("ada@x", 3),
            order(1, "ada@x", 2),
            signup("home@x", 3),
            order(1, "home@x", 2),
            order(2, "Home@x", 1),
            signup("reused@x", 400),
            order(1, "reused@x", 2),
            order(1, "2.0", 2)));
    assertThat(shredlog.attempt("erase", 1, "--yes").err()).contains("--links skip", "nobody");
    assertThat(shredlog.run("person", "export", 1).err()).contains("person find");

    Path found = find("request", 1);
    assertThat(rows(found))
        .containsExactly(
            "1 yes",
            "2.0 ? chain form",
            "ada@x yes",
            "home@x ? shared:1",
            "reused@x ? outside",
            "Home@x ? chain");
    assertThat(erase(found).err()).contains("4 of the ids", "--doubts skip");
    decide(found, "reused@x", "yes");
    Path out = cluster.scratch().resolve("export");
    shredlog.run("person", "export", "--people", found, "--doubts", "skip", "--out", out);
    assertThat(out.toFile().list())
        .containsExactlyInAnyOrder("index.json", "1.jsonl", "ada@x.jsonl", "reused@x.jsonl");
    assertThat(Files.readString(out.resolve("index.json"))).contains("\"asked_for\"");

    // What comes after the review is in doubt, whatever the file said.
    shop.append(List.of(order(3, "reused@x", 0), order(1, "later@x", 0)));
    decide(found, "home@x", "no");
    decide(found, "2.0", "no");
    decide(found, "Home@x", "no");
    assertThat(erase(found).exitCode()).isOne();
    assertThat(rows(found)).contains("reused@x ? shared:1 outside", "later@x ? unchecked");
    assertThat(erased("1", "ada@x")).isEmpty();

    erase(found, "--doubts", "skip", "--ref", "T-1").orThrow();
    assertThat(erased("1", "2", "3", "ada@x", "home@x", "reused@x", "later@x"))
        .containsExactly("1", "ada@x");
    erase(found, "--doubts", "skip", "--ref", "T-1").orThrow();
    Path receipts = cluster.scratch().resolve("receipts");
    shredlog.run("erasure", "receipts", "--ref", "T-1", "--out", receipts, "--interim");
    assertThat(Files.readString(receipts.toFile().listFiles()[0].toPath()))
        .contains("links_declared_in");
    assertThat(shredlog.run("audit", "list").out())
        .containsPattern("person find.*request")
        .containsPattern("erase.*links.{1,3}listed")
        .doesNotContain("ada@x");
  }

  @Test
  void aHoldOnOneIdKeepsAllOfHers() throws Exception {
    shop.append(
        List.of(
            order(11, "held@x", 1),
            order(11, "both@x", 1),
            order(12, "free@x", 1),
            event("invoice", "\"user\":12,\"email\":\"free@x\"", 1),
            order(13, "both@x", 1)));
    Path found = find("holds", 11, 12);
    shredlog.run("hold", "add", "--people", found, "--ref", "C-1");
    assertThat(shredlog.json("hold", "list", "--ref", "C-1").get(0).get("people").asInt())
        .isEqualTo(5);
    assertThat(shredlog.run("hold", "add", "held@x", "--ref", "C-2").err()).contains("person find");
    shredlog.run("hold", "release", "--people", found, "--ref", "C-1");

    assertThat(erase(found, "--doubts", "skip").err()).contains("legal hold", "'11'");
    // Tax is kept, so this ends with a refusal of its own.
    assertThat(shredlog.attempt("erase", "--people", found, "--doubts", "skip", "--yes").err())
        .contains("Left out for a legal hold: 1 person", "are kept", "No request is kept");
    shredlog.run("hold", "release", "held@x", "--ref", "C-2");
    assertThat(erased("11", "held@x", "12", "free@x")).containsExactly("12", "free@x");
    erase(found, "--doubts", "skip").orThrow();
    assertThat(erased("11", "held@x", "both@x")).containsExactly("11", "held@x");
  }

  @Test
  void aReleaseLiftsWhatTheFolderHeldWhateverItsVerdictsAreNow() throws Exception {
    shop.append(List.of(order(14, "flat@x", 1), order(15, "flat@x", 1), order(16, "stays@x", 1)));
    Path found = find("released", 14, 16);
    shredlog.run("hold", "add", "--people", found, "--ref", "C-3");
    decide(found, "flat@x", "no");
    Path file = found.resolve("people.csv");
    Files.writeString(file, Files.readString(file).replace("16,16,yes", "16,16,no"));

    assertThat(shredlog.run("hold", "release", "--people", found, "--ref", "C-3").err())
        .contains("2 ids are not released");
    shredlog.run("hold", "release", 16, "stays@x", "--ref", "C-3");
    assertThat(shredlog.json("hold", "list", "--ref", "C-3")).isEmpty();
  }

  @Test
  void twoFoldersOfOneMatterEachHoldASharedId() throws Exception {
    shop.append(List.of(order(17, "pair@x", 1), order(18, "pair@x", 1)));
    Path first = find("first-of-two", 17);
    Path second = find("second-of-two", 18, 1800);
    shredlog.run("hold", "add", "--people", first, "--ref", "C-4");
    assertThat(shredlog.run("hold", "add", "--people", second, "--ref", "C-4").err())
        .contains("'C-4/", "1 id matched nobody", "'1800'");

    assertThat(shredlog.run("hold", "release", "--people", first, "--ref", "C-4").out())
        .contains("1 free, 0 being erased, 1 still held");
    assertThat(shredlog.run("hold", "release", "--people", second, "--ref", "C-4").out())
        .contains("3 free, 0 being erased, 0 still held");
    assertThat(erase(second, "--doubts", "skip", "--dry-run").err())
        .contains("1 id matched nobody", "'1800'");
  }

  @Test
  void anUnfinishedImportMayHaveALinkARivalOrAVisitToCome() throws Exception {
    shop.append(List.of(order(73, "soon@x", 80)));
    Path before = find("before-import", 73);
    shredlog.run("stream", "create", "source", "--partitions", 1, "--no-personal-data");
    Path login = cluster.folder().resolve("java.properties");
    shredlog.run(
        "stream",
        "import",
        "copy",
        "--topic",
        "source",
        "--from",
        cluster.bootstrap(),
        "--source-config",
        login,
        "--policy",
        shop.file("copy.yaml", POLICY));
    Path found = find("importing", 73);
    Path sweep = find("importing-sweep", 74, "--unless-seen-since", "2020-01-01");
    Shredlog.Result late = erase(before, "--dry-run");
    shredlog.run("stream", "delete", "copy", "--yes");
    for (var copy : shredlog.json("copy", "list").findParents("kind")) {
      if (copy.get("kind").asString().equals("import-source")) {
        shredlog.run("copy", "write-off", copy.get("id").asString(), "--reason", "gone", "--yes");
      }
    }

    assertThat(rows(found)).containsExactly("73 ? unchecked", "soon@x ? unchecked");
    assertThat(rows(sweep)).containsExactly("74 ? unchecked");
    assertThat(late.err()).contains("(unchecked)");
  }

  @Test
  void aLinkThatIsTooLongToListIsADoubtAboutItsPersonAlone() throws Exception {
    shop.append(List.of(order(76, "x".repeat(1200), 1), order(77, "short@x", 1)));

    assertThat(rows(find("overlong", 76, 77)))
        .containsExactly("76 ? unchecked", "77 yes", "short@x yes");
  }

  @Test
  void noOptionTakesFormsThatNobodyHasReviewed() {
    assertThat(erase(find("forms", 78), "--other-forms", "include").err())
        .contains("only by its verdict");
  }

  @Test
  void eachIdGetsTheSameTermsAndAKeptLinkStays() throws Exception {
    shop.append(
        List.of(
            event("invoice", "\"user\":21,\"email\":\"tax@x\"", 1),
            event("advert", "\"email\":\"tax@x\",\"to\":\"shoes\"", 1),
            signup("tax@x", 1)));
    Path found = find("purposes", 21);
    erase(found, "--purpose", "ads").orThrow();
    assertThat(shredlog.run("person", "export", "tax@x").out())
        .contains("street")
        .doesNotContain("shoes");

    erase(found).orThrow();
    assertThat(shredlog.run("person", "export", "tax@x").out()).doesNotContain("street");
    assertThat(rows(find("kept", 21))).containsExactly("21 yes", "tax@x yes");
  }

  @Test
  void aLinkIsDoubtfulOnceEitherEndHasBeenReadmitted() throws Exception {
    shop.append(List.of(order(31, "again@x", 1), order(32, "back@x", 1)));
    Path found = find("lives", 31, 32);
    shredlog.run("erase", "again@x", 32, "--links", "skip", "--yes", "--until", "key-destroyed");
    shredlog.run("quarantine", "destroy", "shop", "--yes");
    shredlog.run("erase", "again@x", 32, "--links", "skip", "--yes", "--until", "erased-in-part");
    shredlog.run("person", "readmit", "again@x", 32, "--ref", "B", "--yes");
    shop.append(List.of(signup("again@x", 0), order(32, "anew@x", 0)));

    erase(found, "--doubts", "skip", "--ref", "T-3").orThrow();
    assertThat(erased("31", "again@x", "32", "back@x", "anew@x")).containsExactly("31");
    Path anew = find("second-life", 32);
    assertThat(rows(anew)).containsExactly("32 yes readmitted:1", "anew@x ? readmitted:1");
    decide(anew, "anew@x", "yes");
    erase(anew, "--ref", "T-4").orThrow();
    assertThat(erased("32", "anew@x")).hasSize(2);
  }

  @Test
  void onlyCommittedLinksCountHoweverLateTheCommit() throws Exception {
    shop.append(List.of(order(41, "txn@x", 1)));
    var settings = shop.login();
    settings.put("transactional.id", "linker");
    Path found;
    try (var producer = new Connection(cluster.bootstrap(), "shop").producer(settings)) {
      producer.initTransactions();
      producer.beginTransaction();
      producer.send(new ProducerRecord<>("shop", order(41, "aborted@x", 1).value())).get();
      producer.abortTransaction();
      producer.beginTransaction();
      producer.send(new ProducerRecord<>("shop", order(42, "txn@x", 1).value())).get();
      found = find("transactions", 41);
      assertThat(rows(found)).containsExactly("41 yes", "txn@x yes");
      producer.commitTransaction();
    }
    assertThat(erase(found).err()).contains("'txn@x' for '41' (shared:1)");
  }

  @Test
  void quarantinedAndAnonymousEventsGiveNoLinksButMayShowARival() throws Exception {
    shop.append(
        List.of(
            order(51, "seen@x", 1),
            order(51, "torn@x", 1),
            event("visit", "\"email\":\"seen@x\"", 1),
            event("order", "\"email\":\"nobody@x\"", 1),
            event("order", "\"user\":51,\"email\":\"hidden@x\",\"email\":\"hidden@x\"", 1),
            event("order", "\"user\":52,\"email\":\"torn@x\",\"to\":1,\"to\":2", 1)));
    Path found = cluster.scratch().resolve("quarantine");

    assertThat(shredlog.run("person", "find", 51, "--out", found).out()).contains("quarantined");
    assertThat(rows(found)).containsExactly("51 yes", "seen@x yes", "torn@x ? shared:1");
  }

  @Test
  void whatIsDeletedOrErasedIsInvisibleAndAnAmendmentIsHeeded() throws Exception {
    String links = ", also_known_as: [{id: $.email}]";
    String policy =
        "{version: 2, entities: {order: {clear: [$.type], people: [{id: $.user, owns: [$.email, $.to]%s}]}}}";
    Shelf old = create("old", policy.formatted(links));
    old.append(List.of(order(62, "trim@x", 1), order(61, "trim@x", 1), order(63, "trim@x", 1)));
    shredlog.run("stream", "trim", "old", "--partition", 0, "--before", 1, "--yes");
    shredlog.run("erase", 63, "--links", "skip", "--yes", "--until", "key-destroyed");
    Path found = find("deleted", 61);
    assertThat(rows(found)).containsExactly("61 yes", "trim@x yes");

    // The search is not one of a namesake, here or in another cluster.
    shredlog.run("stream", "delete", "old", "--yes");
    create("old", policy.formatted(links)).append(List.of(order(64, "amend@x", 1)));
    assertThat(erase(found).err()).contains("'trim@x' for '61' (unchecked)");

    found = find("amended", 64);
    assertThat(rows(found)).containsExactly("64 yes", "amend@x yes");
    shredlog.run(
        "policy", "apply", "old", "--policy", old.file("p.yaml", policy.formatted("")), "--yes");
    assertThat(erase(found).err()).contains("'amend@x' for '64' (unchecked)");
  }

  @Test
  void aTablesEarlierRowsLinkUntilTheyAreCompacted() throws Exception {
    var table = new Shelf(cluster, "accounts");
    Path policy =
        table.file(
            "accounts.yaml",
            "{version: 2, entities: {row: {clear: [key], people: [{id: key, owns: [$], also_known_as: [{id: $.email}]}]}}}");
    shredlog.run(
        "stream", "create", "accounts", "--partitions", 1, "--policy", policy, "--compact");
    table.append(
        Stream.of("was@x", "is@x")
            .map(email -> order(75, email, 1))
            .map(e -> new Event(0, e.timestamp(), "75".getBytes(UTF_8), e.value(), List.of()))
            .toList());
    assertThat(rows(find("rows", 75))).containsExactly("75 yes", "is@x yes", "was@x yes");

    shredlog.run("stream", "compact", "accounts");
    assertThat(rows(find("compacted", 75))).containsExactly("75 yes", "is@x yes");
  }

  @Test
  void aStreamWithNoPolicyMayHideARivalOrAVisit() throws Exception {
    shop.append(List.of(order(71, "raw@x", 1)));
    shredlog.run("stream", "create", "raw", "--partitions", 1, "--plaintext");
    Path found = find("unchecked", 71);
    Path sweep = find("unseen", 72, "--unless-seen-since", "2020-01-01");
    shredlog.run("stream", "delete", "raw", "--yes");

    assertThat(rows(found)).containsExactly("71 yes", "raw@x ? unchecked");
    assertThat(rows(sweep)).containsExactly("72 ? unchecked");
  }

  @Test
  void chainsAndPlaceholdersAreDoubts() throws Exception {
    var events =
        new ArrayList<>(List.of(order(81, "82", 1), order(82, "far@x", 1), order(83, "81", 1)));
    IntStream.rangeClosed(0, 100).forEach(n -> events.add(order(84, n + "@many", 1)));
    shop.append(events);

    assertThat(rows(find("chains", 81)))
        .containsExactly("81 yes", "82 ? chain", "83 ? chain", "far@x ? chain");
    assertThat(rows(find("many", 84)).stream().skip(1))
        .hasSize(101)
        .allMatch(r -> r.endsWith("? many"));
  }

  @Test
  void erasingTheInactiveSparesWhoeverIsSeenUnderAnyId() throws Exception {
    shop.append(
        List.of(
            order(91, "idle@x", 80),
            order(92, "awake@x", 80),
            signup("awake@x", 1),
            order(93, "woken@x", 80),
            order(94, "merged@x", 80),
            order(95, "94", 80),
            order(95, "busy@x", 1)));
    Instant since = Instant.now().minus(Duration.ofDays(30));
    Path found = find("inactive", 91, 92, 93, 94, "--unless-seen-since", since);
    assertThat(rows(found)).containsExactly("91 yes", "idle@x yes", "93 yes", "woken@x yes");
    assertThat(Files.readString(found.resolve("active.csv"))).contains("awake@x", "merged@x");

    shop.append(List.of(signup("woken@x", 0)));
    assertThat(erase(found, "--json").orThrow().json().get("left_active")).hasSize(3);
    assertThat(rows(found)).containsExactly("91 yes", "idle@x yes");
    assertThat(Files.readString(found.resolve("active.csv"))).contains("woken@x");
    assertThat(erased("91", "idle@x", "92", "93", "woken@x", "94")).containsExactly("91", "idle@x");
  }

  private static Shelf create(String stream, String policy) throws IOException {
    var shelf = new Shelf(cluster, stream);
    Path file = shelf.file(stream + ".yaml", policy);
    shredlog.run("stream", "create", stream, "--partitions", 1, "--policy", file);
    return shelf;
  }

  private static Path find(String name, Object... more) {
    Path folder = cluster.scratch().resolve(name);
    shredlog.run(words(more, "person", "find", "--out", folder, "--ref", name));
    return folder;
  }

  private static Shredlog.Result erase(Path found, Object... more) {
    return shredlog.attempt(
        words(more, "erase", "--people", found, "--yes", "--until", "key-destroyed"));
  }

  private static Object[] words(Object[] last, Object... first) {
    return Stream.concat(Arrays.stream(first), Arrays.stream(last)).toArray();
  }

  /** Each as its id, its verdict and its doubts. */
  private static List<String> rows(Path found) throws IOException {
    return Files.readAllLines(found.resolve("people.csv")).stream()
        .skip(1)
        .map(line -> Arrays.asList(line.replaceAll("[\"=]", "").split(",", -1)))
        .map(cells -> String.join(" ", cells.subList(1, 4)).strip())
        .toList();
  }

  private static void decide(Path found, String id, String verdict) throws IOException {
    Path file = found.resolve("people.csv");
    Files.writeString(
        file, Files.readString(file).replaceFirst("(" + id + "\"*),\\?", "$1," + verdict));
  }

  private static List<String> erased(String... ids) {
    return shredlog
        .json(words(ids, "erasure", "show"))
        .get("people")
        .valueStream()
        .filter(person -> !person.get("state").asString().equals("none"))
        .map(person -> person.get("id").asString())
        .toList();
  }

  private static Event order(int user, String email, int daysAgo) {
    return event(
        "order", "\"user\":%d,\"email\":\"%s\",\"to\":\"street\"".formatted(user, email), daysAgo);
  }

  private static Event signup(String email, int daysAgo) {
    return event("signup", "\"email\":\"%s\",\"to\":\"street\"".formatted(email), daysAgo);
  }

  private static Event event(String type, String members, int daysAgo) {
    byte[] value = "{\"type\":\"%s\",%s}".formatted(type, members).getBytes(UTF_8);
    long time = Instant.now().minus(Duration.ofDays(daysAgo)).toEpochMilli();
    return new Event(0, time, null, value, List.of());
  }
}
