package io.shredlog.backup;

import static io.shredlog.backup.Site.POLICY;
import static io.shredlog.backup.Site.STREAM;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shredlog.backup.api.RestoreRoutes;
import io.shredlog.backup.client.AdminCalls;
import io.shredlog.backup.client.Repository;
import io.shredlog.backup.client.RestoreJob;
import io.shredlog.backup.client.TakeoverJob;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.StreamInfo.Contents;
import io.shredlog.cluster.Streams;
import io.shredlog.cluster.Table;
import io.shredlog.cluster.admin.OffsetRoutes;
import io.shredlog.cluster.admin.Route;
import io.shredlog.cluster.marks.LostOffsets;
import io.shredlog.cluster.readers.ConsumerInfo;
import io.shredlog.cluster.streams.ConsumerRoutes;
import io.shredlog.cluster.streams.StreamRoutes;
import io.shredlog.keeper.ErasureState;
import io.shredlog.migration.api.MigrationRoutes;
import io.shredlog.migration.api.Step;
import io.shredlog.partitions.PartitionId;
import io.shredlog.partitions.PartitionState;
import io.shredlog.sealing.Policy;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The old cluster's last metadata decides each name, and a backup gives events by stream id. */
class RemadeStreamsTest {
  private final MemoryStore store = new MemoryStore();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNamesakeComesBackEmptyWithItsOwnPolicyAndNoOffsetsOfTheDeletedStream(boolean earlyDrill) {
    Site owner = Site.owner(1, null).visit("ada", "ben");
    owner.offsets.add(new OffsetRoutes.Committed("billing", STREAM, 0, 1, ""));
    owner.backUp(store);
    Site heir = owner.attached();
    if (earlyDrill) {
      heir.restore(store);
    }
    remake(owner, Contents.SEALED, POLICY);
    StreamInfo last = streamOf(owner.visit("dan"));
    owner.loseLogNodes();

    heir.restoreAndTakeOver(store).visit("cat", "eve");

    assertThat(streamOf(heir)).isEqualTo(last);
    assertThat(heir.offsets).isEmpty();
    heir.writeOff("old-").writeOff("backup-").erase("eve", ErasureState.ERASED);
    assertThat(heir.names()).containsExactly("CAT", "null");
  }

  @Test
  void soDoesOneThatIsStricterThanTheDeletedStreamsLaterPolicy() {
    Site owner = Site.owner(14, null).visit("ada");
    owner.backUp(store);
    owner.migrate(POLICY, Step.READERS, Step.RETIRE);
    remake(owner, Contents.SEALED, Site.STRICTER);

    Site heir = takeOver(owner).visit("ben", "cat");
    heir.erase("ben", ErasureState.KEY_DESTROYED);

    assertThat(heir.cities()).containsExactly(false, true);
  }

  @Test
  void aConsumerThatReadOnlyTheNamesakeOpenGetsNothingOfTheDeletedStream() {
    Site owner = Site.owner(13, POLICY).visit("ada");
    SinceTheBackupTest.declareSealed(owner, "reader");
    owner.backUp(store);
    remake(owner, Contents.SEALED, POLICY);
    owner.call(
        ConsumerRoutes.SET,
        new ConsumerRoutes.Declaration("reader", STREAM, ConsumerInfo.Reads.OPEN, null, null));

    assertThat(takeOver(owner).visit("ben").names()).containsExactly("BEN");
  }

  @Test
  void onceItsNameIsFreeAnotherTakeoverBringsTheDeletedStreamBackSealedAsItWasLastRead() {
    Site owner = Site.owner(3, POLICY).visit("ada");
    owner.backUp(store);
    SinceTheBackupTest.declareSealed(owner, "reader");
    remake(owner, Contents.PLAINTEXT, null);
    Site first = takeOver(owner);
    first.sleep(Duration.ofSeconds(5));
    first.call(StreamRoutes.DELETE, new StreamRoutes.Deletion(STREAM, null));
    first.sleep(Duration.ofSeconds(5));

    assertThat(takeOver(first).names()).containsExactly("null");
  }

  @Test
  void aDrillStillReadsTheDeletedStream() {
    Site owner = Site.owner(7, null).visit("ada");
    owner.backUp(store);
    remake(owner, Contents.SEALED, POLICY);
    Site drill = owner.attached();

    assertThat(drill.restoreJob(store).run(List.of())).containsExactly(STREAM);

    assertThat(drill.names()).containsExactly("ADA");
  }

  @Test
  void aStreamThatWasMadeSinceTheBackupIsThereThroughTwoTakeoversAndUsesNoOffsetAgain() {
    Site owner = Site.owner(2, POLICY).visit("ada");
    owner.backUp(store, STREAM);
    SinceTheBackupTest.declareSealed(owner, "reader");
    owner.edit(tx -> tx.put(Site.Feeds.TABLE, STREAM, "an import"));
    StreamInfo last = streamOf(owner);
    owner.sleep(Duration.ofSeconds(1));
    Site first = takeOver(owner).visit("ben");
    long used = first.read().getLast().offset();
    first.sleep(Duration.ofSeconds(5));

    Site second = takeOver(first).visit("cat");

    assertThat(streamOf(second)).isEqualTo(last);
    assertThat(second.names()).containsExactly("null");
    assertThat(second.read().getFirst().offset()).isGreaterThan(used);
    assertThat(used).isGreaterThan(LostOffsets.SKIP);
    assertThat(second.rows().all(Site.Feeds.TABLE)).containsExactly("empty");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aTakeoverThatIsRunAgainLoadsNothingIntoAStreamThatItLeftEmpty(boolean skipped) {
    Site owner = Site.owner(4, null).visit("ada");
    owner.backUp(store);
    owner.migrate(POLICY, Step.READERS, Step.RETIRE);
    if (!skipped) {
      remake(owner, Contents.SEALED, POLICY);
    }
    owner.loseLogNodes();
    Site heir = owner.attached();
    heir.restoreJob(store).runForTakeover(skipped ? List.of(STREAM) : List.of());
    var repository = new Repository(store);
    var job = new TakeoverJob(heir, heir);
    job.fence(repository, repository.newest(), null);
    assertThat(job.fenced().emptied()).containsExactly(STREAM);

    heir.restoreAndTakeOver(store).visit("ben");

    assertThat(streamOf(heir).migrating()).isFalse();
    assertThat(heir.names()).containsExactly("BEN");
  }

  @Test
  void theEventsOfASkippedStreamStayInItsBackupForAnotherTakeover() {
    Site owner = Site.owner(5, null).visit("ada");
    owner.backUp(store);
    owner.migrate(POLICY, Step.READERS, Step.RETIRE);
    owner.loseLogNodes();
    Site first = owner.attached();
    first.restoreJob(store).runForTakeover(List.of(STREAM));
    first.takeOver(store, null).backUp(new MemoryStore());
    first.sleep(Duration.ofSeconds(10));

    assertThat(first.kindsOfCopy()).contains("backup");
    assertThat(takeOver(first).names()).containsExactly("ADA");
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void partitionsThatWereAddedSinceTheBackupAreThere(boolean sealed, boolean migrated) {
    Site owner = Site.owner(8, sealed ? POLICY : null).visit("ada");
    owner.backUp(store);
    owner.call(StreamRoutes.ALTER, new Streams.Alteration(STREAM, 5, null, null, null, null));
    if (migrated) {
      owner.migrate(Site.STRICTER, Step.READERS, Step.WRITERS);
    }
    owner.sleep(Duration.ofSeconds(1));

    Site heir = takeOver(owner);

    assertThat(streamOf(heir).partitions()).isEqualTo(5);
    var added = new PartitionId(STREAM, 4);
    PartitionState state =
        heir.services(heir.leader(added)).partitions().find(added).orElseThrow().state();
    assertThat(state.policy() == null ? null : state.policy().text())
        .isEqualTo(streamOf(heir).policy());
    if (migrated) {
      heir.migrate(Site.STRICTER, Step.BACKFILL, Step.RETIRE);
    }
    assertThat(heir.names()).containsExactly("ADA");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void erasuresWaitForAPolicyThatAnEarlierTakeoverTookUnasked(boolean chosen) {
    Site heir = Site.owner(9, null).visit("ada");
    String policy = Policy.given(POLICY).text();
    EarlierNotes.ofNamesake(heir, streamOf(heir), policy);
    if (chosen) {
      String id = streamOf(heir).id();
      heir.edit(tx -> tx.put(new Table<>("chosen-policies", String.class), id, policy));
    }

    heir.migrate(POLICY, Step.READERS, Step.RETIRE);

    assertThat(heir.kindsOfCopy().contains("borrowed-policy")).isEqualTo(!chosen);
  }

  @Test
  void aDrillToWhichAnEarlierReleaseGaveANamesakesPolicyGivesWayToANewCluster() {
    Site owner = Site.owner(6, null).visit("ada", "ben");
    owner.backUp(store);
    remake(owner, Contents.SEALED, POLICY);
    Site drill = owner.attached();
    maskAsRelease030Did(drill, POLICY);

    assertThatThrownBy(() -> drill.restoreAndTakeOver(store)).hasMessageContaining("new cluster");
    assertThat(owner.ownsKeepers()).isTrue();
  }

  @Test
  void anImpersonalStreamThatWasMadeAgainAsPersonalIsSoButItsBackupAndDrillAreNot() {
    Site owner = Site.owner(10, null);
    remake(owner, Contents.NO_PERSONAL_DATA, null);
    owner.visit("ada").backUp(store);
    remake(owner, Contents.PLAINTEXT, null);
    Site drill = owner.attached().restore(store);

    assertThat(drill.restoreJob(store).run(List.of())).isEmpty();
    owner.sleep(Duration.ofSeconds(5));
    assertThat(owner.kindsOfCopy()).doesNotContain("backup", "drill");
    assertThat(streamOf(takeOver(owner)).contents()).isEqualTo(Contents.PLAINTEXT);
  }

  @Test
  void aSealedStreamsBackupHoldsNoErasureUpOnceANamesakeHasAnotherPolicy() {
    Site owner = Site.owner(11, Site.STRICTER).visit("ada");
    owner.backUp(store);
    remake(owner, Contents.SEALED, POLICY);

    owner.erase("ada", ErasureState.ERASED);

    assertThat(owner.attached().restore(store).names()).containsExactly("null");
  }

  private void maskAsRelease030Did(Site drill, String policy) {
    AdminCalls masking =
        new AdminCalls() {
          @Override
          public <Q, R> R call(Route<Q, R> route, Q request) {
            if (route.equals(RestoreRoutes.OPEN)) {
              drill.call(MigrationRoutes.MASK, new MigrationRoutes.Amend(STREAM, policy));
              drill.sleep(Duration.ofSeconds(3));
            }
            return drill.call(route, request);
          }
        };
    var repository = new Repository(store);
    new RestoreJob(masking, repository, repository.newest(), drill).run(List.of());
  }

  private Site takeOver(Site owner) {
    owner.loseLogNodes();
    return owner.attached().restoreAndTakeOver(store);
  }

  private static StreamInfo streamOf(Site site) {
    return StreamInfo.require(site.node().metadata().image(), STREAM);
  }

  private static void remake(Site site, Contents contents, String policy) {
    site.call(StreamRoutes.DELETE, new StreamRoutes.Deletion(STREAM, null));
    site.world.await(
        site.node().streams().create(new Streams.NewStream(STREAM, 2, contents, policy, 0, 0)));
    site.sleep(Duration.ofSeconds(1));
  }
}
