package io.shredlog.migration;

import static io.shredlog.migration.Quayside.ORDERS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.shredlog.cluster.readers.ConsumerInfo.Reads;
import io.shredlog.migration.api.MigrationRoutes;
import io.shredlog.migration.model.Migration;
import io.shredlog.migration.model.PartitionProgress;
import io.shredlog.migration.model.Stage;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What the steps that seal nothing wait for, in simulated time. */
class WaitsTest {
  private static final Duration SURVEY = Duration.ofMillis(40);

  @Test
  void onlyTheFirstOfARunOfCutoversWaitsForASurvey() {
    Quayside quayside = verified(61, 32, 60);
    quayside
        .world
        .network()
        .intercept(
            (_, _, method, reply) ->
                reply && method.equals(PartitionProgress.ASK.name()) ? SURVEY : Duration.ZERO);

    int waited = 0;
    for (int consumer = 0; consumer < 60; consumer++) {
      long began = quayside.world.nanos();
      quayside.call(MigrationRoutes.CUTOVER, Quayside.moving("app-" + consumer));
      waited += quayside.world.nanos() - began >= SURVEY.toNanos() ? 1 : 0;
      quayside.world.runFor(Duration.ofMillis(5));
    }
    assertEquals(1, waited);
  }

  /** With 32 partitions a survey lasts 192 ms. */
  @Test
  void thoughOneLeaderTakesNearlyHalfOfASurveysLifeToAnswer() {
    Quayside quayside = verified(61, 32, 60);
    quayside
        .world
        .network()
        .intercept(
            (from, _, method, reply) ->
                reply && from.value() == 3 && method.equals(PartitionProgress.ASK.name())
                    ? Duration.ofMillis(80)
                    : Duration.ZERO);

    int waited = 0;
    for (int consumer = 0; consumer < 60; consumer++) {
      long began = quayside.world.nanos();
      var moving = Quayside.moving("app-" + consumer);
      quayside.world.await(
          quayside.cluster.context(1).admin().call("tester", MigrationRoutes.CUTOVER, moving));
      waited += quayside.world.nanos() - began >= SURVEY.toNanos() ? 1 : 0;
      quayside.world.runFor(Duration.ofMillis(5));
    }
    assertEquals(1, waited);
  }

  @Test
  void aSurveyThatCannotBeRenewedSoonStopsCutovers() {
    Quayside quayside = verified(62, 32, 3);
    quayside.call(MigrationRoutes.CUTOVER, Quayside.moving("app-0"));
    quayside
        .world
        .network()
        .intercept(
            (_, _, method, _) ->
                method.equals(PartitionProgress.ASK.name()) ? null : Duration.ZERO);
    quayside.world.runFor(Duration.ofMillis(140));
    quayside.call(MigrationRoutes.CUTOVER, Quayside.moving("app-1"));

    quayside.world.runFor(Duration.ofMillis(60));
    var late =
        quayside
            .anyNode()
            .admin()
            .call("tester", MigrationRoutes.CUTOVER, Quayside.moving("app-2"));
    quayside.world.runFor(Duration.ofSeconds(10));
    assertTrue(late.isCompletedExceptionally());
  }

  @Test
  void retirementEndsAsSoonAsTheLastDiskHasConfirmed() {
    Quayside quayside = verified(63, 64, 1).cutover();
    quayside.call(MigrationRoutes.RETIRE, ORDERS);
    for (int millis = 0; millis < 60_000 && !quayside.copies().isEmpty(); millis++) {
      quayside.world.runFor(Duration.ofMillis(1));
    }

    quayside.world.runFor(Duration.ofMillis(30));
    var migrations = quayside.anyNode().metadata().image().all(Migration.TABLE);
    assertEquals(Stage.RETIRED, migrations.getFirst().stage());
    assertEquals(List.of(), quayside.disksShowing(Orders.SECRET));
  }

  private static Quayside verified(long seed, int partitions, int consumers) {
    var quayside = new Quayside(seed, partitions);
    for (int consumer = 0; consumer < consumers; consumer++) {
      quayside.declare("app-" + consumer, consumer % 3 == 1 ? Reads.SEALED : Reads.OPEN);
    }
    quayside.append(0, Orders.history(0, 200, 50));
    return quayside.readers(Orders.POLICY).writers().backfill();
  }
}
