package io.shredlog.partitions.fetch;

import io.shredlog.env.Room;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the pages that unanswered fetches keep alive, whatever the caches have evicted. One that
 * many hold counts once. No fetch waits for room: while there is none, each takes one page at a
 * time, and answers as soon as it has it. It belongs to the loop.
 */
final class HeldPages {
  private final Room room;

  HeldPages(Room room) {
    this.room = room;
  }

  boolean isFull() {
    return room.isFull();
  }

  /** For a fetch that the task makes answer with what it has. */
  Holder holder(Runnable hurry) {
    return new Holder(hurry);
  }

  /** One fetch's pages. Once it is closed, those still to come keep nothing of the fetch alive. */
  final class Holder {
    private final List<OpenedPage> pages = new ArrayList<>();
    private @Nullable Runnable hurry;

    private Holder(Runnable hurry) {
      this.hurry = hurry;
    }

    void add(OpenedPage page) {
      pages.add(page);
      if (page.holders++ == 0) {
        room.add(weightOf(page));
      }
    }

    /** Adds a page once it has been made, which it is on the loop. */
    void await(CompletableFuture<OpenedPage> load) {
      load.thenAccept(
          page -> {
            Runnable open = hurry;
            if (open != null) {
              add(page);
              if (isFull()) {
                open.run();
              }
            }
          });
    }

    /** Whether the fetch must answer now. */
    boolean isInTheWay() {
      return !pages.isEmpty() && isFull();
    }

    void close() {
      hurry = null;
      for (OpenedPage page : pages) {
        if (--page.holders == 0) {
          room.giveBack(weightOf(page));
        }
      }
      pages.clear();
    }
  }

  /** With a filtered copy. */
  private static long weightOf(OpenedPage page) {
    return 2L * page.bytes() + page.indexBytes();
  }
}
