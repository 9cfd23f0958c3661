package io.shredlog.migration;

import static io.shredlog.migration.Quayside.LOG_NODES;
import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.envsim.KnownBug;
import io.shredlog.migration.api.MigrationRoutes;
import io.shredlog.migration.api.Step;
import io.shredlog.migration.history.History;
import io.shredlog.migration.history.Range;
import io.shredlog.migration.history.RangeRef;
import io.shredlog.records.Event;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** What a node read before it stopped says nothing of the disk that it comes back with. */
class DamageWhileDownTest {
  private final Quayside quayside = new Quayside(61, 1);
  private final Random random = new Random(61);

  @Test
  void theOldStreamStaysIfAPowerCutDamagesEveryCopyOfARange() {
    quayside.append(0, Orders.history(0, 400, 50).stream().map(this::padded).toList(), 4);
    quayside.readers(Orders.POLICY).writers().backfill().cutover();
    quayside.world.runFor(Duration.ofSeconds(17));
    String range = patrolledLast();
    for (int node : LOG_NODES) {
      quayside.machine(node).cutPower();
      quayside.machine(node).disk().flipBit(range, 4000);
    }
    quayside.cluster.startAll();

    quayside.call(MigrationRoutes.RETIRE, Quayside.ORDERS);
    quayside.world.runFor(Duration.ofSeconds(20));

    assertThat(quayside.hasAlarm("damaged-range")).isTrue();
    assertThat(quayside.disksShowing(Orders.SECRET)).isEqualTo(LOG_NODES);
  }

  /** A new file's check and its audit may both have read only the node's memory. */
  @Test
  void andIfNoDiskHasWhatWasWrittenToIt() {
    quayside.append(0, Orders.history(0, 400, 50));
    quayside.readers(Orders.POLICY).writers().beginBackfill(0);
    damageEveryCopyOfTheFirstRangeToBeAudited();
    quayside.await(Step.BACKFILL);
    quayside.cutover();

    quayside.call(MigrationRoutes.RETIRE, Quayside.ORDERS);
    quayside.world.runFor(Duration.ofSeconds(20));

    assertThat(quayside.disksShowing(Orders.SECRET)).isEqualTo(LOG_NODES);
  }

  @KnownBug("barges-1")
  void andIfEveryCopyIsDamagedAfterItsFirstReading() {
    quayside.append(0, Orders.history(0, 400, 50));
    quayside.readers(Orders.POLICY).writers().backfill().cutover();
    quayside.world.runFor(Duration.ofSeconds(2));
    String range = patrolledLast();
    LOG_NODES.forEach(node -> quayside.machine(node).disk().flipBit(range, 400));

    quayside.call(MigrationRoutes.RETIRE, Quayside.ORDERS);
    quayside.world.runFor(Duration.ofSeconds(20));

    assertThat(quayside.disksShowing(Orders.SECRET)).isEqualTo(LOG_NODES);
  }

  @Test
  void filesAreReadFromTheDiskBeforeRetirementAsks() {
    quayside.append(0, Orders.history(0, 400, 50));
    quayside.readers(Orders.POLICY).writers().backfill();
    quayside.world.runFor(Duration.ofSeconds(2));

    for (int node : LOG_NODES) {
      History history = history(node);
      assertThat(history.namedFiles())
          .isNotEmpty()
          .allMatch(file -> history.rangeFiles().wasReadBackWithin(Duration.ofMinutes(1), file));
    }
  }

  private void damageEveryCopyOfTheFirstRangeToBeAudited() {
    quayside.world.runUntil("a range is audited", () -> audited().findAny().isPresent());
    String range = pathOf(audited().findFirst().orElseThrow());
    LOG_NODES.forEach(node -> quayside.machine(node).disk().flipBit(range, 400));
  }

  private Stream<RangeRef> audited() {
    return LOG_NODES.stream()
        .flatMap(node -> Stream.ofNullable(history(node).build(1)))
        .flatMap(build -> build.ranges().stream())
        .filter(Range::verified)
        .flatMap(range -> Stream.ofNullable(range.file()));
  }

  /** Makes the history so large that the patrol takes longer than a retirement. */
  private Event padded(Event event) {
    byte[] key = new byte[150_000];
    random.nextBytes(key);
    return new Event(event.offset(), event.timestamp(), key, event.value(), List.of());
  }

  private String patrolledLast() {
    return pathOf(history(1).namedFiles().toList().getLast());
  }

  private History history(int node) {
    return (History) quayside.partitions(node).hosted().getFirst().history();
  }

  private String pathOf(RangeRef file) {
    String name = file.fileName();
    return quayside.rangeFiles(1).stream().filter(p -> p.endsWith(name)).findAny().orElseThrow();
  }
}
