package io.shredlog.keeper.client;

import io.shredlog.env.RequestScope;
import io.shredlog.keeper.ErasureState;
import io.shredlog.keeper.ledger.LedgerQueries;
import io.shredlog.keeper.ledger.LedgerQueries.Found;
import io.shredlog.keeper.ledger.LedgerQueries.Progress;
import io.shredlog.keeper.ledger.PurposeStates;
import io.shredlog.sealing.KeyIds;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Looks a list of ids up in the ledger, one short page after another.
 *
 * <p>A call that is late is sent again, while the leader still works on the first. So no call may
 * take a starved leader anywhere near its time limit, or the copies crowd out the leases. For the
 * same reason it stops when its request's sender gives up.
 */
final class PagedLookup {
  static final int IDS_A_PAGE = 2000;

  private final LedgerClient ledger;
  private final KeyIds ids;
  private final Executor workers;
  private final List<Found> pages = new ArrayList<>();

  PagedLookup(LedgerClient ledger, KeyIds ids, Executor workers) {
    this.ledger = ledger;
    this.ids = ids;
    this.workers = workers;
  }

  CompletableFuture<Found> readRest() {
    if (!pages.isEmpty()) {
      RequestScope.requireWanted();
    }
    int from = pages.size() * IDS_A_PAGE;
    int to = Math.min(ids.size(), from + IDS_A_PAGE);
    return ledger
        .call(LedgerQueries.FIND, new LedgerQueries.Ids(ids.slice(from, to)))
        .thenComposeAsync(
            page -> {
              pages.add(page);
              return to < ids.size() ? readRest() : joined();
            },
            workers);
  }

  private CompletableFuture<Found> joined() {
    long[] positions =
        pages.stream().flatMapToLong(page -> Arrays.stream(page.positions())).toArray();
    PurposeStates.OfList purposes =
        pages.getLast().purposes() == null
            ? null
            : PurposeStates.OfList.of(pages.stream().flatMap(PagedLookup::purposesOf).toList());
    return progressOf(furthest(positions))
        .thenApply(
            progress -> new Found(positions, progress, pages.getFirst().version(), purposes));
  }

  private CompletableFuture<Progress> progressOf(long position) {
    return position == furthest(pages.getLast().positions())
        ? CompletableFuture.completedFuture(pages.getLast().progress())
        : ledger.call(
            LedgerQueries.PROGRESS, new LedgerQueries.Awaited(position, ErasureState.ACCEPTED));
  }

  private static long furthest(long[] positions) {
    return Arrays.stream(positions).reduce(0, Math::max);
  }

  private static Stream<PurposeStates> purposesOf(Found page) {
    return IntStream.range(0, page.positions().length).mapToObj(page::purposesOf);
  }
}
