package io.shredlog.keeper.leader;

import io.shredlog.cluster.Alarm;
import io.shredlog.env.Refusal;
import io.shredlog.keeper.ledger.Command;
import io.shredlog.keeper.ledger.ErasureTable;
import io.shredlog.keeper.ledger.Erasures;
import io.shredlog.keeper.ledger.Requests;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * How much ledger fits in a keeper's memory. A ledger that outgrew it would stop every keeper, and
 * again each time that they started, so the leader refuses what would not fit.
 */
record LedgerCapacity(long memoryBytes) {
  private static final int WARN_AT_PERCENT = 75;

  private static final String REMEDY =
      "Raise memory_mb on every keeper, and restart them one at a time.";

  /** An alarm, well before anything is refused. */
  Optional<Alarm> warning(Erasures erasures) {
    long percent =
        Math.max(
            100 * entriesOf(erasures) / mostErasureEntries(),
            100 * erasures.heapBytes() / mostHeapBytes());
    String message =
        "The ledger fills %d%% of the room that a keeper has for it, and at 100%% erasures are refused. "
            .formatted(percent);
    return percent < WARN_AT_PERCENT
        ? Optional.empty()
        : Optional.of(Alarm.of("ledger-large", message + REMEDY));
  }

  /**
   * Refuses a request that would not fit. The cluster's own erasure entries, which have no notice,
   * always pass, since it is by one of them that a day's notices expire. So does a request that
   * adds nothing, such as a repeated one.
   */
  void require(Erasures erasures, Command.Request request, @Nullable Long nodesRoom) {
    if (request instanceof Command.Erase erase && erase.context().notice() == null) {
      return;
    }
    var requests = new Requests(erasures);
    if (request instanceof Command.ErasePeople list
        && lackOfRoom(erasures, requests.mostGrowthOf(list), nodesRoom).isEmpty()) {
      return;
    }
    require(erasures, requests.growthOf(request), nodesRoom);
  }

  void require(Erasures erasures, Requests.Growth growth, @Nullable Long nodesRoom) {
    Optional<String> lack = lackOfRoom(erasures, growth, nodesRoom);
    if (lack.isPresent()) {
      throw Refusal.conflict(lack.get());
    }
  }

  private Optional<String> lackOfRoom(
      Erasures erasures, Requests.Growth growth, @Nullable Long nodesRoom) {
    if (overflows(entriesOf(erasures), growth.erasureEntries(), mostErasureEntries())
        || overflows(erasures.heapBytes(), growth.heapBytes(), mostHeapBytes())) {
      return Optional.of(
          "The keepers have no room for this request, so none of it was accepted. " + REMEDY);
    }
    if (nodesRoom != null && overflows(entriesOf(erasures), growth.erasureEntries(), nodesRoom)) {
      return Optional.of(
          "A node has no room for this request's tombstones, so none of it was accepted. Raise its memory_mb. See `shredlog alarms`.");
    }
    return Optional.empty();
  }

  /** Those that kept purposes will need count already, since their date can't be refused. */
  private static long entriesOf(Erasures erasures) {
    return erasures.erasureEntries().end() + erasures.keeps().left();
  }

  private static boolean overflows(long used, long more, long room) {
    return more > 0 && used + more > room;
  }

  /**
   * They are off the heap, where a snapshot that is being installed needs room for a second index.
   */
  private long mostErasureEntries() {
    return memoryBytes * 5 / 8 / ErasureTable.BYTES_EACH;
  }

  /** Half of the heap. */
  private long mostHeapBytes() {
    return memoryBytes / 4;
  }
}
