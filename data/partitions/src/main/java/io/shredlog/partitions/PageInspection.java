package io.shredlog.partitions;

import io.shredlog.env.Futures;
import io.shredlog.env.Repeat;
import io.shredlog.env.Workers;
import io.shredlog.keyshards.Keys;
import io.shredlog.records.EventBatch;
import io.shredlog.schemas.MissingSchemas;
import io.shredlog.sealing.EarlierReading;
import io.shredlog.sealing.Form;
import io.shredlog.sealing.KeyBatch;
import io.shredlog.sealing.Misplacement;
import io.shredlog.sealing.Opening;
import io.shredlog.sealing.SealPlan;
import io.shredlog.sealing.StreamRules;
import io.shredlog.sealing.UnopenableException;
import io.shredlog.sealing.ids.KeyId;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Opens a page of sealed events of which no partition knows anything, such as who was assigned
 * them: those of a backup from before 0.3.0, or deleted ones. It answers one question.
 */
public final class PageInspection {
  private static final int PAGE_BYTES = 384 << 10;

  private final Keys keys;
  private final Workers workers;
  private final StreamRules rules;
  private final StoredEvents source;
  private final EventBatch sealed = new EventBatch();
  private final EventBatch opened = new EventBatch();
  private final KeyBatch people = new KeyBatch();
  private final Opening opening = new Opening();
  private final SealPlan plan = new SealPlan();
  private final SealPlan asSealed = new SealPlan();
  private final SortedMap<Long, List<KeyId>> assigned = new TreeMap<>();
  private boolean misplaced;

  public PageInspection(
      Keys keys, Workers workers, StreamRules rules, StoredPage page, int largestEventBytes) {
    this.keys = keys;
    this.workers = workers;
    this.rules = rules.assigning(StreamRules.Assigned.NONE);
    source = new StoredEvents(page, 0, Long.MAX_VALUE, largestEventBytes);
  }

  /**
   * The owners of the events that were assigned, by offset. Each such event is under the key of
   * someone whom it does not name.
   */
  public CompletableFuture<SortedMap<Long, List<KeyId>>> assignments() {
    return eachPage(() -> {}).thenApply(_ -> assigned);
  }

  /** Whether any event has something that its owner's erasure would not reach. */
  public CompletableFuture<Boolean> hasMisplacedValues(Misplacement judge) {
    StreamRules withOwners = rules.assigning(offset -> assigned.getOrDefault(offset, List.of()));
    return eachPage(
            () -> {
              MissingSchemas.requireNone(plan);
              misplaced = judge.isIn(withOwners, opening, opened);
            })
        .thenApply(_ -> misplaced);
  }

  private CompletableFuture<?> eachPage(Runnable then) {
    return Repeat.on(workers, () -> source.hasMore() && !misplaced ? step(then) : Repeat.STOP);
  }

  private CompletableFuture<Boolean> step(Runnable then) {
    source.decode(sealed.clear(), PAGE_BYTES);
    return inspect(then);
  }

  private CompletableFuture<Boolean> inspect(Runnable then) {
    return Futures.done()
        .thenCompose(
            _ -> {
              opening.collect(sealed, people.clear());
              return keys.resolve(people, Keys.Need.FIND, Keys.Urgency.BULK);
            })
        .thenComposeAsync(_ -> keys.open(opening, people, true, opened, workers), workers)
        .thenRun(this::findAssigned)
        .thenRun(then)
        .thenApply(_ -> true)
        .whenComplete((_, _) -> people.clear())
        .exceptionallyComposeAsync(error -> goRound(error, then), workers);
  }

  /** Nobody can read an event that does not open, and it must not hold the others up. */
  private CompletableFuture<Boolean> goRound(Throwable error, Runnable then) {
    if (!(Futures.cause(error) instanceof UnopenableException broken)) {
      return CompletableFuture.failedFuture(error);
    }
    var rest = sealed.events().stream().filter(event -> event.offset() != broken.offset()).toList();
    if (rest.size() == sealed.count()) {
      return CompletableFuture.failedFuture(error);
    }
    sealed.clear();
    rest.forEach(sealed::add);
    return inspect(then);
  }

  private void findAssigned() {
    plan.scan(rules, opened, Form.MASKED, new KeyBatch());
    int[] candidates =
        IntStream.range(0, opened.count())
            .filter(event -> !plan.unnamedOwners(event, opening).isEmpty())
            .toArray();
    if (candidates.length == 0) {
      return;
    }
    // Those releases found people where today's reading finds none, as in a quoted placeholder.
    asSealed.scan(EarlierReading.of(rules), opened, Form.MASKED, new KeyBatch());
    for (int event : candidates) {
      List<KeyId> owners = plan.unnamedOwners(event, opening);
      if (!asSealed.named(event).containsAll(owners)) {
        assigned.put(opened.offset(event), owners);
      }
    }
  }
}
