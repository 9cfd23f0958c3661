package io.shredlog.keeper;

import io.shredlog.cluster.HoldStamp;
import io.shredlog.cluster.Metadata;
import io.shredlog.cluster.NodeContext;
import io.shredlog.env.Clock;
import io.shredlog.env.Nothing;
import io.shredlog.env.Refusal;
import io.shredlog.env.Workers;
import io.shredlog.keeper.client.LedgerClient;
import io.shredlog.keeper.ledger.Command;
import io.shredlog.keeper.ledger.HoldSummary;
import io.shredlog.keeper.ledger.LedgerQueries;
import io.shredlog.keeper.ledger.LedgerQueries.Edition;
import io.shredlog.keeper.ledger.LedgerQueries.HeldGroup;
import io.shredlog.keeper.ledger.LedgerQueries.HeldPage;
import io.shredlog.keeper.ledger.LedgerQueries.HoldsAfter;
import io.shredlog.sealing.ids.KeyId;
import io.shredlog.sealing.ids.KeyIds;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Tells whatever deletes events who is under a legal hold. Thread-safe. */
public final class LegalHolds {
  /** Retention acts on no older answer, so a new hold is in force once this has passed. */
  public static final Duration GOOD_FOR = Duration.ofSeconds(2);

  private static final long SHARED_FOR_NANOS = Duration.ofMillis(500).toNanos();
  private static final int MOST_REFS_NAMED = 10;
  private static final int MOST_READINGS = 4;

  /** Each held person's references, as of a time or later. */
  public record Held(Map<KeyId, List<String>> people, long askedAtNanos) {
    /**
     * Whether nobody is held but those of an earlier answer. It is quick if nothing has changed.
     */
    @SuppressWarnings("ReferenceEquality")
    public boolean isWithin(Map<KeyId, List<String>> earlier) {
      return earlier == people || earlier.keySet().containsAll(people.keySet());
    }

    /** Every reference, for a message. */
    public String refs() {
      return describe(people.values().stream().flatMap(List::stream).distinct().toList());
    }
  }

  private record Known(@Nullable Edition edition, Map<KeyId, List<String>> people) {}

  private final LedgerClient ledger;
  private final Metadata metadata;
  private final Workers workers;
  private final Clock clock;
  private @Nullable CompletableFuture<Held> shared;
  private long sharedAtNanos;
  private HoldStamp sharedStamp = new HoldStamp("");
  private volatile Known known = new Known(null, Map.of());

  public LegalHolds(NodeContext node) {
    ledger = new LedgerClient(node);
    metadata = node.metadata();
    clock = node.env().clock();
    workers = node.env().threads().live();
  }

  /** Names some holds in a sentence, such as "legal hold CASE-12". */
  public static String describe(Collection<String> refs) {
    List<String> sorted = List.copyOf(new TreeSet<>(refs));
    int more = sorted.size() - MOST_REFS_NAMED;
    return (sorted.size() == 1 ? "legal hold " : "legal holds ")
        + String.join(", ", sorted.subList(0, Math.min(sorted.size(), MOST_REFS_NAMED)))
        + (more > 0 ? " and " + more + " more" : "");
  }

  /** Counts the holds, and the requests that they keep. */
  public static CompletableFuture<HoldSummary> summary(LedgerClient ledger) {
    return summaryAfter(ledger, null, new ArrayList<>());
  }

  private static CompletableFuture<HoldSummary> summaryAfter(
      LedgerClient ledger, @Nullable KeyId id, List<HoldSummary> parts) {
    return ledger
        .call(LedgerQueries.HOLD_SUMMARY, new HoldsAfter(id, null))
        .thenCompose(
            page -> {
              parts.add(page.summary());
              return page.next() == null
                  ? CompletableFuture.completedFuture(HoldSummary.sum(parts))
                  : summaryAfter(ledger, page.next(), parts);
            });
  }

  /** Asks the keepers now. They send the holds only if any has changed since the last answer. */
  public CompletableFuture<Held> latest() {
    return latest(MOST_READINGS);
  }

  // Several pages take long, so they are of use only once the keepers have confirmed their edition.
  private CompletableFuture<Held> latest(int readingsLeft) {
    if (readingsLeft == 0) {
      throw Refusal.unavailable(
          "The legal holds are changing faster than they can be read. Try again.");
    }
    long askedAtNanos = clock.nanos();
    Known before = known;
    return ledger
        .call(LedgerQueries.HELD, new HoldsAfter(null, before.edition))
        .thenComposeAsync(
            first -> {
              if (first.edition().equals(before.edition)) {
                return CompletableFuture.completedFuture(new Held(before.people, askedAtNanos));
              }
              return readOn(first, new HashMap<>())
                  .thenCompose(
                      people ->
                          first.next() == null
                              ? CompletableFuture.completedFuture(new Held(people, askedAtNanos))
                              : latest(readingsLeft - 1));
            },
            workers);
  }

  /** Learns the holds from this page on, unless their edition changes meanwhile. */
  private CompletableFuture<Map<KeyId, List<String>>> readOn(
      HeldPage page, Map<KeyId, List<String>> people) {
    add(page.groups(), people);
    if (page.next() == null) {
      return CompletableFuture.completedFuture(learn(page.edition(), people));
    }
    return ledger
        .call(LedgerQueries.HELD, new HoldsAfter(page.next(), null))
        .thenComposeAsync(
            next ->
                next.edition().equals(page.edition())
                    ? readOn(next, people)
                    : CompletableFuture.completedFuture(Map.of()),
            workers);
  }

  /**
   * Writes erasure entries for ids that are no person's once a check has passed, unless a hold is
   * placed after that check begins.
   */
  public CompletableFuture<Void> eraseAfter(
      Supplier<CompletableFuture<?>> check, KeyIds ids, String ref, String principal) {

    return ledger
        .call(LedgerQueries.VERSION, Nothing.NOTHING)
        .thenCompose(
            version ->
                check
                    .get()
                    .thenApply(_ -> new Command.EraseUnlessHeld(ids, ref, principal, version)))
        .thenCompose(ledger::submit)
        .thenAccept(
            outcome -> {
              if (outcome.held() > 0) {
                throw HoldStamp.placedMeanwhile();
              }
            });
  }

  /** An answer that a node's partitions share. Check it with {@link #isGood} before acting. */
  public synchronized CompletableFuture<Held> recent() {
    // A hold waits out older answers only if some stream expires, which one may have begun to
    // since.
    return shared == null
            || !sharedStamp.equals(HoldStamp.of(metadata.image()))
            || (shared.isDone() && clock.nanos() - sharedAtNanos > SHARED_FOR_NANOS)
        ? refresh()
        : shared;
  }

  /** Asks the keepers now, so that no later {@link #recent} answer is older than this call. */
  public synchronized CompletableFuture<Held> refresh() {
    sharedAtNanos = clock.nanos();
    sharedStamp = HoldStamp.of(metadata.image());
    shared = latest();
    return shared;
  }

  /** Whether every hold that has been acknowledged is in that answer. */
  public boolean isGood(Held held) {
    return clock.nanos() - held.askedAtNanos < GOOD_FOR.toNanos();
  }

  /** Refuses unless a recent answer shows that nobody is held but those of an earlier one. */
  public void requireNoneBut(Map<KeyId, List<String>> earlier, Held now) {
    if (!isGood(now) || !now.isWithin(earlier)) {
      throw Refusal.unavailable("The legal holds may have changed.");
    }
  }

  /** Gives the same map while nothing changes, which makes comparing two answers cheap. */
  private Map<KeyId, List<String>> learn(
      @Nullable Edition edition, Map<KeyId, List<String>> people) {
    Map<KeyId, List<String>> before = known.people;
    var now = new Known(edition, people.equals(before) ? before : people);
    known = now;
    return now.people;
  }

  private static Map<KeyId, List<String>> add(
      List<HeldGroup> groups, Map<KeyId, List<String>> people) {
    groups.forEach(group -> group.ids().toList().forEach(id -> people.put(id, group.refs())));
    return people;
  }
}
