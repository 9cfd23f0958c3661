package io.shredlog.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.env.Codec;
import io.shredlog.env.StoredFormat;
import io.shredlog.envsim.SimDisk;
import io.shredlog.raft.GroupSpec.Origin;
import io.shredlog.raft.core.CommittedEntries.Mark;
import io.shredlog.raft.core.Terms;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The two followers are lost for good, and the group is recovered from the one that led. */
class DeposedSurvivorTest {
  record Marks(Map<String, Mark> groups, Map<String, Mark> abandoned) {}

  private final TestGroup group = TestGroup.founded(1);
  private final List<Succession> noted = new ArrayList<>();
  private int survivor;
  private long oldIndex;

  @BeforeEach
  void commit() {
    group.commit("old");
    survivor = group.awaitLeader();
    oldIndex = group.world.await(group.replica(survivor).confirmLeadership());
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
  void norIfItStoppedBeforeItHadNoticedTheCut() {
    logBehindCut();
    group.machine(survivor).cutPower();
    successorCommits();
    group.start(survivor, Origin.FOUNDER);

    assertRecoveryKeepsOnly("old");
  }

  @Test
  void norIfAnEarlierReleaseMarkedItInPlaceOfANote() {
    logBehindCut();
    successorCommits();
    noted.clear();
    var first = new Mark(oldIndex + 1, group.replica(survivor).status().lastTerm());
    group.machine(survivor).cutPower();
    new StoredFormat<>("SLCE", 1, Codec.cbor(Marks.class))
        .write(
            group.machine(survivor).boot().disk(),
            "committed-entries",
            new Marks(Map.of(), Map.of(TestGroup.ID.name(), first)));
    group.machine(survivor).kill();
    group.start(survivor, Origin.FOUNDER);

    assertRecoveryKeepsOnly("old");
  }

  @Test
  void aNoteOfAHistoryThatWasRolledBackDropsNothing() {
    noted.add(new Succession(group.replica(survivor).status().term() + 1, oldIndex - 1, oldIndex));
    sendButHearNothing();

    assertRecoveryKeepsOnly("old", "sent");
  }

  @Test
  void aPartitionsRecoveryUsesNoTermOfAnEarlierOneThatItNeverHeardOf() {
    long ofTheEarlier = Terms.afterRecovery(0, 1) + 3;
    noted.add(new Succession(ofTheEarlier, Long.MAX_VALUE, oldIndex + 5));
    group.specified = GroupSpec::asOneOfMany;
    group.machine(survivor).kill();
    group.start(survivor, Origin.FOUNDER);

    assertRecoveryKeepsOnly("old");
    assertThat(group.replica(survivor).status().term()).isGreaterThan(ofTheEarlier);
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
  void itKeepsWhatItsSuccessorCommittedUnknownToIt() {
    sendButHearNothing();

    assertRecoveryKeepsOnly("old", "sent");
  }

  @Test
  void evenIfThatOneLeftANoteAndWentOn() {
    sendButHearNothing();
    noteSuccessor(oldIndex + 1);
    group.commit("lost");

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
    noteSuccessor(oldIndex);
    group.commit("in its place");
  }

  private void noteSuccessor(long lastCommand) {
    Replica<?> leader = group.replica(group.awaitLeader());
    long committed = group.world.await(leader.confirmLeadership());
    noted.add(new Succession(leader.status().term(), lastCommand, committed));
  }

  private void assertRecoveryKeepsOnly(String... lines) {
    others().forEach(node -> group.restartOn(node, new SimDisk(), Origin.JOINER));
    group.world.network().heal();
    group.runSeconds(5);

    group.journal(survivor).successions.addAll(noted);
    group.world.await(group.replica(survivor).recoverAlone());
    group.commit("new");

    assertThat(group.journal(survivor).lines)
        .isEqualTo(Stream.concat(Stream.of(lines), Stream.of("new")).toList());
  }

  private List<Integer> others() {
    return Stream.of(1, 2, 3).filter(node -> node != survivor).toList();
  }
}
