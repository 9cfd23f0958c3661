package io.shredlog.acceptance.clients;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;

/**
 * A Kafka Streams job with tables, windows and joins, through kills, a migration and an erasure.
 */
class StatefulStreamsTest extends SharedCluster {
  private static final int PEOPLE = 20;
  private static final long MINUTE = 60_000;

  private final Account shop = Account.on(cluster, "shop");
  private final long firstMinute = System.currentTimeMillis() / MINUTE - 10;
  private final Map<String, BigInteger> totals = new HashMap<>();
  private final Map<String, BigInteger> windows = new HashMap<>();
  private int orders;

  @Test
  void itsTotalsAreExactAlsoWhenRestoredFromCompactedChangelogs() throws Exception {
    Path policy = Tables.file(cluster, Tables.BY_KEY);
    Tables.run(cluster, "stream create customers --partitions 2 --compact --policy " + policy);
    Tables.run(cluster, "stream create payments --partitions 2 --policy " + policy);
    Tables.run(cluster, "stream create orders --partitions 2 --plaintext");
    Tables.run(cluster, "stream rule add totals-* --by-key");
    Tables.run(cluster, "stream rule add totals-window-* --by-key --drop-last 12");
    Tables.run(cluster, "stream create totals-out --compact");
    Tables.run(cluster, "stream create totals-window-out --compact");
    try (var producer = shop.producer()) {
      IntStream.range(0, PEOPLE)
          .forEach(
              person ->
                  producer.send(
                      new ProducerRecord<>(
                          "customers", null, 0L, "" + person, Tables.secretOf(person))));
    }
    startJob();
    order(100);
    awaitTotals();
    assertThat(Tables.isOnAnyDisk(cluster, 7)).isTrue();

    order(100);
    cluster.nodes().getFirst().kill();
    order(100);
    cluster.restart();
    Tables.run(cluster, "migrate run orders --yes --policy " + policy);
    awaitTotals();

    order(100);
    programs.getLast().close();
    Tables.run(cluster, "erase 7 --ref T-1 --yes");
    assertThat(Tables.isOnAnyDisk(cluster, 7)).isFalse();
    Tables.run(cluster, "stream compact totals-sums-changelog");
    Tables.run(cluster, "stream compact totals-window-sums-changelog");
    startJob();
    order(100);
    totals.remove("7");
    windows.keySet().removeIf(key -> key.startsWith("7@"));
    awaitTotals();
  }

  /** Each starts with no state. */
  private void startJob() throws IOException {
    var arguments =
        List.of(
            cluster.bootstrap(), Files.createTempDirectory(cluster.scratch(), "state").toString());
    programs.add(
        new Program(cluster.scratch(), Program.kafka("TotalsJob", arguments), Map.of(), List.of()));
  }

  /** Two in three are paid. */
  private void order(int count) {
    try (var producer = shop.producer()) {
      for (int end = orders + count; orders < end; orders++) {
        int person = orders % PEOPLE;
        long time = firstMinute * MINUTE + 1000L * orders;
        producer.send(
            new ProducerRecord<>(
                "orders", null, time, "" + person, orders + " " + Tables.secretOf(person)));
        if (orders % 3 > 0) {
          producer.send(new ProducerRecord<>("payments", null, time, "" + person, "" + orders));
          BigInteger bit = BigInteger.ZERO.setBit(orders);
          totals.merge("" + person, bit, BigInteger::or);
          windows.merge("%d@%011d".formatted(person, time / MINUTE), bit, BigInteger::or);
        }
      }
    }
  }

  private void awaitTotals() {
    Map<String, String> wanted = new HashMap<>();
    totals.forEach(
        (person, sum) ->
            wanted.put(person, sum.toString(16) + " " + Tables.secretOf(Integer.parseInt(person))));
    Tables.await(() -> Tables.fold(shop, "totals-out"), wanted, programs.getLast());
    wanted.clear();
    windows.forEach((window, sum) -> wanted.put(window, sum.toString(16)));
    Tables.await(() -> Tables.fold(shop, "totals-window-out"), wanted, programs.getLast());
  }
}
