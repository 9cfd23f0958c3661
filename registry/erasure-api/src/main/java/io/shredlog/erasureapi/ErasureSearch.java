package io.shredlog.erasureapi;

import io.shredlog.cluster.Grant;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.admin.Route;
import io.shredlog.env.Futures;
import io.shredlog.env.Refusal;
import io.shredlog.keeper.ErasureState;
import io.shredlog.keeper.LegalHolds;
import io.shredlog.keeper.client.LedgerClient;
import io.shredlog.keeper.ledger.Erasures;
import io.shredlog.keeper.ledger.HoldSummary;
import io.shredlog.keeper.ledger.LedgerCalls;
import io.shredlog.keeper.ledger.LedgerQueries;
import io.shredlog.sealing.ids.LetterCase;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Finds erasure requests by part of their reference, newest first, with what each waits for. */
public final class ErasureSearch {
  public static final Route<Query, Matches> SEARCH =
      Route.query(
          "erasure/search",
          "Find erasure requests, newest first, and those that a legal hold keeps.",
          Grant.ERASE,
          Query.class,
          Matches.class);

  /** How many positions a query may have in {@code repeating}. */
  public static final int MOST_REPEATING = 1000;

  /** How many repeats an answer has at most. */
  public static final int MOST_REPEATS = LedgerQueries.MOST_REPEATS;

  private static final int PAGE_SIZE = 20;

  /** How many positions are read from the ledger at once. */
  private static final int WINDOW = 1000;

  private static final int MOST_WINDOWS = 100;

  /**
   * Requests that begin before a position, or the newest.
   *
   * @param text part of a reference, in any letter case
   * @param repeating up to 1,000 positions, whose repeats are wanted in place of the text's
   */
  public record Query(
      @Nullable String text, @Nullable Long before, @Nullable List<Long> repeating) {
    public Query(@Nullable String text, @Nullable Long before) {
      this(text, before, null);
    }
  }

  /**
   * Ask again before {@code next}, if it is there, even if this page is empty.
   *
   * @param held on the first page only
   * @param repeats likewise, and only for a text: the newest 20 references that asked for people
   *     whom other requests had erased already
   */
  public record Matches(
      List<Held> held, List<Match> erasures, @Nullable Long next, List<Match> repeats) {}

  public record Match(ErasureRoutes.Request request, List<String> waitingFor) {}

  /** The people of one reference who wait for the release of the holds that are named. */
  public record Held(
      @Nullable String ref,
      String requestedBy,
      int people,
      List<String> holds,
      @Nullable String purpose) {}

  private record Page(List<Erasures.Story> stories, @Nullable Long next) {}

  private final NodeContext node;
  private final LedgerClient ledger;

  ErasureSearch(NodeContext node, LedgerClient ledger) {
    this.node = node;
    this.ledger = ledger;
  }

  CompletableFuture<Matches> search(Query query) {
    String text = LetterCase.lower(Objects.requireNonNullElse(query.text(), ""));
    long before = Math.max(1, Objects.requireNonNullElse(query.before(), Long.MAX_VALUE));
    // Holds are read first, so that a request which is released meanwhile is not missed.
    CompletableFuture<List<Held>> held =
        query.before() == null ? held(text) : CompletableFuture.completedFuture(List.of());
    return held.thenCompose(_ -> ledger.progress())
        .thenCompose(now -> scan(text, Math.min(before, now.end() + 1), 0, new ArrayList<>()))
        .thenCompose(
            page ->
                matches(page.stories())
                    .thenCombine(
                        query.repeating() == null
                            ? repeats(query.before() == null ? text : "")
                            : repeatsOf(query.repeating()),
                        (found, again) ->
                            new Matches(held.resultNow(), found, page.next(), again)));
  }

  private CompletableFuture<List<Match>> repeats(String text) {
    return text.isEmpty()
        ? CompletableFuture.completedFuture(List.of())
        : ledger
            .call(LedgerQueries.REPEATS, new LedgerCalls.Named(ledger.cluster(), text))
            .thenCompose(reply -> matches(reply.stories()));
  }

  private CompletableFuture<List<Match>> repeatsOf(List<Long> positions) {
    if (positions.size() > MOST_REPEATING || positions.stream().anyMatch(Objects::isNull)) {
      throw Refusal.invalid("Give up to %d positions in `repeating`.".formatted(MOST_REPEATING));
    }
    return ledger
        .call(LedgerQueries.REPEATS_OF, positions.stream().mapToLong(Long::longValue).toArray())
        .thenCompose(reply -> matches(reply.stories()));
  }

  private CompletableFuture<List<Match>> matches(List<Erasures.Story> stories) {
    return Futures.all(stories.stream().map(this::match).toList());
  }

  private CompletableFuture<Page> scan(
      String text, long before, int windows, List<Erasures.Story> found) {
    if (before <= 1 || found.size() == PAGE_SIZE || windows == MOST_WINDOWS) {
      return CompletableFuture.completedFuture(new Page(found, before <= 1 ? null : before));
    }
    int size = (int) Math.min(text.isEmpty() ? PAGE_SIZE : WINDOW, before - 1);
    return ledger
        .call(LedgerQueries.STORIES, new LedgerQueries.After(before - 1 - size, size, false))
        .thenCompose(
            reply -> {
              long next = before;
              for (Erasures.Story story : reply.stories().reversed()) {
                if (story.run().after() + 1 < before && found.size() < PAGE_SIZE) {
                  next = story.run().after() + 1;
                  if (contains(story.run().ref(), text) && story.run().termsInForce().isRequest()) {
                    found.add(story);
                  }
                }
              }
              return scan(text, next, windows + 1, found);
            });
  }

  private CompletableFuture<Match> match(Erasures.Story story) {
    ErasureRoutes.Request request = ErasureHandler.requestOf(story);
    if (request.state().reached(ErasureState.ERASED_IN_PART)) {
      return CompletableFuture.completedFuture(new Match(request, List.of()));
    }
    long last = story.position();
    return ledger
        .call(LedgerQueries.PROGRESS, new LedgerQueries.Awaited(last, ErasureState.ACCEPTED))
        .thenApply(
            now ->
                new Match(request, Copies.waitingForInBrief(node.metadata().image(), now, last)));
  }

  private CompletableFuture<List<Held>> held(String text) {
    return LegalHolds.summary(ledger).thenApply(holds -> held(holds.kept(), text));
  }

  private static List<Held> held(List<HoldSummary.KeptRequest> kept, String text) {
    return kept.stream()
        .map(
            one ->
                new Held(
                    one.asker().ref(),
                    one.asker().principal(),
                    one.people().people(),
                    one.holds(),
                    one.asker().purpose()))
        .filter(
            held ->
                contains(held.ref(), text)
                    || held.holds().stream().anyMatch(hold -> contains(hold, text)))
        .sorted(
            Comparator.comparing((Held held) -> String.valueOf(held.ref()))
                .thenComparing(Held::requestedBy))
        .toList();
  }

  private static boolean contains(@Nullable String ref, String text) {
    return LetterCase.lower(Objects.requireNonNullElse(ref, "")).contains(text);
  }
}
