package io.shredlog.migration;

import static io.shredlog.keeper.ErasureState.KEY_DESTROYED;
import static io.shredlog.migration.Quayside.LOG_NODES;
import static io.shredlog.migration.Quayside.STREAM;
import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.cluster.Metadata;
import io.shredlog.cluster.PlaintextCopy;
import io.shredlog.cluster.Table;
import io.shredlog.cluster.readers.ConsumerInfo.Reads;
import io.shredlog.erasureapi.CopyHandler;
import io.shredlog.keeper.ErasureState;
import io.shredlog.migration.api.ExportRoutes;
import io.shredlog.migration.api.QuarantineRoutes;
import io.shredlog.migration.api.QuarantineRoutes.Assignment;
import io.shredlog.migration.api.QuarantineRoutes.At;
import io.shredlog.migration.api.QuarantineRoutes.Search;
import io.shredlog.partitions.Fetch;
import io.shredlog.partitions.PartitionId;
import io.shredlog.partitions.quarantine.Quarantines;
import io.shredlog.records.Event;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** An operator goes through the events that hold every erasure up. */
class QuarantineTest {
  private static final String QUARANTINING = "version: 1\nunattributed: quarantine\n";
  private static final String JUNK = "a note about secret-7-";

  private final Quayside quayside = new Quayside(71, 1);
  private final List<Event> events = new ArrayList<>(Orders.history(0, 600, 50));

  QuarantineTest() {
    events.set(300, Orders.event(300, JUNK));
    events.set(301, Orders.event(301, "other junk"));
    quayside.append(0, events);
    quayside.readers(Orders.POLICY + QUARANTINING).writers().backfill();
    quayside.append(0, List.of(Orders.event(600, "live junk")));
  }

  @Test
  void anAssignedEventIsReadExportedAndErasedAsItsOwnersThroughRestarts() {
    assertThat(listed()).containsExactly(300L, 301L, 600L);
    assertThat(quayside.call(QuarantineRoutes.SHOW, new At(STREAM, 0, 300)).value())
        .isEqualTo(JUNK);
    assertThat(quayside.refusal(QuarantineRoutes.SHOW, new At(STREAM, 0, 299)))
        .contains("No event");
    assertThat(quayside.refusal(QuarantineRoutes.ASSIGN, assignment(300, "7"))).contains("retire");
    quayside.cutover().retire();

    quayside.call(QuarantineRoutes.ASSIGN, assignment(300, "7"));
    quayside.call(QuarantineRoutes.ASSIGN, assignment(300, "7"));
    quayside.call(QuarantineRoutes.ASSIGN, assignment(600, "8", "9"));
    assertThat(quayside.refusal(QuarantineRoutes.ASSIGN, assignment(300, "8")))
        .contains("No event");
    for (int node : LOG_NODES) {
      var replica = quayside.partitions(node).hosted().getFirst().replica();
      quayside.world.await(replica.snapshotNow());
    }
    LOG_NODES.forEach(node -> quayside.machine(node).cutPower());
    LOG_NODES.forEach(quayside.cluster::start);
    quayside.world.runFor(Duration.ofSeconds(10));

    assertThat(listed()).containsExactly(301L);
    assertThat(valueAt(300)).isEqualTo(JUNK);
    assertThat(valueAt(600)).isEqualTo("live junk");
    assertThat(valueAt(302)).isEqualTo(events.get(302).valueText());
    var everywhere = new ExportRoutes.Search("7", new ExportRoutes.Place(STREAM, 0, 0, null));
    assertThat(quayside.call(ExportRoutes.EXPORT, everywhere).events())
        .map(ExportRoutes.Exported::value)
        .contains(JUNK);
    assertThat(quayside.call(ExportRoutes.EXPORT, everywhere).unattributed())
        .as("the one that is not assigned")
        .isOne();
    assertThat(quayside.disksShowing(JUNK)).isEmpty();

    quayside.erase(KEY_DESTROYED, "7", "9");
    assertThat(valueAt(300)).isNull();
    assertThat(valueAt(600)).isNull();
    assertThat(valueAt(301)).isEqualTo("other junk");
  }

  @Test
  void anAssignmentVoidsWhatAnUnfinishedExportHasRead() {
    quayside.cutover().retire();
    List<String> ids = List.of("7");
    var before =
        quayside.call(
            ExportRoutes.EXPORT, new ExportRoutes.Search(null, ids, null, null, null, null));
    var recheck = new ExportRoutes.Recheck(ids, before.pass(), Long.MAX_VALUE);
    assertThat(quayside.call(ExportRoutes.RECHECK, recheck).streams()).isEqualTo(before.streams());

    quayside.call(QuarantineRoutes.ASSIGN, assignment(300, "7"));

    assertThat(quayside.call(ExportRoutes.RECHECK, recheck).streams())
        .containsOnlyKeys(STREAM)
        .isNotEqualTo(before.streams());
  }

  @Test
  void anAssignmentOutlivesAnotherMigration() {
    quayside.cutover().retire();
    quayside.call(QuarantineRoutes.ASSIGN, assignment(300, "7"));

    quayside.readers(Orders.STRICTER + QUARANTINING).writers().backfill().cutover().retire();

    assertThat(listed()).containsExactly(301L, 600L);
    assertThat(valueAt(300)).isEqualTo(JUNK);
    quayside.erase(KEY_DESTROYED, "7");
    assertThat(valueAt(300)).isNull();
  }

  @Test
  void aPageThatWasReadBeforeAnAssignmentIsNotServedAfterIt() {
    quayside.cutover().retire();
    quayside.erase(KEY_DESTROYED, "7");
    assertThat(valueAt(600)).isEqualTo("live junk");

    quayside.call(QuarantineRoutes.ASSIGN, assignment(600, "7"));

    assertThat(valueAt(600)).isNull();
  }

  @Test
  void anAnswerThatWasGatheredBeforeAnAssignmentIsNotSentAfterItsPersonsErasure() {
    quayside.cutover().retire();
    var want = new Fetch.Want(new PartitionId(STREAM, 0), 600, 1 << 16);
    var fetch =
        new Fetch(new Fetch.Reader("app", true), List.of(want), 1, 1 << 16, Duration.ofSeconds(5));
    Fetch.Answer waiting =
        quayside.world.await(quayside.partitions(quayside.leader(0)).fetch(fetch));

    quayside.call(QuarantineRoutes.ASSIGN, assignment(600, "7"));
    quayside.erase(KEY_DESTROYED, "7");

    assertThat(waiting.release().getFirst().batches()).isEmpty();
    assertThat(valueAt(600)).isNull();
  }

  @Test
  void anAssignedEventIsNoFindingUnderALaterPolicyThatRefusesItsLike() {
    quayside.cutover().retire();
    for (long offset : listed()) {
      quayside.call(QuarantineRoutes.ASSIGN, assignment(offset, offset == 300 ? "7" : "8"));
    }
    quayside.readers(Orders.STRICTER).writers().backfill().cutover().retire();

    quayside.erase(KEY_DESTROYED, "7");
    assertThat(valueAt(300)).isNull();
    assertThat(valueAt(301)).isEqualTo("other junk");
  }

  @Test
  void anIdLikeAWholeNumberIsThatPersonInAnAssignmentAndAnExport() {
    quayside.cutover().retire();
    quayside.call(QuarantineRoutes.ASSIGN, assignment(300, "7.0"));

    var search = new ExportRoutes.Search("7.0", new ExportRoutes.Place(STREAM, 0, 0, null));
    assertThat(quayside.call(ExportRoutes.EXPORT, search).events())
        .map(ExportRoutes.Exported::value)
        .contains(JUNK)
        .hasSizeGreaterThan(1);
    quayside.erase(KEY_DESTROYED, "7");
    assertThat(valueAt(300)).isNull();
  }

  @Test
  void anAssignmentThatWasNeverNotedStopsTheKeyBeingLentToo() {
    quayside.cutover().retire();
    quayside.call(QuarantineRoutes.ASSIGN, assignment(300, "7"));
    Metadata metadata = quayside.anyNode().metadata();
    var notes = new Table<>("assigned-quarantines", String.class);
    quayside.world.await(
        metadata.update(tx -> tx.all(notes).forEach(key -> tx.delete(notes, key))));

    quayside.world.runFor(Duration.ofSeconds(3));

    assertThat(Quarantines.assignedFrom(metadata.image())).hasSize(1);
  }

  private static Assignment assignment(long offset, String... ids) {
    return new Assignment(STREAM, 0, offset, List.of(ids));
  }

  private String valueAt(long offset) {
    return quayside.read("app", 0, offset).getFirst().valueText();
  }

  private List<Long> listed() {
    var place = quayside.call(QuarantineRoutes.LIST, new Search(STREAM, null)).next().getFirst();
    return quayside.call(QuarantineRoutes.LIST, new Search(STREAM, place)).events().stream()
        .map(QuarantineRoutes.Quarantined::offset)
        .toList();
  }

  @Test
  void aValueWithNoIdBesideSomeoneWhoHasOneIsQuarantinedAndHoldsNoRangeUp() {
    var auctions = new Quayside(72, 1).declare("app", Reads.OPEN);
    auctions.append(
        0, List.of(Orders.event(0, "{\"seller\":1,\"name\":\"Ada\",\"phone\":\"guest\"}")));
    String policy =
        "{version: 2, unattributed: quarantine-history, entities: {e: {clear: [key, $.seller, 'header:*'],"
            + " people: [{id: $.seller, owns: $.name}, {id: $.by, owns: $.phone}]}}}";
    auctions.readers(policy).writers().backfill().cutover().retire();
    auctions.erase(KEY_DESTROYED, "1");

    var place = auctions.call(QuarantineRoutes.LIST, new Search(STREAM, null)).next().getFirst();
    assertThat(auctions.call(QuarantineRoutes.LIST, new Search(STREAM, place)).events()).hasSize(1);
    auctions.call(QuarantineRoutes.ASSIGN, assignment(0, "2"));
    assertThat(auctions.read("app", 0, 0).getFirst().valueText())
        .contains("guest")
        .doesNotContain("Ada");
  }

  @Test
  void aScrubDoesNotUndoTheKeysWriteOff() {
    PlaintextCopy key =
        quayside.copies().stream()
            .filter(copy -> copy.kind().equals("quarantine"))
            .findAny()
            .orElseThrow();
    quayside.call(CopyHandler.WRITE_OFF, new CopyHandler.WriteOff(key.id(), "harmless"));

    quayside.erase(ErasureState.ERASED, "8");

    assertThat(quayside.copies()).filteredOn(copy -> copy.kind().equals("quarantine")).hasSize(1);
  }
}
