package io.shredlog.partitions;

import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.env.Futures;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SlowCommitsTest {
  private static final int MEMORY_BYTES = 16 << 20;
  private static final int ENTRY_BYTES = 20_000;

  private final LogWorld log = LogWorld.withMemory(MEMORY_BYTES);
  private final Random random = new Random(1);

  private String noise() {
    byte[] bytes = new byte[ENTRY_BYTES];
    random.nextBytes(bytes);
    return Base64.getEncoder().encodeToString(bytes);
  }

  @Test
  void aLeaderHoldsOnlySoManyUnansweredEntriesAndThenTakesTheRestInOrder() {
    int leader = log.leader();
    List<Appender> connections = Stream.generate(log::appender).limit(40).toList();
    var followers =
        LogWorld.NODES.stream().filter(node -> node != leader).map(log.cluster::machine).toList();

    followers.forEach(follower -> follower.pause());
    var answers =
        connections.stream()
            .map(
                connection ->
                    Futures.all(
                        Stream.generate(() -> LogWorld.send(connection, LogWorld.batch(noise())))
                            .limit(6)
                            .toList()))
            .toList();
    long before = log.cluster.machine(leader).disk().usedBytes();
    log.world.runFor(Duration.ofMillis(300));
    long written = log.cluster.machine(leader).disk().usedBytes() - before;
    followers.forEach(follower -> follower.resume());

    // An entry may be in the journal too.
    assertThat(written).isBetween(MEMORY_BYTES / 32L, MEMORY_BYTES / 5L);
    for (var ofConnection : answers) {
      List<Appender.Result> results = log.world.await(ofConnection);
      assertThat(results).map(Appender.Result::outcome).containsOnly(Outcome.OK);
      assertThat(results).map(Appender.Result::baseOffset).isSorted();
    }
  }
}
