package io.shredlog.partitions;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.partitions.SimProducer.Line;
import io.shredlog.transactions.Caller;
import io.shredlog.transactions.coordinator.Verdict;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Producers' transactions through a proxy that holds requests back, long after their senders have
 * given them up, while nodes lose power. What is read is held against what they were told.
 */
class TransactionModelTest {
  /** Each takes away one defence against delayed requests. */
  private enum Planted {
    NOTHING,
    ENDS_PASS_FOR_RECENT,
    BATCHES_GO_UNCHALLENGED
  }

  private static final Duration TIMEOUT = ofSeconds(20);

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void everyTransactionIsWholeOrAbsentAndNoneHangs(int seed) {
    assertThat(new Run(seed, Planted.NOTHING).faults()).isEmpty();
  }

  @Test
  void withoutTheChallengeADelayedEndTearsOne() {
    assertThat(
            Stream.of(1, 2, 3, 4)
                .flatMap(seed -> new Run(seed, Planted.ENDS_PASS_FOR_RECENT).faults().stream()))
        .anyMatch(fault -> fault.startsWith("torn"))
        .anyMatch(fault -> fault.startsWith("lost write"));
  }

  @Test
  void withoutItADelayedBatchOutlivesItsAbort() {
    assertThat(new Run(1, Planted.NOTHING).faultsOfOneLateBatch()).isEmpty();
    assertThat(new Run(1, Planted.BATCHES_GO_UNCHALLENGED).faultsOfOneLateBatch())
        .contains("aborted read [given up]");
  }

  @Test
  void theRandomRunsReachSuchABatch() {
    assertThat(
            Stream.of(1, 2, 3, 4)
                .flatMap(seed -> new Run(seed, Planted.BATCHES_GO_UNCHALLENGED).faults().stream())
                .filter(fault -> fault.startsWith("aborted read"))
                .findFirst())
        .isPresent();
  }

  private static final class Attempt {
    final List<String> values = new ArrayList<>();
    boolean commitAsked;
    boolean acknowledged;
  }

  private static final class Run implements SimProducer.Wire {
    /** The least luck with which a request and its answer both arrive. */
    private static final int CARRIED = 20;

    private final LogWorld log;
    private final Random random;
    private final Planted planted;
    private final SimProducer.Wire direct;
    private final List<Runnable> held = new ArrayList<>();
    private final List<Attempt> attempts = new ArrayList<>();
    private final Map<SimProducer, Attempt> open = new HashMap<>();
    private IntSupplier luck;

    Run(int seed, Planted planted) {
      this.planted = planted;
      log = LogWorld.plaintext(seed);
      random = new Random(seed);
      luck = () -> random.nextInt(100);
      direct = SimProducer.direct(log);
    }

    @Override
    public <T> Optional<T> carry(Line line, Function<Line, CompletableFuture<T>> request) {
      if (!held.isEmpty() && random.nextInt(5) == 0) {
        held.remove(random.nextInt(held.size())).run();
      }
      int drawn = luck.getAsInt();
      if (drawn < 15) {
        held.add(() -> deliverLate(line, request));
        return Optional.empty();
      }
      // The partitions that a vetted caller names leave its batches to a vetting, and none follows.
      var caller =
          new Caller(line.caller().connection(), true, planted == Planted.BATCHES_GO_UNCHALLENGED);
      return direct
          .carry(new Line(line.node(), line.appender(), caller), request)
          .filter(_ -> drawn >= CARRIED);
    }

    private <T> void deliverLate(Line line, Function<Line, CompletableFuture<T>> request) {
      if (LogWorld.NODES.stream()
          .anyMatch(node -> log.cluster.joined(node) && log.partitions(node).equals(line.node()))) {
        Caller caller =
            planted == Planted.ENDS_PASS_FOR_RECENT
                ? new Caller(Caller.nextConnection(), true)
                : line.caller();
        var _ = request.apply(new Line(line.node(), line.appender(), caller));
        log.world.runFor(ofMillis(random.nextInt(10)));
      }
    }

    List<String> faults() {
      List<SimProducer> producers =
          Stream.of("a", "b").map(id -> new SimProducer(log, id, this)).toList();
      for (SimProducer producer : producers) {
        producer.init(TIMEOUT, null);
      }
      for (int step = 1; step <= 800; step++) {
        if (step % 200 == 100) {
          log.cluster.machine(1 + random.nextInt(3)).cutPower();
        } else if (step % 200 == 130) {
          log.cluster.startAll();
          log.world.runFor(ofSeconds(3));
        }
        step(producers.get(step / 5 % 2), "event " + step);
      }
      held.forEach(Runnable::run);
      log.world.runFor(TIMEOUT.plusSeconds(15));
      assertThat(attempts)
          .filteredOn(one -> one.commitAsked && one.acknowledged)
          .hasSizeGreaterThan(20);
      return check();
    }

    /** A batch is given up and aborted, and arrives in its producer's next transaction. */
    List<String> faultsOfOneLateBatch() {
      var producer = new SimProducer(log, "a", this);

      luck = () -> CARRIED;
      producer.init(TIMEOUT, null);
      open.computeIfAbsent(producer, _ -> new Attempt()).values.add("given up");
      producer.write(0, "given up");
      luck = () -> 0;
      assertThat(producer.send(0, "given up", 1)).isEqualTo(Outcome.TIMED_OUT);
      Runnable late = held.removeLast();
      luck = () -> CARRIED;
      end(producer, false);
      open.put(producer, new Attempt());
      assertThat(producer.add(0)).isEqualTo(Verdict.OK);
      late.run();
      log.world.runFor(ofSeconds(1));
      end(producer, true);
      log.world.runFor(ofSeconds(3));
      assertThat(attempts).allMatch(attempt -> attempt.acknowledged);
      return check();
    }

    private void step(SimProducer producer, String value) {
      Attempt attempt = open.computeIfAbsent(producer, _ -> new Attempt());
      if (attempt.values.size() >= 2 && random.nextBoolean()) {
        end(producer, random.nextInt(3) > 0);
        return;
      }
      int partition = random.nextInt(2);
      attempt.values.add(value);
      Outcome sent =
          producer.add(partition) == Verdict.OK
              ? producer.send(partition, value, random.nextBoolean() ? 1 : 50)
              : Outcome.OLD_PRODUCER_EPOCH;
      if (sent == Outcome.TIMED_OUT) {
        end(producer, false);
      } else if (sent != Outcome.OK) {
        attempts.add(open.remove(producer));
        producer.init(TIMEOUT, null);
      }
    }

    private void end(SimProducer producer, boolean commit) {
      Attempt attempt = open.remove(producer);
      attempts.add(attempt);
      attempt.commitAsked = commit;
      attempt.acknowledged = producer.end(commit) == Verdict.OK;
      if (!attempt.acknowledged) {
        producer.init(TIMEOUT, null);
      }
    }

    private List<String> check() {
      List<String> faults = new ArrayList<>();
      List<String> read = new ArrayList<>();
      for (int index = 0; index < 2; index++) {
        Partition partition =
            log.partitions(1).find(new PartitionId("orders", index)).orElseThrow();
        if (partition.state().stableEnd() < partition.state().appendedEnd()) {
          faults.add("hanging on " + index);
        }
        read.addAll(TransactionTest.valuesIn(log, partition, partition.state().stableEnd()));
      }
      attempts.addAll(open.values());
      for (Attempt one : attempts) {
        long found = read.stream().filter(one.values::contains).count();
        if (found > 0 && !one.commitAsked) {
          faults.add("aborted read " + one.values);
        }
        if (found < one.values.size() && one.commitAsked && one.acknowledged) {
          faults.add("lost write " + one.values);
        }
        if (found > 0 && found != one.values.size()) {
          faults.add("torn or repeated " + one.values);
        }
      }
      return faults;
    }
  }
}
