package io.shredlog.keeper.tally;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.env.DiskId;
import io.shredlog.env.Env;
import io.shredlog.env.Futures;
import io.shredlog.env.Loop;
import io.shredlog.env.NodeId;
import io.shredlog.envsim.SimWorld;
import io.shredlog.keeper.ShardExtent;
import io.shredlog.keeper.ledger.TallyBook;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class TallyClientTest {
  private static final int SHARD = 0;

  private final SimWorld world = new SimWorld(1);
  private final Env env = world.machine(1).boot();
  private final TallyClient client = new TallyClient(env, "cluster");

  /** When each round began, by the rows that it named. */
  private final TreeMap<Integer, Long> rounds = new TreeMap<>();

  private final List<Long> askedAtNanos = new ArrayList<>();
  private int calls;
  private long stalledUntilNanos;

  private void startKeepers(Duration sync) {
    startKeepers(sync, Duration.ZERO);
  }

  private void startKeepers(Duration sync, Duration travel) {
    Map<NodeId, Queue<Long>> sentAtNanos = new HashMap<>();
    world
        .network()
        .intercept(
            (_, to, _, _) -> {
              sentAtNanos.computeIfAbsent(to, _ -> new ArrayDeque<>()).add(world.nanos());
              return travel;
            });
    var scribes = new ArrayList<TallyBook.Scribe>();
    for (int n = 2; n <= 5; n++) {
      Env keeper = world.machine(n).boot();
      Loop loop = keeper.threads().raftLoop();
      keeper
          .rpc()
          .serve(
              TallyCalls.RAISE,
              (_, raise) -> {
                calls++;
                long sent = sentAtNanos.get(keeper.self()).remove();
                rounds.merge(raise.extents().get(SHARD).rows(), sent, Math::min);
                Duration took = sync.plusNanos(Math.max(0, stalledUntilNanos - world.nanos()));
                return loop.sleep(took).thenApply(_ -> took.toNanos());
              });
      scribes.add(new TallyBook.Scribe(keeper.self(), 0, new DiskId("disk"), 0));
    }
    client.use(new TallyBook(1, scribes, TallyBook.quorumAmong(scribes.size())));
    // In its first second, a simulated loop is crowded and spaces out all gathered tasks.
    world.runFor(Duration.ofSeconds(1));
  }

  private CompletableFuture<Boolean> record() {
    askedAtNanos.add(world.nanos());
    var extent = new ShardExtent(askedAtNanos.size(), askedAtNanos.size());
    return env.threads().raftLoop().compose(() -> client.record(SHARD, extent));
  }

  private void recordEachMillisecond() {
    var records = new ArrayList<CompletableFuture<Boolean>>();
    for (int n = 0; n < 1200; n++) {
      records.add(record());
      world.runFor(ofMillis(1));
    }
    assertThat(world.await(Futures.all(records))).containsOnly(true);
  }

  private List<Long> waitedMillis() {
    var waits = new ArrayList<Long>();
    for (int n = 0; n < askedAtNanos.size(); n++) {
      waits.add((rounds.ceilingEntry(n + 1).getValue() - askedAtNanos.get(n)) / 1_000_000);
    }
    return waits;
  }

  @Test
  void frequentRecordsShareRoundsThatGoToAQuorumAlone() {
    startKeepers(ofMillis(11));
    recordEachMillisecond();

    assertThat(rounds).hasSizeBetween(95, 115);
    assertThat(calls).isLessThan(3 * rounds.size() + 10);
  }

  @Test
  void slowKeepersHoldNoRecordBackForLong() {
    startKeepers(ofMillis(300));
    recordEachMillisecond();

    assertThat(waitedMillis()).allMatch(waited -> waited <= 16);
    assertThat(rounds).hasSizeBetween(70, 80);
  }

  @Test
  void keepersThatStalledAreUsedAgainAsSoonAsTheyAnswer() {
    startKeepers(ofMillis(4));
    stalledUntilNanos = world.nanos() + ofMillis(700).toNanos();
    assertThat(world.await(record())).isFalse();
    assertThat(world.await(record())).isFalse();

    world.runFor(ofMillis(350));
    assertThat(world.await(record())).isTrue();
  }

  @Test
  void silentKeepersCostOneShortWaitInFourSeconds() {
    startKeepers(ofMillis(4));
    assertThat(world.await(record())).isTrue();
    long began = world.nanos();
    stalledUntilNanos = began + Duration.ofHours(1).toNanos();
    assertThat(world.await(record())).isFalse();
    assertThat(world.nanos() - began).isLessThan(ofMillis(410).toNanos());

    int asked = calls;
    world.runFor(ofMillis(3900));
    assertThat(world.await(record())).isFalse();
    assertThat(calls).isEqualTo(asked);
  }

  @Test
  void keepersThatAreAlwaysSlowAreWaitedFor() {
    startKeepers(ofMillis(600));
    assertThat(world.await(record())).isFalse();
    world.runFor(ofMillis(250));
    assertThat(world.await(record())).isFalse();
    world.runFor(ofMillis(250));

    recordEachMillisecond();
  }

  @Test
  void roundsOverlapOnceTheKeepersAreKnownToBeFar() {
    startKeepers(ofMillis(1), ofMillis(60));
    recordEachMillisecond();

    assertThat(waitedMillis().subList(600, 1200)).allMatch(waited -> waited <= 3);
  }

  @Test
  void aProducerThatWaitsForEachAppendIsNeverHeld() {
    startKeepers(ofMillis(4));
    for (int n = 0; n < 50; n++) {
      assertThat(world.await(record())).isTrue();
      world.runFor(ofMillis(2 * 4));
    }

    assertThat(waitedMillis()).containsOnly(0L);
  }
}
