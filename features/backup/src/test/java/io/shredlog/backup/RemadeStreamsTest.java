package io.shredlog.backup;

import static io.shredlog.backup.Site.POLICY;
import static io.shredlog.backup.Site.STREAM;
import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.StreamInfo.Contents;
import io.shredlog.cluster.Streams;
import io.shredlog.cluster.streams.StreamRoutes;
import io.shredlog.keeper.ErasureState;
import io.shredlog.migration.api.Step;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A takeover brings back a deleted stream, and the producers of its namesake then write to it. */
class RemadeStreamsTest {
  private final MemoryStore store = new MemoryStore();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPlaintextStreamThatWasMadeAgainAsSealedSealsNewEvents(boolean earlyDrill) {
    Site owner = Site.owner(1, null).visit("ada", "ben");
    owner.backUp(store);
    Site heir = owner.attached();
    if (earlyDrill) {
      heir.restore(store);
    }
    remake(owner, Contents.SEALED, POLICY);
    owner.erase("ben", ErasureState.KEY_DESTROYED);
    owner.loseLogNodes();

    heir.restoreAndTakeOver(store).visit("cat");

    assertThat(streamOf(heir).policy()).isEqualTo(POLICY);
    assertThat(heir.names()).containsExactly("ADA", "null", "CAT");
    heir.migrate(POLICY, Step.BACKFILL, Step.RETIRE);
    assertThat(heir.names()).containsExactly("ADA", "null", "CAT");
  }

  @Test
  void itsOwnLaterPolicyComesFirstInTheNextTakeover() {
    Site owner = Site.owner(2, null).visit("ada");
    owner.backUp(store);
    remake(owner, Contents.SEALED, POLICY);
    Site heir = takeOver(owner);
    heir.migrate(POLICY, Step.BACKFILL, Step.RETIRE);
    heir.migrate(Site.STRICTER, Step.READERS, Step.READERS);

    assertThat(streamOf(takeOver(heir)).policy()).isEqualTo(Site.STRICTER);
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
  void aDrillWithThePolicyOfAnEarlierNamesakeTakesOverAndKeepsIt(boolean anotherBetween) {
    Site owner = Site.owner(6, null).visit("ada", "ben");
    owner.backUp(store);
    remake(owner, Contents.SEALED, POLICY);
    Site heir = owner.attached();
    heir.restore(store);
    if (anotherBetween) {
      remake(owner, Contents.SEALED, Site.STRICTER);
    }
    remake(owner, Contents.PLAINTEXT, null);
    owner.erase("ben", ErasureState.KEY_DESTROYED);
    owner.loseLogNodes();

    heir.restoreAndTakeOver(store).visit("cat");

    assertThat(streamOf(heir).policy()).isEqualTo(POLICY);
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

  @Test
  void anImpersonalStreamThatWasMadeAgainAsPersonalIsSoButItsBackupIsNot() {
    Site owner = Site.owner(5, null);
    remake(owner, Contents.NO_PERSONAL_DATA, null);
    owner.visit("ada").backUp(store);
    remake(owner, Contents.PLAINTEXT, null);

    assertThat(owner.kindsOfCopy()).doesNotContain("backup");
    assertThat(streamOf(takeOver(owner)).contents()).isEqualTo(Contents.PLAINTEXT);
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
