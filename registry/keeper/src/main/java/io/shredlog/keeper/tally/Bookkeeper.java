package io.shredlog.keeper.tally;

import io.shredlog.env.Env;
import io.shredlog.env.Futures;
import io.shredlog.env.Loop;
import io.shredlog.env.NodeId;
import io.shredlog.env.Refusal;
import io.shredlog.keeper.ShardExtent;
import io.shredlog.keeper.ledger.Command;
import io.shredlog.keeper.ledger.Ownership;
import io.shredlog.keeper.ledger.TallyBook;
import io.shredlog.keeper.ledger.TallyBook.Scribe;
import io.shredlog.keeper.tally.TallyCalls.Page;
import io.shredlog.raft.Replica;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * For one term of the ledger's leader, copies the tallies into the ledger, and begins a new {@link
 * TallyBook} whenever a keeper has restarted, joined or left. Used on the Raft loop.
 */
public final class Bookkeeper {
  private static final Duration PERIOD = Duration.ofMillis(800);

  /** A silent keeper must not stretch a look much. It is a scribe again once it answers. */
  private static final Duration TIMEOUT = Duration.ofMillis(400);

  private final Env env;
  private final Loop loop;
  private final Replica<?> replica;
  private final long term;
  private final Ownership ownership;

  public Bookkeeper(Env env, Replica<?> replica, long term, Ownership ownership) {
    this.env = env;
    this.replica = replica;
    this.term = term;
    this.ownership = ownership;

    loop = replica.loop();
  }

  /** Goes on until the term ends. */
  public void start() {
    loop.execute(this::tend);
  }

  private void tend() {
    if (!replica.status().leading() || replica.status().term() != term) {
      return;
    }
    boolean inUse = ownership.book().number() > 0 || ownership.registry() != null;
    CompletableFuture<?> looked = inUse ? look() : Futures.done();
    loop.when(
        looked,
        _ -> loop.after(PERIOD, this::tend),
        failure -> {
          if (!(failure instanceof Refusal)) {
            throw new IllegalStateException(failure);
          }
          loop.after(PERIOD, this::tend);
        });
  }

  private CompletableFuture<?> look() {
    TallyBook book = ownership.book();
    List<NodeId> voters = replica.status().membership().voters();
    var read = new TallyCalls.Read(book.number(), false);
    var pages = new TreeMap<NodeId, Page>();
    List<CompletableFuture<Boolean>> calls =
        voters.stream()
            .map(
                keeper ->
                    env.rpc()
                        .call(keeper, TallyCalls.READ, read, TIMEOUT)
                        .handleAsync(
                            (page, _) -> page != null && pages.put(keeper, page) == null, loop))
            .toList();
    return Futures.all(calls).thenComposeAsync(_ -> actOn(book, voters, pages), loop);
  }

  private CompletableFuture<?> actOn(TallyBook book, List<NodeId> voters, Map<NodeId, Page> pages) {
    List<Scribe> willing = pages.values().stream().filter(Page::willing).map(Page::scribe).toList();
    int quorum = TallyBook.quorumAmong(voters.size());
    var next =
        new TallyBook(book.number() + 1, willing.size() < quorum ? List.of() : willing, quorum);
    if (book.takesRecords() ? isOutdated(book, voters, pages) : next.takesRecords()) {
      return Reading.closing(env, book, voters)
          .thenCompose(all -> commit(new Command.Tallied(book.number(), all, next)));
    }
    Map<Integer, ShardExtent> further = Reading.furthestIn(pages.values());
    further
        .entrySet()
        .removeIf(line -> !ownership.extentOf(line.getKey()).shortOf(line.getValue()));
    return further.isEmpty()
        ? Futures.done()
        : commit(new Command.Tallied(book.number(), further, null));
  }

  /** A keeper that is merely silent stays in the book. */
  private static boolean isOutdated(TallyBook book, List<NodeId> voters, Map<NodeId, Page> pages) {
    return !voters.containsAll(book.keepers())
        || book.quorum() != TallyBook.quorumAmong(voters.size())
        || pages.values().stream()
            .anyMatch(
                page ->
                    page.willing()
                        ? page.closed() || !book.scribes().contains(page.scribe())
                        : book.keepers().contains(page.scribe().keeper()));
  }

  private CompletableFuture<?> commit(Command.Tallied tallied) {
    return replica.propose(term, Command.FORMAT.encode(tallied));
  }
}
