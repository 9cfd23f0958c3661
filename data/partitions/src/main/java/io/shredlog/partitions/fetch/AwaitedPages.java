package io.shredlog.partitions.fetch;

import io.shredlog.env.Loop;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The pages that one round of a fetch waits for. Nothing tells a page's size until it is made, and
 * a fetch holds those that have come. So the wait ends early once they would fill its answer, and
 * the pages still to come then keep nothing of the fetch alive. It belongs to the loop.
 */
final class AwaitedPages {
  private final Loop loop;
  private @Nullable Runnable then;
  private int left;
  private long roomBytes;

  AwaitedPages(
      Loop loop, List<CompletableFuture<OpenedPage>> pages, long roomBytes, Runnable then) {
    this.roomBytes = roomBytes;
    this.loop = loop;
    this.then = then;
    left = pages.size();
    pages.forEach(page -> page.whenComplete((made, _) -> arrived(made)));
  }

  private void arrived(@Nullable OpenedPage page) {
    Runnable waiting = then;
    roomBytes -= page == null ? 0 : page.bytes();
    if ((--left == 0 || roomBytes < 0) && waiting != null) {
      abandon();
      loop.execute(waiting);
    }
  }

  void abandon() {
    then = null;
  }
}
