package io.shredlog.partitions;

import static io.shredlog.partitions.LogWorld.order;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.cluster.GroupKind;
import io.shredlog.cluster.Placement;
import io.shredlog.env.NodeId;
import io.shredlog.partitions.SimProducer.Line;
import io.shredlog.partitions.replica.LocalPartition;
import io.shredlog.raft.GroupId;
import io.shredlog.transactions.TransactionCalls;
import io.shredlog.transactions.coordinator.Verdict;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Requests that a producer has given up arrive during its later transactions. */
class DelayedRequestsTest implements SimProducer.Wire {
  private static final Duration TIMEOUT = ofSeconds(10);

  private final LogWorld log = LogWorld.plaintext(1);
  private final SimProducer.Wire direct = SimProducer.direct(log);
  private final SimProducer producer = new SimProducer(log, "job", this);
  private final List<Runnable> held = new ArrayList<>();
  private boolean holdsNext;
  private Line last;

  @Override
  public <T> Optional<T> carry(Line line, Function<Line, CompletableFuture<T>> request) {
    last = line;
    if (holdsNext) {
      holdsNext = false;
      held.add(() -> direct.carry(line, request));
      return Optional.empty();
    }
    return direct.carry(line, request);
  }

  private void assertCommits(String... buyers) {
    assertThat(producer.end(true)).isEqualTo(Verdict.OK);
    assertThat(log.values("reader")).isEqualTo(Stream.of(buyers).map(LogWorld::order).toList());
  }

  private GroupId group() {
    return GroupKind.partition(log.streamId(), 0);
  }

  @Test
  void aStalledAddAndAbortDoNotTearTheTransactionAfterAnAbortOfNothing() {
    producer.init(TIMEOUT, null);
    Line stalled = last;
    producer.hangUp();
    assertThat(producer.end(false)).isEqualTo(Verdict.OK);
    producer.write(0, order("debit"));

    var shard = stalled.node().transactions();
    var partition = Placement.find(log.cluster.context(1).metadata().image(), group());
    log.world.await(shard.add("job", producer.epoch, List.of(partition), stalled.caller()));
    log.world.await(shard.end("job", producer.epoch, false, stalled.caller()));

    producer.write(0, order("credit"));
    assertCommits("debit", "credit");
  }

  @Test
  void aLateAddStartsNoClock() {
    producer.init(TIMEOUT, null);
    holdsNext = true;
    producer.write(0, order("ada"));
    assertCommits("ada");
    held.forEach(Runnable::run);
    log.world.runFor(ofSeconds(8));

    producer.write(0, order("ben"));
    log.world.runFor(ofSeconds(4));
    assertCommits("ada", "ben");
  }

  @Test
  void aLateClaimDoesNotFenceItsOwnProducer() {
    producer.init(TIMEOUT, null);
    holdsNext = true;
    producer.init(TIMEOUT, null);
    producer.write(0, order("ada"));
    held.forEach(Runnable::run);
    assertCommits("ada");
  }

  private void giveUpABatchAsJava() {
    producer.passesForJava = true;
    producer.init(TIMEOUT, null);
    producer.write(0, order("aborted"));
    holdsNext = true;
    producer.send(0, order("given up"), 1);
    producer.end(false);
    producer.add(0);
  }

  @Test
  void javasLateBatchStaysOutAndItsNextGoesAcrossTheGap() {
    giveUpABatchAsJava();
    held.forEach(Runnable::run);
    producer.sequences[0] = 2;
    producer.write(0, order("ada"));
    assertCommits("ada");
  }

  @Test
  void evenOnAConnectionThatItStillUses() {
    giveUpABatchAsJava();
    producer.send(0, order("given up"), 1);
    producer.sequences[0] = 2;
    producer.write(0, order("ada"));
    assertCommits("ada");
  }

  @Test
  void butABatchThatOnlyFollowsAChallengedOneDoesNot() {
    giveUpABatchAsJava();
    for (int sequence : List.of(2, 3)) {
      producer.sequences[0] = sequence;
      assertThat(producer.send(0, order("buyer" + sequence), 1)).isNotEqualTo(Outcome.OK);
    }
    producer.sequences[0] = 2;
    producer.write(0, order("buyer2"));
    producer.write(0, order("buyer3"));
    assertCommits("buyer2", "buyer3");
  }

  @Test
  void aLeaderThatWasSentNoEndDoesNotOpenACommittedTransactionAgain() {
    producer.init(TIMEOUT, null);
    producer.write(0, order("ada"));
    var first = (LocalPartition) log.replica(log.leader());
    var open =
        new TransactionCalls.Open(group(), first.participant().openingOf(producer.epoch.id()));
    producer.end(true);
    producer.add(0);
    producer.end(false);
    int next = log.leader() % 3 + 1;
    log.world.await(first.replica().transferLeadership(new NodeId(next)));
    log.world.runUntil("it leads", () -> log.leaderNow().orElse(0) == next);

    log.world.await(log.cluster.context(1).leaders().call(group(), TransactionCalls.OPEN, open));
    producer.send(0, order("given up"), 9);
    log.world.runFor(ofSeconds(15));

    assertThat(log.values("reader")).containsExactly(order("ada"));
  }

  @Test
  void aLateOpeningOfACommittedTransactionTakesNoLateBatchOfAnAbortedOne() {
    producer.init(TIMEOUT, null);
    producer.write(0, order("ada"));
    var opening =
        ((LocalPartition) log.replica(log.leader())).participant().openingOf(producer.epoch.id());
    producer.end(true);
    producer.add(0);
    holdsNext = true;
    producer.send(0, order("given up"), 1);
    producer.end(false);

    log.world.await(
        log.cluster
            .context(1)
            .leaders()
            .call(group(), TransactionCalls.OPEN, new TransactionCalls.Open(group(), opening)));
    held.forEach(Runnable::run);
    log.world.runFor(ofSeconds(15));
    assertThat(log.values("reader")).containsExactly(order("ada"));
  }

  @Test
  void aRepeatedCommitIsNotToldThatItFailedOnceASuccessorHasTheId() {
    producer.init(TIMEOUT, null);
    producer.write(0, order("ada"));
    producer.end(true);
    SimProducer.started(log, "job", TIMEOUT);
    assertCommits("ada");
    assertThat(producer.add(0)).isEqualTo(Verdict.FENCED);
  }
}
