package io.shredlog.partitions;

import static io.shredlog.partitions.LogWorld.NODES;
import static io.shredlog.partitions.LogWorld.POLICY;
import static io.shredlog.partitions.LogWorld.batch;
import static io.shredlog.partitions.LogWorld.fetchOf;
import static io.shredlog.partitions.LogWorld.order;
import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.cluster.marks.LostOffsets;
import io.shredlog.envsim.SimDisk;
import io.shredlog.envsim.SimMachine;
import io.shredlog.records.Event;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A pipelining producer and a consumer at the tail, across a boundary, while nodes fail. */
class FaultsTest {
  private static final Duration CLIENT_TIMEOUT = Duration.ofSeconds(2);

  private final Map<Integer, Long> acknowledged = new TreeMap<>();
  private final List<Event> consumed = new ArrayList<>();
  private int sent;

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("seeds", 6));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyEventIsStoredAndDeliveredOnceAndInOrder(long seed) {
    var log = LogWorld.plaintext(seed);
    log.attach(1, POLICY);
    log.world.network().degrade(0.01, 0.01, 0.05, Duration.ofMillis(20));
    for (int round = 0; round < 60; round++) {
      if (round % 6 == 0) {
        fault(log, round == 36);
      }
      if (round >= 25) {
        log.replica(log.leader()).commands().startSealing(1);
      }
      step(log, 5);
    }
    log.world.network().heal();
    for (int round = 0;
        round < 100 && (acknowledged.size() < sent || consumed.size() < sent);
        round++) {
      step(log, 0);
    }

    assertThat(sent).isGreaterThan(50);
    assertThat(acknowledged)
        .hasSize(sent)
        .allSatisfy((sequence, offset) -> assertThat(offset).isEqualTo((long) sequence));
    assertThat(consumed)
        .isEqualTo(LongStream.range(0, sent).mapToObj(n -> Event.of(n, null, value(n))).toList());
    assertThat(readAfresh(log)).isEqualTo(consumed);
    assertThat(log.alarms()).noneMatch(alarm -> alarm.kind().startsWith("consumer-"));
    long boundary = log.replica(log.leader()).state().boundary(1);
    LongStream.range(boundary, sent)
        .forEach(n -> assertThat(log.onAnyDisk("Secret p" + n + ".")).isFalse());
  }

  /** The partition may just then go back to its preferred leader, which costs one refusal. */
  private static List<Event> readAfresh(LogWorld log) {
    var events = new ArrayList<Event>();
    boolean moved = false;
    while (true) {
      Fetch.Part part = log.fetch("afterwards", events.size());
      if (part.outcome() == Outcome.NOT_LEADER && !moved) {
        moved = true;
        continue;
      }
      assertThat(part.outcome()).isEqualTo(Outcome.OK);
      if (!events.addAll(LogWorld.events(part))) {
        return events;
      }
    }
  }

  private static String value(long sequence) {
    return order("p" + sequence + ".");
  }

  /** Schedules a fault for the middle of the next requests, and its end. */
  private static void fault(LogWorld log, boolean loseDisk) {
    var random = log.world.random();
    int node = random.nextBoolean() ? log.leader() : NODES.get(random.nextInt(3));
    SimMachine machine = log.cluster.machine(node);
    int kind = loseDisk ? 3 : random.nextInt(3);
    Duration soon = Duration.ofNanos(random.nextLong(5_000_000));
    log.world.after(
        soon,
        () -> {
          if (machine.running()) {
            switch (kind) {
              case 0 -> machine.cutPower();
              case 1 -> machine.pause();
              case 2 -> log.world.network().isolate(machine.id());
              default -> machine.replaceDisk(new SimDisk());
            }
          }
        });
    log.world.after(
        Duration.ofMillis(500 + random.nextInt(3000)),
        () -> {
          log.world.network().heal();
          if (machine.running()) {
            machine.resume();
          } else {
            log.cluster.start(node);
          }
        });
  }

  /** Sends the five oldest unacknowledged batches on a new connection, and fetches once. */
  private void step(LogWorld log, int fresh) {
    int oldest = 0;
    while (acknowledged.containsKey(oldest)) {
      oldest++;
    }
    sent = Math.max(sent, oldest + fresh);
    Partitions node = log.partitions(log.leader());
    Appender connection = node.appender();
    List<CompletableFuture<?>> replies = new ArrayList<>();
    for (int n = oldest; n < sent; n++) {
      int sequence = n;
      replies.add(
          LogWorld.send(connection, batch(7, 0, sequence, value(sequence)))
              .thenAccept(
                  result -> {
                    if (result.outcome() == Outcome.OK) {
                      acknowledged.merge(
                          sequence,
                          result.baseOffset(),
                          (first, again) -> first.equals(again) ? first : -1);
                    }
                  }));
    }
    var fetched = node.fetch(fetchOf("tail", consumed.size(), 1 << 20, false));
    replies.add(fetched);
    long deadline = log.world.nanos() + CLIENT_TIMEOUT.toNanos();
    log.world.runUntil(
        "replies or a time-out",
        () -> log.world.nanos() > deadline || replies.stream().allMatch(CompletableFuture::isDone));
    if (fetched.isDone()) {
      Fetch.Part part = fetched.resultNow().release().getFirst();
      assertThat(part.outcome()).isIn(Outcome.OK, Outcome.NOT_LEADER);
      consumed.addAll(LogWorld.events(part));
    }
    log.world.runFor(Duration.ofMillis(500));
  }

  @Test
  void aConsumerThatHadReadFurtherThanARecoveryKeptSkipsNoNewEvent() {
    var log = LogWorld.plaintext(21);
    log.append("kept");
    log.world.runFor(Duration.ofSeconds(1));
    int survivor = log.follower();
    log.cluster.machine(survivor).cutPower();
    log.append("lost", "lost too");
    String folder = log.replica(log.leader()).folder();
    for (int node : LogWorld.NODES) {
      if (node != survivor) {
        log.cluster.machine(node).cutPower();
        log.cluster.machine(node).disk().remove(folder);
      }
    }
    log.cluster.startAll();
    log.world.runFor(Duration.ofSeconds(10));
    log.world.await(log.replica(survivor).replica().recoverAlone());
    log.world.runFor(Duration.ofSeconds(10));

    assertThat(log.fetch("reader", 3).outcome()).as("it is not reset").isEqualTo(Outcome.OK);
    log.append("new");
    log.cluster.machine(log.leader()).cutPower();
    log.cluster.startAll();
    log.append("newer");

    assertThat(log.read("reader", 3))
        .extracting(Event::offset)
        .containsExactly(1 + LostOffsets.SKIP, 2 + LostOffsets.SKIP);
    assertThat(log.values("reader")).containsExactly("kept", "new", "newer");
    assertThat(log.fetch("reader", 9 + LostOffsets.SKIP).outcome())
        .isEqualTo(Outcome.OFFSET_OUT_OF_RANGE);
  }
}
