package io.shredlog.segmentlog;

import static io.shredlog.env.Disk.PAGE_BYTES;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.env.Disk;
import io.shredlog.env.DiskFile;
import io.shredlog.envsim.SimMachine;
import io.shredlog.envsim.SimWorld;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Entries that are written over those of earlier turns. */
class JournalFileTest {
  private static final long SALT = 77;
  private static final long KEPT_BYTES = 1 << 20;
  private static final int SECTOR_BYTES = 512;

  private final SimMachine machine = new SimWorld(1).machine(1);
  private final Disk disk = machine.boot().disk();
  private final JournalFile file = new JournalFile(disk.createDirect("file"), SALT);
  private final Random random = new Random(1);
  private final List<ByteBuffer> written = new ArrayList<>();
  private long firstIndex = 1;

  private record Reading(List<ByteBuffer> entries, boolean badBytes) {}

  private void append(byte[] bytes) {
    var patch = new Patch("log", 1, 1, 0, List.of(ByteBuffer.wrap(bytes)));
    file.append(firstIndex + written.size(), List.of(patch));
    written.add(ByteBuffer.wrap(bytes));
  }

  private void appendNoise(int length) {
    byte[] bytes = new byte[length];
    random.nextBytes(bytes);
    append(bytes);
  }

  private void turn() {
    file.rewind(KEPT_BYTES);
    firstIndex += written.size();
    written.clear();
  }

  private byte[] content() {
    return disk.read("file");
  }

  private Reading read(byte[] content) {
    machine.disk().overwrite("copy", content);
    List<ByteBuffer> entries = new ArrayList<>();
    try (DiskFile copy = disk.open("copy")) {
      JournalReader.End end =
          new JournalReader(copy, SALT, firstIndex)
              .read(payload -> entries.add(Patch.decode(payload).getFirst().parts().getFirst()));
      return new Reading(entries, end.badBytes());
    }
  }

  /** Gives the file as it was before the last of two entries, which lie over an older one. */
  private byte[] twoEntriesOverOldBytes() {
    appendNoise(6 * PAGE_BYTES);
    turn();
    appendNoise(100);
    byte[] before = content();
    appendNoise(2 * PAGE_BYTES);
    return before;
  }

  @Test
  void eachTurnReadsAsItsOwnEntriesWhateverLiesUnderAndBehindThem() {
    for (int turn = 0; turn < 200; turn++) {
      for (int count = random.nextInt(6); count > 0; count--) {
        // Some end right at a page's end, and some repeat what is there.
        int length = random.nextInt(3) * PAGE_BYTES + 3981 + random.nextInt(16);
        if (random.nextBoolean()) {
          appendNoise(length);
        } else {
          append(new byte[length]);
        }
        assertThat(read(content())).isEqualTo(new Reading(written, false));
      }
      turn();
      assertThat(read(content())).isEqualTo(new Reading(List.of(), false));
    }
  }

  @Test
  void aWriteThatStopsAtAnyByteIsUnfinished() {
    byte[] torn = twoEntriesOverOldBytes();
    byte[] whole = content();

    for (int at = PAGE_BYTES; at < file.usedBytes(); at++) {
      Reading found = read(torn);
      assertThat(found.badBytes()).as("%d", at).isFalse();
      assertThat(found.entries()).isIn(written, written.subList(0, 1));
      torn[at] = whole[at];
    }
  }

  @Test
  void noFlippedBitLosesAnEntryUnnoticed() {
    twoEntriesOverOldBytes();
    byte[] whole = content();

    for (int at = 0; at < file.usedBytes(); at++) {
      byte[] flipped = whole.clone();
      flipped[at] ^= (byte) (1 << at % 8);
      assertWholeOrNoticed(flipped, at);
    }
  }

  @Test
  void noRunOfSectorsLosesAnEntryUnnoticedWhenItIsZeroedOrGarbled() {
    twoEntriesOverOldBytes();
    byte[] whole = content();

    for (int from = 0; from < file.usedBytes(); from += SECTOR_BYTES) {
      for (int to = from + SECTOR_BYTES; to <= whole.length; to += SECTOR_BYTES) {
        byte[] damaged = whole.clone();
        byte[] noise = new byte[to - from];
        random.nextBytes(noise);
        System.arraycopy(noise, 0, damaged, from, noise.length);
        assertWholeOrNoticed(damaged, from);

        // With zeros from its first byte to its last entry's end, it is a file with no entries.
        if (from > 0 || to < file.usedBytes()) {
          Arrays.fill(damaged, from, to, (byte) 0);
          assertWholeOrNoticed(damaged, from);
        }
      }
    }
  }

  private void assertWholeOrNoticed(byte[] content, int at) {
    Reading found = read(content);
    assertThat(found.badBytes() || found.entries().equals(written)).as("%d", at).isTrue();
    assertThat(found.entries()).isEqualTo(written.subList(0, found.entries().size()));
  }

  @Test
  void aSectorThatTheDiskLostIsNoticedIfLaterOnesWereWritten() {
    byte[] before = twoEntriesOverOldBytes();
    byte[] whole = content();

    for (int at = PAGE_BYTES; at < file.usedBytes(); at += SECTOR_BYTES) {
      byte[] holed = whole.clone();
      System.arraycopy(before, at, holed, at, SECTOR_BYTES);
      assertWholeOrNoticed(holed, at);
    }
  }

  @Test
  void soIsTheLostEndOfAnEntryIfAnotherFollows() {
    byte[] before = twoEntriesOverOldBytes();
    int end = (int) file.usedBytes();
    appendNoise(100);
    byte[] whole = content();

    for (int from = PAGE_BYTES; from < end; from += SECTOR_BYTES) {
      byte[] holed = whole.clone();
      System.arraycopy(before, from, holed, from, end - from);
      assertWholeOrNoticed(holed, from);
    }
  }

  @Test
  void anOldPayloadThatLooksLikeALabelIsNotTakenForOne() {
    var forged = ByteBuffer.allocate(3 * PAGE_BYTES);
    int payloadAt = JournalLabel.BYTES + 35;
    forged.put(PAGE_BYTES - payloadAt, new JournalLabel(3, 0, 0, 0, 0).encode(0).array());
    append(forged.array());
    assertThat(
            JournalLabel.decode(
                ByteBuffer.wrap(content()).slice(PAGE_BYTES, JournalLabel.BYTES), 0))
        .isNotNull();
    turn();
    appendNoise(10);

    assertThat(read(content())).isEqualTo(new Reading(written, false));
  }

  /** Every scan of a disk for plaintext relies on this. */
  @Test
  void bytesLieInTheFileAsTheyWereGivenAcrossSectorsAndPages() {
    String marker = "marker-0123456789.".repeat(1000);
    append(marker.getBytes(ISO_8859_1));

    assertThat(new String(content(), ISO_8859_1)).contains(marker);
  }

  @Test
  void aShorterTurnLeavesNothingOfTheOneBeforeAndAWipeNothingAtAll() {
    append("old.".repeat(5000).getBytes(ISO_8859_1));
    turn();
    append("new.".repeat(2000).getBytes(ISO_8859_1));
    assertThat(new String(content(), ISO_8859_1)).contains("old.old.");

    turn();
    assertThat(new String(content(), ISO_8859_1)).contains("new.new.").doesNotContain("old.");
    file.wipe();
    disk.syncFolder("");
    machine.cutPower();
    assertThat(machine.disk().contents().get("file")).containsOnly(0);
  }
}
