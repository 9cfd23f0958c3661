package io.shredlog.partitions;

import static io.shredlog.partitions.LogWorld.ORDERS;
import static io.shredlog.partitions.LogWorld.POLICY;
import static io.shredlog.partitions.LogWorld.batch;
import static io.shredlog.partitions.LogWorld.order;
import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.Streams;
import io.shredlog.env.Budget;
import io.shredlog.env.Futures;
import io.shredlog.env.Refusal;
import io.shredlog.keyshards.Keys;
import io.shredlog.records.BatchWriter;
import io.shredlog.records.Compression;
import io.shredlog.records.Event;
import io.shredlog.records.EventBatch;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What becomes of appends that give up their sealing room while their keys are held back. */
class SlowKeysTest {
  private static final List<String> ORDERS_OF_STRANGERS =
      IntStream.range(0, 40).mapToObj(n -> order("new-" + n)).toList();

  private CompletableFuture<Void> gate = Futures.done();

  @Test
  void eachIsStoredOnceAndInOrderWhenTheKeysCome() {
    LogWorld log = holdingKeys(POLICY);
    Appender appender = log.appender();
    var results = ORDERS_OF_STRANGERS.stream().map(o -> LogWorld.send(appender, batch(o))).toList();
    awaitYielding(log);

    gate.complete(null);

    assertThat(outcomes(log, results)).containsOnly(Outcome.OK);
    assertThat(log.values("reader")).isEqualTo(ORDERS_OF_STRANGERS);
    assertThat(used(log, Budget.AWAITED_KEYS)).isZero();
  }

  @Test
  void strangersAreStillRefusedUnderKnownIds() {
    LogWorld log = holdingKeys(POLICY + "known_ids: true\n");
    var results =
        ORDERS_OF_STRANGERS.stream().map(o -> LogWorld.send(log.appender(), batch(o))).toList();
    awaitYielding(log);

    gate.complete(null);

    assertThat(outcomes(log, results)).containsOnly(Outcome.INVALID_RECORD);
  }

  @Test
  void plaintextInTheSameRequestIsStoredThoughTheKeysNeverCome() {
    LogWorld log = holdingKeys(POLICY);
    PartitionId plain = plaintextBesideOrders(log);
    var results =
        ORDERS_OF_STRANGERS.stream()
            .map(
                o ->
                    log.appender()
                        .append(
                            List.of(
                                new Appender.Batch(ORDERS, batch(o)),
                                new Appender.Batch(plain, batch("note")))))
            .toList();
    awaitYielding(log);

    gate.completeExceptionally(Refusal.unavailable("The shard has no leader."));

    for (List<Appender.Result> both : log.world.await(Futures.all(results))) {
      assertThat(both).map(Appender.Result::outcome).containsExactly(Outcome.TRY_AGAIN, Outcome.OK);
    }
    assertThat(log.partitions(log.leader()).find(plain).orElseThrow().state().appendedEnd())
        .isEqualTo(results.size());
    assertThat(used(log, Budget.AWAITED_KEYS)).isZero();
  }

  @Test
  void aHugeOneLetsLargeEventsBeReadMeanwhile() {
    LogWorld log = holdingKeys(POLICY);
    Event huge = Event.of(0, null, order("ada").replace("Secret", "x".repeat(17 << 20)));
    var bytes = new BatchWriter(Compression.ZSTD).addAll(EventBatch.of(List.of(huge))).buffer();
    var result = LogWorld.send(log.appender(), bytes);
    log.world.runFor(Duration.ofMillis(300));
    assertThat(used(log, Budget.LARGE_EVENTS)).isPositive();

    log.world.runFor(Duration.ofSeconds(2));
    assertThat(used(log, Budget.LARGE_EVENTS)).isZero();

    gate.complete(null);
    assertThat(log.world.await(result).outcome()).isEqualTo(Outcome.OK);
  }

  private LogWorld holdingKeys(String policy) {
    LogWorld log = LogWorld.withKeys(policy, this::behindTheGate);
    gate = new CompletableFuture<>();
    return log;
  }

  private Keys behindTheGate(Keys keys) {
    InvocationHandler handler =
        (_, method, arguments) -> {
          try {
            Object result = method.invoke(keys, arguments);
            return method.getName().equals("resolve") && !gate.isDone()
                ? ((CompletableFuture<?>) result).thenCombine(gate, (found, _) -> found)
                : result;
          } catch (InvocationTargetException e) {
            throw e.getCause();
          }
        };
    return (Keys)
        Proxy.newProxyInstance(Keys.class.getClassLoader(), new Class<?>[] {Keys.class}, handler);
  }

  /** Every request has then had its turn, though the room holds only a few. */
  private static void awaitYielding(LogWorld log) {
    log.world.runFor(Duration.ofSeconds(2));
    assertThat(used(log, Budget.AWAITED_KEYS)).isGreaterThanOrEqualTo(30 * (4 << 10));
  }

  private static PartitionId plaintextBesideOrders(LogWorld log) {
    var stream = new Streams.NewStream("notes", 6, StreamInfo.Contents.PLAINTEXT, null, 0, 0);
    log.world.await(log.cluster.context(1).streams().create(stream));
    log.world.runFor(Duration.ofSeconds(5));
    Partitions here = log.partitions(log.leader());
    return IntStream.range(0, 6)
        .mapToObj(index -> new PartitionId("notes", index))
        .filter(id -> here.find(id).filter(one -> one.replica().status().leading()).isPresent())
        .findFirst()
        .orElseThrow();
  }

  private static List<Outcome> outcomes(
      LogWorld log, List<CompletableFuture<Appender.Result>> results) {
    return log.world.await(Futures.all(results)).stream().map(Appender.Result::outcome).toList();
  }

  private static long used(LogWorld log, Budget budget) {
    return log.cluster.context(log.leader()).memory().room(budget).usedBytes();
  }
}
