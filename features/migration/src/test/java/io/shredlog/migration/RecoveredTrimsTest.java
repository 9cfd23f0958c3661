package io.shredlog.migration;

import static io.shredlog.migration.Quayside.LOG_NODES;
import static io.shredlog.migration.Quayside.STREAM;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.cluster.Streams;
import io.shredlog.cluster.readers.ConsumerInfo.Reads;
import io.shredlog.cluster.recovery.PartitionRecovery;
import io.shredlog.cluster.streams.StreamRoutes;
import io.shredlog.env.Nothing;
import io.shredlog.envsim.SimDisk;
import io.shredlog.erasureapi.ErasureRoutes;
import io.shredlog.migration.api.Step;
import io.shredlog.partitions.holds.EventDeletion;
import io.shredlog.partitions.replica.LocalPartition;
import io.shredlog.records.Event;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every log node is put back on an image from before a trim. */
class RecoveredTrimsTest {
  private final Quayside quayside = new Quayside(74, 1).declare("app", Reads.OPEN);
  private List<SimDisk> images = List.of();

  RecoveredTrimsTest() {
    quayside.append(0, Orders.history(0, 40, 10));
  }

  private void takeImages() {
    quayside.world.runFor(ofSeconds(3));
    images = LOG_NODES.stream().map(node -> quayside.machine(node).disk().copy()).toList();
  }

  private void trim(long offset) {
    quayside.call(EventDeletion.TRIM, new EventDeletion.Trim(STREAM, 0, offset, null));
  }

  private void hold(String person) {
    quayside.call(ErasureRoutes.HOLD_ADD, new ErasureRoutes.AddHold(List.of(person), "CASE-1"));
  }

  private void retainFor(long millis) {
    quayside.call(
        StreamRoutes.ALTER, new Streams.Alteration(STREAM, null, millis, null, null, null));
  }

  private void seal(String policy) {
    quayside.readers(policy).writers().backfill().cutover().retire();
  }

  private List<Long> offsetsWhenFirstServed() {
    return quayside.read("app", 0, startWhenFirstServed()).stream().map(Event::offset).toList();
  }

  private void putImagesBack() {
    quayside.world.runFor(ofSeconds(6));
    LOG_NODES.forEach(node -> quayside.machine(node).replaceDisk(images.get(node - 1).copy()));
    quayside.cluster.startAll();
    quayside.world.runFor(ofSeconds(20));
    quayside.call(PartitionRecovery.RECOVER_ALL, Nothing.NOTHING);
  }

  private long startWhenFirstServed() {
    var partition = (LocalPartition) quayside.partitions(quayside.leader(0)).hosted().getFirst();
    for (int n = 0; n < 10_000 && !partition.serves(); n++) {
      quayside.world.runFor(Duration.ofMillis(1));
    }
    assertThat(partition.serves()).isTrue();
    return partition.state().startOffset();
  }

  @Test
  void itIsRepeatedBeforeThePartitionServes() {
    takeImages();
    trim(25);
    trim(10);

    putImagesBack();

    assertThat(startWhenFirstServed()).isEqualTo(25);
    assertThat(quayside.read("app", 0, 25)).hasSize(15);
  }

  @Test
  void onePastTheImagesEndTakesAllOfThemAndNothingLater() {
    takeImages();
    quayside.append(0, Orders.history(40, 20, 10));
    trim(50);

    putImagesBack();

    assertThat(startWhenFirstServed()).isEqualTo(40);
    List<Event> later = quayside.append(0, Orders.history(60, 5, 10));
    quayside.world.runFor(ofSeconds(5));
    assertThat(quayside.read("app", 0, later.getFirst().offset())).hasSize(5);
  }

  @Test
  void itSparesThoseWhoAreHeldByThenUntilTheirRelease() {
    quayside.readers(Orders.POLICY).writers().backfill().cutover().retire();
    takeImages();
    trim(3);
    quayside.call(ErasureRoutes.HOLD_ADD, new ErasureRoutes.AddHold(List.of("1"), "CASE-1"));

    putImagesBack();

    assertThat(startWhenFirstServed()).isEqualTo(1);
    assertThat(quayside.read("app", 0, 1)).map(Event::offset).startsWith(1L, 3L);
    quayside.call(ErasureRoutes.HOLD_RELEASE, new ErasureRoutes.ReleaseHold(List.of("1"), null));
    quayside.world.runFor(ofSeconds(15));
    assertThat(startWhenFirstServed()).isEqualTo(3);
  }

  @Test
  void aJobsPurgeIsRepeatedToo() {
    seal(Orders.POLICY);
    takeImages();
    quayside.call(EventDeletion.TRIM, new EventDeletion.Trim(STREAM, 0, 25, null, true));

    putImagesBack();

    assertThat(startWhenFirstServed()).isEqualTo(25);
  }

  @Test
  void soIsWhatRetentionDeletedBeforeItWasLengthened() {
    takeImages();
    retainFor(1000);
    quayside.world.runFor(ofSeconds(10));
    assertThat(startWhenFirstServed()).isEqualTo(40);
    retainFor(0);

    putImagesBack();

    assertThat(startWhenFirstServed()).isEqualTo(40);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aQuarantinedEventStaysForALaterHoldButNotForOneThatWasOverridden(boolean heldLater) {
    seal(Orders.POLICY + "unattributed: quarantine\n");
    quayside.append(0, List.of(Orders.event(40, "{\"type\":\"call\"}")));
    quayside.append(0, Orders.history(41, 1, 10));
    takeImages();
    trimBeforeOrAfterAHold(41, heldLater);

    putImagesBack();

    assertThat(startWhenFirstServed()).isEqualTo(heldLater ? 40 : 41);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void soDoAllEventsOfAStreamWithNoPolicy(boolean heldLater) {
    takeImages();
    trimBeforeOrAfterAHold(25, heldLater);

    putImagesBack();

    assertThat(startWhenFirstServed()).isEqualTo(heldLater ? 0 : 25);
    quayside.call(ErasureRoutes.HOLD_RELEASE, new ErasureRoutes.ReleaseHold(List.of("77"), null));
    quayside.world.runFor(ofSeconds(15));
    assertThat(startWhenFirstServed()).isEqualTo(25);
  }

  private void trimBeforeOrAfterAHold(long offset, boolean heldLater) {
    if (heldLater) {
      trim(offset);
      hold("77");
    } else {
      hold("77");
      quayside.call(EventDeletion.TRIM, new EventDeletion.Trim(STREAM, 0, offset, true));
    }
  }

  @Test
  void aPurgeSparesThoseWhomOnlyALaterPolicyFinds() {
    String sellers = "      - id: $.seller.id\n        owns: [$.seller.name]\n";
    String buyersOnly = Orders.POLICY.replace(sellers, "").replace("$.seller.id]", "$.seller.**]");
    assertThat(buyersOnly).doesNotContain("id: $.seller.id");
    seal(buyersOnly);
    takeImages();
    seal(Orders.POLICY);
    hold("3");
    quayside.call(EventDeletion.TRIM, new EventDeletion.Trim(STREAM, 0, 5, null, true));
    // Person 3 sells in the first event, and buys in the fourth.
    assertThat(offsetsWhenFirstServed()).startsWith(0L, 3L, 5L);

    putImagesBack();

    quayside.world.runFor(ofSeconds(60));
    assertThat(offsetsWhenFirstServed()).startsWith(0L, 3L, 5L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void thePartitionAlsoCatchesUpWithAMigration(boolean trimmedFirst) {
    // The images have every key, so that no key shard needs recovery.
    quayside.readers(Orders.POLICY).writers().backfill().cutover();
    if (trimmedFirst) {
      quayside.retire();
      takeImages();
      trim(25);
      quayside.readers(Orders.STRICTER).writers();
    } else {
      takeImages();
      quayside.retire();
      trim(25);
    }

    putImagesBack();

    quayside.await(trimmedFirst ? Step.WRITERS : Step.RETIRE);
    assertThat(startWhenFirstServed()).isEqualTo(25);
  }
}
