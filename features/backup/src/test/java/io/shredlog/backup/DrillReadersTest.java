package io.shredlog.backup;

import static io.shredlog.backup.SinceTheBackupTest.declare;
import static io.shredlog.backup.SinceTheBackupTest.declareSealed;
import static io.shredlog.backup.SinceTheBackupTest.isServed;
import static io.shredlog.backup.SinceTheBackupTest.unconfirmedOnceErased;
import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.cluster.streams.ConsumerRoutes;
import io.shredlog.migration.api.Step;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Whom the owner's receipts name, of those that read on its drills. */
class DrillReadersTest {
  private final MemoryStore store = new MemoryStore();
  private final Site owner = Site.owner(1, Site.POLICY).visit("ada");

  @Test
  void oneThatTheOwnerKnewTooAndThatReadsThereJustAfterItsPurge() {
    Site drill = drill();
    declare(owner, "crm");
    drill.eventually("it is served", () -> isServed(drill, "crm"));
    owner.call(ConsumerRoutes.REMOVE, new ConsumerRoutes.Named("crm", Site.STREAM));
    purge(owner, "crm");

    assertThat(isServed(drill, "crm")).isTrue();
    drill.loseLogNodes();

    assertThat(unconfirmedOnceErased(owner)).containsExactly("crm");
  }

  @Test
  void aSealedOneOnceALaterPolicyMakesItsClearFieldsPersonal() {
    Site drill = drill();
    declareSealed(drill, "archive");
    drill.eventually("it is served", () -> isServed(drill, "archive"));
    assertThat(unconfirmedOnceErased(owner)).isEmpty();

    owner.migrate(Site.STRICTER, Step.READERS, Step.RETIRE);

    assertThat(unconfirmedOnceErased(owner)).containsExactly("archive");
    purge(owner, "archive");
    assertThat(unconfirmedOnceErased(owner)).isEmpty();
  }

  @Test
  void alsoIfThatDrillTookOverAndSoDroppedItsDeclaration() {
    Site drill = drill();
    declareSealed(drill, "archive");
    drill.eventually("it is served", () -> isServed(drill, "archive"));
    owner.loseLogNodes();

    drill.restoreAndTakeOver(store).migrate(Site.STRICTER, Step.READERS, Step.RETIRE);

    assertThat(unconfirmedOnceErased(drill)).containsExactly("archive");
  }

  @Test
  void oneNameForAllOfADrillOfAnEarlierReleaseAlsoAfterAnotherTakesOver() {
    Site drill = earlierDrill();
    List<String> named = unconfirmedOnceErased(owner);
    assertThat(named).singleElement().asString().contains(drill.settings.clusterId());

    owner.loseLogNodes();
    Site heir = owner.attached().restoreAndTakeOver(store);

    assertThat(unconfirmedOnceErased(heir)).isEqualTo(named);
    purge(heir, named.getFirst());
    assertThat(unconfirmedOnceErased(heir)).isEmpty();
  }

  @Test
  void thoughItIsRestoredAgainButNotOnceItsOwnRowsCount() {
    Site drill = earlierDrill().restore(store);
    assertThat(unconfirmedOnceErased(owner)).hasSize(1);

    owner.loseLogNodes();

    assertThat(unconfirmedOnceErased(drill.restoreAndTakeOver(store))).isEmpty();
  }

  private Site drill() {
    owner.backUp(store);
    return owner.attached().restore(store);
  }

  private Site earlierDrill() {
    Site drill = drill();
    EarlierNotes.ofDrills(owner);
    return drill;
  }

  private static void purge(Site site, String consumer) {
    site.call(ConsumerRoutes.PURGED, new ConsumerRoutes.Purged(consumer));
  }
}
