package io.shredlog.partitions;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.cluster.GroupKind;
import io.shredlog.cluster.Placement;
import io.shredlog.transactions.Caller;
import io.shredlog.transactions.ProducerEpoch;
import io.shredlog.transactions.TransactionShards;
import io.shredlog.transactions.coordinator.Transactions;
import io.shredlog.transactions.coordinator.Verdict;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;

/** A transactional producer in a {@link LogWorld}, which behaves as librdkafka does. */
final class SimProducer {
  /** Its connection to one node. */
  record Line(Partitions node, Appender appender, Caller caller) {}

  /** What carries its requests. It gives nothing if the producer stops waiting for the answer. */
  interface Wire {
    <T> Optional<T> carry(Line line, Function<Line, CompletableFuture<T>> request);
  }

  private static final Set<Verdict> RETRIED =
      Set.of(Verdict.NOT_COORDINATOR, Verdict.ASK_AGAIN, Verdict.BUSY);
  private static final Set<Outcome> SENT_AGAIN =
      Set.of(Outcome.NOT_LEADER, Outcome.TRY_AGAIN, Outcome.TIMED_OUT);
  private static final int MOST_TRIES = 400;

  final String id;
  ProducerEpoch epoch;
  final int[] sequences = new int[2];
  boolean passesForJava;
  boolean passesForKafkajs;
  private final LogWorld log;
  private final Wire wire;
  private final Map<Integer, Line> lines = new HashMap<>();
  private final Map<Integer, Integer> leaders = new HashMap<>();

  SimProducer(LogWorld log, String id, Wire wire) {
    this.log = log;
    this.id = id;
    this.wire = wire;
  }

  /** One that has its id, and a sound network. */
  static SimProducer started(LogWorld log, String id, Duration timeout) {
    var producer = new SimProducer(log, id, direct(log));
    assertThat(producer.init(timeout, null)).isEqualTo(Verdict.OK);
    return producer;
  }

  static Wire direct(LogWorld log) {
    log.world.await(TransactionShards.place(log.cluster.context(log.leader())));
    return new Wire() {
      @Override
      public <T> Optional<T> carry(Line line, Function<Line, CompletableFuture<T>> request) {
        CompletableFuture<T> answer = request.apply(line);
        for (int waited = 0; waited < 1000 && !answer.isDone(); waited++) {
          log.world.runFor(ofMillis(5));
        }
        return Optional.ofNullable(answer.getNow(null));
      }
    };
  }

  Verdict init(Duration timeout, ProducerEpoch had) {
    var claim =
        new Transactions.Claim(
            id, (int) timeout.toMillis(), had, passesForKafkajs ? Appender.REUSES_SEQUENCES : 0);
    var granted =
        ask(
            line -> line.node.transactions().init(claim, line.caller),
            Transactions.Granted::verdict);
    if (granted.verdict() == Verdict.OK) {
      epoch = granted.producer();
      Arrays.fill(sequences, 0);
    }
    return granted.verdict();
  }

  Verdict add(int partition) {
    ProducerEpoch as = epoch;
    var placement =
        Placement.find(
            log.cluster.context(log.leader()).metadata().image(),
            GroupKind.partition(log.streamId(), partition));
    return ask(
        line -> line.node.transactions().add(id, as, List.of(placement), line.caller),
        verdict -> verdict);
  }

  Verdict end(boolean commit) {
    ProducerEpoch as = epoch;
    return ask(
        line -> line.node.transactions().end(id, as, commit, line.caller), verdict -> verdict);
  }

  Verdict commitAsKafkajs(boolean allAdded) {
    ask(line -> line.node.transactions().vet(id, epoch, line.caller, allAdded), verdict -> verdict);
    return end(true);
  }

  void hangUp() {
    lines.clear();
  }

  void write(int partition, String value) {
    assertThat(add(partition)).isEqualTo(Verdict.OK);
    assertThat(send(partition, value, MOST_TRIES)).isEqualTo(Outcome.OK);
  }

  /** A batch that it gives up leaves its sequence to the next. */
  Outcome send(int partition, String value, int tries) {
    ProducerEpoch as = epoch;
    int sequence = sequences[partition];
    Function<Line, CompletableFuture<Outcome>> request =
        line ->
            line.appender
                .append(
                    List.of(
                        new Appender.Batch(
                            new PartitionId("orders", partition),
                            LogWorld.batch(as.id(), as.epoch(), sequence, value),
                            null,
                            id)),
                    passesForJava)
                .thenApply(results -> results.getFirst().outcome());
    Outcome outcome =
        retry(partition, tries, request, SENT_AGAIN::contains, Outcome.NOT_LEADER::equals)
            .orElse(Outcome.TIMED_OUT);
    sequences[partition] += outcome == Outcome.OK ? 1 : 0;
    return outcome;
  }

  /** The node that last answered as its coordinator. */
  int coordinator() {
    return leaders.get(-1);
  }

  private <T> T ask(Function<Line, CompletableFuture<T>> request, Function<T, Verdict> verdict) {
    return retry(
            -1,
            MOST_TRIES,
            request,
            answer -> RETRIED.contains(verdict.apply(answer)),
            answer -> verdict.apply(answer) == Verdict.NOT_COORDINATOR)
        .orElseThrow();
  }

  private <T> Optional<T> retry(
      int of,
      int tries,
      Function<Line, CompletableFuture<T>> request,
      Predicate<T> again,
      Predicate<T> elsewhere) {
    for (int tried = 0; tried < tries; tried++) {
      int node = leaders.computeIfAbsent(of, _ -> 1);
      Optional<T> answer =
          log.cluster.joined(node) ? wire.carry(lineTo(node), request) : Optional.empty();
      if (answer.isPresent() && !again.test(answer.get())) {
        return answer;
      }
      if (answer.isEmpty()) {
        lines.remove(node);
      }
      if (!log.cluster.joined(node) || answer.filter(elsewhere).isPresent()) {
        leaders.put(of, node % 3 + 1);
      }
      log.world.runFor(ofMillis(50));
    }
    return Optional.empty();
  }

  private Line lineTo(int node) {
    Partitions now = log.partitions(node);
    return lines.compute(
        node,
        (_, line) ->
            line != null && line.node.equals(now)
                ? line
                : new Line(
                    now,
                    now.appender(),
                    new Caller(Caller.nextConnection(), true, passesForKafkajs)));
  }
}
