package io.shredlog.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shredlog.env.NodeId;
import io.shredlog.envsim.KnownBug;
import io.shredlog.raft.GroupSpec.Origin;
import io.shredlog.raft.host.Foresight;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** To a witness, a machine resumed from a snapshot of its memory is one run that counts twice. */
class ResumedSnapshotTest {
  private static final NodeId WITNESS = new NodeId(8);

  private final TestGroup group = new TestGroup(1, List.of(WITNESS));
  private final Foresight witness = new Foresight(group.machine(WITNESS.value()).boot());

  @BeforeEach
  void theGroupRuns() {
    IntStream.rangeClosed(1, 3).forEach(node -> group.start(node, Origin.FOUNDER));
    group.commit("first");
    group.runSeconds(5);
  }

  @Test
  void aProcessWhoseWitnessHasHeardItsFutureStops() {
    group.world.await(witness.hearFutureOf(new NodeId(1)));

    assertThatThrownBy(() -> group.runSeconds(2)).hasMessageContaining("gone back in time");
  }

  /** In its future it may have acknowledged entries that only the dead leader has. */
  @Test
  @KnownBug("known-12")
  void itElectsNobodyWhileItsWitnessIsOutOfReach() {
    int leader = group.awaitLeader();
    group.world.await(witness.hearFutureOf(new NodeId(leader % 3 + 1)));
    group.isolate(WITNESS.value());
    group.machine(leader).cutPower();

    group.world.runFor(Duration.ofSeconds(4));

    assertThat(group.leader()).isEmpty();
  }
}
