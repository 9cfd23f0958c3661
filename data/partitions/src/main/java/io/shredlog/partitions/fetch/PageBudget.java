package io.shredlog.partitions.fetch;

import io.shredlog.env.ByteBudget;
import io.shredlog.env.Clock;
import io.shredlog.env.Env;
import io.shredlog.env.Room;
import io.shredlog.keyshards.ErasureGuard;
import io.shredlog.partitions.LargeEvents;
import io.shredlog.partitions.pages.Priority;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Predicate;

/**
 * Bounds all partitions' pages at one {@link Distance}: those being made, and those that are
 * cached. It belongs to the loop.
 */
final class PageBudget {
  static final long MAX_AGE_NANOS = 3_000_000_000L;
  private static final int OVERHEAD_BYTES = 1024;

  private record Held(OpenedPage page, long sinceNanos, BooleanSupplier spent, Runnable evict) {}

  final Priority priority;

  private final ByteBudget making;
  private final Clock clock;
  private final Room room;
  private final Deque<Held> held = new ArrayDeque<>();

  /** Older pages, which have given up their filtered copies. */
  private final Deque<Held> slim = new ArrayDeque<>();

  /** The room is for the cached pages. */
  PageBudget(Env env, Priority priority, Room room, ByteBudget making) {
    this.priority = priority;
    this.room = room;
    clock = env.clock();
    this.making = making;
  }

  /**
   * Nothing tells a page's size before it is decoded, so it counts as a large one until the read
   * gives its size.
   */
  CompletableFuture<OpenedPage> make(Function<LongConsumer, CompletableFuture<OpenedPage>> read) {
    return making.runResizing(LargeEvents.ORDINARY_BYTES, read);
  }

  /**
   * Counts a cached page, and makes room. Copies go before pages do: filtering again costs a late
   * consumer little, but if each had to open events again, none would ever catch up.
   */
  void add(OpenedPage page, BooleanSupplier spent, Runnable evict) {
    held.addLast(new Held(page, clock.nanos(), spent, evict));
    room.add(weightOf(page));
    while (room.freeBytes() < 0 && !held.isEmpty()) {
      Held oldest = held.removeFirst();
      room.giveBack(weightOf(oldest.page()));
      oldest.page().dropCopies();
      room.add(weightOf(oldest.page()));
      slim.addLast(oldest);
    }
    while (room.freeBytes() < 0 && !slim.isEmpty()) {
      evict(slim.removeFirst());
    }
  }

  boolean isEmpty() {
    return held.isEmpty() && slim.isEmpty();
  }

  /** Lets go of old pages, and of opened data that may no longer be served. */
  void sweep() {
    long now = clock.nanos();
    drop(
        entry ->
            now - entry.sinceNanos() > MAX_AGE_NANOS
                || entry.page().check() != ErasureGuard.State.VALID);
  }

  /** Lets go of the pages that every reader has passed. */
  void dropSpent() {
    drop(entry -> entry.spent().getAsBoolean());
  }

  private void drop(Predicate<Held> unwanted) {
    for (Deque<Held> pages : List.of(slim, held)) {
      pages.removeIf(
          entry -> {
            boolean due = unwanted.test(entry);
            if (due) {
              evict(entry);
            }
            return due;
          });
    }
  }

  private void evict(Held entry) {
    room.giveBack(weightOf(entry.page()));
    entry.evict().run();
  }

  private static long weightOf(OpenedPage page) {
    return (page.keepsCopies() ? 1L + OpenedPage.COPIES : 1L) * page.bytes()
        + page.indexBytes()
        + OVERHEAD_BYTES;
  }
}
