package io.shredlog.migration.model;

import io.shredlog.cluster.MetadataEdit;
import io.shredlog.cluster.PlaintextCopy;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.Table;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the controller has ordered for a stream's latest migration. Each partition's leader brings
 * its own log into line with it, so every step resumes after any crash.
 *
 * @param generation the generation being made
 * @param copies the old stream's copies as they stood when deletion began
 * @param journal what has happened, oldest first
 * @param events how many its history had when deletion began, since a partition may lose its log.
 *     Releases before 0.7.0 did not say.
 */
public record Migration(
    String streamId,
    int generation,
    Stage stage,
    Orders orders,
    List<PlaintextCopy> copies,
    List<Entry> journal,
    @Nullable Long events) {

  /** By stream id. */
  public static final Table<Migration> TABLE = new Table<>("migrations", Migration.class);

  private static final int MAX_JOURNAL_ENTRIES = 100;

  /**
   * What the operator has said of the backfill.
   *
   * @param maxRate events a second over the whole cluster, or 0 for no limit
   * @param round rises each time that ranges are to be redone, or unfinished tasks are given up
   * @param discardBefore ranges from before this round are void, whether or not they match
   * @param lastRedo the last round that redid anything, unless that is the present one
   */
  public record Orders(
      boolean paused, long maxRate, int round, int discardBefore, @Nullable Integer lastRedo) {
    /** Well under what one core seals in a second. */
    private static final long EVENTS_PER_SEALER = 50_000;

    /** How many ranges are worth sealing at once on a node with that share of the limit. */
    public static long sealersAt(long eventsPerSecond) {
      return 2 + eventsPerSecond / EVENTS_PER_SEALER;
    }

    public Orders pausing(boolean pause) {
      return new Orders(pause, maxRate, round, discardBefore, lastRedo);
    }

    public Orders limitedTo(long rate) {
      return new Orders(paused, rate, round, discardBefore, lastRedo);
    }

    /** Mismatches from before this round are to be redone. */
    public int redoBefore() {
      return lastRedo == null ? round : lastRedo;
    }

    /** Has whatever mismatched before that round redone. */
    public Orders redoing(int newRound) {
      return new Orders(paused, maxRate, Math.max(round, newRound), discardBefore, null);
    }

    /** Has everything so far redone. */
    public Orders discarding() {
      return new Orders(paused, maxRate, round + 1, round + 1, null);
    }

    /** Begins a round that redoes nothing. No task from before it can record its file. */
    public Orders givingUpTasks() {
      return new Orders(paused, maxRate, round + 1, discardBefore, redoBefore());
    }
  }

  /** One line of the journal. */
  public record Entry(long epochMillis, String by, String what) {}

  /** A migration at its first stage. */
  public static Migration begin(String streamId, int generation) {
    var orders = new Orders(false, 0, 0, 0, null);
    return new Migration(streamId, generation, Stage.ATTACHING, orders, List.of(), List.of(), null);
  }

  public static @Nullable Migration find(Rows rows, String streamId) {
    return rows.get(TABLE, streamId);
  }

  /** Whether ranges are to be sealed now. */
  public boolean backfilling() {
    return stage == Stage.BACKFILLING && !orders.paused;
  }

  /** Whether both streams exist, and so can be compared. */
  public boolean auditable() {
    return stage.isWithin(Stage.MARKED, Stage.CHECKING);
  }

  public Migration at(Stage newStage) {
    return new Migration(streamId, generation, newStage, orders, copies, journal, events);
  }

  public Migration under(Orders newOrders) {
    return new Migration(streamId, generation, stage, newOrders, copies, journal, events);
  }

  /**
   * If its backfill is paused, the same in a new round. Erasures wait for the files of unfinished
   * tasks, and no other task would replace those. It needs release 0.3.0.
   */
  public Migration givingUpPausedTasks() {
    return stage == Stage.BACKFILLING && orders.paused ? under(orders.givingUpTasks()) : this;
  }

  public Migration deleting(List<PlaintextCopy> oldCopies) {
    return new Migration(streamId, generation, Stage.DELETING, orders, oldCopies, journal, events);
  }

  public Migration counted(long total) {
    return new Migration(streamId, generation, stage, orders, copies, journal, total);
  }

  /** With one more line in its journal. A full journal keeps its beginning and its end. */
  public Migration noting(Entry entry) {
    int half = MAX_JOURNAL_ENTRIES / 2;
    Stream<Entry> kept =
        journal.size() < MAX_JOURNAL_ENTRIES
            ? journal.stream()
            : Stream.concat(journal.stream().limit(half), journal.stream().skip(half + 1L));
    return new Migration(
        streamId,
        generation,
        stage,
        orders,
        copies,
        Stream.concat(kept, Stream.of(entry)).toList(),
        events);
  }

  public void saveIn(MetadataEdit tx) {
    tx.put(TABLE, streamId, this);
  }

  public static void remove(MetadataEdit tx, String streamId) {
    tx.delete(TABLE, streamId);
  }
}
