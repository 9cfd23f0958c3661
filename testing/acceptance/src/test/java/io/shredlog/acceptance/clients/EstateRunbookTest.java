package io.shredlog.acceptance.clients;

import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.benchmark.check.DiskScan;
import io.shredlog.benchmark.operator.Http;
import io.shredlog.benchmark.operator.Shredlog;
import io.shredlog.benchmark.operator.Time;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/**
 * Runs the commands of {@code docs/estate.md} beside a producer and a group, and kills the
 * controller during the import and during the migration. {@code -Dtopics=500} runs it at size.
 */
class EstateRunbookTest extends Importing {
  private static final List<String> TOPICS =
      IntStream.range(0, Integer.getInteger("topics", 20))
          .mapToObj("shop.t%03d"::formatted)
          .toList();

  private final Orders orders = new Orders();
  private final List<String> read = new ArrayList<>();
  private Iterator<String> runbook;
  private volatile long acknowledgedAtNanos;

  @Test
  void anEstateMovesWithNothingLostOrRepeatedAndThenAPersonIsErased() throws Exception {
    runbook = ImportRunbookTest.commandsUnder("docs/estate.md", "Runbook").iterator();
    makeTopics();
    write(kafka.account("shop"), 100, () -> false);
    readOn(kafka.account("billing"), orders.count() / 2);

    assertThat(next().text()).contains("shop.t000", "There is no policy");
    var writing = new AtomicBoolean(true);
    var load = CompletableFuture.runAsync(() -> write(kafka.account("shop"), 1, writing::get));
    try {
      importAndMigrate();
      readOn(kafka.account("billing"), 100);
      readOn(Account.on(cluster, "billing"), 100);
      awaitEach("offsets_behind", 4);
    } finally {
      writing.set(false);
    }
    load.get();
    long stoppedAtNanos = acknowledgedAtNanos;
    var moved =
        CompletableFuture.runAsync(() -> write(Account.on(cluster, "shop"), 2, () -> false));
    String promotion = next().orThrow().text();
    assertThat(promotion).contains(TOPICS.size() + 2 + " promoted");
    moved.get();
    System.out.printf("%6.1f s  without writes%n", (acknowledgedAtNanos - stoppedAtNanos) / 1e9);
    readOn(Account.on(cluster, "billing"), orders.count() - read.size());
    orders.assertAllIn("billing", read);

    assertThat(shredlog.attempt("stream", "import-finish", "--match", "*").text())
        .contains("still has its topic");
    create("shop-t000", 1);
    promotion
        .lines()
        .map(String::strip)
        .filter(line -> line.startsWith("kafka-topics.sh "))
        .forEach(
            line ->
                Program.tool(
                    cluster.scratch(), "TopicCommand", line.replace("'", "").split(" ", 2)[1]));
    String finish = runbook.next();
    Program.await(() -> attempt(finish).exitCode() == 0, () -> attempt(finish).text());
    assertThat(runbook).isExhausted();
    assertThat(source.listTopics().names().get()).containsExactly("shop-t000");
    shredlog.run("erase", "buyer-5", "--yes");
    assertThat(shredlog.json("copy", "list", "--all")).isEmpty();
    assertThat(new DiskScan(Orders.CANARY).all(cluster.folder())).isEmpty();
    Program.await(
        () -> shredlog.json("stream", "import-status").path("imports").isEmpty(),
        () -> "the imports' end");
  }

  private void importAndMigrate() throws Exception {
    throughAKill(() -> http("stream/list").size() > TOPICS.size() / 2);
    next().orThrow();
    awaitEach("offsets_to_copy", 19);
    next().orThrow();
    next().orThrow();
    assertThat(next().orThrow().text()).containsPattern("shop.t000 .* 0 of ");
    throughAKill(() -> http("stream/list").valueStream().anyMatch(stream -> stream.has("policy")));
    assertThat(next().orThrow().text()).contains("No plaintext is left", "import-source");
  }

  private static void awaitEach(String figure, int most) {
    Program.await(
        () ->
            http("stream/imports")
                .path("imports")
                .valueStream()
                .allMatch(one -> one.path(figure).asLong(most + 1L) <= most),
        () -> figure + " of at most " + most);
  }

  private void throughAKill(BooleanSupplier begun) throws Exception {
    var command = CompletableFuture.supplyAsync(this::next, Thread::startVirtualThread);
    while (!command.isDone() && !begun.getAsBoolean()) {
      Time.sleep(Duration.ofMillis(100));
    }
    String leader =
        http("cluster/status")
            .path("groups")
            .valueStream()
            .filter(group -> group.path("kind").asString().equals("controller"))
            .findAny()
            .orElseThrow()
            .path("leader")
            .asString();
    cluster.nodes().stream()
        .filter(node -> node.name().equals(leader))
        .findAny()
        .orElseThrow()
        .kill();
    cluster.restart();
    command.get().orThrow();
  }

  private static JsonNode http(String route) {
    return new Http(cluster.profile()).post(route, Map.of());
  }

  private Shredlog.Result next() {
    return attempt(runbook.next());
  }

  private static Shredlog.Result attempt(String line) {
    long began = System.nanoTime();
    Shredlog.Result result =
        ImportRunbookTest.attempt(
            shredlog,
            line.replace('\'', '"'),
            Map.of(
                "kafka-1:9092",
                kafka.account("").bootstrap(),
                "policies",
                cluster.scratch().resolve("policies")));
    System.out.printf("%6.1f s  %s%n", (System.nanoTime() - began) / 1e9, line);
    return result;
  }

  private static void makeTopics() throws Exception {
    for (int n = 0; n < TOPICS.size(); n++) {
      create(TOPICS.get(n), n % 10 == 0 ? 6 : 1 + n % 2);
    }
    create("prices", 1);
    create("connect-status", 1);
  }

  /** Gives each topic so many events, once and then for as long as is wanted. */
  private void write(Account account, int each, BooleanSupplier more) {
    try (var producer = account.producer()) {
      var sent = new ArrayList<Future<?>>();
      do {
        for (String topic : TOPICS) {
          for (int n = 0; n < each; n++) {
            String[] line =
                orders.next(topic + "-" + orders.count() % 7, 1).getFirst().split("\t", 2);
            sent.add(
                producer.send(
                    new ProducerRecord<>(topic, line[0], line[1]),
                    (_, _) -> acknowledgedAtNanos = System.nanoTime()));
          }
        }
        Time.sleep(Duration.ofMillis(500));
      } while (more.getAsBoolean());
      producer.flush();
      sent.forEach(answer -> assertThat(answer).succeedsWithin(Duration.ZERO));
    }
  }

  private void readOn(Account account, int count) {
    try (var consumer = account.consumer()) {
      consumer.subscribe(TOPICS);
      read.addAll(Polls.values(consumer, count));
      consumer.commitSync();
    }
  }
}
