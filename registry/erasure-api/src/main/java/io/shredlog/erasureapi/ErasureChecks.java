package io.shredlog.erasureapi;

import io.shredlog.cluster.NodeContext;
import io.shredlog.env.Futures;
import io.shredlog.env.Refusal;
import io.shredlog.erasureapi.ListJob.Part;
import io.shredlog.erasureapi.ListJob.Stage;
import io.shredlog.erasureapi.People.Named;
import io.shredlog.keeper.client.LedgerClient;
import io.shredlog.keeper.ledger.Command;
import io.shredlog.keeper.ledger.Holds;
import io.shredlog.keeper.ledger.Requests.Growth;
import io.shredlog.keeper.ledger.Standing;
import io.shredlog.keeper.ledger.Terms;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** What can refuse a request to erase, for each of its parts and for a long list as a whole. */
record ErasureChecks(
    NodeContext node,
    LedgerClient ledger,
    People people,
    Notices notices,
    PurposeKeys keys,
    Holds.Asker asker) {
  /** A part of an erasure that this node doesn't refuse, and its people's unused purposes. */
  record Ready(Named named, Map<String, long[]> unused) {}

  private record Checked(Named named, PurposeView view) {}

  CompletableFuture<Ready> prepare(Part part) {
    return check(part)
        .thenCompose(
            checked -> unused(part, checked).thenApply(unused -> new Ready(checked.named, unused)));
  }

  /** Changes nothing. The ledger judges each part again as it commits it. */
  CompletableFuture<Void> checkAll(ListJob job, List<List<String>> parts) {
    return PurposeView.read(node, ledger)
        .thenCombine(
            people.anyLives(),
            (view, anyLives) ->
                (anyLives || view.anyValuesAreMoving() || asker.terms() != null)
                    ? CompletableFuture.completedFuture(true)
                    : mayLackRoom(parts, view.settings().size()))
        .thenCompose(inDoubt -> inDoubt)
        .thenCompose(inDoubt -> inDoubt ? checkEach(job, parts) : Futures.done());
  }

  /** By a bound that needs no look-up, since nothing else can refuse most lists. */
  private CompletableFuture<Boolean> mayLackRoom(List<List<String>> parts, int purposes) {
    if (notices.level() == null) {
      return CompletableFuture.completedFuture(false);
    }
    return Futures.all(parts.stream().map(ids -> people.mostGrowthOf(ids, purposes)).toList())
        .thenCompose(
            all ->
                ledger.requireRoom(
                    all.stream().reduce(Growth.NONE, Growth::plus),
                    parts.stream().mapToInt(List::size).sum()))
        .handle(
            (_, error) -> {
              if (error != null && Refusal.of(error).retriable()) {
                throw Refusal.of(error);
              }
              return error != null;
            });
  }

  private CompletableFuture<Void> checkEach(ListJob job, List<List<String>> parts) {
    Command.Context context = notices.bareContext();
    boolean canTry = context.level() != null;
    return job.forEachPart(
            Stage.CHECKED,
            parts,
            part ->
                (keepUntilMillis() == null
                        ? check(part).thenApply(Checked::named)
                        : prepare(part).thenApply(Ready::named))
                    .thenCompose(
                        named ->
                            canTry
                                ? tryOut(named, context)
                                : CompletableFuture.completedFuture(Growth.NONE)))
        .thenCompose(
            all ->
                canTry
                    ? ledger.requireRoom(all.stream().reduce(Growth.NONE, Growth::plus), 0)
                    : Futures.done());
  }

  private CompletableFuture<Growth> tryOut(Named named, Command.Context context) {
    var request =
        new Command.ErasePeople(
            named.grouped(),
            asker.ref(),
            asker.principal(),
            context,
            Map.of(),
            asker.terms(),
            null);
    return ledger
        .tryOut(request)
        .thenApplyAsync(
            tried -> {
              requireNoneRefused(tried.standings());
              return tried.growth().withNoticeOf(IdTexts.encode(named.forms()).length);
            },
            people.workers());
  }

  static void requireNoneRefused(byte[] standings) {
    if (count(standings, Standing.NEEDS_OVERRIDE) > 0) {
      throw Refusal.conflict(
          "That purpose is kept, so nothing was erased. See `shredlog purpose list`. To erase it all the same, add --override-keep, which the receipt records.");
    }
    long returned = count(standings, Standing.NEEDS_NEW_REF);
    if (returned > 0) {
      throw Refusal.conflict(
          "Nothing was erased, since %,d of these people have been readmitted, and this may be the request of an earlier life. To erase their new lives, give a --ref that no earlier erasure of theirs had. Otherwise leave them out: `shredlog erasure show` tells who they are."
              .formatted(returned));
    }
  }

  private static long count(byte[] standings, int bit) {
    return IntStream.range(0, standings.length)
        .filter(p -> Standing.has(standings[p], bit))
        .count();
  }

  private CompletableFuture<Checked> check(Part part) {
    return people
        .nameForErasure(part.ids(), new NamesakeKeys(node, ledger, keys))
        .thenCompose(
            named ->
                PurposeView.read(node, ledger)
                    .thenCompose(
                        view ->
                            new MoveGuard(people, view)
                                .checkErasure(named, part.first(), asker.purpose())
                                .thenCompose(_ -> checkTables(part, named, view))
                                .thenApply(_ -> new Checked(named, view))));
  }

  private CompletableFuture<Void> checkTables(Part part, Named named, PurposeView view) {
    return asker.purpose() != null
        ? Futures.done()
        : new TableLives(people, view, named, part.first())
            .check(keepUntilMillis(), node.time().bestGuess());
  }

  private CompletableFuture<Map<String, long[]>> unused(Part part, Checked checked) {
    return asker.purpose() != null
        ? CompletableFuture.completedFuture(Map.of())
        : new UnusedPurposes(
                people, keys.keys(), checked.view, checked.named, part.first(), keepUntilMillis())
            .find()
            .thenApply(ErasureChecks::inWords);
  }

  private @Nullable Long keepUntilMillis() {
    Terms terms = asker.terms();
    return terms == null ? null : terms.keepUntilMillis();
  }

  private static Map<String, long[]> inWords(Map<String, BitSet> unused) {
    var words = new TreeMap<String, long[]>();
    unused.forEach((purpose, bits) -> words.put(purpose, bits.toLongArray()));
    return words;
  }
}
