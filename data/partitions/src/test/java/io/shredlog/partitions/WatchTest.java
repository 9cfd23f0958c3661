package io.shredlog.partitions;

import static io.shredlog.cluster.readers.ConsumerInfo.Reads.OPEN;
import static io.shredlog.partitions.LogWorld.ORDERS;
import static io.shredlog.partitions.LogWorld.POLICY;
import static io.shredlog.partitions.LogWorld.batch;
import static io.shredlog.partitions.LogWorld.event;
import static io.shredlog.partitions.LogWorld.order;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.shredlog.cluster.Alarm;
import io.shredlog.cluster.admin.Route;
import io.shredlog.cluster.readers.ConsumerInfo;
import io.shredlog.partitions.watch.LogRoutes;
import io.shredlog.partitions.watch.LogRoutes.TypeLag;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WatchTest {
  private static LogWorld migrating(long seed) {
    var log = LogWorld.plaintext(seed);
    log.attach(1, POLICY);
    log.startSealing(1);
    log.declare("all", OPEN, 0);
    log.declare("refunds", OPEN, 0, "refund");
    return log;
  }

  private static List<Alarm> stalls(LogWorld log) {
    return log.alarms().stream().filter(alarm -> alarm.kind().equals("consumer-stalled")).toList();
  }

  private static <Q, R> R ask(LogWorld log, Route<Q, R> route, Q request) {
    return log.world.await(
        log.cluster.context(log.follower()).admin().call("admin", route, request));
  }

  @Test
  void aRareTypeBehindABusyOneIsReportedWithinAMinuteEvenByTheNextLeader() {
    var log = migrating(1);
    log.read("refunds", 0);
    for (int n = 0; n < 20; n++) {
      log.offer(
          batch(IntStream.range(0, 500).mapToObj(i -> order("p" + i)).toArray(String[]::new)));
    }
    log.append(event("refund", "ada"));
    log.read("all", 10_001);
    log.world.runFor(Duration.ofSeconds(4));
    log.cluster.machine(log.leader()).cutPower();
    log.world.runFor(Duration.ofSeconds(35));
    assertThat(stalls(log)).isEmpty();
    log.world.runFor(Duration.ofSeconds(15));

    assertThat(stalls(log))
        .extracting(Alarm::stream, Alarm::consumer, Alarm::entityType)
        .containsExactly(tuple("orders", "refunds", "refund"));

    log.read("refunds", 0);
    log.world.runFor(Duration.ofSeconds(6));
    assertThat(stalls(log)).isEmpty();
  }

  @Test
  void anUndeclaredTypeIsStillReportedOnceEveryDeclaredOneHasBeen() {
    var log = LogWorld.plaintext(1);
    log.append(order("ada"), event("refund", "ada"));
    for (int n = 0; n < 80; n++) {
      log.offer(
          batch(IntStream.range(0, 1000).mapToObj(i -> order("p" + i)).toArray(String[]::new)));
    }
    log.append(event("strange", "ada"));
    log.attach(1, POLICY);
    log.startSealing(1);
    log.declare("all", OPEN, 0);
    log.fetch(LogWorld.fetchOf("all", 0, 1, false));

    log.world.runFor(Duration.ofSeconds(150));

    assertThat(stalls(log))
        .extracting(Alarm::entityType)
        .containsOnly("order", "refund", "unknown_type");
  }

  @Test
  void aStallIsReportedWithinAMinuteThoughTheLeaderKeepsChanging() {
    var log = migrating(1);
    log.read("refunds", 0);
    log.append(event("refund", "ada"));
    for (int round = 0; round < 3; round++) {
      log.world.runFor(Duration.ofSeconds(12));
      int leader = log.leader();
      log.cluster.machine(leader).kill();
      log.world.runFor(Duration.ofSeconds(3));
      log.cluster.startAll();
    }
    log.world.runFor(Duration.ofSeconds(10));

    assertThat(stalls(log)).extracting(Alarm::consumer).containsExactly("refunds");
  }

  @Test
  void aPartitionThatADeclaredConsumerNeverFetchesIsReported() {
    var log = migrating(7);
    log.append(event("refund", "ada"));
    log.read("all", 0);
    log.declare("picky", OPEN, 0);
    log.change("picky", new ConsumerInfo.Habits(null, true, false, null));
    log.declare("orders", OPEN, 0, "order");
    List.of("refunds", "picky", "orders").forEach(log::fetchTheOtherPartition);

    log.world.runFor(Duration.ofSeconds(55));

    assertThat(stalls(log)).extracting(Alarm::consumer).containsExactly("refunds");
    assertThat(ask(log, LogRoutes.LAG, new LogRoutes.OfConsumers("orders", null)).consumers())
        .extracting(LogRoutes.Lag::consumer, LogRoutes.Lag::offsetsBehind)
        .contains(tuple("refunds", 1L), tuple("picky", 0L));
  }

  @Test
  void aQuietTypeATrailingGapAndASlowConsumerRaiseNothing() {
    var log = migrating(2);
    log.read("all", 0);
    log.read("refunds", 0);
    log.world.await(
        log.appender().load(new Appender.Load(log.streamId(), ORDERS, 0, List.of(), 100, false)));
    log.world.runFor(Duration.ofSeconds(60));
    assertThat(stalls(log)).isEmpty();

    log.append(order("a"), order("b"), order("c"), order("d"));
    for (int offset = 100; offset < 104; offset++) {
      log.fetch("all", offset);
      log.world.runFor(Duration.ofSeconds(30));
      assertThat(stalls(log)).isEmpty();
    }
  }

  @Test
  void aTypeThatTheServerWithholdsIsReportedAndSeeksAndNewDeclarationsAreNot() {
    var log = migrating(6);
    log.declare(LogWorld.WRONGED, OPEN, 0);
    log.declare("widened", OPEN, 0, "order");
    for (int round = 0; round < 10; round++) {
      long from = 2L * round;
      log.append(event("refund", "a"), order("a"));
      List.of("all", "refunds", "widened", LogWorld.WRONGED).forEach(name -> log.read(name, from));
      log.read("seeker", from + 1);
      if (round == 5) {
        log.declare("widened", OPEN, 0);
      }
    }

    assertThat(log.alarms())
        .filteredOn(alarm -> alarm.kind().startsWith("consumer-"))
        .extracting(Alarm::kind, Alarm::consumer, Alarm::entityType)
        .containsExactly(tuple("consumer-missed-type", LogWorld.WRONGED, "refund"));

    log.declare(LogWorld.WRONGED, OPEN, 0, "order");
    log.world.runFor(Duration.ofSeconds(5));
    log.cluster.ids().forEach(id -> log.cluster.machine(id).pause());
    log.world.runFor(Duration.ofMinutes(70));
    log.cluster.ids().forEach(id -> log.cluster.machine(id).resume());
    log.world.runFor(Duration.ofSeconds(10));
    assertThat(log.alarms()).extracting(Alarm::kind).doesNotContain("consumer-missed-type");
  }

  @Test
  void anAbortedEventIsMissedByNobody() {
    var log = migrating(6);
    var producer = SimProducer.started(log, "job", Duration.ofMinutes(1));
    for (int round = 0; round < 10; round++) {
      producer.write(0, event("refund", "a"));
      producer.end(false);
      log.append(order("a"));
      log.read("all", 2L * round);
      log.world.runFor(Duration.ofSeconds(1));
    }
    assertThat(log.alarms()).extracting(Alarm::kind).doesNotContain("consumer-missed-type");
  }

  @Test
  void lagIsCountedByConsumerAndType() {
    var log = migrating(3);
    log.append(order("a"), event("refund", "a"));
    log.read("all", 0);
    log.read("refunds", 0);
    log.append(order("b"), order("c"), event("refund", "c"));

    assertThat(ask(log, LogRoutes.LAG, new LogRoutes.OfConsumers("orders", null)).consumers())
        .extracting(LogRoutes.Lag::consumer, LogRoutes.Lag::offsetsBehind)
        .containsExactly(tuple("all", 3L), tuple("refunds", 3L));
    assertThat(
            ask(log, LogRoutes.LAG, new LogRoutes.OfConsumers("orders", "all"))
                .consumers()
                .getFirst()
                .types())
        .extracting(TypeLag::entityType, TypeLag::delivered, TypeLag::waiting)
        .containsExactly(tuple("order", 1L, 2L), tuple("refund", 1L, 1L));
  }

  @Test
  void theListOfAllConsumersCountsWaitingEventsToo() {
    var log = migrating(5);
    log.append(order("a"), order("b"));
    log.fetch("all", 0);

    assertThat(
            ask(log, LogRoutes.LAG, new LogRoutes.OfConsumers("orders", null))
                .consumers()
                .getFirst()
                .types())
        .extracting(TypeLag::entityType, TypeLag::waiting)
        .containsExactly(tuple("order", 2L));
  }

  @Test
  void lateWritesAndDriftAreCountedDurably() {
    var log = LogWorld.sealed(4);
    log.erase("ada");
    log.append(order("ada"), order("ben").replace("city", "town"), order("cyd"));
    LogWorld.NODES.forEach(node -> log.cluster.machine(node).cutPower());
    log.cluster.startAll();
    log.world.runFor(Duration.ofSeconds(10));

    LogRoutes.StreamStats stats = ask(log, LogRoutes.STATS, new LogRoutes.OfStream("orders"));
    assertThat(stats.unreachable()).isEmpty();
    assertThat(stats.partitions())
        .extracting(
            LogRoutes.PartitionStats::endOffset,
            LogRoutes.PartitionStats::lateWrites,
            LogRoutes.PartitionStats::drifted)
        .containsExactly(tuple(3L, 1L, 1L), tuple(0L, 0L, 0L));
  }

  @Test
  void aStallIsReportedAgainAfterEveryNodeRestarts() {
    var log = migrating(7);
    log.read("refunds", 0);
    log.append(event("refund", "ada"));
    log.world.runFor(Duration.ofSeconds(10));

    LogWorld.NODES.forEach(node -> log.cluster.machine(node).cutPower());
    log.cluster.startAll();
    log.world.runFor(Duration.ofSeconds(60));

    assertThat(stalls(log)).extracting(Alarm::consumer).containsExactly("refunds");
  }

  @Test
  void lagOutsideAMigrationOutlivesItsLeaderAndNamesThoseWhoNeverFetched() {
    var log = LogWorld.sealed(8);
    log.declare("stopped", OPEN, 1);
    log.declare("absent", OPEN, 1);
    log.read("stopped", 0);
    log.append(order("a"), order("b"));
    log.world.runFor(Duration.ofSeconds(5));

    log.cluster.machine(log.leader()).kill();
    log.world.runFor(Duration.ofSeconds(10));

    var asked = new LogRoutes.OfConsumers("orders", null);
    LogRoutes.Lags lags =
        log.world.await(
            log.cluster.context(log.leader()).admin().call("admin", LogRoutes.LAG, asked));
    assertThat(lags.consumers())
        .extracting(LogRoutes.Lag::consumer, LogRoutes.Lag::offsetsBehind)
        .containsExactly(tuple("stopped", 2L));
    assertThat(lags.unseen()).containsExactly("absent");
  }
}
