package io.shredlog.segmentlog;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shredlog.env.Codec;
import io.shredlog.env.DiskFullException;
import io.shredlog.env.StoredFormat;
import io.shredlog.envsim.SimMachine;
import io.shredlog.envsim.SimWorld;
import io.shredlog.raft.Entry;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SegmentLogTest {
  /** An entry ends at ten times its index, and times rise and fall. */
  private static final Layout LABELLED =
      new Layout() {
        @Override
        public long segmentBytes() {
          return 200_000;
        }

        @Override
        public boolean indexed() {
          return true;
        }

        @Override
        public long endOffset(Entry command) {
          return command.index() * 10;
        }

        @Override
        public long maxTime(Entry command) {
          return command.index() % 2 == 0 ? command.index() : 0;
        }

        @Override
        public boolean startsSegment(Entry command) {
          return command.payload()[0] == '!';
        }
      };

  private SimMachine machine = new SimWorld(1).machine(1);

  private SegmentLog open() {
    return SegmentLog.open(machine.boot(), "log", LABELLED);
  }

  private SegmentLog afterPowerCut() {
    machine.cutPower();
    return open();
  }

  private static Entry entry(long term, long index, String text) {
    return new Entry(
        term, index, Entry.Kind.COMMAND, (text + ".".repeat(9000)).getBytes(ISO_8859_1));
  }

  private static void fill(SegmentLog log, long from, long to) {
    LongStream.rangeClosed(from, to).forEach(i -> log.append(List.of(entry(1, i, "old" + i))));
    log.sync();
  }

  @Test
  void aNewFileIsDurableBeforeTheLastOnesIndexIsSaved() {
    var world = new SimWorld(1);
    machine = world.machine(1);
    var env = machine.boot();
    SegmentLog log = SegmentLog.open(env, "log", LABELLED);
    fill(log, 1, 2);
    log.append(List.of(entry(1, 3, "old3")));
    log.append(List.of(entry(1, 4, "!new4")));
    List<String> appended = all(log);

    var atAcknowledgement = new ArrayList<String>();
    var _ =
        log.sync(env.threads().disk())
            .thenRun(
                () -> {
                  atAcknowledgement.addAll(machine.disk().contents().keySet());
                  machine.disk().cutPowerAtChange(1);
                });
    world.runFor(Duration.ofSeconds(1));
    machine.disk().cutPowerAtChange(0);

    assertThat(atAcknowledgement).isNotEmpty().noneMatch(path -> path.endsWith(".index"));
    SegmentLog again = afterPowerCut();
    assertThat(again.endsInDoubt() || again.endsInDamage()).isFalse();
    assertThat(all(again)).isEqualTo(appended);
    assertThat(machine.disk().contents().keySet()).anyMatch(path -> path.endsWith(".index"));
  }

  private static String describe(Entry entry) {
    return entry.term()
        + "/"
        + entry.index()
        + "/"
        + new String(entry.payload(), 0, 12, ISO_8859_1);
  }

  private static List<String> all(SegmentLog log) {
    List<String> entries = new ArrayList<>();
    for (long next = log.firstIndex(); next <= log.lastIndex(); ) {
      for (Entry entry : log.read(next, Long.MAX_VALUE, 50_000)) {
        assertThat(log.term(next++)).isEqualTo(entry.term());
        entries.add(describe(entry));
      }
    }
    return entries;
  }

  private boolean onDisk(String text) {
    return machine.disk().contents().values().stream()
        .anyMatch(bytes -> new String(bytes, ISO_8859_1).contains(text));
  }

  private String file(int number) {
    return machine.disk().contents().keySet().stream()
        .filter(p -> p.endsWith(".log"))
        .toList()
        .get(number);
  }

  /** A truncation runs on a disk worker, and asks the layout about each entry that it reads. */
  @Test
  void whatATruncationKeepsCanBeSeenAllThroughIt() {
    var meanwhile = new ArrayList<Runnable>();
    var watching =
        new Layout() {
          @Override
          public long segmentBytes() {
            return LABELLED.segmentBytes();
          }

          @Override
          public long endOffset(Entry command) {
            meanwhile.forEach(Runnable::run);
            return command.index();
          }
        };
    SegmentLog log = SegmentLog.open(machine.boot(), "log", watching);
    LongStream.rangeClosed(1, 5).forEach(i -> log.append(List.of(entry(i, i, "old"))));
    var seen = new ArrayList<String>();
    meanwhile.add(() -> seen.add(log.term(3) + " " + log.read(3, 3, 1).size()));

    log.truncateFrom(4);

    assertThat(seen).containsOnly("3 1");
    assertThat(log.lastIndex()).isEqualTo(3);
  }

  @Test
  void aPowerCutKeepsAllThatWasSyncedAndSomePrefixOfTheRest() {
    for (int seed = 0; seed < 60; seed++) {
      var random = new Random(seed);
      machine = new SimWorld(seed).machine(1);
      SegmentLog log = open();
      List<String> model = new ArrayList<>();
      int synced = 0;
      for (int term = 1; term < 40; term++) {
        switch (random.nextInt(7)) {
          case 0 -> {
            int keep = Math.max((int) log.firstIndex() - 1, model.size() - random.nextInt(30));
            log.truncateFrom(keep + 1L);
            model.subList(keep, model.size()).clear();
            synced = Math.min(synced, keep);
          }
          case 1 -> {
            log.sync();
            synced = model.size();
          }
          case 2 -> log.dropBefore(random.nextInt(synced / 2 + 1));
          case 3 -> {
            log = afterPowerCut();
            assertThat(log.endsInDamage()).as("seed %d", seed).isFalse();
            log.truncateFrom(log.lastIndex() + 1);
            assertThat(log.lastIndex())
                .as("seed %d", seed)
                .isBetween((long) synced, (long) model.size());
            synced = (int) log.lastIndex();
            model.subList(synced, model.size()).clear();
          }
          default -> {
            List<Entry> more = new ArrayList<>();
            for (int n = random.nextInt(20); n >= 0; n--) {
              more.add(entry(term, model.size() + 1L, random.nextInt(25) == 0 ? "!" : "e" + n));
              model.add(describe(more.getLast()));
            }
            log.append(more);
          }
        }
        assertThat(all(log))
            .as("seed %d", seed)
            .isEqualTo(model.subList((int) log.firstIndex() - 1, model.size()));
      }
    }
  }

  @Test
  void seeksToJustBeforeAnOffsetOrATime() {
    fill(open(), 1, 100);
    SegmentLog log = afterPowerCut();
    for (long index = 2; index <= 100; index += 2) {
      assertThat(log.seekOffset(index * 10 - 1)).isBetween(index - 8, index);
      assertThat(log.seekTime(index)).isBetween(index - 8, index);
    }
    assertThat(log.seekOffset(1000)).isEqualTo(101);
    assertThat(log.seekTime(101)).isEqualTo(101);
  }

  @Test
  void truncationFindsItsPlacePastADamagedHeader() {
    SegmentLog log = open();
    fill(log, 1, 5);
    int second = Segment.HEADER_BYTES + Frames.sizeOf(entry(1, 1, "old1"));
    machine.disk().flipBit(file(0), 8L * second);

    log.truncateFrom(4);
    log.append(List.of(entry(2, 4, "new4")));

    assertThat(LongStream.rangeClosed(1, 4).map(log::term)).containsExactly(1L, 1L, 1L, 2L);
    assertThat(machine.disk().contents().get(file(0)))
        .hasSize(second + 3 * Frames.sizeOf(entry(2, 4, "new4")));
    assertThat(onDisk("old3")).isTrue();
    assertThat(onDisk("old4")).isFalse();
    assertThatThrownBy(() -> log.read(2, 2, 1)).isInstanceOf(StoredFormat.DamagedException.class);
  }

  @Test
  void truncationSurvivesAnyRunOfDamagedHeaders() {
    int frame = Frames.sizeOf(entry(1, 1, "old1"));
    for (int first = 1; first <= 6; first++) {
      for (int last = first; last <= 6; last++) {
        SegmentLog log = open();
        log.reset(0, 0);
        fill(log, 1, 6);
        for (int damaged = first; damaged <= last; damaged++) {
          machine.disk().flipBit(file(0), 8L * (Segment.HEADER_BYTES + (damaged - 1) * frame));
        }

        log.truncateFrom(5);
        log.append(List.of(entry(2, 5, "new5")));

        assertThat(LongStream.rangeClosed(1, 5).map(log::term)).containsExactly(1L, 1L, 1L, 1L, 2L);
        assertThat(onDisk("old5")).isFalse();
        assertThat(last >= 4 || onDisk("old4")).as("an intact entry is kept").isTrue();
        long lost = first;
        if (lost < 5) {
          assertThatThrownBy(() -> log.read(lost, lost, 1))
              .isInstanceOf(StoredFormat.DamagedException.class);
        }
        machine.kill();
      }
    }
  }

  @Test
  void damageInTheSyncedTailIsNotTakenForATornWrite() {
    fill(open(), 1, 10);
    machine.kill();
    machine.disk().flipBit(file(0), 8 * 50_000);

    assertThat(open().endsInDamage()).isTrue();
    SegmentLog log = afterPowerCut();
    assertThat(log.endsInDamage()).as("until the replica has given up its vote").isTrue();
    assertThat(log.lastIndex()).isEqualTo(5);
    log.truncateFrom(6);
    assertThat(afterPowerCut().endsInDamage()).isFalse();
  }

  @Test
  void withoutTheNoteBadBytesAreInDoubtButAShortTailIsNot() {
    fill(open(), 1, 10);
    machine.kill();
    machine.disk().remove("log/synced");
    byte[] whole = Objects.requireNonNull(machine.disk().contents().get(file(0))).clone();
    int lastFrame = whole.length - Frames.sizeOf(entry(1, 10, "old10"));
    for (int at = lastFrame; at < lastFrame + Frames.HEADER_BYTES + 2; at++) {
      machine.disk().overwrite(file(0), whole.clone());
      machine.disk().flipBit(file(0), 8L * at);
      assertThat(open().endsInDoubt()).as("a flipped bit at %d", at).isTrue();
      machine.kill();
      machine.disk().overwrite(file(0), Arrays.copyOf(whole, at));
      assertThat(open().endsInDoubt()).as("cut at %d", at).isFalse();
      machine.kill();
    }
  }

  @Test
  void aMissingFileOrADamagedStartIsDamage() {
    SegmentLog first = open();
    fill(first, 1, 100);
    first.dropBefore(30);
    machine.kill();
    machine.disk().remove(file(1));
    assertThat(open().endsInDamage()).isTrue();

    machine.kill();
    machine.disk().flipBit("log/start", 90);
    SegmentLog log = open();
    assertThat(log.endsInDamage()).isTrue();
    assertThat(log.lastIndex()).isZero();
    log.truncateFrom(1);
    assertThat(onDisk("old")).isFalse();
    fill(log, 1, 3);
    assertThat(all(afterPowerCut())).hasSize(3);
  }

  @Test
  void damageInAFullFileFailsOnlyItsOwnReadAndIsReported() {
    fill(open(), 1, 100);
    machine.kill();
    machine.disk().flipBit(file(0), 8 * 50_000);
    SegmentLog log = open();

    assertThat(log.read(1, 100, 1 << 20)).hasSize(5);
    assertThat(log.isDamaged()).isFalse();
    assertThatThrownBy(() -> log.read(6, 100, 1)).isInstanceOf(StoredFormat.DamagedException.class);
    assertThat(log.read(7, 7, 1)).hasSize(1);
    assertThat(log.isDamaged()).isTrue();
  }

  @Test
  void damageInAFullFileDoesNotEndTheLogAfterAPowerCut() {
    fill(open(), 1, 100);
    machine.disk().flipBit(file(0), 8 * 50_000);

    assertThat(afterPowerCut().lastIndex()).isEqualTo(100);
  }

  @Test
  void droppingTheHeadAtABoundaryLeavesNothingOfWhatCameBefore() {
    SegmentLog log = open();
    fill(log, 1, 30);
    log.append(List.of(entry(1, 31, "old"), entry(2, 32, "!"), entry(2, 33, "new")));
    log.dropBefore(32);

    assertThat(log.deletedBefore()).isEqualTo(32);
    assertThat(afterPowerCut().term(31)).isEqualTo(1);
    assertThat(onDisk("old")).isFalse();
    assertThat(onDisk("new")).isTrue();
  }

  @Test
  void aResetDropsEverything() {
    SegmentLog log = open();
    fill(log, 1, 50);
    log.reset(7, 3);
    log = afterPowerCut();

    assertThat(List.of(log.firstIndex(), log.lastIndex(), log.term(7))).containsExactly(8L, 7L, 3L);
    assertThat(log.endsInDamage()).isFalse();
    assertThat(onDisk("old")).isFalse();
  }

  @Test
  void aRewriteIsAllOrNothingWhereverThePowerIsCut() {
    boolean finished = false;
    for (int change = 1; !finished; change++) {
      var world = new SimWorld(change);
      machine = world.machine(1);
      var env = machine.boot();
      SegmentLog log = SegmentLog.open(env, "log", LABELLED);
      fill(log, 1, 30);
      machine.disk().cutPowerAtChange(change);
      var rewritten = env.threads().bulk().submit(() -> rewriteFirstFile(log));
      world.runUntil("done or down", () -> rewritten.isDone() || !machine.running());
      finished = rewritten.isDone();
      machine.disk().cutPowerAtChange(0);

      SegmentLog reopened = afterPowerCut();
      boolean stamped = reopened.spans().getFirst().stamp() == 9;
      assertThat(all(reopened)).hasSize(30);
      assertThat(stamped || !finished).isTrue();
      assertThat(onDisk("old1.")).isEqualTo(!stamped);
      assertThat(onDisk("new1.")).isEqualTo(stamped);
    }
  }

  private static boolean rewriteFirstFile(SegmentLog log) {
    try (SegmentRewrite rewrite = Objects.requireNonNull(log.rewrite(1, 9))) {
      while (rewrite.nextIndex() <= rewrite.lastIndex()) {
        rewrite.append(List.of(entry(1, rewrite.nextIndex(), "new" + rewrite.nextIndex())));
      }
      return rewrite.commit();
    }
  }

  @Test
  void aRewriteOfAFileThatWasDeletedMeanwhileBringsNothingBack() {
    SegmentLog log = open();
    fill(log, 1, 30);
    try (SegmentRewrite rewrite = Objects.requireNonNull(log.rewrite(1, 9))) {
      rewrite.append(log.read(1, rewrite.lastIndex(), 1 << 20));
      log.dropBefore(30);
      assertThat(rewrite.commit()).isFalse();
    }
    assertThat(onDisk("old1.")).isFalse();
  }

  @ParameterizedTest
  @ValueSource(strings = {"in the same file", "! in a new file"})
  void entriesThatAFullDiskRefusedDoNotComeBackAfterAPowerCut(String first) {
    for (int seed = 0; seed < 100; seed++) {
      machine = new SimWorld(seed).machine(1);
      SegmentLog log = open();
      fill(log, 1, 3);
      machine.disk().setCapacity(machine.disk().usedBytes() + 12_000);
      List<Entry> more = List.of(entry(1, 4, first), entry(1, 5, "b"));
      assertThatThrownBy(() -> log.append(more)).isInstanceOf(DiskFullException.class);
      machine.disk().setCapacity(1 << 20);

      assertThat(afterPowerCut().lastIndex()).isEqualTo(3);
    }
  }

  @Test
  void aFullDiskAddsNoneOfTheEntries() {
    SegmentLog log = open();
    fill(log, 1, 3);
    machine.disk().setCapacity(machine.disk().usedBytes() + 12_000);
    List<Entry> more = List.of(entry(1, 4, "a"), entry(1, 5, "!"));

    assertThatThrownBy(() -> log.append(more)).isInstanceOf(DiskFullException.class);
    assertThat(log.lastIndex()).isEqualTo(3);
    machine.disk().setCapacity(1 << 20);
    log.append(more);
    log.sync();
    assertThat(all(afterPowerCut())).hasSize(5);
  }

  @Test
  void aNewerFormatIsRefusedAndLeftAsItIs() {
    fill(open(), 1, 3);
    machine.kill();
    byte[] header = new StoredFormat<>("SEGM", 2, Codec.BYTES).encode(new byte[16]);
    byte[] newer =
        ByteBuffer.wrap(Objects.requireNonNull(machine.disk().contents().get(file(0))).clone())
            .put(header)
            .array();
    machine.disk().overwrite(file(0), newer);

    assertThatThrownBy(this::open).isInstanceOf(StoredFormat.NewerFormatException.class);
    assertThat(machine.disk().contents().get(file(0))).isEqualTo(newer);
  }

  @Test
  void aRoundOfReadingBackEndsThoughTheLogKeepsGrowing() {
    SegmentLog log = open();
    fill(log, 1, 20);

    int steps = 0;
    while (log.readBack(1) > 0 && steps++ < 100) {
      fill(log, log.lastIndex() + 1, log.lastIndex() + 2);
    }

    assertThat(steps).isEqualTo(20);
  }
}
