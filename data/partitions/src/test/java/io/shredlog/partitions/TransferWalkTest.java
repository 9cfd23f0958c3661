package io.shredlog.partitions;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.cluster.Alarm;
import io.shredlog.cluster.GroupKind;
import io.shredlog.cluster.Placement;
import io.shredlog.cluster.recovery.PartitionRecovery;
import io.shredlog.env.Futures;
import io.shredlog.env.Nothing;
import io.shredlog.partitions.SimProducer.Line;
import io.shredlog.raft.GroupId;
import io.shredlog.transactions.ProducerEpoch;
import io.shredlog.transactions.TransactionShards;
import io.shredlog.transactions.coordinator.PausedCommits;
import io.shredlog.transactions.coordinator.TransactionRoutes;
import io.shredlog.transactions.coordinator.Verdict;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * One id's transfers to random partitions, among backups' pauses, connections that stall whole,
 * successors and recoveries. Only a recovery excuses a fence, or the loss of what its survivor
 * lacked. {@code -Dwalk.first} and {@code -Dwalk.count} choose other walks.
 */
class TransferWalkTest {
  private static final Duration TIMEOUT = Duration.ofHours(1);

  static LongStream seeds() {
    return LongStream.iterate(Long.getLong("walk.first", 1), seed -> seed + 1)
        .limit(Long.getLong("walk.count", 4));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyTransferIsWholeOrAbsent(long seed) {
    var walk = new Walk(seed);
    walk.transferAmidPauses();
    for (int round = 0; round < 8; round++) {
      walk.steps(40);
      walk.recover();
      walk.steps(5);
      walk.check();
    }
  }

  private static final class Transfer {
    final List<String> values = new ArrayList<>();

    /** Those that a recovery may have taken. */
    final Set<String> excused = new HashSet<>();

    final Set<Integer> added = new HashSet<>();
    boolean commitAsked;
    boolean acknowledged;
  }

  private static final class Walk implements SimProducer.Wire {
    private static final String ID = "job";

    private final LogWorld log;
    private final Random random;
    private final SimProducer.Wire direct;
    private final boolean java;
    private final List<Transfer> transfers = new ArrayList<>();
    private final List<Runnable> held = new ArrayList<>();
    private SimProducer producer;
    private Line lastLine;
    private boolean holdsNext;
    private boolean pausing;
    private boolean recovered;
    private boolean recoveredSinceStart;
    private int events;

    /** The group that is about to lose all that it stores from now on. */
    private GroupId doomed;

    Walk(long seed) {
      log = LogWorld.plaintext(seed);
      random = new Random(seed);
      direct = SimProducer.direct(log);
      java = seed % 2 == 0;
      start();
    }

    @Override
    public <T> Optional<T> carry(Line line, Function<Line, CompletableFuture<T>> request) {
      lastLine = line;
      if (holdsNext) {
        holdsNext = false;
        held.add(() -> direct.carry(line, request));
        return Optional.empty();
      }
      return direct.carry(line, request);
    }

    private Transfer open() {
      return transfers.getLast();
    }

    private GroupId group(int partition) {
      return GroupKind.partition(log.streamId(), partition);
    }

    /** A new instance takes the id. Its first claim may arrive late. */
    private void start() {
      producer = new SimProducer(log, ID, this);
      producer.passesForJava = java;
      assertThat(producer.init(TIMEOUT, null)).isEqualTo(Verdict.OK);
      if (random.nextInt(4) == 0) {
        holdsNext = true;
        assertThat(producer.init(TIMEOUT, null)).isEqualTo(Verdict.OK);
      }
      recoveredSinceStart = false;
      transfers.add(new Transfer());
    }

    void transferAmidPauses() {
      pausing = true;
      pause();
      for (int n = 0; n < 120; n++) {
        write();
        end(true);
        log.world.runFor(ofMillis(random.nextInt(7)));
      }
      pausing = false;
      steps(300);
      check();
    }

    private void pause() {
      if (pausing) {
        var _ = PausedCommits.during(log.cluster.context(1), Futures::done).thenRun(this::pause);
      }
    }

    void steps(int count) {
      for (int step = 0; step < count; step++) {
        switch (open().values.isEmpty() ? random.nextInt(13) : random.nextInt(20)) {
          case 0 -> stallAtTheCoordinator();
          case 1 -> giveUpABatch();
          case 2 -> replace();
          case 13, 14, 15, 16, 17, 18 -> end(true);
          case 19 -> end(false);
          default -> write();
        }
      }
    }

    private void deliverSome() {
      while (!held.isEmpty() && random.nextBoolean()) {
        held.remove(random.nextInt(held.size())).run();
      }
    }

    private void write() {
      // An opening mends a missed end, so one partition is used less often.
      int partition = random.nextInt(4) == 0 ? 0 : 1;
      String value = "event " + events++;
      open().values.add(value);
      if (group(partition).equals(doomed)) {
        open().excused.add(value);
      }
      if (!open().added.add(partition) || succeeded(producer.add(partition))) {
        deliverSome();
        Outcome sent = producer.send(partition, value, 400);
        if (sent != Outcome.OK) {
          assertThat(recoveredSinceStart).as("a recovery explains %s", sent).isTrue();
          start();
        }
        deliverSome();
      }
    }

    private boolean succeeded(Verdict verdict) {
      if (verdict != Verdict.OK) {
        assertThat(recoveredSinceStart).as("a recovery explains %s", verdict).isTrue();
        replace();
      }
      return verdict == Verdict.OK;
    }

    private void end(boolean commit) {
      Transfer ending = open();
      ending.commitAsked = commit;
      Verdict verdict = producer.end(commit);
      boolean unbegun = !commit && ending.values.isEmpty() && verdict == Verdict.WRONG_STATE;
      if (unbegun || succeeded(verdict)) {
        ending.acknowledged = commit;
        transfers.add(new Transfer());
      }
    }

    /** An add and the abort behind it are stuck, and the producer aborts on a new connection. */
    private void stallAtTheCoordinator() {
      end(false);
      end(false);
      Line line = lastLine;
      ProducerEpoch as = producer.epoch;
      var added =
          List.of(Placement.find(log.cluster.context(log.leader()).metadata().image(), group(1)));
      held.add(
          () -> {
            direct.carry(line, _ -> line.node().transactions().add(ID, as, added, line.caller()));
            direct.carry(line, _ -> line.node().transactions().end(ID, as, false, line.caller()));
          });
      producer.hangUp();
      end(false);
    }

    private void giveUpABatch() {
      String value = "given up " + events++;
      open().values.add(value);
      if (succeeded(producer.add(1))) {
        holdsNext = true;
        producer.send(1, value, 1);
        // Only Java spends the sequence.
        producer.sequences[1] += java ? 1 : 0;
        end(false);
      }
    }

    /** The old instance tries to commit while its successor has a transfer open. */
    private void replace() {
      SimProducer old = producer;
      start();
      write();
      old.end(true);
    }

    /** One node falls behind, and the others then lose a partition or the coordinator's shard. */
    void recover() {
      int survivor = 1 + random.nextInt(3);
      List<Integer> others = LogWorld.NODES.stream().filter(node -> node != survivor).toList();
      write();
      log.world.runFor(ofSeconds(1));
      kill(List.of(survivor));
      boolean ofCoordinator = random.nextInt(3) == 0;
      GroupId lost = ofCoordinator ? TransactionShards.of(ID) : group(1);
      doomed = lost;
      if (random.nextInt(3) == 0) {
        end(true);
        open().added.add(1);
        succeeded(producer.add(1));
      } else {
        steps(random.nextInt(16));
      }
      doomed = null;
      // What is still open must be aborted.
      open().excused.clear();
      kill(others);
      others.forEach(node -> log.cluster.machine(node).disk().remove(lost.folder()));
      boolean withoutCoordinator = !ofCoordinator && random.nextBoolean();
      if (withoutCoordinator) {
        log.cluster.machine(others.getFirst()).disk().remove(TransactionShards.of(ID).folder());
      }
      List.of(survivor, others.getFirst()).forEach(log.cluster::start);
      if (!withoutCoordinator) {
        log.cluster.startAll();
      }
      log.world.runFor(ofSeconds(15));
      var admin = log.cluster.context(survivor).admin();
      log.world.await(
          withoutCoordinator
              ? admin.call(
                  "admin", PartitionRecovery.RECOVER, new PartitionRecovery.Target("orders", 1))
              : admin
                  .call("admin", PartitionRecovery.RECOVER_ALL, Nothing.NOTHING)
                  .thenApply(all -> all[0]));
      recovered = true;
      recoveredSinceStart = true;
      log.cluster.startAll();
    }

    private void kill(List<Integer> nodes) {
      held.clear();
      nodes.forEach(node -> log.cluster.machine(node).kill());
    }

    void check() {
      end(false);
      held.forEach(Runnable::run);
      held.clear();
      log.world.runFor(ofSeconds(20));
      var read = new ArrayList<String>();
      for (int index = 0; index < 2; index++) {
        Partition partition =
            log.partitions(1).find(new PartitionId("orders", index)).orElseThrow();
        assertThat(partition.state().firstOpenOffset()).as("a hanging transfer").isNull();
        read.addAll(TransactionTest.valuesIn(log, partition, partition.state().stableEnd()));
      }
      assertThat(read).doesNotHaveDuplicates();
      for (Transfer one : transfers) {
        List<String> found = one.values.stream().filter(read::contains).toList();
        if (!one.commitAsked) {
          assertThat(found).as("an aborted read").isEmpty();
        } else if (one.acknowledged || !found.isEmpty()) {
          assertThat(one.values)
              .as("a lost or torn transfer")
              .allMatch(value -> found.contains(value) || one.excused.contains(value));
        }
      }
      if (!recovered) {
        assertThat(log.alarms()).extracting(Alarm::kind).doesNotContain("transaction-lost");
      }
      var unfinished =
          log.cluster
              .context(1)
              .admin()
              .call("admin", TransactionRoutes.LIST, new TransactionRoutes.Which(false));
      assertThat(log.world.await(unfinished)).as("what a late add has begun").isEmpty();
    }
  }
}
