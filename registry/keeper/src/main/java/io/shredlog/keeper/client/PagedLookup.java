package io.shredlog.keeper.client;

import io.shredlog.env.Env;
import io.shredlog.env.Futures;
import io.shredlog.env.RequestScope;
import io.shredlog.keeper.ErasureState;
import io.shredlog.keeper.ledger.LedgerQueries;
import io.shredlog.keeper.ledger.LedgerQueries.Found;
import io.shredlog.keeper.ledger.PurposeStates;
import io.shredlog.sealing.ids.KeyIds;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Looks a list of ids up in the ledger, in short pages. Several are asked for at once while they
 * are answered promptly, since on a slow link most of their time is spent on the way.
 *
 * <p>A call that is late is sent again, while the leader still works on the first. So no call may
 * take a starved leader anywhere near its time limit, or the copies crowd out the leases. For the
 * same reason it stops when its request's sender gives up.
 */
final class PagedLookup {
  static final int IDS_A_PAGE = 2000;

  private static final int MOST_AT_ONCE = 8;
  private static final Duration PROMPT = Duration.ofMillis(400);

  private final LedgerClient ledger;
  private final KeyIds ids;
  private final @Nullable Boolean withoutPurposes;
  private final Env env;
  private final List<Found> pages = new ArrayList<>();

  PagedLookup(LedgerClient ledger, LedgerQueries.Ids asked, Env env) {
    this.ledger = ledger;
    this.ids = asked.ids();
    this.withoutPurposes = asked.withoutPurposes();
    this.env = env;
  }

  CompletableFuture<Found> read() {
    return readRest(MOST_AT_ONCE / 4);
  }

  private CompletableFuture<Found> readRest(int atOnce) {
    long askedAtNanos = env.clock().nanos();
    var asked =
        IntStream.iterate(
                pages.size() * IDS_A_PAGE, from -> from < ids.size(), from -> from + IDS_A_PAGE)
            .limit(atOnce)
            .mapToObj(from -> ids.slice(from, Math.min(ids.size(), from + IDS_A_PAGE)))
            .map(
                page ->
                    ledger.call(LedgerQueries.FIND, new LedgerQueries.Ids(page, withoutPurposes)))
            .toList();
    return Futures.all(asked)
        .thenComposeAsync(
            more -> {
              pages.addAll(more);
              if (pages.size() * IDS_A_PAGE >= ids.size()) {
                return joined();
              }
              RequestScope.requireWanted();
              boolean prompt = env.clock().nanos() - askedAtNanos < PROMPT.toNanos();
              return readRest(prompt ? MOST_AT_ONCE : 1);
            },
            env.threads().live());
  }

  private CompletableFuture<Found> joined() {
    long[] positions =
        pages.stream().flatMapToLong(page -> Arrays.stream(page.positions())).toArray();
    PurposeStates.OfList purposes =
        pages.stream().allMatch(page -> page.purposes() == null)
            ? null
            : PurposeStates.OfList.of(pages.stream().flatMap(PagedLookup::purposesOf).toList());
    long version = pages.stream().mapToLong(Found::version).min().orElseThrow();
    var furthest = new LedgerQueries.Awaited(furthest(positions), ErasureState.ACCEPTED);
    return ledger
        .call(LedgerQueries.PROGRESS, furthest)
        .thenApply(progress -> new Found(positions, progress, version, purposes));
  }

  private static long furthest(long[] positions) {
    return Arrays.stream(positions).reduce(0, Math::max);
  }

  private static Stream<PurposeStates> purposesOf(Found page) {
    return IntStream.range(0, page.positions().length).mapToObj(page::purposesOf);
  }
}
