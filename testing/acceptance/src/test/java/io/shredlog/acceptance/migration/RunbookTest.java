package io.shredlog.acceptance.migration;

import static io.shredlog.acceptance.migration.Market.STREAM;
import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.acceptance.Clusters;
import io.shredlog.acceptance.migration.Market.Sent;
import io.shredlog.acceptance.migration.Subscriber.Got;
import io.shredlog.acceptance.migration.Subscriber.Habit;
import io.shredlog.benchmark.check.DiskScan;
import io.shredlog.benchmark.clients.Connection;
import io.shredlog.benchmark.operator.LocalCluster;
import io.shredlog.benchmark.operator.Shredlog;
import io.shredlog.benchmark.operator.Time;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Runs the commands of {@code docs/guides/migrate.md} in a shell, with stock clients around them.
 */
class RunbookTest {
  private static final Pattern BLOCK = Pattern.compile("(?s)```sh\n(.*?)```");
  private static final Duration PATIENCE = Duration.ofMinutes(2);
  private static final int HISTORY = 20_000;

  /** Each section that has commands is a whole migration. */
  static List<List<String>> sections() throws IOException {
    String page = Files.readString(Clusters.LAUNCHER.resolveSibling("docs/guides/migrate.md"));
    List<List<String>> sections =
        Pattern.compile("\n## ")
            .splitAsStream(page.replace("orders", STREAM))
            .map(text -> BLOCK.matcher(text).results().flatMap(b -> b.group(1).lines()).toList())
            .filter(commands -> !commands.isEmpty())
            .toList();
    assertThat(sections).as("the short way and the runbook").hasSize(2);
    return sections;
  }

  @ParameterizedTest(name = "section {index}")
  @MethodSource("sections")
  void theCommandsMigrateALiveStream(List<String> commands) throws Exception {
    try (var cluster = Clusters.start();
        var market = new Market(cluster)) {
      Files.copy(market.policy, cluster.scratch().resolve(STREAM + ".yaml"));
      market.send(HISTORY);
      boolean archiveIsSealed = commands.stream().anyMatch(line -> line.contains("--reads sealed"));
      List<Subscriber> consumers =
          List.of(
              new Subscriber("billing", true, List.of(), Habit.RESTLESS),
              new Subscriber("archive", !archiveIsSealed, List.of(), Habit.STEADY));
      var printed = new StringBuilder();
      try {
        consumers.forEach(one -> one.start(new Connection(cluster.bootstrap(), STREAM), STREAM));
        awaitAll(consumers, market);
        for (String command : commands) {
          market.send(500);
          printed.append(inShell(cluster, command).text());
        }
        market.send(500);
        awaitAll(consumers, market);
      } finally {
        consumers.forEach(Subscriber::stop);
      }
      consumers.forEach(Subscriber::awaitEnd);

      for (Subscriber consumer : consumers) {
        check(consumer, market.sent());
      }
      assertThat(printed).containsPattern("NEEDS +FREE +KEPT FREE\nnode-1 +\\d");
      var status = cluster.shredlog().json("migrate", "status", STREAM);
      assertThat(status.get("step").asString()).isEqualTo("retire");
      assertThat(status.get("state").asString()).isEqualTo("done");
      assertThat(cluster.shredlog().run("alarms").out()).doesNotContain("consumer-", "mismatch");
      assertThat(new DiskScan(Market.MARKER).all(cluster.folder())).isEmpty();
    }
  }

  private static Shredlog.Result inShell(LocalCluster cluster, String command) {
    return Shredlog.execute(
            "env",
            "--chdir=" + cluster.scratch(),
            "PATH=" + Clusters.LAUNCHER.getParent().toAbsolutePath() + ":" + System.getenv("PATH"),
            "SHREDLOG_PROFILE=" + cluster.folder().resolve("profile.yaml"),
            "bash",
            "-c",
            command)
        .orThrow();
  }

  private static void awaitAll(List<Subscriber> consumers, Market market) throws Exception {
    int count = market.sent().size();
    Time.within(PATIENCE, () -> consumers.stream().allMatch(one -> one.count() >= count));
    assertThat(consumers).extracting(Subscriber::count).containsOnly(count);
  }

  /** A sealed reader is served plaintext until its cutover, so only its last event must lack it. */
  private static void check(Subscriber consumer, List<Sent> sent) {
    UnaryOperator<String> seen = consumer.open ? value -> value : Market::redacted;
    for (Sent event : sent) {
      Got got = consumer.from(event.partition()).get(Math.toIntExact(event.offset()));
      assertThat(new Got(got.offset(), seen.apply(got.value())))
          .isEqualTo(new Got(event.offset(), seen.apply(event.value())));
    }
    assertThat(consumer.from(0).getLast().value().contains(Market.MARKER)).isEqualTo(consumer.open);
  }
}
