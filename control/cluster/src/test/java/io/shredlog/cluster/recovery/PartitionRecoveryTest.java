package io.shredlog.cluster.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shredlog.cluster.ClusterSettings;
import io.shredlog.cluster.GroupKind;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.Placement;
import io.shredlog.cluster.SimCluster;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.Streams.NewStream;
import io.shredlog.cluster.recovery.PartitionRecovery.Survey;
import io.shredlog.cluster.recovery.PartitionRecovery.Target;
import io.shredlog.env.NodeId;
import io.shredlog.envsim.SimDisk;
import io.shredlog.envsim.SimWorld;
import io.shredlog.raft.Entry;
import io.shredlog.raft.GroupSpec;
import io.shredlog.raft.Replica;
import io.shredlog.raft.Standing;
import io.shredlog.raft.StateMachine;
import io.shredlog.raft.core.Terms;
import java.io.InputStream;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class PartitionRecoveryTest {
  private final SimWorld world = new SimWorld(1);
  private final SimCluster<Boolean> cluster =
      new SimCluster<>(
          world, ClusterSettings.local("sim", 6, 4, 9092, false), PartitionRecoveryTest::host);
  private final StreamInfo stream =
      world.await(
          cluster
              .context(1)
              .streams()
              .create(
                  new NewStream("orders", 12, StreamInfo.Contents.NO_PERSONAL_DATA, null, 0, 0)));

  @Test
  void healthyPartitionIsRefused() {
    assertThatThrownBy(() -> recover(0)).hasMessageContaining("needs no recovery");
    assertThatThrownBy(() -> recover(12)).hasMessageContaining("no partition 12");
  }

  @Test
  void partitionWithTwoEmptyDisksGoesOnFromTheThirdAndRegainsItsVoters() {
    Placement placement = mostlyOffTheControllers();
    List<NodeId> replicas = placement.replicas().stream().sorted().toList();
    Replica<?> survivor =
        cluster.context(replicas.getFirst().value()).groups().find(placement.group()).orElseThrow();
    world.runFor(Duration.ofSeconds(2));
    replicas.subList(1, 3).forEach(node -> world.machine(node).replaceDisk(new SimDisk()));
    cluster.startAll();
    world.runFor(Duration.ofSeconds(10));
    assertThat(survivor.status().leader()).isNull();

    assertThat(recover(placement.number()).best()).isEqualTo("node-" + replicas.getFirst());

    world.runUntil("the survivor leads", survivor::hasLeaderLease);
    world.runUntil(
        "it has three voters again", () -> survivor.status().membership().voters().size() == 3);
  }

  @Test
  void aReplicaThatARecoveryOverrulesIsCopiedAfreshWhileItsNodeRunsOn() {
    Placement placement = mostlyOffTheControllers();
    List<NodeId> nodes = placement.replicas().stream().sorted().toList();
    NodeId survivor = nodes.getFirst();
    List<NodeId> lost = nodes.subList(1, 3);
    world.runFor(Duration.ofSeconds(2));
    world.network().partition(List.of(survivor), lost);
    world.runFor(Duration.ofSeconds(10));
    NodeId leader =
        lost.stream().filter(node -> replica(node, placement).hasLeaderLease()).findAny().get();
    world.await(replica(leader, placement).propose(new byte[] {1}));
    world.runFor(Duration.ofSeconds(3));
    world.await(replica(survivor, placement).recoverAlone());
    List<Replica<?>> overruled = lost.stream().<Replica<?>>map(n -> replica(n, placement)).toList();

    world.network().heal();
    world.runFor(Duration.ofSeconds(20));

    assertThat(replica(survivor, placement).status().membership().voters()).hasSize(3);
    assertThat(lost)
        .allMatch(node -> !overruled.contains(replica(node, placement)))
        .allMatch(node -> replica(node, placement).status().standing() == Standing.SOUND);
  }

  @Test
  void aVoterThatHasNotHeardOfItsRemovalMakesNoMajority() {
    Placement placement = mostlyOffTheControllers();
    world.runFor(Duration.ofSeconds(10));
    Replica<?> leader = replica(placement.replicas().getFirst(), placement);
    List<NodeId> others = placement.replicas().stream().skip(1).sorted().toList();
    NodeId removed = others.getFirst();
    world.network().cut(placement.replicas().getFirst(), removed);
    world.await(leader.remove(removed));
    world.machine(others.getLast()).kill();
    world.machine(placement.replicas().getFirst()).kill();
    cluster.start(placement.replicas().getFirst().value());
    world.network().heal();
    world.runFor(Duration.ofSeconds(15));
    Replica<?> survivor = replica(placement.replicas().getFirst(), placement);
    assertThat(survivor.status().leader()).isNull();

    recover(placement.number());

    world.runUntil("the survivor leads", survivor::hasLeaderLease);
  }

  @Test
  void aSecondRecoveryOverrulesAFirstThatItsSurvivorNeverSaw() {
    Placement placement = mostlyOffTheControllers();
    List<NodeId> nodes = placement.replicas().stream().sorted().toList();
    NodeId first = nodes.get(0);
    NodeId second = nodes.get(1);
    world.runFor(Duration.ofSeconds(10));
    nodes.subList(1, 3).forEach(node -> world.machine(node).kill());
    long firstTerm = recoverOn(first, placement).status().term();
    world.machine(first).kill();
    cluster.start(second.value());

    Replica<?> survivor = recoverOn(second, placement);
    long recoveries = Terms.recoveries(survivor.status().term());
    assertThat(recoveries).isGreaterThan(Terms.recoveries(firstTerm));

    cluster.startAll();
    world.runFor(Duration.ofSeconds(30));
    assertThat(nodes)
        .map(node -> replica(node, placement).status())
        .allMatch(status -> status.membership().voters().size() == 3)
        .allMatch(status -> Terms.recoveries(status.lastTerm()) == recoveries);
  }

  @Test
  void aLoneSurvivorThatIsKilledLeadsAgainWithNoOperator() {
    Placement placement = mostlyOffTheControllers();
    List<NodeId> nodes = placement.replicas().stream().sorted().toList();
    NodeId survivor = nodes.getFirst();
    world.runFor(Duration.ofSeconds(10));
    nodes.subList(1, 3).forEach(node -> world.machine(node).kill());
    recoverOn(survivor, placement);
    world.runFor(Duration.ofSeconds(5));

    world.machine(survivor).kill();
    cluster.start(survivor.value());
    world.runFor(Duration.ofSeconds(15));

    assertThat(replica(survivor, placement).hasLeaderLease()).isTrue();
  }

  private Replica<?> recoverOn(NodeId survivor, Placement placement) {
    world.runFor(Duration.ofSeconds(15));
    assertThat(recover(survivor.value(), placement.number()).best()).isEqualTo("node-" + survivor);
    world.runUntil("the survivor leads", replica(survivor, placement)::hasLeaderLease);
    return replica(survivor, placement);
  }

  private Replica<?> replica(NodeId node, Placement placement) {
    return cluster.context(node.value()).groups().find(placement.group()).orElseThrow();
  }

  private Placement mostlyOffTheControllers() {
    return cluster.context(1).metadata().image().all(Placement.TABLE).stream()
        .filter(
            p ->
                stream.id().equals(p.streamId())
                    && p.replicas().stream().filter(node -> node.value() > 3).count() >= 2)
        .findFirst()
        .orElseThrow();
  }

  private Survey recover(int partition) {
    return recover(1, partition);
  }

  private Survey recover(int node, int partition) {
    return world.await(
        cluster
            .context(node)
            .admin()
            .call("operator", PartitionRecovery.RECOVER, new Target("orders", partition)));
  }

  static boolean host(NodeContext context) {
    context
        .hosting()
        .register(
            GroupKind.PARTITION,
            (placement, founded) -> {
              Replica<Long> replica =
                  context
                      .groups()
                      .open(
                          GroupSpec.of(
                              placement.group(), placement.founders(), founded, new Stateless()));
              return () -> replica;
            });
    return true;
  }

  static final class Stateless implements StateMachine<Long> {
    @Override
    public Long apply(Entry command) {
      return command.index();
    }

    @Override
    public Snapshot snapshot() {
      return _ -> {};
    }

    @Override
    public Runnable restore(long index, InputStream in) {
      return () -> {};
    }
  }

  @Test
  void learnersMakeNoMajority() {
    var voter =
        new PartitionRecovery.ReplicaView(
            new NodeId(1), "a", Standing.SOUND, false, 3, true, true, 1, 9, false);
    var learner =
        new PartitionRecovery.ReplicaView(
            new NodeId(2), "b", Standing.SOUND, false, 3, false, true, 1, 9, false);
    var lost =
        new PartitionRecovery.ReplicaView(
            new NodeId(3), "c", null, false, 0, false, false, 0, 0, false);
    var survey =
        new PartitionRecovery.Survey(
            GroupKind.KEY_SHARD.group(0),
            List.of(voter, learner, learner, lost, lost),
            "a",
            List.of());

    assertThat(PartitionRecovery.lostMajority(survey)).isTrue();
  }
}
