package io.shredlog.backup;

import static io.shredlog.backup.PartitionRestoreTest.job;
import static io.shredlog.backup.PartitionRestoreTest.loseEveryReplica;
import static io.shredlog.backup.PartitionRestoreTest.restore;
import static io.shredlog.backup.Site.STREAM;
import static io.shredlog.cluster.StreamInfo.Contents.NO_PERSONAL_DATA;
import static io.shredlog.cluster.StreamInfo.Contents.PLAINTEXT;
import static io.shredlog.env.Nothing.NOTHING;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shredlog.backup.client.PartitionRestoreJob;
import io.shredlog.cluster.PlaintextCopy;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.Streams;
import io.shredlog.cluster.recovery.PartitionRecovery;
import io.shredlog.cluster.streams.StreamRoutes;
import io.shredlog.envsim.SimDisk;
import io.shredlog.partitions.Outcome;
import io.shredlog.partitions.compaction.CompactionRoutes;
import io.shredlog.records.Event;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Partitions of a table that was compacted, and then said to have no personal data, are lost. */
class ClassifiedRestoreTest {
  private final MemoryStore store = new MemoryStore();
  private final Site site = Site.withBareLogNodes(1, 3).withStream(null);
  private List<SimDisk> withHerName = List.of();

  @BeforeEach
  void writeOverSomeonesName() {
    var settings = Map.of("cleanup.policy", "compact");
    site.call(StreamRoutes.ALTER, new Streams.Alteration(STREAM, null, null, null, settings, null));
    put("ADA");
    site.sleep(ofSeconds(2));
    withHerName = site.images();
    put("TEA");
  }

  private void put(String name) {
    var row = Event.of(0, "row", "{\"name\":\"%s\"}".formatted(name));
    site.eventually("it is written", () -> site.tryAppend(row) == Outcome.OK);
  }

  private void compactAndClassify() {
    site.call(CompactionRoutes.COMPACT, new CompactionRoutes.OfStream(STREAM));
    site.sleep(ofSeconds(15));
    site.classify(NO_PERSONAL_DATA);
  }

  private StreamInfo.Contents contents() {
    site.sleep(ofSeconds(5));
    return StreamInfo.require(site.rows(), STREAM).contents();
  }

  private List<String> names() {
    return PartitionRestoreTest.eventsFrom(site, 0).stream().map(Site::nameIn).toList();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void eachComesBackAndTheWordStands(boolean atOnce) {
    compactAndClassify();
    site.backUp(store);
    loseEveryReplica(site);

    PartitionRestoreJob first = job(site, store, 0);
    first.begin();
    site.sleep(ofSeconds(atOnce ? 0 : 10));
    first.finish();
    restore(site, store, 1);

    assertThat(names()).containsExactly("TEA");
    assertThat(contents()).isEqualTo(NO_PERSONAL_DATA);
    assertThat(site.kindsOfCopy()).doesNotContain(PlaintextCopy.DISK);
  }

  @Test
  void aDiskFromBeforeTheCompactionThatIsFoundAndRecoveredTakesTheWordBack() {
    compactAndClassify();
    site.backUp(store);
    loseEveryReplica(site);
    restore(site, store, 0);
    restore(site, store, 1);
    assertThat(contents()).isEqualTo(NO_PERSONAL_DATA);

    site.putBack(withHerName);
    site.cluster.awaitJoined();
    site.sleep(ofSeconds(15));
    site.call(PartitionRecovery.RECOVER_ALL, NOTHING);

    site.eventually("it is plaintext", () -> contents() == PLAINTEXT);
    assertThat(names()).containsExactly("ADA");
  }

  @Test
  void aBackupFromBeforeATimeAsPlaintextIsLoadedOnlyIntoAPlaintextStream() {
    site.classify(NO_PERSONAL_DATA).backUp(store);
    site.classify(PLAINTEXT);
    compactAndClassify();
    loseEveryReplica(site);
    assertThatThrownBy(job(site, store, 0)::begin).hasMessageContaining("--plaintext` first");

    site.classify(PLAINTEXT);
    restore(site, store, 1);
    PartitionRestoreJob last = job(site, store, 0);
    last.begin();
    assertThatThrownBy(() -> site.classify(NO_PERSONAL_DATA))
        .hasMessageContaining("being restored");
    last.finish();

    assertThat(names()).containsExactly("ADA", "TEA");
    assertThat(contents()).isEqualTo(PLAINTEXT);
  }
}
