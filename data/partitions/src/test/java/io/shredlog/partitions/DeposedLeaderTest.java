package io.shredlog.partitions;

import static io.shredlog.partitions.LogWorld.batch;
import static io.shredlog.partitions.LogWorld.send;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shredlog.cluster.marks.LostOffsets;
import io.shredlog.env.NodeId;
import io.shredlog.keeper.ledger.LedgerCalls;
import io.shredlog.raft.Replica;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A partition is recovered from a leader that was cut off with an event in its log. */
class DeposedLeaderTest {
  private static final String NEW = (1 + LostOffsets.SKIP) + " new";

  private final LogWorld log = LogWorld.plaintext(1);
  private int survivor;
  private List<Integer> others;
  private List<String> doubts = List.of();

  @BeforeEach
  void append() {
    log.append("old");
    survivor = log.leader();
    others = LogWorld.NODES.stream().filter(node -> node != survivor).toList();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itsEventDoesNotTakeTheOffsetThatItsSuccessorGaveToAnother(boolean stopsAtOnce) {
    logBehindCut();
    if (stopsAtOnce) {
      log.cluster.machine(survivor).cutPower();
    }
    awaitSuccessor();
    log.append("in its place");

    assertThat(recovered()).containsExactly("0 old", NEW);
  }

  @Test
  void norIfALeaderInBetweenTookNoAppendAndHandedOver() {
    logBehindCut();
    awaitSuccessor();
    log.world.await(
        log.replica(log.leader()).commands().inherit(log.replica(log.leader()).deletions()));
    handOver();
    log.append("in its place");

    assertThat(recovered()).containsExactly("0 old", NEW);
  }

  @Test
  void norIfTheSuccessorCouldNotTellTheKeepers() {
    logBehindCut();
    awaitSuccessor();
    dropNotes();

    assertThat(log.offer(batch("in its place")).outcome()).isEqualTo(Outcome.TRY_AGAIN);
    assertThat(log.values("reader")).containsExactly("old");
    log.world.network().heal();
    log.append("in its place");
  }

  @Test
  void itKeepsAnEventThatItsSuccessorCommittedUnknownToIt() {
    log.world
        .network()
        .intercept(
            (from, to, _, _) ->
                to.value() == survivor && others.contains(from.value()) ? null : Duration.ZERO);
    send(log.appender(), batch("sent"));
    log.world.runFor(ofMillis(100));
    log.world.network().isolate(new NodeId(survivor));
    awaitSuccessor();
    log.append("lost");

    assertThat(recovered()).containsExactly("0 old", "1 sent", (2 + LostOffsets.SKIP) + " new");
  }

  @Test
  void aRecoveryWaitsForTheKeepers() {
    others.forEach(node -> log.cluster.machine(node).kill());
    log.cluster.ids().stream()
        .filter(node -> !LogWorld.NODES.contains(node))
        .forEach(node -> log.cluster.machine(node).kill());
    log.world.runFor(ofSeconds(5));

    assertThatThrownBy(() -> log.world.await(log.replica(survivor).replica().recoverAlone()))
        .hasMessageContaining("keeper status");
  }

  @Test
  void neitherTheFirstLeaderNorOneThatIsHandedItsAppendsNeedsANote() {
    handOver();
    log.append("handed over");

    assertThat(notes()).isEmpty();
  }

  @Test
  void theNotesThatASilentReplicaNeedsStayAndTheRestGoInTime() {
    logBehindCut();
    log.cluster.machine(survivor).cutPower();
    awaitSuccessor();
    for (int change = 0; change < 10; change++) {
      handOver();
      handOver();
      log.append("later");
    }
    log.world.runFor(ofSeconds(320));
    assertThat(notes()).hasSize(10);

    log.world.network().heal();
    log.cluster.startAll();
    log.world.runFor(ofSeconds(320));
    assertThat(notes()).hasSize(8);

    log.world.await(log.cluster.context(1).streams().delete("orders"));
    log.world.runFor(ofSeconds(320));
    assertThat(notes()).isEmpty();
  }

  @Test
  void anImageLosesItsReplacedEventThoughTheNoteOfThatHasBeenSwept() {
    logBehindCut();
    log.cluster.machine(survivor).cutPower();
    var image = log.cluster.machine(survivor).disk().copy();
    awaitSuccessor();
    log.append("in its place");
    for (int change = 0; change < 10; change++) {
      handOver();
      handOver();
      log.append("later");
    }
    log.world.network().heal();
    log.cluster.startAll();
    log.world.runFor(ofSeconds(320));
    log.cluster.machine(survivor).cutPower();
    log.cluster.machine(survivor).replaceDisk(image);
    log.world.runFor(ofSeconds(6));

    assertThat(recovered()).noneMatch(event -> event.endsWith("never committed"));
    assertThat(doubts).last().asString().contains("leaves out its events from offset 1 on");
  }

  @Test
  void aRecoveryNamesWhatASuccessorThatLeftNoNoteMayHaveReplaced() {
    logBehindCut();
    awaitSuccessor();
    log.append("in its place");
    notes()
        .forEach(
            name ->
                log.world.await(
                    log.keys(others.getFirst()).tables().ledger().note(name, new byte[0])));

    recovered();

    assertThat(doubts)
        .singleElement()
        .asString()
        .contains("keeps its events from offset 1 on", "0.3.0");
  }

  @Test
  void aSurvivorThatSawEverythingCommittedHasNoDoubts() {
    assertThat(recovered()).containsExactly("0 old", NEW);
    assertThat(doubts).isEmpty();
  }

  private Set<String> notes() {
    return log.world
        .await(log.keys(others.getFirst()).tables().ledger().notes("partition-term/"))
        .keySet();
  }

  private void dropNotes() {
    log.world
        .network()
        .intercept(
            (_, _, method, _) -> method.equals(LedgerCalls.SUBMIT.name()) ? null : Duration.ZERO);
  }

  private void handOver() {
    int from = log.leader();
    int to = others.stream().filter(node -> node != from).findFirst().orElseThrow();
    log.world.runFor(ofMillis(300));
    log.world.await(log.replica(from).replica().transferLeadership(new NodeId(to)));
    log.world.runUntil("it is handed over", () -> log.leaderNow().equals(Optional.of(to)));
  }

  private void logBehindCut() {
    Appender appender = log.appender();
    long logged = log.replica(survivor).replica().status().lastIndex();
    others.forEach(node -> log.world.network().cut(new NodeId(survivor), new NodeId(node)));
    send(appender, batch("never committed"));
    log.world.runFor(ofMillis(200));
    log.world.network().isolate(new NodeId(survivor));
    assertThat(log.replica(survivor).replica().status().lastIndex()).isGreaterThan(logged);
  }

  private void awaitSuccessor() {
    log.world.runFor(ofSeconds(6));
    assertThat(log.leader()).isIn(others);
  }

  /** The offsets and values after a recovery from the survivor, and one more append. */
  private List<String> recovered() {
    String folder = log.replica(log.leader()).folder();
    for (int node : others) {
      log.cluster.machine(node).cutPower();
      log.cluster.machine(node).disk().remove(folder);
    }
    log.world.network().heal();
    log.cluster.startAll();
    log.world.runFor(ofSeconds(10));
    Replica<?> replica = log.replica(survivor).replica();
    doubts = log.world.await(replica.recoverAlone());
    log.world.runFor(ofSeconds(10));
    log.append("new");
    return log.read("reader", 0).stream()
        .map(event -> event.offset() + " " + event.valueText())
        .toList();
  }
}
