package io.shredlog.acceptance.clients;

import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.acceptance.Clusters;
import io.shredlog.benchmark.operator.Server;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** On five nodes, a partition can lose its majority while the controller keeps its own. */
class LeaderlessPromotionTest extends Importing {
  private static final String STREAM = "orders";
  private static final int PARTITIONS = 10;
  private static final List<String> DOWN = List.of("node-4", "node-5");

  @BeforeAll
  static void start() throws Exception {
    startWith(Clusters.start("--nodes", "5"));
  }

  @Test
  void aLostSourceIsGivenUpOnlyWhereEachLogEnds() throws Exception {
    create(STREAM, PARTITIONS);
    importTopic(STREAM);
    int index =
        IntStream.range(0, PARTITIONS)
            .filter(p -> holders(p).containsAll(DOWN))
            .findFirst()
            .orElseThrow();
    var partition = new TopicPartition(STREAM, index);
    try (var consumer = Account.on(cluster, "r").consumer()) {
      write(kafka.account("w"), STREAM, index, 100);
      Program.await(
          () -> consumer.endOffsets(Set.of(partition)).get(partition) == 100, () -> "the copy");
      Server.killTogether(
          cluster.nodes().stream().filter(node -> DOWN.contains(node.name())).toList());
    }

    var early = shredlog.attempt("stream", "promote", STREAM, "--source-lost", "--yes");
    cluster.restart();
    Program.await(
        () ->
            shredlog.attempt("stream", "promote", STREAM, "--source-lost", "--yes").exitCode() == 0,
        () -> "its promotion");
    write(kafka.account("w"), STREAM, index, 7);

    Program.await(
        () -> awaitAlarm(STREAM, "source-written").contains("grown by 7 "),
        () -> "seven events to be counted: " + alarmsOn(STREAM));
    assertThat(early.text()).contains("no leader here");
  }

  private static List<String> holders(int partition) {
    return shredlog
        .json("partition", "show", STREAM, "--partition", partition)
        .findValuesAsString("node");
  }
}
