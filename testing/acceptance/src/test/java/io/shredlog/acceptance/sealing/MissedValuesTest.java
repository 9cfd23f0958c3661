package io.shredlog.acceptance.sealing;

import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.acceptance.Clusters;
import io.shredlog.benchmark.operator.LocalCluster;
import io.shredlog.benchmark.operator.Shredlog;
import io.shredlog.benchmark.operator.Time;
import io.shredlog.records.Event;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** What the commands tell someone whose erasure would leave a person's values readable. */
class MissedValuesTest {
  private static final String POLICY =
      "entities: {order: {clear: [$.id, $.status], people: [{id: $.id, owns: [$.name]}]}}\n";

  private static LocalCluster cluster;
  private static Shredlog shredlog;

  @BeforeAll
  static void start() {
    cluster = Clusters.start();
    shredlog = cluster.shredlog();
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  private static List<Event> order(String json) {
    return List.of(Event.of(0, null, json.replace('\'', '"')));
  }

  @Test
  void aFormThatGetsItsKeyWhileAnErasureWaitsForAMigrationIsReported() throws Exception {
    var shelf = new Shelf(cluster, "old");
    shredlog.run("stream", "create", "old", "--partitions", 1, "--plaintext");
    shelf.append(order("{'id':'zed','name':'Zed'}"));
    var erasing =
        CompletableFuture.supplyAsync(
            () -> shredlog.attempt("erase", "Zed", "--yes", "--timeout", 90));
    assertThat(Time.within(Duration.ofSeconds(60), () -> !stateOf("Zed").equals("none"))).isTrue();
    shredlog.run("migrate", "run", "old", "--policy", shelf.file("old.yaml", POLICY), "--yes");

    assertThat(erasing.get().text()).contains("may have other forms");
    assertThat(erasing.get().exitCode()).isOne();
    assertThat(shredlog.attempt("erase", "Zed", "--yes").text()).contains("another form, 'zed'");
  }

  @Test
  void soIsOneThatHasNoKeyYetWhenTheScrubEndsTheErasure() throws Exception {
    var shelf = new Shelf(cluster, "early");
    Path policy = shelf.file("early.yaml", POLICY);
    shredlog.run("stream", "create", "early", "--partitions", 1, "--plaintext");
    shelf.append(order("{'id':'kim','name':'Kim'}"));
    shredlog.run("migrate", "readers", "early", "--policy", policy, "--yes");
    shredlog.run("migrate", "writers", "early", "--yes");

    Shredlog.Result erasure = shredlog.attempt("erase", "Kim", "--yes", "--timeout", 90);
    shredlog.run("migrate", "run", "early", "--policy", policy, "--yes");

    assertThat(erasure.text()).containsAnyOf("may have other forms", "another form");
  }

  @Test
  void aCheckAsksForTheVersionWhereAnAmendmentAndAMigrationWouldDiffer() throws Exception {
    var shelf = new Shelf(cluster, "first");
    Path present = shelf.file("first.yaml", POLICY + "version: 1\n");
    Path next = shelf.file("next.yaml", POLICY);
    shredlog.run("stream", "create", "first", "--partitions", 1, "--policy", present);
    shelf.append(order("{'id':1,'name':'Ada','status':'paid'}"));
    shredlog.run("policy", "check", "first", "--policy", next);

    shelf.append(order("{'id':1,'name':'Ada','status':{'email':'ada@example.org'}}"));
    Shredlog.Result check = shredlog.attempt("policy", "check", "first", "--policy", next);
    assertThat(check.exitCode()).isOne();
    assertThat(check.text()).contains("`version: 1`", "`version: 2`").doesNotContain("turns null");
  }

  @Test
  void aWarningAboutAnIdSaysHowToAcceptIt() throws Exception {
    var shelf = new Shelf(cluster, "paths");
    Path policy = shelf.file("paths.yaml", POLICY);
    shredlog.run("stream", "create", "paths", "--partitions", 1, "--policy", policy);
    shelf.append(order("{'id':'users/17','name':'Ada'}"));

    Shredlog.Result check =
        shredlog.attempt("policy", "check", "paths", "--policy", policy, "--strict");
    assertThat(check.exitCode()).isOne();
    assertThat(check.text()).contains("--accept 'wrapped:$.id'");
    shredlog.run(
        "policy", "check", "paths", "--policy", policy, "--strict", "--accept", "wrapped:$.id");
  }

  @Test
  void aCheckWarnsIfAnotherStreamNamesTheSamePeopleByOtherIds() throws Exception {
    String text = "entities: {e: {clear: [$.id], people: [{id: $.id, owns: [$.email]}]}}\n";
    var numbered = new Shelf(cluster, "numbered");
    var random = new Shelf(cluster, "random");
    Path policy = numbered.file("emails.yaml", text);
    shredlog.run("stream", "create", "numbered", "--partitions", 1, "--policy", policy);
    shredlog.run("stream", "create", "random", "--partitions", 1, "--policy", policy);
    String event = "{'id':'%s','email':'u%d@example.org'}";
    for (int person = 1; person <= 20; person++) {
      numbered.append(order(event.formatted(person, person)));
      var uuid = UUID.nameUUIDFromBytes(new byte[] {(byte) person});
      random.append(order(event.formatted(uuid, person)));
    }

    Shredlog.Result check =
        shredlog.attempt("policy", "check", "random", "--policy", policy, "--strict");

    assertThat(check.exitCode()).as(check.text()).isOne();
    assertThat(check.text()).contains("numbered");
  }

  private static String stateOf(String id) {
    return shredlog.json("erasure", "show", id).path("state").asString();
  }
}
