package io.shredlog.backup;

import static io.shredlog.backup.Site.POLICY;
import static io.shredlog.backup.Site.STREAM;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shredlog.backup.api.RestoreRoutes;
import io.shredlog.backup.client.AdminCalls;
import io.shredlog.backup.client.Repository;
import io.shredlog.backup.client.RestoreJob;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.StreamInfo.Contents;
import io.shredlog.cluster.Streams;
import io.shredlog.cluster.Table;
import io.shredlog.cluster.admin.Route;
import io.shredlog.cluster.streams.StreamRoutes;
import io.shredlog.env.Refusal;
import io.shredlog.envsim.KnownBug;
import io.shredlog.keeper.ErasureState;
import io.shredlog.migration.api.MigrationRoutes;
import io.shredlog.migration.api.Step;
import io.shredlog.sealing.Policy;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A takeover brings back a deleted stream, and the producers of its namesake then write to it. */
class RemadeStreamsTest {
  private static final String ASKS = "--policy visits=FILE";
  private static final String NAMES_ARE_CLEAR =
      POLICY.replace("$.city]", "$.name]").replace("[$.name]", "[$.city]");

  private final MemoryStore store = new MemoryStore();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPlaintextStreamThatWasMadeAgainAsSealedIsTakenOverOnlyWithAPolicy(boolean earlyDrill) {
    Site owner = Site.owner(1, null).visit("ada", "ben");
    owner.backUp(store);
    Site heir = owner.attached();
    if (earlyDrill) {
      heir.restore(store);
    }
    remake(owner, Contents.SEALED, NAMES_ARE_CLEAR);
    owner.erase("ben", ErasureState.KEY_DESTROYED);

    assertThatThrownBy(() -> heir.restoreAndTakeOver(store)).hasMessageContaining(ASKS);
    assertThat(owner.ownsKeepers()).isTrue();
    owner.loseLogNodes();
    heir.restoreAndTakeOver(store, giving(POLICY)).visit("cat");

    assertThat(streamOf(heir).policy()).isEqualTo(Policy.given(POLICY).text());
    assertThat(heir.names()).containsExactly("ADA", "null", "CAT");
    heir.migrate(POLICY, Step.BACKFILL, Step.RETIRE);
    assertThat(heir.names()).containsExactly("ADA", "null", "CAT");
  }

  @Test
  void aChosenPolicyWithNoVersionSealsAnObjectAtAClearPathAsAnyNewPolicyDoes() {
    Site owner = Site.owner(11, null);
    String visit = "{\"type\":\"visit\",\"id\":\"ada\",\"city\":{\"street\":\"Quay\"}}";
    owner.visit("ben").tryAppend(List.of(visit));
    owner.backUp(store);
    remake(owner, Contents.SEALED, POLICY);
    owner.loseLogNodes();

    Site heir = owner.attached().restoreAndTakeOver(store, giving(POLICY));
    heir.migrate(POLICY, Step.BACKFILL, Step.RETIRE);
    heir.erase("ada", ErasureState.KEY_DESTROYED);

    assertThat(heir.read().getLast().valueText()).contains("ada").doesNotContain("Quay");
  }

  @Test
  void itsDrillIsAPlaintextCopyThatNeitherASkipNorABareFenceMakesTheOwner() {
    Site owner = Site.owner(7, null).visit("ada");
    owner.backUp(store);
    remake(owner, Contents.SEALED, POLICY);
    Site drill = owner.attached();

    assertThat(drill.restoreJob(store).run(List.of())).containsExactly(STREAM);

    assertThat(streamOf(drill).policy()).isNull();
    assertThatThrownBy(() -> drill.restoreJob(store).runForTakeover(List.of(STREAM)))
        .hasMessageContaining(ASKS);
    assertThatThrownBy(() -> drill.takeOver(store, null)).hasMessageContaining(ASKS);
    assertThat(drill.names()).containsExactly("ADA");
    owner.attached().restoreJob(store).runForTakeover(List.of(STREAM));
  }

  @Test
  void aPolicyIsTakenOnlyForSuchAStream() {
    Site owner = Site.owner(8, null).visit("ada");
    owner.backUp(store);
    Site heir = owner.attached();

    assertThatThrownBy(() -> heir.restoreAndTakeOver(store, giving(POLICY)))
        .hasMessageContaining("needs no policy for 'visits'");
    remake(owner, Contents.SEALED, POLICY);
    assertThatThrownBy(() -> heir.restoreAndTakeOver(store, giving("entities: 7")))
        .isInstanceOf(Refusal.class);
    assertThat(heir.node().metadata().image().get(StreamInfo.TABLE, STREAM)).isNull();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void erasuresWaitForAPolicyThatAnEarlierTakeoverTookUnasked(boolean chosen) {
    Site owner = Site.owner(9, null).visit("ada");
    owner.backUp(store);
    StreamInfo deleted = streamOf(owner);
    remake(owner, Contents.SEALED, POLICY);
    EarlierNotes.ofNamesake(owner, deleted, Policy.given(POLICY).text());
    owner.loseLogNodes();
    Site heir = owner.attached().restoreAndTakeOver(store, giving(POLICY));
    if (!chosen) {
      var choices = new Table<>("chosen-policies", String.class);
      heir.world.await(heir.node().metadata().update(tx -> tx.delete(choices, deleted.id())));
    }

    heir.migrate(POLICY, Step.BACKFILL, Step.RETIRE);

    assertThat(heir.kindsOfCopy().contains("borrowed-policy")).isEqualTo(!chosen);
  }

  @Test
  void aSecondRestoreCallsADrillPlaintextOnlyIfItsOwnerListsIt() {
    Site owner = Site.owner(10, null);
    remake(owner, Contents.NO_PERSONAL_DATA, null);
    owner.visit("ada").backUp(store);
    remake(owner, Contents.PLAINTEXT, null);
    Site drill = owner.attached().restore(store);

    assertThat(drill.restoreJob(store).run(List.of())).isEmpty();
    assertThat(streamOf(drill).contents()).isEqualTo(Contents.PLAINTEXT);

    owner.sleep(Duration.ofSeconds(5));
    assertThat(owner.kindsOfCopy()).doesNotContain("drill");
  }

  @Test
  void itsOwnLaterPolicyComesFirstInTheNextTakeover() {
    Site owner = Site.owner(2, null).visit("ada");
    owner.backUp(store);
    remake(owner, Contents.SEALED, POLICY);
    owner.loseLogNodes();
    Site heir = owner.attached().restoreAndTakeOver(store, giving(POLICY));
    heir.migrate(POLICY, Step.BACKFILL, Step.RETIRE);
    heir.migrate(Site.STRICTER, Step.READERS, Step.READERS);

    assertThat(streamOf(takeOver(heir)).policy()).isEqualTo(Policy.given(Site.STRICTER).text());
  }

  @Test
  void theLatestOfSeveralCounts() {
    Site owner = Site.owner(3, null).visit("ada");
    owner.backUp(store);
    remake(owner, Contents.SEALED, POLICY);
    remake(owner, Contents.PLAINTEXT, null);

    assertThat(streamOf(takeOver(owner)).policy()).isNull();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDrillWithThePolicyOfAnEarlierNamesakeTakesOverOnlyWithAChosenOne(boolean anotherBetween) {
    Site owner = Site.owner(6, null).visit("ada", "ben");
    owner.backUp(store);
    remake(owner, Contents.SEALED, NAMES_ARE_CLEAR);
    Site heir = owner.attached();
    maskAsRelease030Did(heir, NAMES_ARE_CLEAR);
    if (anotherBetween) {
      remake(owner, Contents.SEALED, Site.STRICTER);
    }
    remake(owner, Contents.PLAINTEXT, null);
    owner.erase("ben", ErasureState.KEY_DESTROYED);
    owner.loseLogNodes();

    assertThatThrownBy(() -> heir.restoreAndTakeOver(store)).hasMessageContaining(ASKS);
    heir.restoreAndTakeOver(store, giving(POLICY)).visit("cat");

    assertThat(streamOf(heir).policy()).isEqualTo(Policy.given(POLICY).text());
    assertThat(heir.names()).containsExactly("ADA", "null", "CAT");
    heir.migrate(POLICY, Step.BACKFILL, Step.RETIRE);
    assertThat(heir.names()).containsExactly("ADA", "null", "CAT");
  }

  @Test
  void aSealedStreamKeepsItsOwnPolicy() {
    Site owner = Site.owner(4, Site.STRICTER).visit("ada");
    owner.backUp(store);
    remake(owner, Contents.SEALED, POLICY);
    owner.erase("ada", ErasureState.ERASED);

    assertThat(streamOf(takeOver(owner)).policy()).isEqualTo(Site.STRICTER);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oneWhoseNamesakeSealedMoreIsTakenOverOnlyWithAPolicy(boolean stricter) {
    Site owner = Site.owner(12, POLICY).visit("ada");
    owner.backUp(store);
    remake(owner, Contents.SEALED, Site.STRICTER);
    Site heir = owner.attached();

    assertThatThrownBy(() -> heir.restoreAndTakeOver(store)).hasMessageContaining(ASKS);
    assertThat(owner.ownsKeepers()).isTrue();

    owner.loseLogNodes();
    heir.restoreAndTakeOver(store, giving(stricter ? Site.STRICTER : POLICY)).visit("ben", "cat");
    heir.erase("ben", ErasureState.KEY_DESTROYED);
    assertThat(heir.names()).containsExactly("ADA", "null", "CAT");
    assertThat(heir.cities()).containsExactly(true, !stricter, true);

    heir.migrate(streamOf(heir).policy(), Step.BACKFILL, Step.RETIRE);
    assertThat(heir.names()).containsExactly("ADA", "null", "CAT");
  }

  @Test
  void thatNamesakesSealedConsumerWaitsForItsCutover() {
    Site owner = Site.owner(13, POLICY).visit("ada");
    owner.backUp(store);
    remake(owner, Contents.SEALED, Site.STRICTER);
    SinceTheBackupTest.declareSealed(owner, "reader");

    Site heir = owner.attached().restoreAndTakeOver(store, giving(Site.STRICTER));

    assertThat(SinceTheBackupTest.isServed(heir, "reader")).isFalse();
    heir.migrate(streamOf(heir).policy(), Step.BACKFILL, Step.CUTOVER);
    assertThat(heir.cities()).containsExactly(false);
  }

  @Test
  @KnownBug("bequests-6")
  void oneThatWasMigratedAfterTheBackupNeedsAPolicyTooIfItsNamesakeSealedMore() {
    Site owner = Site.owner(14, null).visit("ada");
    owner.backUp(store);
    owner.migrate(POLICY, Step.READERS, Step.RETIRE);
    remake(owner, Contents.SEALED, Site.STRICTER);

    assertThatThrownBy(() -> takeOver(owner)).hasMessageContaining(ASKS);
  }

  @Test
  void anImpersonalStreamThatWasMadeAgainAsPersonalIsSoButItsBackupIsNot() {
    Site owner = Site.owner(5, null);
    remake(owner, Contents.NO_PERSONAL_DATA, null);
    owner.visit("ada").backUp(store);
    remake(owner, Contents.PLAINTEXT, null);

    assertThat(owner.kindsOfCopy()).doesNotContain("backup");
    assertThat(streamOf(takeOver(owner)).contents()).isEqualTo(Contents.PLAINTEXT);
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

  private static UnaryOperator<RestoreJob> giving(String policy) {
    return job -> job.withPolicies(Map.of(STREAM, policy));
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
