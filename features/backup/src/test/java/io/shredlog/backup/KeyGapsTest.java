package io.shredlog.backup;

import static io.shredlog.backup.Site.POLICY;
import static io.shredlog.keeper.ErasureState.ERASED;
import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.backup.api.BackupInfo;
import io.shredlog.backup.api.Manifest;
import io.shredlog.backup.client.KeyRecoveryJob;
import io.shredlog.backup.client.KeySource;
import io.shredlog.backup.client.Repository;
import io.shredlog.backup.client.TakeoverJob;
import io.shredlog.envsim.SimDisk;
import io.shredlog.records.Event;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Three backups have the keys of Ada, of the p's and of the q's. The p's files are missing. */
class KeyGapsTest {
  private final MemoryStore store = new MemoryStore();
  private final Repository repository = new Repository(store);
  private final Map<String, byte[]> missing = new TreeMap<>();
  private final Site old = Site.owner(50, POLICY).visit("ada");
  private final List<SimDisk> early = old.images();
  private List<Event> sealed;
  private BackupInfo newest;

  @Test
  void aTakeoverKeepsTheLaterKeysAndDestroysThoseInTheGap() {
    old.backUp(store);
    Site heir = old.attached().restore(store);
    loseTheMiddle();

    TakeoverJob job = fence(heir, null);
    job.complete();

    store.objects.putAll(missing);
    heir.sleep(Duration.ofSeconds(10));
    assertThat(new Burglar(old).everyDisk().backup(store).opens())
        .contains("ADA", "Q1")
        .noneMatch(name -> name.startsWith("P"));
    assertOnlyTheGapIsLost(heir);
  }

  @Test
  void nothingIsGivenUpBeforeTheOperatorAgreesOrIfASurvivorHasIt() {
    old.backUp(store);
    Site heir = old.attached().restore(store);
    loseTheMiddle();
    fence(heir, null);

    fence(heir, old).complete();

    assertThat(namesBy(heir)).contains("ADA", "P1", "Q1").hasSize(23);
    assertThat(heir.rows().all(Site.Feeds.KEY_LOSSES)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void importsAreToldOfTheKeysThatATakeoverGivesUp(boolean atTheEnd) {
    old.backUp(store);
    Site heir = old.attached().restore(store);
    loseTheMiddle();
    if (atTheEnd) {
      for (Manifest.Run run : repository.newest().manifest().keys()) {
        store.objects.remove("chunks/" + run.chunks().getLast().sha256());
      }
    }

    fence(heir, null).complete();

    assertThat(heir.rows().all(Site.Feeds.KEY_LOSSES)).hasSize(1);
  }

  @Test
  void aFileThatTurnsUpLaterBringsNoDeadKeyBack() {
    old.backUp(store);
    Site heir = old.attached().restore(store);
    loseTheMiddle();
    fence(heir, null).complete();
    store.objects.putAll(missing);

    Site next = old.attached().restoreAndTakeOver(store);

    assertOnlyTheGapIsLost(next);
  }

  @Test
  void aRecoveryKeepsThemTooEvenFromImagesThatHaveTheGapsRows() {
    old.backUp(store);
    loseTheMiddle();
    List<SimDisk> late = old.images();

    recoverFrom(early, 1);
    assertThat(namesBy(old)).contains("ADA", "Q1").hasSize(12);
    recoverFrom(late, sealed.size());

    assertOnlyTheGapIsLost(old);
  }

  private void recoverFrom(List<SimDisk> images, long end) {
    old.putBack(images);
    old.sleep(Duration.ofSeconds(10));
    old.recoverPartitions(end);
    KeyRecoveryJob job = old.beginKeyRecovery(null);
    job.load(repository, new KeySource(old, repository, true).find(newest, _ -> {}));
    job.complete();
    old.sleep(Duration.ofSeconds(5));
  }

  private void loseTheMiddle() {
    old.visit(people("p")).erase("p0", ERASED);
    old.backUp(store);
    List<Manifest.Run> middle = repository.newest().manifest().keys();
    old.visit(people("q")).erase("q0", ERASED);
    newest = old.backUp(store).backup();
    sealed = old.readSealed();
    for (Manifest.Run run : middle) {
      String file = "chunks/" + run.chunks().getLast().sha256();
      missing.put(file, store.objects.remove(file));
    }
  }

  private TakeoverJob fence(Site heir, Site survivors) {
    var job = new TakeoverJob(heir, heir);
    job.fence(repository, new KeySource(heir, repository, true).find(newest, _ -> {}), survivors);
    return job;
  }

  private void assertOnlyTheGapIsLost(Site site) {
    assertThat(namesBy(site)).hasSize(12).noneMatch(name -> name.startsWith("P"));
    site.visit("p1", "p0", "q0");
    assertThat(site.open(site.readSealed()).stream().map(Site::nameIn))
        .endsWith("P1", "null", "null");
  }

  private List<String> namesBy(Site site) {
    return site.open(sealed).stream().map(Site::nameIn).filter(n -> !n.equals("null")).toList();
  }

  private static String[] people(String prefix) {
    return IntStream.range(0, 12).mapToObj(n -> prefix + n).toArray(String[]::new);
  }
}
