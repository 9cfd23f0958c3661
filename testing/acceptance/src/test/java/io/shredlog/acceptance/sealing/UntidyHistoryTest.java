package io.shredlog.acceptance.sealing;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.acceptance.Clusters;
import io.shredlog.benchmark.check.DiskScan;
import io.shredlog.benchmark.operator.Shredlog;
import io.shredlog.records.Event;
import io.shredlog.records.EventBatch;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/**
 * Follows docs/policies.md from a draft to retirement. Each personal value is a canary and its
 * owner's id.
 */
class UntidyHistoryTest {
  private static final int ERASED = 123;

  private final List<Event> history = new ArrayList<>();

  private void add(String key, String json, Object... values) {
    history.add(
        Event.of(
            history.size(), key, json == null ? null : json.replace('\'', '"').formatted(values)));
  }

  private void writeSixYears() {
    for (int a = 100; a < 1100; a++) {
      int b = 100 + (a + 317) % 1000;
      add(
          "o-" + a,
          "{'type':'order','at':'2021-03-04T05:06:07Z','total':9.5,'buyer_id':%d.0,'buyer_name':'canary%<d_','sellerId':'%d'}",
          a,
          b);
      add(
          "o-" + a,
          "{ 'type' : 'order',\n'buyer':{'id':'%d','e\\u006dail':'canary%<d_@example.com'},'seller':{'id':%d,'address':{'city':'K\\u00f6ln canary%<d_'}}}",
          a,
          b);
      add(
          "l-" + a,
          "{'type':'auction','bids':[{'by':%d,'amount':1,'phone':'canary%<d_'},{'by':%d,'amount':2,'phone':'canary%<d_'}]}",
          a,
          b);
      add("p-" + a, "{'type':'poll','votes':{'%d':'canary%<d_','%d':'canary%<d_'}}", a, b);
      add(
          "" + a,
          "{'type':'signup','%s':%d,'favourite':'canary%<d_'}",
          a < 600 ? "user_id" : "customerId",
          a);
      add("i-1", "{'type':'price_index','index':{'food':1.5}}");
      if (a % 100 == 23) {
        add("o-" + a, "{'type':'order','buyer_id':%d,'buyer_name':'canary%<d_", a);
        add("o-" + a, "ORDER;%d;canary%<d_", a);
        add("" + a, null);
      }
    }
  }

  @Test
  void goesFromSuggestToRetirementWithNothingLostAndNothingLeftReadable() throws Exception {
    writeSixYears();
    try (var cluster = Clusters.start()) {
      Shredlog shredlog = cluster.shredlog();
      var shelf = new Shelf(cluster, "old");
      shredlog.run("stream", "create", "old", "--partitions", 1, "--plaintext");
      shelf.append(history);
      assertThat(new DiskScan("canary").findsAny(cluster.folder())).isTrue();

      String guessing = shredlog.run("policy", "suggest", "old").out();
      String draft = guessing.replaceFirst("unsure:\n  - .*damaged.*: 20 events.*\n", "");
      assertThat(guessing).contains("unsure:").doesNotContain("canary");
      assertThat(draft).doesNotContain("unsure", "\n  - ");
      Path refusing =
          shelf.file(
              "refusing.yaml",
              draft.replace("unattributed: quarantine-history", "unattributed: refuse"));
      Shredlog.Result refused = shredlog.attempt("policy", "check", "old", "--policy", refusing);
      assertThat(refused.exitCode()).isOne();
      assertThat(refused.text()).contains("malformed-json", "20 events").doesNotContain("canary");
      Path policy = shelf.file("policy.yaml", draft.replace("quarantine-history", "quarantine"));
      JsonNode report = shredlog.json("policy", "check", "old", "--policy", policy);
      assertThat(report.path("events").asInt()).isEqualTo(history.size());
      assertThat(report.path("unattributed").asInt()).as(draft).isEqualTo(20);

      shredlog.run("migrate", "run", "old", "--policy", policy, "--yes", "--until", "cutover");
      assertThat(shredlog.attempt("quarantine", "destroy", "old", "--yes").text())
          .contains("migrate retire");
      shredlog.run("migrate", "retire", "old", "--yes");
      assertThat(new DiskScan("canary").all(cluster.folder())).isEmpty();
      assertThat(Shelf.events(shelf.read("billing", history.size()))).isEqualTo(history);

      shredlog.run("erase", ERASED, "--yes", "--until", "key-destroyed");
      assertThat(shredlog.json("erasure", "show", ERASED).path("waiting_for").toString())
          .contains("quarantine");
      shredlog.run("quarantine", "destroy", "old", "--yes");
      shredlog.run("erase", ERASED, "--yes", "--timeout", 30);
      assertOnlyTheErasedAndTheQuarantinedAreGone(
          Shelf.events(shelf.read("billing", history.size())));

      Event later = Event.of(history.size(), "o-1", "{broken again");
      shelf.append(List.of(later));
      assertThat(Shelf.events(shelf.read("billing", history.size() + 1)).getLast())
          .isEqualTo(later);
      assertThat(shredlog.json("copy", "list").toString()).contains("quarantine");
    }
  }

  private void assertOnlyTheErasedAndTheQuarantinedAreGone(List<Event> read) {
    assertThat(read).hasSameSizeAs(history);
    for (int i = 0; i < history.size(); i++) {
      String before = text(history.get(i));
      String after = text(read.get(i));
      boolean broken = history.get(i).value() != null && !history.get(i).valueText().endsWith("}");
      // An event that is only cut short still says whose it is.
      if (broken && (!before.contains("buyer_id") || before.contains("canary" + ERASED + "_"))) {
        assertThat(read.get(i).value()).isNull();
      } else if (before.contains("canary" + ERASED + "_")) {
        assertThat(after).doesNotContain("canary" + ERASED + "_");
        assertThat(after.split("canary", -1)).hasSize(before.split("canary", -1).length - 1);
      } else {
        assertThat(read.get(i)).isEqualTo(history.get(i));
      }
    }
  }

  private static String text(Event event) {
    EventBatch batch = EventBatch.of(List.of(event));
    return new String(batch.bytes(), 0, batch.sizeBytes(), UTF_8);
  }
}
