package io.shredlog.migration.work;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;

import io.shredlog.env.NodeId;
import io.shredlog.migration.history.BackfillState;
import io.shredlog.migration.history.MigrationRecord;
import io.shredlog.migration.history.RangeRef;
import io.shredlog.migration.model.Migration;
import io.shredlog.migration.model.Stage;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class TaskClaimsTest {
  private static final NodeId A = new NodeId(1);
  private static final NodeId B = new NodeId(2);

  private final Migration migration = Migration.begin("s", 1).at(Stage.BACKFILLING);
  private BackfillState build =
      BackfillState.of(new MigrationRecord.Planned(1, 0, List.of(0L, 100L, 200L, 300L)));
  private final TaskClaims taskClaims = new TaskClaims(build, 0, 0);

  private static long at(int seconds) {
    return Duration.ofSeconds(seconds).toNanos();
  }

  private Task claim(NodeId worker, int seconds) {
    return claim(worker, seconds, List.of(0, 1, 2));
  }

  private Task claim(NodeId worker, int seconds, List<Integer> atHand) {
    return taskClaims.claim(worker, true, atHand, facts(seconds));
  }

  private TaskClaims.Facts facts(int seconds) {
    return new TaskClaims.Facts(migration, build, 1, _ -> false, 300, 3, at(seconds));
  }

  private Task relieve(NodeId worker, int seconds) {
    assertNull(claim(worker, seconds));
    return taskClaims.relieve(worker, true, facts(seconds));
  }

  private static String what(Task task) {
    return task.kind() + " " + task.index();
  }

  private void sealed(Task task, NodeId by) {
    var file = new RangeRef(1, task.index(), 0, task.from(), task.to(), "0".repeat(64), 1, 1, 0, 1);
    build = build.apply(new MigrationRecord.Sealed(1, 0, file, by, List.of(A, B), List.of()));
    taskClaims.finished(task);
  }

  @Test
  void aRangeIsNeverAuditedByItsSealer() {
    sealed(claim(A, 0), A);
    assertEquals("SEAL 1", what(claim(A, 0)));
    assertEquals("AUDIT 0", what(claim(B, 0)));
  }

  @Test
  void aReplicaThatLacksTheFileSealsUntilTheAuditIsOverdue() {
    sealed(claim(A, 0), A);
    assertEquals("SEAL 1", what(claim(B, 0, List.of())));
    assertEquals("AUDIT 0", what(claim(B, 6, List.of())));
  }

  @Test
  void sealingWaitsWhileTheAuditIsHalfAMinuteBehind() {
    sealed(claim(A, 0), A);
    sealed(claim(A, 1), A);
    assertNull(claim(A, 32));

    for (int index = 0; index < 2; index++) {
      build = build.apply(new MigrationRecord.Audited(1, 0, index, List.of(), List.of(), null));
    }
    assertEquals("SEAL 2", what(claim(A, 33)));
  }

  @Test
  void aClaimLapsesUnlessItIsRenewed() {
    Task kept = claim(A, 0);
    claim(A, 0);
    taskClaims.renew(A, kept, at(3));
    assertEquals("SEAL 1", what(claim(B, 5)));
  }

  @Test
  void anIdleReplicaRepeatsAnOverdueTaskButNeverAuditsItsOwnRange() {
    List<Task> seals = List.of(claim(A, 0), claim(A, 0), claim(A, 0));
    seals.forEach(task -> taskClaims.renew(A, task, at(3)));
    assertNull(relieve(B, 4));
    assertNull(relieve(A, 6));
    assertEquals("SEAL 0", what(relieve(B, 6)));
    assertEquals("SEAL 1", what(relieve(B, 6)));

    seals.forEach(task -> sealed(task, B));
    List<Task> audits = List.of(claim(A, 7), claim(A, 7), claim(A, 7));
    audits.forEach(task -> taskClaims.renew(A, task, at(10)));
    assertNull(relieve(B, 13));
  }

  @Test
  void aReplicaWithRoomRepeatsOnlyAuditsWhichAreOverdueSooner() {
    var third = new NodeId(3);
    List<Task> seals = List.of(claim(A, 0), claim(A, 0), claim(A, 0));
    sealed(seals.getFirst(), A);
    assertEquals("AUDIT 0", what(claim(B, 0)));
    assertNull(taskClaims.relieve(third, false, facts(1)));
    assertEquals("AUDIT 0", what(taskClaims.relieve(third, false, facts(3))));

    assertNull(taskClaims.relieve(third, false, facts(6)));
    assertEquals("SEAL 1", what(taskClaims.relieve(third, true, facts(6))));
  }

  @Test
  void aTaskThatTheLastLeaderGaveOutIsRepeatedToo() {
    var earlier = new TaskClaims(build, 0, 0);
    var seals =
        Stream.generate(() -> earlier.claim(A, true, List.of(), facts(0))).limit(3).toList();
    seals.forEach(task -> taskClaims.renew(A, task, at(0)));
    seals.forEach(task -> taskClaims.renew(A, task, at(3)));

    assertEquals("SEAL 0", what(relieve(B, 6)));
  }

  @Test
  void aReplicaWhoseRepeatFailedTriesAgain() {
    List<Task> seals = List.of(claim(A, 0), claim(A, 0), claim(A, 0));
    seals.forEach(task -> taskClaims.renew(A, task, at(3)));
    taskClaims.abandon(B, relieve(B, 6), at(6));
    seals.forEach(task -> taskClaims.renew(A, task, at(7)));
    seals.forEach(task -> taskClaims.renew(A, task, at(10)));

    assertEquals("SEAL 0", what(relieve(B, 12)));
  }

  @Test
  void aFailedTaskGoesToAnotherReplicaFirst() {
    taskClaims.abandon(A, claim(A, 0), at(0));
    assertEquals("SEAL 1", what(claim(A, 1)));
    assertEquals("SEAL 0", what(claim(B, 1)));
  }
}
