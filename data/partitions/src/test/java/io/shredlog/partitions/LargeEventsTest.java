package io.shredlog.partitions;

import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.envsim.SimDisk;
import io.shredlog.records.EventBatch;
import java.time.Duration;
import java.util.Base64;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Work that decodes a large event waits for room in its node's budget. */
class LargeEventsTest {
  /** Larger than a simulated node's whole budget. */
  private static final String LARGE =
      LogWorld.order("ada").replace("Oslo", "o".repeat(LargeEvents.ORDINARY_BYTES * 3 / 2));

  private final LogWorld log = LogWorld.plaintext(3);

  @Test
  void aLargeEventIsScrubbedForAPeerOnlyOnceThereIsRoom() {
    log.append(LARGE);
    log.attach(1, LogWorld.POLICY);
    log.startSealing(1);
    log.erase("ada");
    log.world.runFor(Duration.ofSeconds(30));
    int fresh = log.follower();
    var otherWork = new CompletableFuture<Void>();
    LogWorld.NODES.stream().filter(n -> n != fresh).forEach(n -> fillBudget(n, otherWork));

    var read = log.replica(log.leader()).read(new View(0, true, true), 0, 1, 1000);
    log.cluster.machine(fresh).replaceDisk(new SimDisk());
    log.cluster.startAll();
    log.world.runFor(Duration.ofSeconds(30));
    assertThat(read).as("a reader of the same event").isNotDone();
    assertThat(log.replica(fresh).state().appendedEnd())
        .as("events scrubbed and sent while the budget was full")
        .isZero();

    otherWork.complete(null);
    log.world.runUntil("it has the event", () -> log.replica(fresh).state().appendedEnd() == 1);
  }

  @Test
  void aLargeBatchOfSmallEventsIsReadOnlyOnceThereIsRoomButIsStillReplicated() {
    var random = new Random(11);
    var noise = new byte[60_000];
    log.offer(
        LogWorld.batch(
            IntStream.range(0, 100)
                .mapToObj(
                    _ -> {
                      random.nextBytes(noise);
                      return LogWorld.order("ada")
                          .replace("Oslo", Base64.getEncoder().encodeToString(noise));
                    })
                .toArray(String[]::new)));
    var otherWork = new CompletableFuture<Void>();
    int fresh = log.follower();
    LogWorld.NODES.stream().filter(n -> n != fresh).forEach(n -> fillBudget(n, otherWork));

    var read = log.replica(log.leader()).read(new View(0, true, true), 0, 1, 1000);
    var search = log.partitions(log.leader()).offsetAt(LogWorld.ORDERS, 0);
    log.cluster.machine(fresh).replaceDisk(new SimDisk());
    log.cluster.startAll();
    log.world.runFor(Duration.ofSeconds(30));
    assertThat(log.replica(fresh).state().appendedEnd()).isEqualTo(100);
    assertThat(read).isNotDone();
    assertThat(search).isNotDone();

    otherWork.complete(null);
    assertThat(log.world.await(read).endOffset()).isOne();
    assertThat(log.world.await(search).offset()).isZero();
  }

  @Test
  void aRequestThatOutweighsTheRoomForSealingWaitsForReadersOfLargeEventsAndSmallOnesDoNot() {
    log.attach(1, LogWorld.POLICY);
    log.startSealing(1);
    var reader = new CompletableFuture<Void>();
    fillBudget(log.leader(), reader);

    var huge =
        LogWorld.send(
            log.appender(),
            LogWorld.batch(LogWorld.order("ada").replace("Oslo", "o".repeat(7 << 20))));
    log.append(LogWorld.order("ben"));
    log.world.runFor(Duration.ofSeconds(3));
    assertThat(huge).isNotDone();

    reader.complete(null);
    assertThat(log.world.await(huge).outcome()).isEqualTo(Outcome.OK);
  }

  private void fillBudget(int node, CompletableFuture<Void> until) {
    var admitted = new CompletableFuture<Void>();
    var _ =
        log.replica(node)
            .largeEvents()
            .run(
                log.cluster.context(node).env().threads().bulk(),
                limit -> {
                  new EventBatch().readWindow(LogWorld.batch(LARGE), 0, Long.MAX_VALUE, limit);
                  assertThat(limit).isGreaterThan(LargeEvents.ORDINARY_BYTES);
                  admitted.complete(null);
                  return until;
                });
    log.world.await(admitted);
  }
}
