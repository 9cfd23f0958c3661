package io.shredlog.acceptance.clients;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.NewTopic;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Draws commands and changes at two sources that share a cluster id, and then finishes the runbook
 * as it is printed. Nothing may be lost, nothing held back may be plaintext, and no source may
 * speak for the other.
 */
class DrawnEstateTest extends ImportingByPattern {
  private static ApacheKafka twin;

  /** How many events each topic has. */
  private final Map<String, Integer> events = new TreeMap<>();

  private final Set<String> neverPlaintext = new HashSet<>();
  private final Set<String> withoutStream = new HashSet<>();

  @BeforeAll
  static void startTwin() throws Exception {
    twin = new ApacheKafka(source.describeCluster().clusterId().get(), cluster.scratch(), 1);
  }

  @AfterAll
  static void stopTwin() {
    twin.close();
  }

  /** One source's topics, and what its operator has decided. */
  private final class Side {
    final ApacheKafka at;
    final String prefix;
    final List<String> topics = new ArrayList<>();
    boolean sealsStaff;
    boolean leavesOut;

    Side(ApacheKafka at, String prefix) throws Exception {
      this.at = at;
      this.prefix = prefix;
      add("plain");
      importAgain(false, "*");
    }

    String add(String kind) throws Exception {
      String topic = prefix + kind + topics.size();
      try (var admin = at.account("admin").admin()) {
        ApacheKafka.create(admin, new NewTopic(topic, 1, (short) 1));
      }
      topics.add(topic);
      grow(topic);
      return topic;
    }

    void grow(String topic) throws Exception {
      write(at.account("w"), topic, 0, 3);
      events.merge(topic, 3, Integer::sum);
    }

    void importAgain(boolean secured, String pattern, Object... more) {
      List<Object> from =
          secured
              ? List.of(at.securedAddress(), "--source-config", at.securedSettings("right"))
              : List.of(at.account("").bootstrap());
      shredlog.run(
          Stream.of(
                  List.of("stream", "import", "--match", prefix + pattern, "--from"),
                  from,
                  List.of(more))
              .flatMap(List::stream)
              .toArray());
    }

    void step(Random random) throws Exception {
      String topic = topics.get(random.nextInt(topics.size()));
      switch (random.nextInt(6)) {
        case 0 -> add("plain");
        case 1 -> grow(topic);
        case 2 -> importAgain(random.nextBoolean(), "*");
        case 3 -> {
          if (!leavesOut) {
            importAgain(random.nextBoolean(), "*", "--match", "!" + prefix + "out*");
            leavesOut = true;
          }
          withoutStream.add(add("out"));
        }
        case 4 -> {
          if (!sealsStaff) {
            awaitChecked(add("staff"), 3);
            importAgain(
                random.nextBoolean(),
                "staff*",
                "--policies",
                policiesFor(prefix + "staff" + topics.size()));
            sealsStaff = true;
          }
          neverPlaintext.add(add("staff"));
        }
        default -> {
          String doomed = add("plain");
          awaitChecked(doomed, 3);
          shredlog.run("stream", "delete", doomed, "--yes");
          withoutStream.add(doomed);
        }
      }
    }

    /** Runs its line of the printed deletion, and gives the topics that this took. */
    List<String> deleteAsPrinted(String printed) throws Exception {
      var line =
          Pattern.compile(
                  "--bootstrap-server (?:%s|%s) --delete --topic '(.*)'"
                      .formatted(at.securedAddress(), at.account("").bootstrap()))
              .matcher(printed);
      assertThat(line.find()).as(printed).isTrue();
      List<String> named = topics.stream().filter(topic -> topic.matches(line.group(1))).toList();
      try (var admin = at.account("admin").admin()) {
        deleteAt(admin, named.toArray(String[]::new));
      }
      return named;
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void whateverIsRepeatedTheRunbookLosesAndLeaksNothing(int seed) throws Exception {
    var random = new Random(seed);
    String prefix = "s" + seed + ".";
    var sides = List.of(new Side(kafka, prefix + "a."), new Side(twin, prefix + "b."));
    for (int step = 0; step < 16; step++) {
      sides.get(random.nextInt(2)).step(random);
    }
    sides.forEach(side -> side.importAgain(random.nextBoolean(), "*"));

    Map<String, String> streams = contentsByStream();
    assertThat(withoutStream).noneMatch(streams::containsKey);
    assertThat(neverPlaintext).noneMatch(topic -> "plaintext".equals(streams.get(topic)));
    var promotion = new ArrayList<>(List.of("stream", "promote", "--yes", "--match", prefix + "*"));
    for (String topic : events.keySet()) {
      if (streams.containsKey(topic)) {
        awaitCaughtUp(topic);
      } else {
        assertThat(withoutStream.contains(topic) || neverPlaintext.contains(topic))
            .as(topic)
            .isTrue();
        assertThat(shredlog.attempt(promotion.toArray()).text())
            .contains("No stream is promoted", topic);
        promotion.addAll(List.of("--match", "!" + topic));
      }
    }
    String printed = shredlog.run(promotion.toArray()).text();
    for (Side side : sides) {
      assertThat(finishing(prefix + "*").text()).contains("The source still has");
      for (String topic : side.deleteAsPrinted(printed)) {
        assertThat(Tables.records(Account.on(cluster, "r"), topic)).hasSize(events.get(topic));
      }
    }
    awaitFinish(prefix + "*");
  }
}
