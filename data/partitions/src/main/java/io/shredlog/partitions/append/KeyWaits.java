package io.shredlog.partitions.append;

import io.shredlog.env.Clock;
import io.shredlog.env.Futures;
import io.shredlog.env.Loop;
import io.shredlog.env.Room;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * The requests that wait for keys. While keys are slow and their sealing room is wanted, they give
 * it up, and are prepared again once their keys have come. Thread-safe.
 *
 * <p>A look-up can't be called off, so its people are counted in a room of their own until it ends.
 * Nothing waits for that room: a request that doesn't fit stays where it is.
 */
final class KeyWaits {
  private static final Duration SLOW = Duration.ofMillis(500);
  private static final Duration LOOK_EVERY = Duration.ofMillis(100);
  private static final long LOOKUP_BYTES = 4 << 10;
  private static final long PERSON_BYTES = 192;

  /** When a request gives its room up to slow keys. */
  enum Yields {
    IF_WANTED,
    /** It also keeps large events from being read. */
    ALWAYS,
    /** It has done so once, and its keys have come since. */
    NEVER
  }

  /** Ends the wait of a request that is to give up its room. The look-up goes on. */
  static final class Yielded extends RuntimeException {
    final transient CompletableFuture<?> lookup;
    final transient List<Submission> batches;

    private Yielded(CompletableFuture<?> lookup, List<Submission> batches) {
      super(null, null, false, false);
      this.lookup = lookup;
      this.batches = batches;
    }
  }

  private final class Wait {
    final long sinceNanos = clock.nanos();
    final CompletableFuture<Void> outcome = new CompletableFuture<>();
    final CompletableFuture<Void> lookup;
    final List<Submission> batches;
    final long bytes;
    final Yields yields;

    Wait(CompletableFuture<Void> lookup, List<Submission> batches, int people, Yields yields) {
      this.lookup = lookup;
      this.batches = batches;
      this.bytes = LOOKUP_BYTES + PERSON_BYTES * people;
      this.yields = yields;
    }
  }

  private final Clock clock;
  private final Loop loop;
  private final Room room;
  private final BooleanSupplier sealingRoomIsWanted;

  /** The oldest is first. */
  private final SequencedSet<Wait> all = new LinkedHashSet<>();

  private final SequencedSet<Wait> inSealingRoom = new LinkedHashSet<>();
  private int alone;
  private boolean lookIsDue;

  KeyWaits(Clock clock, Loop loop, Room room, BooleanSupplier sealingRoomIsWanted) {
    this.clock = clock;
    this.loop = loop;
    this.room = room;
    this.sealingRoomIsWanted = sealingRoomIsWanted;
  }

  /** Ends as the look-up for these batches does, or sooner with {@link Yielded}. */
  CompletableFuture<Void> await(
      CompletableFuture<Void> lookup, List<Submission> batches, int people, Yields yields) {
    if (yields == Yields.NEVER) {
      return lookup;
    }
    Wait wait;
    synchronized (this) {
      wait = new Wait(lookup, batches, people, yields);
      all.add(wait);
      inSealingRoom.add(wait);
      alone += yields == Yields.ALWAYS ? 1 : 0;
    }
    lookup.whenComplete(
        (_, _) -> {
          if (end(wait)) {
            Futures.forward(lookup, wait.outcome);
          }
        });
    look();
    return wait.outcome;
  }

  /** Gives whether the request has kept its sealing room. */
  private synchronized boolean end(Wait wait) {
    all.remove(wait);
    alone -= wait.yields == Yields.ALWAYS ? 1 : 0;
    boolean stayed = inSealingRoom.remove(wait);
    room.giveBack(stayed ? 0 : wait.bytes);
    return stayed;
  }

  /** Call it whenever a request may have begun to wait for sealing room. */
  void look() {
    for (Wait wait : takeYielding(sealingRoomIsWanted.getAsBoolean())) {
      wait.outcome.completeExceptionally(new Yielded(wait.lookup, wait.batches));
    }
  }

  /** Once one look-up is slow all yield, or each roomful of requests would cost that time again. */
  private synchronized List<Wait> takeYielding(boolean wanted) {
    if (inSealingRoom.isEmpty() || (!wanted && alone == 0)) {
      return List.of();
    }
    var yielding = new ArrayList<Wait>();
    if (clock.nanos() - all.getFirst().sinceNanos >= SLOW.toNanos()) {
      for (Wait wait : List.copyOf(inSealingRoom)) {
        if ((wanted || wait.yields == Yields.ALWAYS) && room.take(wait.bytes)) {
          inSealingRoom.remove(wait);
          yielding.add(wait);
        }
      }
    }
    if (!inSealingRoom.isEmpty() && !lookIsDue) {
      lookIsDue = true;
      loop.after(LOOK_EVERY, this::lookAgain);
    }
    return yielding;
  }

  private void lookAgain() {
    synchronized (this) {
      lookIsDue = false;
    }
    look();
  }
}
