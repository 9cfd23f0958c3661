package io.shredlog.erasureapi;

import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.cluster.ClusterSettings;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.Role;
import io.shredlog.cluster.SimCluster;
import io.shredlog.envsim.SimWorld;
import io.shredlog.erasureapi.SimRegistry.Holder;
import io.shredlog.keeper.KeeperService;
import io.shredlog.keeper.Ledger;
import io.shredlog.sealing.ids.KeyId;
import io.shredlog.sealing.ids.KeyIds;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Forty holders: the first 32 ask the keepers, and node 1 relays to the rest. */
class RelayTest {
  private static final List<Integer> BEYOND = IntStream.rangeClosed(33, 40).boxed().toList();

  private final SimWorld world = new SimWorld(1);
  private final SimCluster<Holder> cluster =
      new SimCluster<>(world, ClusterSettings.local("sim", 40, 4, 9092, false), RelayTest::start);
  private final Set<KeyId> erased = new HashSet<>();

  @Test
  void theKeepersSendAStormToTheFirstNodesAlone() {
    awaitLeases();
    world.runFor(Duration.ofSeconds(12));
    Set<Integer> askers = new TreeSet<>();
    world
        .network()
        .intercept(
            (from, _, method, reply) -> {
              if (!reply && method.equals("ledger.tombstones")) {
                askers.add(from.value());
              }
              return Duration.ZERO;
            });

    eraseAndAwaitDelivery(40_000, Duration.ofMillis(300));
    eraseAndAwaitDelivery(1, Duration.ofMillis(300));

    assertThat(askers).hasSize(32).doesNotContainAnyElementsOf(BEYOND);
  }

  @ParameterizedTest
  @ValueSource(strings = {"frozen", "deaf to the keepers", "restarted"})
  void aFailedRelayCostsNoLease(String fault) {
    awaitLeases();
    eraseAndAwaitDelivery(10, Duration.ofSeconds(3));
    world.runFor(Duration.ofSeconds(12));
    switch (fault) {
      case "frozen" -> cluster.machine(1).pause();
      case "restarted" -> {
        cluster.machine(1).kill();
        cluster.start(1);
      }
      default ->
          world
              .network()
              .intercept(
                  (_, to, method, _) ->
                      to.value() == 1 && method.equals("ledger.tombstones") ? null : Duration.ZERO);
    }

    eraseAndAwaitDelivery(10, Duration.ofSeconds(3));

    for (int step = 0; step < 80; step++) {
      assertThat(BEYOND).allMatch(node -> cluster.services(node).lease.valid());
      world.runFor(Duration.ofMillis(100));
    }
  }

  @Test
  void aRelayThatIsSlowToAnswerKeepsUpWithATrickle() {
    awaitLeases();
    world.runFor(Duration.ofSeconds(12));
    world
        .network()
        .intercept(
            (_, _, method, reply) ->
                Duration.ofMillis(reply && method.equals("ledger.relay") ? 400 : 0));

    for (int tenth = 0; tenth < 120; tenth++) {
      erase(1);
      world.runFor(Duration.ofMillis(100));
      assertThat(BEYOND).noneMatch(node -> cluster.services(node).lease.overdue());
    }

    awaitDelivery(Duration.ofSeconds(1));
  }

  private void awaitLeases() {
    world.runUntil(
        "leases", () -> BEYOND.stream().allMatch(n -> cluster.services(n).lease.valid()));
  }

  private void eraseAndAwaitDelivery(int count, Duration limit) {
    erase(count);
    awaitDelivery(limit);
  }

  private void erase(int count) {
    long[] ids = world.random().longs(2L * count).toArray();
    IntStream.range(0, count).forEach(i -> erased.add(new KeyId(ids[2 * i], ids[2 * i + 1])));
    world.await(cluster.services(2).ledger.erase(new KeyIds(ids), "T", "officer"));
  }

  private void awaitDelivery(Duration limit) {
    world.runUntil(
        "delivery",
        limit,
        () -> BEYOND.stream().allMatch(n -> cluster.services(n).erasureEntries.equals(erased)));
  }

  private static Holder start(NodeContext node) {
    var holder = new Holder();
    if (node.self().has(Role.KEEPER)) {
      KeeperService.start(node);
    } else {
      holder.ledger = Ledger.connect(node);
      holder.lease = holder.ledger.lease(holder);
    }
    return holder;
  }
}
