package io.shredlog.cluster.recovery;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.cluster.SimCluster;
import io.shredlog.cluster.Table;
import io.shredlog.cluster.Tallies;
import io.shredlog.envsim.SimDisk;
import io.shredlog.envsim.SimWorld;
import io.shredlog.raft.Standing;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Machines start without their mounts, which are then mended one at a time. */
class UnmountedFoldersTest {
  private static final Table<String> NOTES = new Table<>("notes", String.class);

  @ParameterizedTest
  @CsvSource({"7, false, 1", "7, true, 2", "3, false, 3", "3, true, 4"})
  void theClusterGoesOnWithAllThatItHad(int machines, boolean lastFirst, long seed) {
    var world = new SimWorld(seed);
    var cluster = new SimCluster<>(world, SimCluster.withoutConsumerGroups(3), Tallies::new);
    // The real logs then have a term that the new ones lack.
    cluster.ids().forEach(id -> cluster.machine(id).kill());
    cluster.startAll();
    world.await(cluster.context(1).metadata().update(tx -> tx.put(NOTES, "a", "before")));
    world.runFor(ofSeconds(5));
    List<Integer> unmounted = cluster.ids().subList(0, machines);
    Map<Integer, SimDisk> own = new TreeMap<>();
    for (int id : unmounted) {
      cluster.machine(id).kill();
      own.put(id, cluster.machine(id).disk());
      cluster.machine(id).replaceDisk(new SimDisk());
    }
    cluster.startAll();
    world.runFor(ofSeconds(10));
    // So have the new ones.
    for (int restart = 0; restart < 2; restart++) {
      unmounted.forEach(id -> cluster.machine(id).kill());
      cluster.startAll();
      world.runFor(ofSeconds(10));
    }

    for (int id : lastFirst ? unmounted.reversed() : unmounted) {
      cluster.machine(id).replaceDisk(own.get(id));
      cluster.start(id);
      world.runFor(ofSeconds(10));
    }
    world.runFor(ofSeconds(20));

    assertThat(cluster.ids()).allMatch(cluster::joined);
    for (int id : cluster.ids()) {
      assertThat(cluster.context(id).groups().replicas())
          .filteredOn(
              one -> one.status().standing() != Standing.SOUND || one.status().leader() == null)
          .extracting(one -> one.id() + " is " + one.status().standing())
          .isEmpty();
    }
    assertThat(world.await(cluster.context(2).metadata().latest()).all(NOTES))
        .containsExactly("before");
  }
}
