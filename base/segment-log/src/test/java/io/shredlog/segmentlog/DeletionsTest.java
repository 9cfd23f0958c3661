package io.shredlog.segmentlog;

import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.env.Env;
import io.shredlog.env.NodeMemory;
import io.shredlog.envsim.SimMachine;
import io.shredlog.envsim.SimWorld;
import io.shredlog.raft.Entry;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DeletionsTest {
  private static final long MILLI = 1_000_000;
  private static final int ENTRIES = 17;
  private static final Layout LAYOUT =
      new Layout() {
        @Override
        public long segmentBytes() {
          return 8 << 20;
        }

        @Override
        public boolean indexed() {
          return true;
        }

        @Override
        public boolean mayJournal(Entry command) {
          return command.payload().length == 1;
        }
      };

  private final SimWorld world = new SimWorld(1);
  private final SimMachine machine = world.machine(1);
  private final DeletionPace pace = new DeletionPace(0);
  private long nowNanos;

  @Test
  void withNoAppendsFilesGoWhole() {
    assertThat(pace.nextPiece(0)).isEqualTo(DeletionPace.MOST_BYTES);
  }

  @Test
  void quickSyncsBeforeADeletionSayNothingOfItsCost() {
    for (int sync = 0; sync < 100; sync++) {
      pace.synced(MILLI, sync * MILLI);
    }

    assertThat(pace.nextPiece(100 * MILLI)).isEqualTo(DeletionPace.LEAST_BYTES);
  }

  @Test
  void piecesGrowWhileSyncsAreQuickAndShrinkAndRestWhileTheyAreSlow() {
    assertThat(pieceAfterSyncsOf(MILLI)).isEqualTo(DeletionPace.MOST_BYTES);
    assertThat(pieceAfterSyncsOf(15 * MILLI)).isEqualTo(DeletionPace.LEAST_BYTES);
    assertThat(pace.restAfterPiece(nowNanos)).isZero();
    assertThat(pieceAfterSyncsOf(50 * MILLI)).isEqualTo(DeletionPace.LEAST_BYTES);
    assertThat(pace.restAfterPiece(nowNanos)).isPositive();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFileThatIsHalfFreedIsNotCalledDeletedAndGoesEvenAfterACrash(boolean crashes) {
    Env env = machine.boot();
    SegmentLog log = open(env);
    for (int index = 1; index <= ENTRIES; index++) {
      log.append(List.of(new Entry(1, index, Entry.Kind.COMMAND, new byte[1 << 20])));
    }
    log.sync();
    for (int index = ENTRIES + 1; index <= ENTRIES + 3; index++) {
      log.append(List.of(new Entry(1, index, Entry.Kind.COMMAND, new byte[1])));
      world.await(log.sync(env.threads().disk()));
    }
    long before = machine.disk().usedBytes();

    var dropped = log.dropBefore(ENTRIES, env.threads().disk());
    world.runUntil("something is freed", () -> machine.disk().usedBytes() < before - (1 << 20));

    assertThat(before - machine.disk().usedBytes()).isLessThan(6 << 20);
    assertThat(log.deletedBefore()).isLessThan(log.firstIndex());
    if (crashes) {
      machine.cutPower();
      log = open(machine.boot());
    } else {
      world.await(dropped);
    }
    assertThat(log.deletedBefore()).isEqualTo(log.firstIndex()).isGreaterThan(1);
    assertThat(log.lastIndex()).isEqualTo(ENTRIES + 3);
    assertThat(machine.disk().contents().keySet()).noneMatch(name -> name.contains("00001.log"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDropThatFailedToUnlinkIsFinishedByTheNext(boolean inPieces) {
    Env env = machine.boot();
    SegmentLog log = inPieces ? open(env) : SegmentLog.open(env, "a", LAYOUT);
    for (int index = 1; index <= ENTRIES; index++) {
      log.append(List.of(new Entry(1, index, Entry.Kind.COMMAND, new byte[1 << 20])));
    }
    machine.disk().failNextDeletionOf("00001.log");
    var failed = log.dropBefore(ENTRIES, env.threads().disk());
    world.runUntil("the drop fails", failed::isCompletedExceptionally);

    world.await(log.dropBefore(ENTRIES, env.threads().disk()));

    assertThat(log.deletedBefore()).isEqualTo(log.firstIndex()).isGreaterThan(1);
    assertThat(machine.disk().contents().keySet()).noneMatch(name -> name.contains("00001.log"));
  }

  private static SegmentLog open(Env env) {
    return SegmentLog.open(
        env, "a", LAYOUT, Journal.open(env, "journal", List.of("a"), NodeMemory.usual()));
  }

  private long pieceAfterSyncsOf(long tookNanos) {
    for (int sync = 0; sync < 20; sync++) {
      pace.nextPiece(nowNanos + 1);
      nowNanos += tookNanos;
      pace.synced(tookNanos, nowNanos);
    }
    return pace.nextPiece(nowNanos);
  }
}
