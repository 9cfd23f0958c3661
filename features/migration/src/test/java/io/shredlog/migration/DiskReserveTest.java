package io.shredlog.migration;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.shredlog.env.Disk;
import io.shredlog.erasureapi.ErasureRoutes;
import io.shredlog.keeper.ErasureState;
import io.shredlog.migration.history.RangeFiles;
import java.time.Duration;
import java.util.List;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;

/** A migration leaves alone the space that appends need. */
class DiskReserveTest {
  private final Quayside quayside = new Quayside(91, 6);

  /** Gives the node's disk this much room above the backfill's reserve. */
  private Disk shrink(int node, long roomBytes) {
    var disk = quayside.machine(node).disk();
    disk.setCapacity((disk.usedBytes() + roomBytes) * 12 / 11);
    return quayside.cluster.context(node).env().disk();
  }

  /** The highest that a figure gets at any step of the next seconds. */
  private long peak(int seconds, LongSupplier figure) {
    long end = quayside.world.nanos() + Duration.ofSeconds(seconds).toNanos();
    long[] peak = {Long.MIN_VALUE};
    quayside.world.runUntil(
        "the time has passed",
        () -> {
          peak[0] = Math.max(peak[0], figure.getAsLong());
          return quayside.world.nanos() > end;
        });
    return peak[0];
  }

  private void writeHistory() {
    for (int partition = 0; partition < 6; partition++) {
      quayside.append(partition, Orders.history(0, 1500, 50), 500);
    }
    quayside.readers(Orders.POLICY).writers();
  }

  private static long rangeBytes(Disk disk, String folder) {
    long bytes = 0;
    for (String name : disk.list(folder)) {
      try (var file = disk.open(folder + "/" + name)) {
        bytes += file.size();
      }
    }
    return bytes;
  }

  private List<String> folders(int node, String below) {
    return quayside.partitions(node).hosted().stream().map(p -> p.folder() + below).toList();
  }

  @Test
  void neitherSealingNorDownloadingTakesTheReserve() {
    writeHistory();
    long room = 60_000;
    Disk disk = shrink(3, room);
    List<String> folders = folders(3, "/ranges");
    assertTrue(disk.freeBytes() > RangeFiles.reserveOn(disk));
    quayside.beginBackfill(0);

    long taken = peak(5, () -> folders.stream().mapToLong(f -> rangeBytes(disk, f)).sum());
    assertTrue(taken > 0 && taken <= room + 1, "the new stream took " + taken + " bytes");
    quayside.awaitAlarm("migration-stalled");

    quayside.machine(3).disk().setCapacity(1L << 40);
    assertEquals(9000, quayside.backfill().cutover().retire().eventsVerified());
    quayside.awaitEndOf("migration-stalled");
  }

  @Test
  void aScrubRewritesOneFileAtATimeOnANearlyFullDisk() {
    writeHistory();

    quayside.call(ErasureRoutes.ERASE, new ErasureRoutes.Erase(List.of("7"), null, null));

    long[] onRoomy = {0};
    long onTight =
        peak(
            15,
            () -> {
              // A rewrite empties the journal, which would make room.
              shrink(3, 0);
              onRoomy[0] = Math.max(onRoomy[0], rewrites(2));
              return rewrites(3);
            });
    assertEquals(1, onTight);
    assertTrue(onRoomy[0] > 1);
    quayside.awaitErasure("7", ErasureState.ERASED);
  }

  private long rewrites(int node) {
    Disk disk = quayside.cluster.context(node).env().disk();
    return quayside.partitions(node).hosted().stream()
        .flatMap(partition -> disk.list(partition.replica().id().logFolder()).stream())
        .filter(name -> name.matches(".*\\.\\p{XDigit}+\\.tmp"))
        .count();
  }

  @Test
  void aScrubWithNoRoomRaisesAnAlarmUntilItHasSome() {
    writeHistory();
    quayside.call(ErasureRoutes.ERASE, new ErasureRoutes.Erase(List.of("7"), null, null));
    var disk = quayside.machine(3).disk();
    disk.setCapacity(1);
    quayside.awaitAlarm("scrub-failed");

    disk.setCapacity(1L << 40);
    quayside.awaitErasure("7", ErasureState.ERASED);
    quayside.awaitEndOf("scrub-failed");
  }
}
