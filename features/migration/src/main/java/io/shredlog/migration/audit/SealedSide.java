package io.shredlog.migration.audit;

import io.shredlog.env.Futures;
import io.shredlog.keyshards.ErasureGuard;
import io.shredlog.keyshards.Keys;
import io.shredlog.sealing.SealedPage;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A cursor over a generation's sealed events, with the key of every envelope at hand. Where keys
 * have to be waited for, the next page's are asked for before this page is used.
 */
final class SealedSide {
  /** A page ends early once it has grown this much, however well it was compressed. */
  private static final int MOST_GROWTH = 3;

  /** Each read of a range file opens it, and checks its index. */
  private static final int LEAST_READ_BYTES = 1 << 20;

  /** While keys are at hand, a page is one block, and stays in a core's cache. */
  private static final int NEAR_PAGE_BYTES = 192 << 10;

  /** Room for the page in use, and for the next. */
  record Scratch(SealedPage first, SealedPage second) {
    Scratch() {
      this(new SealedPage(), new SealedPage());
    }
  }

  /** A page that has been read. It must be left alone until the look-up has ended. */
  private record Asked(SealedPage page, CompletableFuture<ErasureGuard> keys, boolean waits) {}

  private final Extent extent;
  private final Keys keys;
  private final Scratch scratch;
  private final StoredCursor stored;
  private Asked current;
  private @Nullable Asked ahead;
  private boolean hasWaited;
  private int event;

  SealedSide(Extent extent, Keys keys, Scratch scratch) {
    this.extent = extent;
    this.keys = keys;
    this.scratch = scratch;
    this.stored =
        new StoredCursor(
            extent, extent.generation(), Math.max(LEAST_READ_BYTES, extent.sealedPageBytes()));
    this.current = empty(scratch.first);
  }

  private static Asked empty(SealedPage page) {
    return new Asked(page.clear(), CompletableFuture.completedFuture(null), false);
  }

  /** Whether a page must be read before anything else is asked. */
  boolean needsPage() {
    return event == page().events().count() && (ahead != null || !stored.isSpent());
  }

  long offset() {
    return event < page().events().count() ? page().events().offset(event) : Extent.END;
  }

  SealedPage page() {
    return current.page;
  }

  int event() {
    return event;
  }

  long timestamp() {
    return page().events().timestamp(event);
  }

  String type() {
    return page().type(event);
  }

  void advance() {
    event++;
  }

  /** Whether someone in the page has been erased since its keys were looked up. */
  boolean isOvertaken() {
    return Extent.isOvertaken(current.keys.join());
  }

  /** Forgets what was read, to read it again from an offset that has not been passed. */
  CompletableFuture<Void> rewindTo(long offset) {
    stored.seek(offset);
    return forget();
  }

  /** Zeroes the keys, once no look-up can write any. */
  CompletableFuture<Void> forget() {
    CompletableFuture<?> pending =
        ahead == null ? current.keys : CompletableFuture.allOf(current.keys, ahead.keys);
    return pending.handle(
        (_, _) -> {
          scratch.second.clear();
          current = empty(scratch.first);
          ahead = null;
          event = 0;
          return null;
        });
  }

  CompletableFuture<Void> readPage() {
    event = 0;
    Asked next = ahead;
    ahead = null;
    SealedPage used = page().clear();
    return (next == null ? ask(used) : CompletableFuture.completedFuture(next))
        .thenCompose(
            asked -> {
              current = asked;
              return asked.waits && !stored.isSpent()
                  ? ask(otherThan(asked.page)).thenAccept(following -> ahead = following)
                  : Futures.done();
            })
        .thenCompose(_ -> current.keys)
        .thenAccept(_ -> {});
  }

  private SealedPage otherThan(SealedPage page) {
    return page.equals(scratch.first) ? scratch.second : scratch.first;
  }

  private CompletableFuture<Asked> ask(SealedPage page) {
    return stored
        .read()
        .thenApply(
            _ -> {
              stored.decode(
                  page.clear().events(),
                  hasWaited ? MOST_GROWTH * extent.sealedPageBytes() : NEAR_PAGE_BYTES);
              CompletableFuture<ErasureGuard> found =
                  keys.resolve(page.collect(), Keys.Need.FIND, Keys.Urgency.BULK);
              boolean waits = !found.isDone();
              hasWaited |= waits;
              return new Asked(page, found, waits);
            });
  }
}
