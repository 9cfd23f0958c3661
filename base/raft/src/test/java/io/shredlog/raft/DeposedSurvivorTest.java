package io.shredlog.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.envsim.KnownBug;
import io.shredlog.envsim.SimDisk;
import io.shredlog.raft.GroupSpec.Origin;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The two followers are lost for good, and the group is recovered from the one that led. */
class DeposedSurvivorTest {
  private final TestGroup group = TestGroup.founded(1);
  private int survivor;
  private boolean likeAKeyShard = true;

  @BeforeEach
  void commit() {
    group.commit("old");
    survivor = group.awaitLeader();
  }

  @Test
  void whatItLoggedBehindACutDoesNotTakeThePlaceOfWhatItsSuccessorCommitted() {
    logBehindCut();
    successorCommits();

    assertRecoveryKeepsOnly("old");
  }

  @Test
  void norAfterARestart() {
    logBehindCut();
    successorCommits();
    group.machine(survivor).cutPower();
    group.start(survivor, Origin.FOUNDER);

    assertRecoveryKeepsOnly("old");
  }

  @Test
  @KnownBug("storm-1")
  void norIfItStoppedBeforeItHadNoticedTheCut() {
    logBehindCut();
    group.machine(survivor).cutPower();
    successorCommits();
    group.start(survivor, Origin.FOUNDER);

    assertRecoveryKeepsOnly("old");
  }

  @Test
  void whatItAcknowledgedJustBeforeAPowerCutIsKept() {
    group.commit("last");
    group.machine(survivor).cutPower();
    others().forEach(node -> group.machine(node).kill());
    group.start(survivor, Origin.FOUNDER);

    assertRecoveryKeepsOnly("old", "last");
  }

  @Test
  void soIsWhatItAbandonedIfItsSuccessorHasSentItOn() {
    others().forEach(node -> group.machine(node).pause());
    group.propose(survivor, "late");
    group.runSeconds(5);
    others().forEach(node -> group.machine(node).resume());
    group.awaitLines(survivor, "old", "late");

    assertRecoveryKeepsOnly("old", "late");
  }

  @Test
  void anyOtherGroupKeepsWhatItsSuccessorCommittedUnknownToIt() {
    likeAKeyShard = false;
    sendButHearNothing();

    assertRecoveryKeepsOnly("old", "sent");
  }

  @Test
  @KnownBug("clocks-1")
  void soDoesAKeyShard() {
    sendButHearNothing();

    assertRecoveryKeepsOnly("old", "sent");
  }

  private void sendButHearNothing() {
    group.world.network().intercept((_, to, _, _) -> to.value() == survivor ? null : Duration.ZERO);
    group.propose(survivor, "sent");
    group.world.runFor(Duration.ofMillis(100));
    group.isolate(survivor);
    others().forEach(node -> group.awaitLines(node, "old", "sent"));
    group.runSeconds(6);
  }

  private void logBehindCut() {
    group.isolate(survivor);
    group.propose(survivor, "never committed");
    group.world.runFor(Duration.ofMillis(100));
  }

  private void successorCommits() {
    group.runSeconds(6);
    group.commit("in its place");
  }

  private void assertRecoveryKeepsOnly(String... lines) {
    others().forEach(node -> group.restartOn(node, new SimDisk(), Origin.JOINER));
    group.world.network().heal();
    group.runSeconds(5);

    group.journal(survivor).prefersLoss = likeAKeyShard;
    group.world.await(group.replica(survivor).recoverAlone());
    group.commit("new");

    assertThat(group.journal(survivor).lines)
        .isEqualTo(Stream.concat(Stream.of(lines), Stream.of("new")).toList());
  }

  private List<Integer> others() {
    return Stream.of(1, 2, 3).filter(node -> node != survivor).toList();
  }
}
