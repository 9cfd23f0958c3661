package io.shredlog.kafka.groups;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shredlog.cluster.Alarm;
import io.shredlog.cluster.GroupKind;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.SimCluster;
import io.shredlog.cluster.Table;
import io.shredlog.cluster.recovery.PartitionRecovery;
import io.shredlog.cluster.recovery.RecoveryCount;
import io.shredlog.env.NodeId;
import io.shredlog.env.NodeMemory;
import io.shredlog.env.Refusal;
import io.shredlog.env.StoredFormat;
import io.shredlog.envsim.SimWorld;
import io.shredlog.kafka.groups.GroupRecords.Row;
import io.shredlog.raft.GroupSpec;
import io.shredlog.raft.Replica;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.apache.kafka.common.errors.NotLeaderOrFollowerException;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.MessageUtil;
import org.apache.kafka.coordinator.group.generated.ConsumerGroupMemberMetadataKey;
import org.apache.kafka.coordinator.group.generated.ConsumerGroupMemberMetadataValue;
import org.apache.kafka.coordinator.group.generated.ConsumerGroupMetadataKey;
import org.apache.kafka.coordinator.group.generated.ConsumerGroupMetadataValue;
import org.apache.kafka.coordinator.group.generated.ConsumerGroupPartitionMetadataKey;
import org.apache.kafka.coordinator.group.generated.ConsumerGroupPartitionMetadataValue;
import org.apache.kafka.coordinator.group.generated.ConsumerGroupTargetAssignmentMetadataKey;
import org.apache.kafka.coordinator.group.generated.ConsumerGroupTargetAssignmentMetadataValue;
import org.apache.kafka.coordinator.group.generated.GroupMetadataKey;
import org.apache.kafka.coordinator.group.generated.GroupMetadataValue;
import org.junit.jupiter.api.Test;

/** A shard on real Raft, in a simulated cluster, with the test in the coordinator's place. */
class GroupShardTest {
  private final SimWorld world = new SimWorld(7);
  private final SimCluster<Seat> cluster = new SimCluster<>(world, Seat::new);

  @Test
  void aNewLeaderLoadsTheLastValueOfEachKeyInTheOrderOfTheLastWrites() {
    int first = awaitLeader();
    commit(first, row("a", "1"), row("b", "1"), row("c", "1"));
    world.await(cluster.services(first).replica.snapshotNow());
    commit(first, row("a", "2"), row("b", null), row("d", "1"));

    IntStream.rangeClosed(1, 3).forEach(node -> cluster.machine(node).cutPower());
    cluster.startAll();

    assertThat(text(tenure(awaitLeader()).load())).containsExactly("c=1", "a=2", "d=1");
  }

  @Test
  void aDeposedCoordinatorKnowsItAndCommitsNothing() {
    int old = awaitLeader();
    commit(old, row("a", "1"));
    ShardTerm deposed = tenure(old);
    List<Long> told = new ArrayList<>();
    deposed.onCommit(told::add);

    world.network().isolate(new NodeId(old));
    deposed.append(List.of(row("a", "stale")));
    world.runUntil("another node leads", () -> leaders().stream().anyMatch(node -> node != old));
    assertThat(deposed.current()).isFalse();
    world.network().heal();
    world.runFor(Duration.ofSeconds(10));

    assertThat(told).isEmpty();
    assertThatThrownBy(() -> deposed.append(List.of(row("a", "later"))))
        .isInstanceOf(NotLeaderOrFollowerException.class);
    assertThat(text(tenure(awaitLeader()).load())).containsExactly("a=1");
  }

  @Test
  void aLogThatARecoveryGaveUpAnswersNothingUntilItIsRecoveredItself() {
    int leader = awaitLeader();
    commit(leader, row("a", "1"));
    var counts = new Table<>("recovery-counts", RecoveryCount.class);
    String name = GroupKind.GROUP_SHARD.group(0).name();
    NodeContext node = cluster.context(leader);

    world.await(
        node.metadata().update(tx -> tx.put(counts, name, new RecoveryCount(1, List.of(1L)))));
    world.runFor(Duration.ofSeconds(5));

    assertThat(leaders()).isEmpty();
    assertThatThrownBy(() -> world.await(cluster.services(leader).shard.read(Collection::size)))
        .isInstanceOf(Refusal.class);
    assertThat(world.await(node.alarms().list()))
        .anyMatch(one -> one.kind().equals("partition-replaced"));

    world.await(
        node.admin()
            .call("tester", PartitionRecovery.RECOVER, new PartitionRecovery.Target(null, 0)));
    assertThat(text(tenure(awaitLeader()).load())).containsExactly("a=1");
  }

  @Test
  void aReloadWithinATermIncludesWritesThatWereInFlight() {
    int leader = awaitLeader();
    ShardTerm first = tenure(leader);
    first.append(List.of(row("a", "1")));

    assertThatThrownBy(first::load).isInstanceOf(NotLeaderOrFollowerException.class);
    world.runUntil("the tenure is renewed", () -> !first.equals(tenure(leader)));

    assertThat(text(tenure(awaitLeader()).load())).containsExactly("a=1");
  }

  @Test
  void theRoomFillsAndEmptiesWithTheRows() {
    int leader = awaitLeader();
    var room = new GroupRoom(new NodeMemory(8 * 1000));
    room.add(cluster.services(leader).shard);

    commit(leader, row("a", "1"), row("b", "1"), row("a", "2"));
    assertThat(room.alarm("node")).isEmpty();
    commit(leader, row("c", "1"));
    assertThat(room.alarm("node")).map(Alarm::kind).contains("offsets-large");
    assertThat(room.isFull()).isFalse();
    commit(leader, row("d", "1"));
    assertThat(room.isFull()).isTrue();
    commit(leader, row("a", null), row("b", null));
    assertThat(room.alarm("node")).isEmpty();
  }

  @Test
  void membersFillTheRoomUntilTheyFallSilentAndOffsetsAloneKeepNoneOut() {
    int leader = awaitLeader();
    var room = new GroupRoom(new NodeMemory(8 * 1000));
    room.add(cluster.services(leader).shard);
    commit(leader, row("\0\1an offset", "1".repeat(1000)));
    assertThat(room.isFull()).isTrue();
    assertThat(room.isFullOfMembers()).isFalse();

    var answer = new CompletableFuture<JoinGroupResponseData>();
    var _ =
        room.joins.count(
            new JoinGroupRequestData().setGroupId("g").setSessionTimeoutMs(1000), answer);
    assertThat(room.isFullOfMembers()).isTrue();
    answer.complete(new JoinGroupResponseData().setMemberId("m"));
    room.weigh(900_000_000);
    room.joins.heard("g", "m");
    room.weigh(1_800_000_000);
    assertThat(room.isFullOfMembers()).isTrue();
    room.weigh(2_000_000_000);
    assertThat(room.isFullOfMembers()).isFalse();

    commit(leader, row("\0\2a group", "its members"));
    assertThat(room.isFullOfMembers()).isTrue();
  }

  @Test
  void groupsWhoseMembersHaveLeftKeepNoneOut() {
    int leader = awaitLeader();
    var room = new GroupRoom(new NodeMemory(8 * 1000));
    room.add(cluster.services(leader).shard);
    var classic = new GroupMetadataKey().setGroup("classic");
    var member = new GroupMetadataValue.MemberMetadata().setMemberId("m");
    var newer = new ConsumerGroupMemberMetadataKey().setGroupId("newer").setMemberId("m");
    commit(
        leader,
        row("\0\1an offset", "1".repeat(1000)),
        stored(classic, new GroupMetadataValue().setMembers(List.of(member))));
    assertThat(room.isFullOfMembers()).isTrue();
    commit(
        leader,
        stored(classic, new GroupMetadataValue()),
        stored(new ConsumerGroupMetadataKey(), new ConsumerGroupMetadataValue()),
        stored(new ConsumerGroupPartitionMetadataKey(), new ConsumerGroupPartitionMetadataValue()),
        stored(
            new ConsumerGroupTargetAssignmentMetadataKey(),
            new ConsumerGroupTargetAssignmentMetadataValue()),
        stored(newer, new ConsumerGroupMemberMetadataValue()));
    assertThat(room.isFullOfMembers()).isTrue();

    commit(leader, stored(newer, null));

    assertThat(room.isFull()).isTrue();
    assertThat(room.isFullOfMembers()).isFalse();
  }

  @Test
  void newGroupsOverfillTheRoomOnlySoFar() {
    int leader = awaitLeader();
    var room = new GroupRoom(new NodeMemory(8 * 4000));
    room.add(cluster.services(leader).shard);
    commit(leader, row("\0\1an offset", "1".repeat(1850)), row("\0\3a", "1"));
    assertThat(room.isFull()).isTrue();
    assertThat(room.isFullOfGroups()).isFalse();

    commit(leader, row("\0\3b", "1"));
    assertThat(room.isFullOfGroups()).isTrue();

    commit(leader, row("\0\3b", null), row("\0\1another", "1".repeat(1850)));
    assertThat(room.isFullOfGroups()).isFalse();
  }

  @Test
  void rowsStoredInFormatOneStillOpen() throws IOException {
    byte[] stored =
        HexFormat.of().parseHex("01" + "00000002" + "00000001610000000131" + "0000000162ffffffff");

    List<Row> rows = GroupRecords.read(new ByteArrayInputStream(stored)).rows();

    assertThat(rows).usingRecursiveComparison().isEqualTo(List.of(row("a", "1"), row("b", null)));
  }

  @Test
  void aSnapshotOfANewerFormatIsRefused() {
    var newer = new ByteArrayInputStream(new byte[] {3, 0, 0, 0, 0});

    assertThatThrownBy(() -> GroupRecords.read(newer))
        .isInstanceOf(StoredFormat.NewerFormatException.class);
  }

  private void commit(int node, Row... rows) {
    List<Long> committed = new ArrayList<>();
    tenure(node).onCommit(committed::add);
    long end = tenure(node).append(List.of(rows));
    world.runUntil("the write commits", () -> committed.contains(end));
  }

  private int awaitLeader() {
    world.runUntil("the shard has a leader", () -> !leaders().isEmpty());
    return leaders().getFirst();
  }

  private List<Integer> leaders() {
    return IntStream.rangeClosed(1, 3)
        .filter(node -> cluster.joined(node) && tenure(node) != null && tenure(node).current())
        .boxed()
        .toList();
  }

  private ShardTerm tenure(int node) {
    return cluster.services(node).tenure;
  }

  private static Row row(String key, String value) {
    return new Row(key.getBytes(UTF_8), value == null ? null : value.getBytes(UTF_8));
  }

  private static Row stored(ApiMessage key, ApiMessage value) {
    return new Row(
        MessageUtil.toCoordinatorTypePrefixedBytes(key),
        value == null
            ? null
            : MessageUtil.toVersionPrefixedBytes(value.highestSupportedVersion(), value));
  }

  private static List<String> text(List<Row> rows) {
    return rows.stream()
        .map(row -> new String(row.key(), UTF_8) + "=" + new String(row.value(), UTF_8))
        .toList();
  }

  /** One node's view of shard 0. */
  private static final class Seat implements GroupShard.Office {
    Replica<?> replica;
    ShardTerm tenure;
    GroupShard shard;

    Seat(NodeContext node) {
      node.hosting()
          .register(
              GroupKind.GROUP_SHARD,
              (placement, founded) -> {
                boolean watched = placement.number() == 0;
                var machine = new GroupShard(watched ? this : new Seat(), node.metadata());
                Replica<?> opened =
                    node.groups()
                        .open(
                            GroupSpec.of(
                                placement.group(), placement.founders(), founded, machine));
                replica = watched ? opened : replica;
                return () -> opened;
              });
    }

    private Seat() {}

    @Override
    public void take(GroupShard led, ShardTerm taken) {
      shard = led;
      tenure = taken;
    }

    @Override
    public void leave() {
      tenure = null;
    }
  }
}
