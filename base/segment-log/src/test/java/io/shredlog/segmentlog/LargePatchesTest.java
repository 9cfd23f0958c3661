package io.shredlog.segmentlog;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.env.Env;
import io.shredlog.env.NodeMemory;
import io.shredlog.envsim.SimMachine;
import io.shredlog.envsim.SimWorld;
import io.shredlog.raft.Entry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Which writes go through the journal. */
class LargePatchesTest {
  private final SimWorld world = new SimWorld(1);
  private final SimMachine machine = world.machine(1);
  private final Env env = machine.boot();
  private final SegmentLog log = open(env);
  private final List<String> written = new ArrayList<>();

  private static SegmentLog open(Env env) {
    return SegmentLog.open(
        env, "log", Layout.PLAIN, Journal.open(env, "journal", List.of("log"), NodeMemory.usual()));
  }

  private boolean isJournaled(int kibibytes) {
    String label = "entry " + written.size() + " ";
    written.add(label + ".".repeat(kibibytes << 10));
    byte[] payload = written.getLast().getBytes(ISO_8859_1);
    log.append(List.of(new Entry(1, written.size(), Entry.Kind.COMMAND, payload)));
    long began = env.threads().syncTimes().begin();
    world.await(log.sync(env.threads().disk()));
    env.threads().syncTimes().end(began);
    return machine.disk().contents().entrySet().stream()
        .filter(file -> file.getKey().startsWith("journal/"))
        .anyMatch(file -> new String(file.getValue(), ISO_8859_1).contains(label));
  }

  private void slowDown() {
    machine.slowDisk(Duration.ofMillis(400)); // At most, so 200 on average.
    for (int n = 0; n < 10; n++) {
      assertThat(isJournaled(1)).isTrue();
    }
  }

  @BeforeEach
  void makeTheFile() {
    isJournaled(0);
  }

  @AfterEach
  void aPowerCutLosesNothing() {
    machine.cutPower();
    SegmentLog again = open(machine.boot());
    for (int index = 1; index <= written.size(); index++) {
      assertThat(again.read(index, index, 1).getFirst().payload())
          .isEqualTo(written.get(index - 1).getBytes(ISO_8859_1));
    }
  }

  @Test
  void aLargeWriteLeavesTheJournalOnlyIfItsFileHasLittleElseToSync() {
    assertThat(isJournaled(300)).isFalse();
    for (int n = 0; n < 7; n++) {
      assertThat(isJournaled(200)).isTrue();
    }
    assertThat(isJournaled(300)).isTrue();

    world.runFor(Duration.ofSeconds(6));
    assertThat(isJournaled(300)).isFalse();
  }

  @Test
  void aLargePatchIsReplayed() {
    for (int n = 0; n < 12; n++) {
      isJournaled(250);
    }
    assertThat(isJournaled(700)).isTrue();
  }

  @Test
  void onASlowDiskAllButSmallWritesAreMadeOnce() {
    assertThat(isJournaled(30)).isTrue();
    slowDown();
    assertThat(isJournaled(30)).isFalse();
    assertThat(isJournaled(10)).isTrue();
  }

  @Test
  void aDiskThatIsOnlyBusyKeepsItsWritesInTheJournal() {
    machine.slowDisk(Duration.ofMillis(50));
    // Each of the larger is too large for its file's backlog to be what keeps it there.
    for (int kibibytes : List.of(30, 60, 120, 240)) {
      for (int n = 0; n < 10; n++) {
        isJournaled(1);
      }
      assertThat(isJournaled(kibibytes)).isTrue();
    }
  }

  @Test
  void aShortStallKeepsThemThereToo() {
    for (int n = 0; n < 10; n++) {
      isJournaled(1);
    }
    for (int n = 0; n < 3; n++) {
      world.runFor(Duration.ofMillis(200));
      env.threads().syncTimes().add(Duration.ofMillis(200).toNanos());
    }
    assertThat(isJournaled(30)).isTrue();
  }

  @Test
  void theJournalIsTriedAgainThoughNoSmallWriteShowsThatTheDiskIsQuick() {
    slowDown();
    machine.slowDisk(Duration.ofMillis(2));
    world.runFor(Duration.ofSeconds(1));
    assertThat(isJournaled(30)).isTrue();
  }
}
