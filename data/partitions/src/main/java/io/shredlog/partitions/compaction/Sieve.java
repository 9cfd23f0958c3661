package io.shredlog.partitions.compaction;

import io.shredlog.env.Env;
import io.shredlog.env.Futures;
import io.shredlog.env.Repeat;
import io.shredlog.env.Workers;
import io.shredlog.partitions.Partition;
import io.shredlog.partitions.PartitionState;
import io.shredlog.records.BatchWriter;
import io.shredlog.records.Compression;
import io.shredlog.records.EventBatch;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One pass over a partition, in rounds. Each {@linkplain #map maps} as many further keys as fit in
 * memory, and then {@linkplain #sift sifts} everything before them.
 *
 * <p>Invariant: no piece that it writes changes the table that folding the log by key gives, so a
 * pass may stop anywhere. Pieces go in order of offset, so a tombstone goes only after every
 * earlier record of its key. Where one of those stays, the tombstone is a <em>guard</em>, and stays
 * too. So does one that this pass has not mapped, since no earlier pass could know every key.
 */
public final class Sieve {
  private static final int MOST_GUARDS = 100_000;
  private static final long LONGEST_BATCH = Integer.MAX_VALUE;

  /**
   * All that is left from one offset up to another: one batch, or no bytes.
   *
   * @param heldBytes how much smaller it would be without what only a legal hold keeps
   */
  public record Piece(long from, long to, byte[] batch, int heldBytes) {}

  /**
   * What a round sifts.
   *
   * @param written what is left below this is in the log already, from a round that was stopped
   * @param spentBelow the tombstones below this have had their time
   */
  public record Round(long written, long through, long spentBelow) {}

  /**
   * What holds for the whole pass.
   *
   * @param mapFrom where its first round maps from
   * @param covered earlier passes have covered the offsets below this
   * @param youngFrom events with this timestamp or a later one stay, and no further one is covered
   * @param firstSuperseder that of the attempts that were stopped
   */
  public record Terms(long mapFrom, long covered, long youngFrom, long firstSuperseder) {}

  /** The timestamps of the covered records that stay because the least lag has been raised. */
  public record Young(long earliestMillis, long latestMillis) {}

  private final Terms terms;
  private final Partition partition;
  private final PartitionState state;
  private final Workers workers;
  private final KeyedEvents rows;
  private final KeyMap lastOffsets;
  private final Pins pins;
  private final int pieceBytes;
  private final BatchWriter writer;

  /** The open piece, as it would be with no hold. */
  private final BatchWriter unheld;

  private final List<Piece> pieces = new ArrayList<>();

  /** The records that supersede one which stays. */
  private final NavigableSet<Long> guards = new TreeSet<>();

  /** From here on, any record may be a guard. */
  private long doubtFrom = Long.MAX_VALUE;

  /** A migration or an assignment may yet let it supersede another. */
  private long firstQuarantined = Long.MAX_VALUE;

  /** By their last offsets, the keys whose latest value so far a hold keeps. */
  private final Set<Long> heldRows = new HashSet<>();

  private boolean keptForHold;
  private long lastHeld = -1;
  private boolean keptAsWritten;
  private boolean metYoung;
  private @Nullable Young young;
  private long firstSuperseder;
  private long firstTombstone;
  private long mappedTo;
  private boolean mapIsStale;
  private long pieceFrom;
  private long batchFrom;

  public Sieve(
      Env env, Partition partition, KeyMap lastOffsets, Pins pins, int pieceBytes, Terms terms) {
    this.terms = terms;
    firstSuperseder = terms.firstSuperseder;
    this.partition = partition;
    this.lastOffsets = lastOffsets;
    this.pins = pins;
    this.pieceBytes = pieceBytes;
    state = partition.state();
    workers = env.threads().bulk();
    rows = new KeyedEvents(env, partition, state.oldestGeneration());
    Compression compression =
        state.oldestGeneration() == 0 ? Compression.ZSTD_TEXT : Compression.ZSTD;
    writer = new BatchWriter(compression);
    unheld = new BatchWriter(compression);
  }

  /** Notes each key's last offset between two, and gives how far the memory reached. */
  public CompletableFuture<Long> map(long from, long to) {
    mappedTo = to;
    mapIsStale = true;
    return rows.forEachWindow(
            Math.max(from, state.startOffset()), () -> mappedTo, new Pins(null), this::mapWindow)
        .thenApply(_ -> mappedTo);
  }

  private CompletableFuture<?> mapWindow() {
    EventBatch events = rows.events;
    if (mapIsStale && events.count() > 0) {
      // It starts at an event, so that no gap, however long, leaves a round with none.
      lastOffsets.clear(events.offset(0));
      mapIsStale = false;
    }
    lastOffsets.prefetch(rows);
    for (int event = 0; event < events.count() && events.offset(event) < mappedTo; event++) {
      if (isYoung(event) && events.offset(event) >= terms.covered) {
        metYoung = true;
        mappedTo = events.offset(event);
      } else if (rows.row(event).supersedes()
          && !lastOffsets.put(rows.hi(event), rows.lo(event), events.offset(event))) {
        mappedTo = events.offset(event);
      }
    }
    return Futures.done();
  }

  /** Gives what is left to the log, each piece once the last is there. */
  public CompletableFuture<Void> sift(Round round, Function<Piece, CompletableFuture<?>> log) {
    pieceFrom = Math.max(round.written, state.startOffset());
    firstTombstone = Long.MAX_VALUE;
    heldRows.clear();
    lastHeld = -1;
    return rows.forEachWindow(
            state.startOffset(),
            round::through,
            pins,
            () -> {
              siftWindow(round);
              return write(log);
            })
        .thenComposeAsync(
            _ -> {
              endPiece(Math.min(round.through, state.expiredOffset()));
              endPiece(round.through);
              return write(log);
            },
            workers);
  }

  private void siftWindow(Round round) {
    EventBatch events = rows.events;
    lastOffsets.prefetch(rows);
    for (int event = 0; event < events.count(); event++) {
      long offset = events.offset(event);
      if (!stays(event, offset, round) || offset < round.written) {
        continue;
      }
      if (offset >= state.expiredOffset()) {
        // What only a hold keeps shares no copy with the rest.
        endPiece(state.expiredOffset());
      }
      if (writer.openBytes() > 0
          && (writer.openBytes() + events.bodyLength(event) > pieceBytes
              || offset - batchFrom >= LONGEST_BATCH)) {
        endPiece(offset);
      }
      batchFrom = writer.openBytes() == 0 ? offset : batchFrom;
      writer.add(events, event);
      if (pins.mayHaveAny() && offset != lastHeld) {
        unheld.add(events, event);
      }
    }
  }

  private boolean stays(int event, long offset, Round round) {
    KeyedEvents.Row row = rows.row(event);
    if (row == KeyedEvents.Row.QUARANTINED) {
      firstQuarantined = Math.min(firstQuarantined, offset);
    }
    long last = row.hasKey() ? lastOffsets.get(rows.hi(event), rows.lo(event)) : -1;
    if (last > offset) {
      if (isHeldVersion(row, offset, last) || isPinned(event, offset) || isWritten(offset, round)) {
        guardWith(last);
        if (row == KeyedEvents.Row.TOMBSTONE) {
          // A later round's map may lack its key, and would take it for spent.
          guardWith(offset);
        }
        return true;
      }
      firstSuperseder = Math.min(firstSuperseder, last);
      return false;
    }
    return switch (row) {
      case VALUE, QUARANTINED, NO_KEY -> true;
      case ERASED -> isPinned(event, offset) || isWritten(offset, round);
      case LOST -> {
        doubtFrom = Math.min(doubtFrom, offset);
        yield true;
      }
      case TOMBSTONE -> tombstoneStays(event, offset, round);
    };
  }

  private boolean tombstoneStays(int event, long offset, Round round) {
    if (offset >= doubtFrom || guards.contains(offset) || isPinned(event, offset)) {
      return true;
    }
    boolean stays =
        offset >= Math.min(round.spentBelow, firstSuperseder)
            || offset < Math.max(round.written, terms.mapFrom);
    firstTombstone = stays ? Math.min(firstTombstone, offset) : firstTombstone;
    return stays;
  }

  /** With a clear key a tombstone names nobody, so it is held with the value that it deleted. */
  private boolean isHeldVersion(KeyedEvents.Row row, long offset, long last) {
    boolean full = heldRows.size() >= MOST_GUARDS;
    if (row == KeyedEvents.Row.TOMBSTONE) {
      boolean held = full || heldRows.contains(last);
      lastHeld = held ? offset : lastHeld;
      return held;
    }
    boolean held = isHeld(offset);
    if (held && !full) {
      heldRows.add(last);
    } else if (!full && !heldRows.isEmpty()) {
      heldRows.remove(last);
    }
    return held;
  }

  /** An assigned event has a copy elsewhere, which only retention drops. */
  private boolean isPinned(int event, long offset) {
    return isHeld(offset) || !partition.assignedTo(offset).isEmpty() || isKeptYoung(event);
  }

  private boolean isKeptYoung(int event) {
    if (!isYoung(event)) {
      return false;
    }
    long millis = rows.events.timestamp(event);
    young =
        young == null
            ? new Young(millis, millis)
            : new Young(
                Math.min(young.earliestMillis, millis), Math.max(young.latestMillis, millis));
    return true;
  }

  private boolean isHeld(long offset) {
    boolean held = offset < state.expiredOffset() || pins.has(offset);
    keptForHold |= held;
    lastHeld = held ? offset : lastHeld;
    return held;
  }

  private boolean isWritten(long offset, Round round) {
    keptAsWritten |= offset < round.written;
    return offset < round.written;
  }

  private boolean isYoung(int event) {
    return terms.youngFrom < Long.MAX_VALUE && rows.events.timestamp(event) >= terms.youngFrom;
  }

  private void guardWith(long offset) {
    if (guards.size() < MOST_GUARDS) {
      guards.add(offset);
    } else {
      doubtFrom = Math.min(doubtFrom, offset);
    }
  }

  private void endPiece(long to) {
    if (to > pieceFrom) {
      boolean anyHeld = pins.mayHaveAny() && unheld.openBytes() < writer.openBytes();
      byte[] batch = writer.toArray();
      int heldBytes = anyHeld ? Math.max(0, batch.length - unheld.buffer().remaining()) : 0;
      pieces.add(new Piece(pieceFrom, to, batch, heldBytes));
      writer.clear();
      unheld.clear();
      pieceFrom = to;
    }
  }

  private CompletableFuture<Void> write(Function<Piece, CompletableFuture<?>> log) {
    List<Piece> ready = List.copyOf(pieces);
    pieces.clear();
    return Repeat.forEach(workers, ready, log);
  }

  /** The first record that may supersede one which this pass has left. */
  public long firstGuard() {
    return Math.min(
        Math.min(doubtFrom, firstQuarantined), guards.isEmpty() ? Long.MAX_VALUE : guards.first());
  }

  /**
   * The first record for which this pass has dropped another. A consumer may just have read that
   * one.
   */
  public long firstSuperseder() {
    return firstSuperseder;
  }

  /** The first tombstone that the last round left for its time alone. */
  public long firstTombstone() {
    return firstTombstone;
  }

  /** Whether the map stopped at an event that is too young. */
  public boolean metYoung() {
    return metYoung;
  }

  public @Nullable Young young() {
    return young;
  }

  /** Whether a legal hold has kept a record that could otherwise go. */
  public boolean keptForHold() {
    return keptForHold;
  }

  /** Whether one has stayed only because a round that was stopped had written it. */
  public boolean keptAsWritten() {
    return keptAsWritten;
  }
}
