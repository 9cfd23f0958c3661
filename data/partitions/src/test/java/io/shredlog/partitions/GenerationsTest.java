package io.shredlog.partitions;

import static io.shredlog.cluster.readers.ConsumerInfo.Reads.OPEN;
import static io.shredlog.cluster.readers.ConsumerInfo.Reads.SEALED;
import static io.shredlog.partitions.LogWorld.NODES;
import static io.shredlog.partitions.LogWorld.ORDERS;
import static io.shredlog.partitions.LogWorld.POLICY;
import static io.shredlog.partitions.LogWorld.batch;
import static io.shredlog.partitions.LogWorld.nameless;
import static io.shredlog.partitions.LogWorld.order;
import static io.shredlog.partitions.LogWorld.send;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shredlog.cluster.StreamInfo;
import io.shredlog.env.Futures;
import io.shredlog.records.Event;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class GenerationsTest {
  @Test
  void attachingAPolicyMasksPlaintextThatWasAlreadyCached() {
    var log = LogWorld.plaintext(1);
    log.append(order("ada"), order("ben"));
    log.erase("ada");
    Fetch.Answer parked = log.answer("reader", 0);
    log.attach(1, POLICY);

    assertThat(parked.release().getFirst().batches()).isEmpty();
    assertThat(log.values("reader")).containsExactly(nameless(order("ada")), order("ben"));
  }

  @Test
  void aLeaderCutOffBeforeAPolicyWasAttachedWithholdsWhatItHadGathered() {
    var log = LogWorld.plaintext(2);
    log.append(order("ada"));
    log.erase("ada");
    log.changeStream(stream -> stream.migratingTo(POLICY));
    Fetch.Answer parked = log.answer("reader", 0);
    Fetch.Answer inTheSocket = log.answer("reader", 0);
    assertThat(LogWorld.events(inTheSocket.release().getFirst())).hasSize(1);
    assertThat(inTheSocket.stillValid()).isTrue();

    log.world.network().isolate(log.cluster.machine(log.leader()).id());
    log.world.runFor(Duration.ofSeconds(3));
    var policy = new PartitionState.AttachedPolicy(1, 1, POLICY);
    log.world.await(log.replica(log.leader()).commands().attachPolicy(policy));

    assertThat(parked.release().getFirst().batches()).isEmpty();
    assertThat(inTheSocket.stillValid()).isFalse();
    assertThat(log.values("reader")).containsExactly(nameless(order("ada")));
  }

  @Test
  void appendsThatRaceTheBoundaryAreSealedFromItOn() {
    for (int seed = 0; seed < 5; seed++) {
      var log = LogWorld.plaintext(seed);
      log.attach(1, POLICY);
      Appender connection = log.appender();
      List<CompletableFuture<Appender.Result>> sent = new ArrayList<>();
      for (int n = 0; n < 20; n++) {
        sent.add(send(connection, batch(7, 0, n, order("p" + n + "."))));
      }
      log.world.runUntil("one is in", sent.getFirst()::isDone);
      for (int n = 20; n < 40; n++) {
        sent.add(send(connection, batch(7, 0, n, order("p" + n + "."))));
      }
      long boundary = log.startSealing(1);

      assertThat(log.world.await(Futures.all(sent)))
          .allMatch(result -> result.outcome() == Outcome.OK);
      assertThat(boundary).isLessThan(40);
      for (int n = 0; n < 40; n++) {
        assertThat(log.onAnyDisk("Secret p" + n + ".")).as("event %d", n).isEqualTo(n < boundary);
      }
      assertThat(log.values("reader")).hasSize(40).allMatch(value -> value.contains("Secret"));
    }
  }

  @Test
  void aNodeThatMissedTheBoundarySealsWhenItLeads() {
    var log = LogWorld.plaintext(2);
    int absent = log.follower();
    log.cluster.machine(absent).cutPower();
    log.world.runFor(Duration.ofSeconds(5));
    log.attach(1, POLICY);
    log.startSealing(1);
    log.cluster.startAll();
    log.world.runFor(Duration.ofSeconds(10));
    if (log.leader() != absent) {
      log.world.await(
          log.replica(log.leader()).replica().transferLeadership(log.cluster.machine(absent).id()));
      log.world.runUntil("it leads", () -> log.leaderNow().orElse(0) == absent);
    }
    log.append(order("ada"));

    assertThat(log.onAnyDisk("Secret")).isFalse();
  }

  @Test
  void aLogThatLostItsBoundaryTakesNoPlaintextForASealedStream() {
    var log = LogWorld.plaintext(6);
    log.changeStream(stream -> stream.migratingTo(POLICY).retired());

    assertThat(log.offer(batch(order("ada"))).outcome()).isEqualTo(Outcome.TRY_AGAIN);
    assertThat(log.onAnyDisk("Secret")).isFalse();
  }

  @Test
  void stepsOutOfOrderAreRefusedAndRepeatedOnesChangeNothing() {
    var log = LogWorld.plaintext(3);
    assertThatThrownBy(() -> log.startSealing(1)).hasMessageContaining("step before");
    log.attach(1, POLICY);
    assertThatThrownBy(() -> log.world.await(log.replica(log.leader()).commands().retireBefore(1)))
        .hasMessageContaining("step before");
    log.append(order("ada"));
    log.startSealing(1);
    log.append(order("ben"));

    assertThat(log.startSealing(1)).isEqualTo(1);
  }

  @Test
  void bothStreamsAnswerAtTheSameOffsetsAndRetirementLeavesNoPlaintext() {
    var log = LogWorld.plaintext(4);
    String lookalike = order("eve");
    log.append(order("ada"), order("ben"));
    log.offer(
        LogWorld.batchOf(Event.of(0, null, lookalike).withHeader("shredlog-sealed", "not ours")));
    log.attach(1, POLICY);
    log.startSealing(1);
    log.append(order("cyd"));
    log.declare("moved", OPEN, 1);
    log.declare("archive", SEALED, 1);
    assertThat(log.values("moved")).as("a missing range makes readers wait").isEmpty();
    log.backfill();
    List<Event> old = log.read("asleep", 0);

    assertThat(old)
        .extracting(Event::valueText)
        .containsExactly(order("ada"), order("ben"), lookalike, order("cyd"));
    for (int from = 0; from <= 4; from++) {
      assertThat(log.read("moved", from)).isEqualTo(old.subList(from, 4));
    }
    assertThat(log.values("archive")).hasSize(4).noneMatch(value -> value.contains("Secret"));

    int absent = log.follower();
    log.cluster.machine(absent).cutPower();
    log.world.await(log.replica(log.leader()).commands().retireBefore(1));
    log.world.runFor(Duration.ofSeconds(5));
    assertThat(log.onDisk(absent, "Secret")).isTrue();
    log.cluster.startAll();
    for (int node : NODES) {
      Partition replica = log.replica(node);
      log.world.runUntil("it is deleted", () -> replica.files().hasDeletedBefore(1));
      log.cluster.machine(node).cutPower();
      assertThat(log.onDisk(node, "Secret")).isFalse();
      log.cluster.startAll();
    }
    log.world.runFor(Duration.ofSeconds(10));
    assertThat(log.read("asleep", 1)).isEqualTo(old.subList(1, 4));
    assertThat(log.world.await(log.partitions(log.leader()).offsetAt(ORDERS, 0)).offset()).isZero();
  }

  @Test
  void aSealedReaderOfTheOldGenerationLosesAnErasedPersonsNewlyPersonalField() {
    var log = LogWorld.sealed(7);
    log.declare("archive", SEALED, 1);
    log.append(order("ada"), order("ben"));
    List<Event> before = log.read("archive", 0);
    log.attach(2, POLICY.replace(", $.city]", "]").replace("[$.name]", "[$.name, $.city]"));
    assertThat(log.read("archive", 0)).isEqualTo(before);
    log.erase("ada");
    List<Event> after = log.read("archive", 0);

    assertThat(after.get(0).valueText())
        .isEqualTo(nameless(order("ada")).replace("\"Oslo\"", "null"));
    assertThat(after.get(1)).isEqualTo(before.get(1));
  }

  @Test
  void aNewlyPersonalFieldIsHiddenEvenWhenItsOwnersIdWentWithTheirKey() {
    String first = POLICY.replace("$.buyer, $.city]", "$.city]");
    var log = LogWorld.sealedBy(first);
    log.declare("archive", SEALED, 1);
    log.append(order("ada"), order("ben"));
    log.attach(2, first.replace(", $.city]", "]").replace("[$.name]", "[$.name, $.city]"));
    log.erase("ada");

    for (String consumer : List.of("reader", "archive")) {
      assertThat(log.values(consumer))
          .as(consumer)
          .map(value -> value.contains("Oslo"))
          .containsExactly(false, true);
    }
  }

  @Test
  void aSecondPolicyMasksWhatTheFirstLeftClearAndSealsItFromItsBoundary() {
    var log = LogWorld.sealed(5);
    log.append(order("ada"), order("ben"));
    log.attach(2, POLICY.replace(", $.city]", "]").replace("[$.name]", "[$.name, $.city]"));
    log.startSealing(2);
    log.append(order("cyd").replace("Oslo", "Bergen"));
    log.erase("ada");

    assertThat(log.values("reader"))
        .containsExactly(
            nameless(order("ada")).replace("\"Oslo\"", "null"),
            order("ben"),
            order("cyd").replace("Oslo", "Bergen"));
    assertThat(log.onAnyDisk("Bergen")).isFalse();
    assertThat(log.onAnyDisk("Oslo")).isTrue();

    log.world.await(log.replica(log.leader()).commands().retireBefore(2));
    log.changeStream(StreamInfo::retired);
    log.world.runUntil(
        "the first generation is gone",
        () -> NODES.stream().allMatch(node -> log.replica(node).files().hasDeletedBefore(2)));
    assertThat(log.onAnyDisk("Oslo")).isFalse();
  }
}
