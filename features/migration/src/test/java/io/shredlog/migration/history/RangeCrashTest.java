package io.shredlog.migration.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shredlog.env.Env;
import io.shredlog.env.Refusal;
import io.shredlog.env.StoredFormat.DamagedException;
import io.shredlog.envsim.SimMachine;
import io.shredlog.envsim.SimWorld;
import io.shredlog.records.BatchWriter;
import io.shredlog.records.Compression;
import io.shredlog.records.Event;
import io.shredlog.records.EventBatch;
import io.shredlog.sealing.ids.PersonHasher;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A replica vouches only for a range file that is whole and outlasts a power cut. */
class RangeCrashTest {
  private static final String FOLDER = "ranges";
  private static final int SEEDS = 8;
  private static final int BLOCKS = 3;

  private final List<String> lost = new ArrayList<>();
  private SimWorld world;
  private SimMachine machine;
  private Env env;
  private RangeFiles files;
  private RangeRef ref;

  private void start(long seed) {
    world = new SimWorld(seed);
    machine = world.machine(1);
    boot();
  }

  private void boot() {
    env = machine.boot();
    files = new RangeFiles(env, FOLDER, lost::add);
    files.sweep(_ -> false);
  }

  private TemporaryFile write() {
    TemporaryFile draft = files.draft(0);
    var writer = new RangeWriter(draft, RangeFile.SPLIT);
    for (int offset = 0; offset < BLOCKS; offset++) {
      var events = EventBatch.of(List.of(Event.of(offset, "key", "value ".repeat(40))));
      writer.append(ByteBuffer.wrap(new BatchWriter(Compression.NONE).addAll(events).toArray()));
    }
    var plan = new MigrationRecord.Planned(1, 0, List.of(0L, (long) BLOCKS));
    ref = writer.finish(BackfillState.of(plan), 0, 1);
    return draft;
  }

  private String path() {
    return FOLDER + "/" + ref.fileName();
  }

  private int blocksServed() {
    return files
        .page(ref, 0, 1 << 20, _ -> {}, () -> new PersonHasher(new byte[16]))
        .batches()
        .size();
  }

  @Test
  void aPowerCutAtAnyStepLeavesTheWholeFileOrNoneAndNeverTakesOneThatWasInstalled() {
    for (int seed = 0; seed < SEEDS; seed++) {
      boolean installed = false;
      for (int change = 1; !installed; change++) {
        assertThat(change).isLessThan(20);
        start(100L * change + seed);
        TemporaryFile draft = write();
        machine.disk().cutPowerAtChange(change);
        CompletableFuture<?> done = env.threads().disk().run(() -> files.install(draft, ref));
        world.runFor(Duration.ofSeconds(1));
        installed = done.state() == CompletableFuture.State.SUCCESS;
        machine.cutPower();
        boot();

        if (installed || files.has(ref)) {
          assertThat(blocksServed()).isEqualTo(BLOCKS);
        }
        assertThat(env.disk().list(FOLDER)).isSubsetOf(ref.fileName());
      }
    }
  }

  @Test
  void aNameThatAKilledProcessLeftUnsyncedIsDurableOnceItsSuccessorVouchesForIt() {
    for (int seed = 0; seed < SEEDS; seed++) {
      start(seed);
      TemporaryFile draft = write();
      draft.sync();
      draft.keepAs(FOLDER, ref.fileName());
      machine.kill();
      boot();
      assertThat(files.has(ref)).isTrue();
      machine.cutPower();
      boot();

      assertThat(blocksServed()).isEqualTo(BLOCKS);
    }
  }

  @Test
  void aDraftWithAnyWrongByteIsNotInstalled() {
    start(1);
    write().close();
    for (long at = 0; at < ref.bytes(); at++) {
      try (TemporaryFile draft = write()) {
        machine.disk().flipBit(draft.path(), 8 * at + at % 8);

        assertThatThrownBy(() -> files.install(draft, ref), "byte %d", at)
            .isInstanceOf(DamagedException.class);
      }
    }
    assertThat(env.disk().list(FOLDER)).isEmpty();
  }

  @Test
  void aFileWithAnyWrongByteIsNotServedButReportedLost() {
    start(1);
    write().close();
    for (long at = 0; at < ref.bytes(); at++) {
      files.install(write(), ref);
      machine.disk().flipBit(path(), 8 * at + at % 8);

      assertThatThrownBy(this::blocksServed, "byte %d", at).isInstanceOf(Refusal.class);
      assertThat(files.has(ref)).isFalse();
    }
    assertThat(lost).hasSize((int) ref.bytes());
  }
}
