package io.shredlog.partitions;

import io.shredlog.env.ByteBudget;
import io.shredlog.env.Futures;
import io.shredlog.env.Room;
import io.shredlog.env.Workers;
import io.shredlog.records.EventBatch;
import io.shredlog.records.LargeEventException;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import java.util.function.Supplier;

/**
 * Bounds the memory that a node's readers of stored events spend on very large ones. A batch can be
 * decoded a window at a time, but it is read whole, and so is an event. So work that meets a large
 * one of either starts again once there is room. Thread-safe.
 */
public final class LargeEvents {
  /** The largest event that any work may decode without asking. */
  public static final int ORDINARY_BYTES = EventBatch.WINDOW_BYTES;

  /** Counts the events' own bytes. Work on one takes about six times as much. */
  private final ByteBudget room;

  private final ByteBudget.Share sealing = new ByteBudget.Share();

  public LargeEvents(Workers workers, Room room) {
    this.room = new ByteBudget(workers, room);
  }

  /**
   * Checks a stored batch's size before it is read, for work that was given this limit. It isn't
   * copied as often as an event is, so it counts as one of half its size.
   */
  public static IntConsumer admitting(int largestEventBytes) {
    return storedBytes -> {
      if (storedBytes / 2 > largestEventBytes) {
        throw new LargeEventException(storedBytes / 2);
      }
    };
  }

  /**
   * Runs work that can safely be repeated. It is given the largest event that it may decode, and
   * fails with {@link LargeEventException} at a larger one. It must not wait for other such work,
   * and must pool nothing that has held more than {@link #ORDINARY_BYTES}.
   */
  public <T> CompletableFuture<T> run(Workers workers, IntFunction<CompletableFuture<T>> work) {
    return repeatIfShort(workers.compose(() -> work.apply(ORDINARY_BYTES)), workers, work);
  }

  /**
   * Runs the sealing of a request that is too large for its own budget, while no large event is
   * read. Each may overfill its budget, and a small heap has no room for both.
   */
  public <T> CompletableFuture<T> sealAlone(long bytes, Supplier<CompletableFuture<T>> work) {
    return room.run(sealing, bytes, Runnable::run, work);
  }

  private <T> CompletableFuture<T> repeatIfShort(
      CompletableFuture<T> attempt, Workers workers, IntFunction<CompletableFuture<T>> work) {
    return attempt.exceptionallyCompose(
        error -> {
          if (!(Futures.cause(error) instanceof LargeEventException large)) {
            return attempt;
          }
          // With a margin, work among events of rising size starts again only a few times.
          int limit = 2 * large.bytes();
          return repeatIfShort(
              room.run(limit, () -> workers.compose(() -> work.apply(limit))), workers, work);
        });
  }
}
