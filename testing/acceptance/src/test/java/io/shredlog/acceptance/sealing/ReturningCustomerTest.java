package io.shredlog.acceptance.sealing;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.acceptance.Clusters;
import io.shredlog.benchmark.operator.LocalCluster;
import io.shredlog.benchmark.operator.Shredlog;
import io.shredlog.benchmark.operator.Time;
import io.shredlog.cluster.marks.ExpectedPolicy;
import io.shredlog.reader.ReaderSettings;
import io.shredlog.reader.SealedReader;
import io.shredlog.records.Event;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A customer is erased, comes back and is erased again, on a secure cluster. */
class ReturningCustomerTest {
  private static final String POLICY =
      "{version: 2, entities: {order: {clear: [key, $.by], people: [{id: $.by, owns: [$.to]}]}}}";

  @Test
  void eachLifeHasItsValuesItsNoticeAndItsReceipt() throws Exception {
    try (var cluster = Clusters.start("--secure")) {
      Shredlog shredlog = cluster.shredlog();
      var orders = new Shelf(cluster, "orders");
      Path policy = orders.file("orders.yaml", POLICY);
      shredlog.run("stream", "create", "orders", "--partitions", 1, "--policy", policy);
      shredlog.run("consumer", "set", "admin", "--stream", "orders", "--reads", "open");
      orders.append(List.of(order("first")));
      shredlog.run("erase", 17, "--ref", "T-1", "--yes");
      assertThat(shredlog.attempt("person", "readmit", 17, "--ref", "B-1").err()).contains("--yes");

      shredlog.run("person", "readmit", 17, "--ref", "B-1", "--yes");
      Event back = order("second");
      orders.append(List.of(back));

      List<Event> open = Shelf.events(orders.read("till", 2));
      assertThat(open.getFirst().valueText()).doesNotContain("first");
      assertThat(open.getLast()).isEqualTo(at(1, back));
      shredlog.run("consumer", "set", "admin", "--stream", "orders", "--reads", "sealed");
      try (var reader =
          SealedReader.connect(ReaderSettings.fromProfile(cluster.profile().file()))) {
        List<Event> sealed = Shelf.events(orders.read("archive", 2));
        assertThat(sealed.getLast().valueText()).doesNotContain("second");
        assertThat(reader.openEvents("orders", sealed)).isEqualTo(open);
      }
      assertThat(shredlog.run("erasure", "show", 17).out()).contains("readmitted", "life 2");
      assertThat(shredlog.run("audit", "list").out()).containsPattern("person readmit.*B-1");
      assertThat(shredlog.attempt("erase", 17, "--ref", "T-1", "--yes").err())
          .contains("Nothing was erased");
      assertImportStops(cluster, policy);

      shredlog.run("erase", 17, "--ref", "T-2", "--yes", "--until", "key-destroyed");

      assertThat(shredlog.run("person", "export", 17).out()).doesNotContain("first", "second");
      shredlog.run("consumer", "set", "admin", "--stream", "shredlog-erasures", "--reads", "open");
      assertThat(Shelf.events(new Shelf(cluster, "shredlog-erasures").read("purger", 2)))
          .map(Event::valueText)
          .satisfiesExactly(
              notice -> assertThat(notice).contains("\"id\":\"17\"", "T-1"),
              notice -> assertThat(notice).contains("\"id\":\"17\"", "T-2"));
      for (String ref : List.of("T-1", "T-2")) {
        Path out = cluster.scratch().resolve(ref);
        shredlog.run("erasure", "receipts", "--ref", ref, "--out", out, "--interim");
        assertThat(out.toFile().list()).hasSize(1);
      }
    }
  }

  /** A policy is expected from the end of its search, and for a while after a refused order. */
  @Test
  void anImportCopiesNothingOfHersThatAnExpectedPolicyWouldDrop() throws Exception {
    try (var cluster = Clusters.start()) {
      Shredlog shredlog = cluster.shredlog();
      var source = new Shelf(cluster, "source");
      Path refused =
          source.file("orders.yaml", POLICY.replace("{version", "{known_ids: true, version"));
      shredlog.run("erase", 17, "--ref", "T-1", "--yes");
      shredlog.run("person", "readmit", 17, "--ref", "B-1", "--yes");
      shredlog.run("stream", "create", "source", "--partitions", 1, "--no-personal-data");
      shredlog.run("stream", "import", "copy", "--topic", "source", "--from", cluster.bootstrap());
      long began = System.nanoTime();
      assertThat(shredlog.attempt("migrate", "readers", "copy", "--policy", refused, "--yes").err())
          .contains("known_ids");

      source.append(List.of(order("second")));

      assertThat(Shelf.events(new Shelf(cluster, "copy").read("till", 1))).hasSize(1);
      assertThat(Duration.ofNanos(System.nanoTime() - began))
          .isGreaterThan(ExpectedPolicy.LEAST_LIFE);
    }
  }

  /** The source is a stream of this same cluster, which has her new order in the clear. */
  private static void assertImportStops(LocalCluster cluster, Path policy) throws Exception {
    Shredlog shredlog = cluster.shredlog();
    shredlog.run("stream", "create", "source", "--partitions", 1, "--no-personal-data");
    new Shelf(cluster, "source").append(List.of(order("elsewhere")));
    shredlog.run(
        "stream",
        "import",
        "copy",
        "--topic",
        "source",
        "--from",
        cluster.bootstrap(),
        "--source-config",
        cluster.folder().resolve("java.properties"),
        "--policy",
        policy);
    Time.within(
        Duration.ofSeconds(60),
        () -> shredlog.attempt("stream", "import-status", "copy").text().contains("readmitted"));
    assertThat(shredlog.attempt("stream", "import-status", "copy").text()).contains("readmitted");
    assertThat(shredlog.attempt("person", "readmit", 17, "--ref", "B-2", "--yes").err())
        .contains("an import is not finished");
  }

  private static Event order(String to) {
    byte[] value = "{\"by\":17,\"to\":\"%s\"}".formatted(to).getBytes(UTF_8);
    return new Event(0, System.currentTimeMillis(), null, value, List.of());
  }

  private static Event at(long offset, Event event) {
    return new Event(offset, event.timestamp(), event.key(), event.value(), event.headers());
  }
}
