package io.shredlog.cluster;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.env.NodeId;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A cutover waits for no store that only follows, and none that leads can have missed it. */
class StoreLeaseTest {
  private static final Table<Integer> CHANGES = new Table<>("changes", Integer.class);
  private static final List<Integer> STORES = List.of(4, 5, 6, 7, 8, 9);

  private final ZonedCluster site = new ZonedCluster("abcABCABC", 3);
  private int made;
  private int confirmed;

  @Test
  void aCutoverDoesNotWaitForSilentStores() {
    STORES.forEach(store -> site.world.network().isolate(new NodeId(store)));

    assertThat(timeOfChange()).isLessThan(ofMillis(50));
    for (int store : STORES) {
      assertThat(metadata(store).isInformed()).isTrue();
      assertThat(metadata(store).knowsOfCutovers()).isFalse();
    }
  }

  @Test
  void aStoreThatComesToLeadLearnsOfItFromTheKeepersAlone() {
    keepFromStores("metadata.(watch|latest|hand).*");
    timeOfChange();
    site.kill(1, 2, 3);
    site.world.runFor(ofSeconds(3));

    for (Placement partition : site.partitions()) {
      int leader = site.leaderOf(partition).id().value();
      assertThat(metadata(leader).knowsOfCutovers()).isTrue();
      assertThat(lastIn(leader)).isEqualTo(1);
    }
  }

  @Test
  void aStoreThatHasJustLedIsHandedTheChangeOrOutlasted() {
    int store = letAStoreLead();
    keepFromStores("metadata.(watch|latest|hearsay).*");
    assertThat(timeOfChange()).isLessThan(ofMillis(50));
    assertThat(lastIn(store)).isEqualTo(1);
    assertThat(metadata(store).knowsOfCutovers()).isTrue();

    site.world.network().isolate(new NodeId(store));

    assertThat(timeOfChange()).isGreaterThan(ofSeconds(5));
    assertThat(metadata(store).knowsOfCutovers()).isFalse();
  }

  @Test
  void aSilentKeeperDoesNotHoldUpTheHandingToIt() {
    int store = letAStoreLead();
    site.world.network().isolate(new NodeId(ClusterSettings.FIRST_KEEPER + 3));

    assertThat(timeOfChange()).isLessThan(ofMillis(150));
    assertThat(lastIn(store)).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void noStoreServesFromBeforeACutoverThroughCutsAndRestarts(long seed) {
    var random = new Random(seed);
    var served = new AtomicInteger();
    CompletableFuture<Void> change = beginChange();
    for (int round = 0; round < 12; round++) {
      site.world.network().heal();
      site.cluster.startAll();
      site.world.runFor(ofSeconds(random.nextInt(12)));
      var store = new NodeId(letAStoreLead());
      for (int id : site.cluster.ids()) {
        if (id != store.value() && random.nextInt(3) == 0) {
          site.world.network().cut(new NodeId(id), store);
        }
      }
      if (random.nextInt(3) == 0) {
        site.cluster.machine(101 + random.nextInt(4)).cutPower();
        site.cluster.startAll();
      }
      for (int step = random.nextInt(200); step > 0; step--) {
        change = change.isDone() ? beginChange() : change;
        site.world.runFor(ofMillis(30));
        STORES.stream()
            .filter(id -> metadata(id).knowsOfCutovers())
            .forEach(
                id -> {
                  served.incrementAndGet();
                  assertThat(lastIn(id)).isGreaterThanOrEqualTo(confirmed);
                });
      }
    }

    assertThat(confirmed).isGreaterThan(10);
    assertThat(served).hasValueGreaterThan(100);
  }

  private int letAStoreLead() {
    Placement partition = site.partitions().getFirst();
    NodeId store = partition.replicas().getLast();
    site.world.runUntil(
        "a store leads",
        () -> {
          partition.replicas().forEach(id -> handTo(store, id, partition));
          return metadata(store.value()).knowsOfCutovers();
        });
    return store.value();
  }

  private void handTo(NodeId store, NodeId from, Placement partition) {
    site.cluster
        .context(from.value())
        .groups()
        .find(partition.group())
        .filter(replica -> !from.equals(store) && replica.hasLeaderLease())
        .ifPresent(replica -> replica.transferLeadership(store));
  }

  private void keepFromStores(String methods) {
    site.world
        .network()
        .intercept(
            (from, to, method, _) ->
                IntStream.of(from.value(), to.value()).anyMatch(STORES::contains)
                        && method.matches(methods)
                    ? null
                    : Duration.ZERO);
  }

  private CompletableFuture<Void> beginChange() {
    int number = ++made;
    return metadata(1)
        .update(edit -> edit.put(CHANGES, "last", Math.max(number, lastIn(edit))))
        .thenCompose(_ -> metadata(1).awaitEnforcedAndSaved())
        .thenRun(() -> confirmed = Math.max(confirmed, number));
  }

  private Duration timeOfChange() {
    long began = site.world.nanos();
    site.world.await(beginChange());
    return Duration.ofNanos(site.world.nanos() - began);
  }

  private int lastIn(int node) {
    return lastIn(metadata(node).image());
  }

  private static int lastIn(Rows rows) {
    return Objects.requireNonNullElse(rows.get(CHANGES, "last"), 0);
  }

  private Metadata metadata(int node) {
    return site.cluster.context(node).metadata();
  }
}
