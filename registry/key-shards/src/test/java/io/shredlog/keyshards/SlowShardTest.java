package io.shredlog.keyshards;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.cluster.GroupKind;
import io.shredlog.cluster.NodeInfo;
import io.shredlog.cluster.Placement;
import io.shredlog.env.NodeId;
import io.shredlog.envsim.SimWorld;
import io.shredlog.keyshards.Keys.Need;
import io.shredlog.keyshards.shard.LookupRequest;
import io.shredlog.sealing.KeyBatch;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Look-ups from a node with no replica of a shard, whose leader is slow or silent. */
class SlowShardTest {
  private static final int NODES = 4;

  private final Registry registry = new Registry(1, 64 << 20, NODES);
  private final SimWorld world = registry.world;
  private final Map<String, String> keys = new LinkedHashMap<>();
  private List<String> strangers = List.of();
  private int leader;
  private int asker;

  @BeforeEach
  void makeKeys() {
    registry.advance(10);
    var group = GroupKind.KEY_SHARD.group(0);
    List<NodeId> replicas =
        Placement.find(registry.cluster.context(1).metadata().image(), group).replicas();
    leader = replicas.getFirst().value();
    assertThat(registry.cluster.context(leader).groups().find(group).orElseThrow().hasLeaderLease())
        .isTrue();
    asker =
        IntStream.rangeClosed(1, NODES)
            .filter(node -> !replicas.contains(new NodeId(node)))
            .findAny()
            .orElseThrow();
    List<String> people =
        Registry.people(0, 1000).stream().filter(one -> registry.shardOf(one) == 0).toList();
    people.subList(0, 20).forEach(person -> keys.put(person, registry.create(leader, person)));
    registry.create(asker, people.get(20));
    strangers = people.subList(21, 31);
  }

  @Test
  void smallQuestionsDoNotWaitForEarlierOnesToBeAnswered() {
    var questions = new AtomicInteger();
    world
        .network()
        .intercept(
            (from, _, method, _) -> {
              if (from.value() == asker && method.equals(LookupRequest.LIVE.name())) {
                questions.incrementAndGet();
                return ofMillis(200);
              }
              return ofMillis(0);
            });
    List<CompletableFuture<String>> fresh = new ArrayList<>();
    for (String person : strangers) {
      fresh.add(registry.ask(asker, Need.CREATE, person));
      world.runFor(ofMillis(6));
    }

    assertThat(fresh).noneMatch(CompletableFuture::isDone);
    assertThat(questions).hasValue(strangers.size());
    fresh.forEach(key -> assertThat(world.await(key)).hasSize(64));
  }

  @Test
  void existingKeysComeFromAnotherReplicaWhileNewOnesWaitForTheLeader() {
    String erased = keys.keySet().iterator().next();
    registry.erase(asker, erased);
    keys.put(erased, "ERASED");
    registry.cluster.machine(leader).pause();
    List<CompletableFuture<String>> fresh =
        strangers.stream().map(person -> registry.ask(asker, Need.CREATE, person)).toList();
    world.runFor(ofMillis(400));

    demandKeysWithin(10);
    assertThat(fresh).noneMatch(CompletableFuture::isDone);
    for (int i = 0; i < strangers.size(); i++) {
      assertThat(world.await(fresh.get(i)))
          .hasSize(64)
          .isEqualTo(registry.find(leader % NODES + 1, strangers.get(i)));
    }
  }

  @Test
  void aLargeClustersBackgroundQuestionsWaitOutALongQueue() {
    world.await(
        registry
            .cluster
            .context(asker)
            .metadata()
            .update(
                edit -> {
                  for (int id = 100; id < 300; id++) {
                    var absent =
                        new NodeInfo(
                            new NodeId(id), "n" + id, List.of(), "z", "h", 1, 2, 3, null, true);
                    edit.put(NodeInfo.TABLE, absent.id().toString(), absent);
                  }
                }));
    registry.advance(1);
    world
        .network()
        .intercept(
            (_, _, method, reply) -> ofMillis(reply && method.equals("keys.ask-bulk") ? 7000 : 0));
    KeyBatch batch = registry.batchOf(strangers);
    world.await(registry.keys(asker).resolve(batch, Need.CREATE, Keys.Urgency.BULK));

    assertThat(Registry.answer(batch, 0))
        .hasSize(64)
        .isEqualTo(registry.find(leader, strangers.getFirst()));
  }

  @Test
  void replicaThatIsBehindIsNotBelievedThatSomeoneHasNoKey() {
    var placement =
        Placement.find(
            registry.cluster.context(1).metadata().image(), GroupKind.KEY_SHARD.group(0));
    NodeId behind = placement.replicas().get(1);
    world.network().cut(new NodeId(leader), behind);
    String key = registry.create(leader, strangers.getFirst());
    world.network().cut(new NodeId(leader), new NodeId(asker));
    CompletableFuture<String> found = registry.ask(asker, Need.FIND, strangers.getFirst());

    assertThat(world.await(found)).isEqualTo(key);
  }

  @Test
  void lookUpsLeaveTheSlowNodeOnceItHasHandedOver() {
    world.network().slow(new NodeId(leader), ofMillis(150), 0);
    registry.advance(5);
    String first = keys.keySet().iterator().next();
    assertThat(registry.find(asker, first)).isEqualTo(keys.remove(first));
    registry.advance(1);

    demandKeysWithin(10);
  }

  private void demandKeysWithin(int millis) {
    keys.forEach(
        (person, key) -> {
          CompletableFuture<String> found = registry.ask(asker, Need.CREATE, person);
          world.runFor(ofMillis(millis));
          assertThat(found).isCompletedWithValue(key);
        });
  }
}
