package io.shredlog.imports.restore;

import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.cluster.MetadataEdit;
import io.shredlog.cluster.PlaintextCopy;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.SealedSettings;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.Table;
import io.shredlog.cluster.marks.Closing;
import io.shredlog.cluster.marks.UsedOffsets;
import io.shredlog.cluster.readers.ConsumerInfo;
import io.shredlog.env.Release;
import io.shredlog.imports.CheckProgress;
import io.shredlog.imports.Import;
import io.shredlog.imports.ImportJob;
import io.shredlog.imports.MovedGroups;
import io.shredlog.imports.Reach;
import io.shredlog.imports.Sighting;
import io.shredlog.imports.SourceEnds;
import io.shredlog.imports.admin.Starter;
import io.shredlog.keyshards.Restoring;
import io.shredlog.partitions.PartitionId;
import io.shredlog.partitions.SourceStarts;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

public class SavedImportsTest {
  private static final String ID = "ab".repeat(16);
  private static final String NEW_ID = "cd".repeat(16);
  private static final Table<MovedGroups.Moved> MOVES = MovedGroups.COMMITTED;
  private static final StreamInfo STREAM =
      new StreamInfo(
          "orders",
          ID,
          1,
          StreamInfo.Contents.PLAINTEXT,
          null,
          null,
          0,
          0,
          0,
          0,
          false,
          null,
          null);
  private static final Import FOLLOWING =
      new Import(
          "orders",
          ID,
          7,
          new Import.Address("kafka:9092", "old", new SealedSettings("import/1", "AA==", "AQ==")),
          "topic",
          List.of(1L),
          null,
          false,
          null,
          Import.Groups.UNTOLD,
          null,
          null);

  private static final Import PROMOTED = FOLLOWING.promotedAt(List.of(9L), Import.Groups.UNTOLD);

  public static final class Tables implements MetadataEdit {
    private final Map<List<Object>, Object> rows = new HashMap<>();

    public Tables() {
      put(StreamInfo.TABLE, STREAM.name(), STREAM);
      put(new Table<>("release", Release.class), "in-use", Release.CURRENT);
    }

    @Override
    public <V> V get(Table<V> table, String key) {
      return table.type().cast(rows.get(List.of(table, key)));
    }

    @Override
    public <V> List<V> withPrefix(Table<V> table, String prefix) {
      return rows.entrySet().stream()
          .filter(
              row ->
                  row.getKey().getFirst().equals(table)
                      && row.getKey().getLast().toString().startsWith(prefix))
          .map(row -> table.type().cast(row.getValue()))
          .toList();
    }

    @Override
    public <V> void put(Table<V> table, String key, V row) {
      rows.put(List.of(table, key), row);
    }

    @Override
    public void delete(Table<?> table, String key) {
      rows.remove(List.of(table, key));
    }

    @Override
    public Rows unchecked() {
      return this;
    }

    @Override
    public void hurry() {}
  }

  private static Tables with(Import row) {
    var tables = new Tables();
    tables.put(Import.TABLE, row.stream(), row);
    tables.put(SourceStarts.TABLE, STREAM.id(), new SourceStarts(List.of(5L)));
    return tables;
  }

  private static Tables afterATakeover(Rows old) {
    var heir = new Tables();
    var imports = new SavedImports();
    Optional.ofNullable(imports.save(old, STREAM)).ifPresent(saved -> imports.restore(heir, saved));
    return heir;
  }

  @Test
  void anImportIsSavedStoppedAndWithoutItsLogin() {
    Import saved = Import.of(afterATakeover(with(FOLLOWING)), "orders");

    assertThat(Import.refusesAppends(with(saved), "orders")).isTrue();
    assertThat(saved.source()).isEqualTo(new Import.Address("kafka:9092", "old", null));
    assertThat(saved.stopped()).contains("stream import");
    assertThat(saved.stoppedForGood()).isFalse();
  }

  @Test
  void aPromotedOneComesBackFromTheOldMetadataWithItsLogin() {
    Import promoted = FOLLOWING.promotedAt(List.of(9L), Import.Groups.UNTOLD);
    Tables heir = afterATakeover(with(promoted));

    new SavedImports().inherit(heir, with(promoted));

    assertThat(Import.of(heir, "orders")).isEqualTo(promoted);
    assertThat(UsedOffsets.isImported(heir, ID, 0)).isTrue();
  }

  @Test
  void oneThatWasPromotedAfterTheBackupIsNotPromoted() {
    Tables heir = afterATakeover(with(FOLLOWING));

    new SavedImports().inherit(heir, with(FOLLOWING.promotedAt(List.of(9L), Import.Groups.UNTOLD)));

    assertThat(Import.refusesAppends(heir, "orders")).isTrue();
  }

  @Test
  void onlyTheLoginOfOneThatIsInheritedIsKept() {
    var login = new SealedSettings("import/1", "", "");
    Import following =
        FOLLOWING.following(ID, new Import.Address("a:1", "orders", login), FOLLOWING.topicId());
    Tables old = with(following.promotedAt(List.of(9L), Import.Groups.UNTOLD));

    assertThat(new SavedImports().secrets(afterATakeover(old), old)).containsExactly("import/1");
    assertThat(new SavedImports().secrets(afterATakeover(with(following)), old)).isEmpty();
  }

  private static Tables heirOf(Rows atBackup, Rows last) {
    Tables heir = afterATakeover(atBackup);
    new SavedImports().inherit(heir, last);
    return heir;
  }

  @Test
  void oneThatWasPromotedAfterTheBackupIsCopiedNoFurtherThroughTwoTakeovers() {
    Tables first = heirOf(with(FOLLOWING), with(PROMOTED));

    for (Rows heir : List.of(first, heirOf(with(FOLLOWING), first), afterATakeover(first))) {
      Import resumed = Import.require(heir, "orders").following(ID, FOLLOWING.source(), "topic");
      assertThat(resumed.withinLimits(List.of(30L, 4L))).containsExactly(9L, 0L);
      assertThat(resumed.positionHere(0, 30)).isEqualTo(9);
      assertThat(Reach.recorded(heir, resumed).toCopy(List.of(30L))).isEqualTo(8);
    }
  }

  /** A takeover from a backup that lacks the stream. */
  private static Tables emptyHeirOf(Rows last) {
    var heir = new Tables();
    new SavedImports().restoreEmpty(heir, last, STREAM);
    new SavedImports().inherit(heir, last);
    return heir;
  }

  @Test
  void soIsOneWhoseStreamTheBackupLacks() {
    Tables first = emptyHeirOf(with(PROMOTED));

    for (Tables heir : List.of(emptyHeirOf(first), afterATakeover(first), first)) {
      assertThat(Import.refusesAppends(heir, "orders")).isTrue();
      SavedImports.beginAt(heir, "orders", List.of(4L));
      Starter.follow(heir, Import.require(heir, "orders"), FOLLOWING.source(), "topic", "source");
      SavedImports.beginAt(heir, "orders", List.of(6L));

      assertThat(Import.require(heir, "orders").startOffsets()).containsExactly(4L);
      assertThat(Import.require(heir, "orders").limit(0)).isEqualTo(9);
    }
  }

  @Test
  void aDeletedStreamsImportGivesWayToThatOfItsNamesake() {
    Tables heir = with(FOLLOWING.following(NEW_ID, FOLLOWING.source(), "").limitedTo(List.of(2L)));

    new SavedImports().restoreEmpty(heir, with(FOLLOWING), STREAM);
    new SavedImports().inherit(heir, with(FOLLOWING));

    assertThat(Import.require(heir, "orders").limits()).isNull();
  }

  @Test
  void andOneWhosePromotionTheKeepersOnlySawBegin() {
    Tables last = with(FOLLOWING);
    new CheckProgress(ID, 0, 9, Map.of(), 0, null, null).store(last);
    assertThat(Import.require(heirOf(with(FOLLOWING), last), "orders").limits()).isNull();

    last.put(Closing.TABLE, ID, new Closing(ID, "token"));

    assertThat(Import.require(heirOf(with(FOLLOWING), last), "orders").limit(0)).isEqualTo(9);
  }

  @Test
  void aTakeoverKeepsTheBrokersThatHadItsTopic() {
    Tables last = with(FOLLOWING);
    var seen = new Sighting(FOLLOWING.copyId(), "source", "kafka:9092", "old", "topic", List.of(4));
    last.put(Sighting.TABLE, seen.copyId(), seen);

    Tables heir = heirOf(with(FOLLOWING), last);
    Starter.follow(heir, FOLLOWING, FOLLOWING.source(), "topic", "source");

    assertThat(Sighting.of(heir, FOLLOWING)).contains(seen);
  }

  @Test
  void oneThatWasFinishedAfterTheBackupCannotBeResumed() {
    assertThat(Import.require(heirOf(with(FOLLOWING), new Tables()), "orders").stoppedForGood())
        .isTrue();
    assertThat(Import.require(heirOf(with(FOLLOWING), with(FOLLOWING)), "orders").stoppedForGood())
        .isFalse();
  }

  @Test
  void aDeletedStreamsNameStaysUsedThroughTwoTakeovers() {
    var last = new Tables();
    UsedOffsets.add(last, "written", 10);
    UsedOffsets.add(last, "copied", 10, "topic");

    Tables heir = heirOf(new Tables(), heirOf(new Tables(), last));

    assertThat(UsedOffsets.areFreeFor(heir, "written", "topic")).isFalse();
    assertThat(UsedOffsets.areFreeFor(heir, "copied", "another")).isFalse();
    assertThat(UsedOffsets.areFreeFor(heir, "copied", "topic")).isTrue();
  }

  @Test
  void oneThatWasDeletedAfterTheBackupIsResumedOnlyIfItWasNeverPromoted() {
    for (Import row : List.of(FOLLOWING, PROMOTED)) {
      Tables last = with(row);
      UsedOffsets.add(last, "orders", 12, Import.originOf(last, "orders").orElse(null));
      last.delete(StreamInfo.TABLE, "orders");

      assertThat(Import.require(heirOf(with(FOLLOWING), last), "orders").stoppedForGood())
          .isEqualTo(row.equals(PROMOTED));
    }
  }

  @Test
  void aJobOfWhichNothingIsPromotedComesBackWithItsLoginAndPolicies() {
    var order = new ImportJob.Order(List.of("*", "!hr.*"), false, true, false);
    var job =
        new ImportJob("source", "kafka:9092", FOLLOWING.source().credentials(), List.of(order), 0);
    Tables old = with(FOLLOWING);
    old.put(ImportJob.TABLE, "source", job);
    job.put(old, new ImportJob.Topic("orders", ImportJob.Turn.TAKEN, "given", "topic", ID));

    assertThat(new SavedImports().secrets(afterATakeover(old), old)).containsExactly("import/1");
    assertThat(ImportJob.of(heirOf(old, old), FOLLOWING)).contains(job);
  }

  @Test
  void soDoesOneThatHasNoStreamInTheBackup() {
    var order = new ImportJob.Order(List.of("*", "!hr.*"), false, true, false);
    var job = new ImportJob("source", "kafka:9092", null, List.of(order), 0);
    Tables old = with(FOLLOWING);
    old.put(ImportJob.TABLE, "source", job);
    job.put(old, new ImportJob.Topic("orders", ImportJob.Turn.TAKEN, "given", "topic", ID));
    job.put(old, ImportJob.Topic.waiting("later", ImportJob.Turn.DUE, "its own"));

    Tables heir = emptyHeirOf(old);

    assertThat(heir.all(ImportJob.TABLE)).filteredOn(one -> !one.isOver(heir)).containsExactly(job);
    assertThat(job.takesTopics(heir)).isTrue();
    assertThat(job.topic(heir, "later").policy()).isEqualTo("its own");
    heir.delete(Import.TABLE, "orders");
    assertThat(job.isOver(heir)).as("it ends with its imports, and needs no source").isTrue();
  }

  @Test
  void retentionWaitsForNoImportThatWasFinishedAfterTheBackup() {
    assertThat(SourceStarts.of(heirOf(with(PROMOTED), new Tables()), ID, 0))
        .isEqualTo(SourceStarts.NONE);
    assertThat(SourceStarts.of(heirOf(with(PROMOTED), with(PROMOTED)), ID, 0)).isEqualTo(5);
  }

  @Test
  void aTableThatWasWithheldStaysSoOnADrillAndAfterATakeover() {
    var partition = new PartitionId("orders", 0);
    Tables old = with(FOLLOWING);
    CheckProgress.of(old, FOLLOWING, 0)
        .knowing(FOLLOWING, new CheckProgress.Holes(8, 3))
        .store(old);
    var drill = new Tables();
    drill.put(
        Restoring.TABLE,
        Restoring.KEY,
        new Restoring("backup", false, List.of(ID), false, "drill", null));
    new SavedImports().restoreOnDrill(drill, new SavedImports().save(old, STREAM), List.of());

    assertThat(List.of(old, drill, afterATakeover(old), heirOf(with(FOLLOWING), old)))
        .extracting(rows -> SourceEnds.servedBelow(rows, partition))
        .containsOnly(3L);
    assertThat(DrillDoubts.alarms(drill)).hasSize(1);
    assertThat(CheckProgress.of(drill, FOLLOWING, 0).isAheadOf(FOLLOWING, 2)).isTrue();
  }

  @Test
  void aDrillWithholdsAnUnpromotedTableOfWhoseHolesItsBackupMayNotKnow() {
    for (Import row : List.of(FOLLOWING, PROMOTED)) {
      var drill = new Tables();
      drill.put(
          Restoring.TABLE,
          Restoring.KEY,
          new Restoring("backup", false, List.of(ID), false, "drill", null));

      new SavedImports()
          .restoreOnDrill(drill, new SavedImports().save(with(row), STREAM), List.of(8L));

      assertThat(SourceEnds.servedBelow(drill, new PartitionId("orders", 0)))
          .isEqualTo(row.equals(PROMOTED) ? Long.MAX_VALUE : 0);
    }
  }

  private static Tables withGroup(Import row, Boolean deleted) {
    Tables old = with(row);
    old.put(MOVES, row.keyOf("search"), new MovedGroups.Moved("search", deleted));
    old.put(MOVES, row.keyOf("billing"), new MovedGroups.Moved("billing", false));
    return old;
  }

  @Test
  void onlyADeletedGroupStopsFollowingTheSourceAfterATakeover() {
    for (Import row : List.of(FOLLOWING, PROMOTED)) {
      Tables old = withGroup(row, true);

      // A restored import follows its groups before the takeover's last edit.
      for (Rows heir : List.of(afterATakeover(old), heirOf(old, old), heirOf(with(row), old))) {
        assertThat(heir.all(MOVES)).containsExactly(new MovedGroups.Moved("search", true));
      }
    }
  }

  @Test
  void soDoesOneThatHadMovedByTheBackupUnderAnEarlierRelease() {
    Tables old = withGroup(PROMOTED, null);

    assertThat(heirOf(old, old).all(MOVES)).containsExactly(new MovedGroups.Moved("search", null));
    assertThat(heirOf(with(PROMOTED), old).all(MOVES)).isEmpty();
    assertThat(heirOf(old, new Tables()).all(MOVES)).isEmpty();
  }

  @Test
  void aStreamThatWasLeftEmptyHasItsDeletedGroups() {
    assertThat(emptyHeirOf(withGroup(FOLLOWING, true)).all(MOVES))
        .containsExactly(new MovedGroups.Moved("search", true));
  }

  @Test
  void oneThatAnEarlierReleasesTakeoverLostGetsBackWhatGuardsItsValues() {
    var heir = new Tables();
    heir.put(LostStreams.TABLE, "orders", new LostStreams.Lost(STREAM, "topic"));
    for (ConsumerInfo.Reads reads : ConsumerInfo.Reads.values()) {
      var consumer = new ConsumerInfo(reads.name(), ID, true, reads, List.of(), 45_000, 0);
      heir.put(LostStreams.CONSUMERS, consumer.key(), consumer);
    }
    heir.put(
        new Table<>("import-promotions", LostPromotions.Promotion.class),
        "orders",
        new LostPromotions.Promotion("orders", "topic", List.of(9L)));
    var contents = StreamInfo.Contents.NO_PERSONAL_DATA;
    heir.put(
        StreamInfo.TABLE,
        "orders",
        new StreamInfo("orders", NEW_ID, 1, contents, null, null, 0, 0, 0, 0, false, null, null));
    Import claim = FOLLOWING.following(null, FOLLOWING.source(), "topic");

    Starter.follow(heir, claim, claim.source(), "topic", "source");

    StreamInfo stream = StreamInfo.require(heir, "orders");
    assertThat(ConsumerInfo.of(heir, stream)).map(ConsumerInfo::name).containsExactly("SEALED");
    assertThat(stream.contents()).isEqualTo(StreamInfo.Contents.PLAINTEXT);
    assertThat(Import.require(heir, "orders").limit(0)).isEqualTo(9);
  }

  @Test
  void aPromotedOneIsNotSaved() {
    Import promoted = FOLLOWING.promotedAt(List.of(9L), Import.Groups.UNTOLD);

    assertThat(Import.of(afterATakeover(with(promoted)), "orders")).isNull();
  }

  @Test
  void oneThatAnEarlierReleaseDidNotSaveIsStoppedAndTakesItsTopicsIdWhenResumed() {
    Import row =
        SavedImports.unsaved(
            STREAM, "the source of stream 'orders': topic 'old' at a:1,b:2", List.of(4L));

    assertThat(Import.refusesAppends(with(row), "orders")).isTrue();
    assertThat(row.source()).isEqualTo(new Import.Address("a:1,b:2", "old", null));
    assertThat(row.stopped()).contains("stream import", "stream promote");
    Import resumed = row.following(ID, row.source(), "first");
    assertThat(resumed.following(ID, row.source(), "second").topicId()).isEqualTo("first");
  }

  @Test
  void retentionStillStopsWhereTheSourceBeganUntilThatIsWrittenOff() {
    Import promoted = FOLLOWING.promotedAt(List.of(9L), Import.Groups.UNTOLD);
    assertThat(SourceStarts.of(afterATakeover(with(FOLLOWING)), ID, 0)).isEqualTo(5);
    Tables heir = afterATakeover(afterATakeover(with(promoted)));
    assertThat(SourceStarts.of(heir, ID, 0)).isEqualTo(5);

    String id = promoted.copyId();
    heir.put(
        PlaintextCopy.TABLE,
        id,
        new PlaintextCopy(
            id, PlaintextCopy.IMPORT_SOURCE, "", "orders", null, null, null, 0, "gone"));
    assertThat(SourceStarts.of(heir, ID, 0)).isEqualTo(SourceStarts.NONE);
  }
}
