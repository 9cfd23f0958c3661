package io.shredlog.partitions.pages;

import io.shredlog.env.Futures;
import io.shredlog.env.Workers;
import io.shredlog.keyshards.ErasureGuard;
import io.shredlog.keyshards.Keys;
import io.shredlog.partitions.EventPage;
import io.shredlog.partitions.LargeEvents;
import io.shredlog.partitions.StoredEvents;
import io.shredlog.partitions.StoredPage;
import io.shredlog.partitions.View;
import io.shredlog.partitions.ViewPage;
import io.shredlog.records.EventBatch;
import io.shredlog.sealing.Form;
import io.shredlog.sealing.KeyBatch;
import io.shredlog.sealing.LifeStamp;
import io.shredlog.sealing.Opening;
import io.shredlog.sealing.Policy;
import io.shredlog.sealing.SealPlan;
import io.shredlog.sealing.StreamRules;
import io.shredlog.sealing.blanks.DecodableBlanks;
import io.shredlog.sealing.blanks.EmptiedHeaders;
import io.shredlog.sealing.blanks.RowMarks;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Turns stored batches into what a consumer gets: decodes them, opens what is sealed, and masks
 * what a policy calls personal and is not sealed yet. It keeps its buffers from one page to the
 * next.
 */
public final class PageMaker {
  /** A page ends early once it has grown this much, however well its batches were compressed. */
  private static final long MAX_GROWTH = 8;

  private static final long MAX_DECODED_BYTES = 6 << 20;

  /**
   * An attached policy that is newer than the batches.
   *
   * @param sealedBy the one that sealed them, if they are sealed
   * @param onlyReadAnew whether the policy says nothing new, and only this release's reading may
   */
  record Newer(StreamRules rules, @Nullable StreamRules sealedBy, boolean onlyReadAnew) {}

  /**
   * One page to make.
   *
   * @param typing the policy that is stored, if {@link StoredTypes} needs it
   * @param rules gives the newest policy's, which few pages need
   */
  record Order(
      View view,
      long offset,
      long endOffset,
      int maxBytes,
      int largestEventBytes,
      @Nullable Newer newer,
      @Nullable StreamRules typing,
      Supplier<@Nullable StreamRules> rules,
      Priority priority,
      Workers workers) {
    @Nullable StreamRules mask() {
      return newer == null ? null : newer.rules();
    }

    boolean isOnlyReadAnew() {
      return newer != null && newer.onlyReadAnew();
    }

    long mostDecodedBytes() {
      return Math.min(MAX_GROWTH * maxBytes, MAX_DECODED_BYTES);
    }
  }

  private final Keys keys;
  private final RandomGenerator entropy;
  private final KeyBatch people = new KeyBatch();
  private final Opening opening = new Opening();
  private final SealPlan plan = SealPlan.forWindows();
  private final StoredTypes storedTypes = new StoredTypes();
  private final EventPage own = new EventPage();

  /** In a table's page, the rows that still have someone's values. */
  private final BitSet ownedRows = new BitSet();

  private final PartialKeys partialKeys = new PartialKeys();

  private EventPage page = own;
  private Form form = Form.PRODUCED;
  private boolean serving;
  private boolean servingTable;
  private long endOffset;
  private long heldBytes;
  private long decodedBytes;

  public PageMaker(Keys keys, RandomGenerator entropy) {
    this.entropy = entropy;
    this.keys = keys;
  }

  /** The most that a page has taken. Its plan grew with it, whoever owns the page. */
  long heldBytes() {
    return heldBytes;
  }

  /** The size of the events that the last page began with. */
  long decodedBytes() {
    return decodedBytes;
  }

  CompletableFuture<ViewPage> make(Order order, StoredPage stored) {
    return fill(order, stored, own).thenApply(_ -> own.encode(order.offset()));
  }

  /**
   * As {@link #make}, for a consumer, and not for sealing again.
   *
   * @param table whether a row that lacks part of its key could pass for another. It then gets no
   *     key, or is left out if nobody's values are left in it.
   */
  CompletableFuture<ViewPage> serve(Order order, StoredPage stored, boolean table) {
    return serve(order, fill(order, stored, own, true, table), table);
  }

  /** The same, of events that are at hand, which are never a table's. */
  CompletableFuture<ViewPage> serve(Order order, JustSealed.Stretch known) {
    return serve(order, fillWith(order, known), false);
  }

  private CompletableFuture<ViewPage> serve(
      Order order, CompletableFuture<Void> filled, boolean table) {
    return filled.thenApply(
        _ -> {
          boolean marked = form == Form.SEALED ? order.view().open() : order.mask() != null;
          EventBatch rows = own.events();
          boolean brokenKeys =
              marked
                  && table
                  && IntStream.range(0, rows.count())
                      .anyMatch(row -> partialKeys.lacksPart(rows, row));
          if (brokenKeys) {
            own.remove(row -> !ownedRows.get(row) && RowMarks.isKeyBroken(rows, row));
          }
          if (marked && DecodableBlanks.mend(own.events(), order.rules(), own.spare())) {
            own.swap();
          }
          if (brokenKeys) {
            RowMarks.copyWithoutKeys(
                own.events(), row -> partialKeys.lacksPart(own.events(), row), own.spare());
            own.swap();
          }
          if (marked) {
            EmptiedHeaders.mend(own.events());
          }
          if (marked && LifeStamp.dropFrom(own.events(), own.spare())) {
            own.swap();
          }
          if (table && form == Form.SEALED && !marked) {
            PartialKeys.markForLibrary(own, opening, people);
          }
          return own.encode(order.offset());
        });
  }

  CompletableFuture<Void> fill(Order order, StoredPage stored, EventPage into) {
    return fill(order, stored, into, false, false);
  }

  private CompletableFuture<Void> fill(
      Order order, StoredPage stored, EventPage into, boolean forConsumer, boolean table) {
    serving = forConsumer;
    servingTable = table;
    ownedRows.clear();
    partialKeys.clear();

    page = into;
    storedTypes.use(order.typing());
    decode(order, stored);
    if (form != Form.SEALED || order.newer() == null) {
      // A newer policy may find someone inside another's envelope.
      page.sift(form);
    }
    if (form != Form.SEALED) {
      return mask(order, form, null, null);
    }
    if (!order.view().open()) {
      StreamRules newer = order.mask();
      if (newer == null) {
        return finish(this::storedType, null);
      }
      var resealing = new Resealing(keys, entropy, order, newer, storedTypes, page.events());
      return resealing
          .run(page.spare())
          .thenCompose(
              ticket -> {
                page.swap();
                endOffset = Math.min(endOffset, resealing.endOffset());
                return finish(resealing::type, ticket);
              });
    }
    opening.collect(page.events(), people.clear());
    if (table) {
      partialKeys.noteSealed(page.events(), opening);
    }
    return withKeys(order, Keys.Need.FIND, ticket -> open(order, ticket));
  }

  private CompletableFuture<Void> fillWith(Order order, JustSealed.Stretch known) {
    page = own;
    storedTypes.use(order.typing());
    EventBatch events = page.clear().events();
    List<String> types = new ArrayList<>();
    long next = order.offset();
    for (JustSealed.Kept batch : known.batches()) {
      events.addAll(batch.events(), next);
      types.addAll(batch.types());
      next += batch.offsets();
    }
    form = Form.SEALED;
    endOffset = next;
    decodedBytes = events.heldBytes();
    if (order.view().open() && storedTypes.mendBranches(events, types::get, page.spare())) {
      page.swap();
    }
    return finish(event -> storedTypes.of(types.get(event), page.events(), event), known.ticket());
  }

  private String storedType(int event) {
    return storedTypes.of(opening.typeOf(page.events(), event), page.events(), event);
  }

  private String openedType(int event) {
    return storedTypes.of(opening.type(event), page.events(), event);
  }

  /** Takes the wanted events of the first batches that share a form. */
  private void decode(Order order, StoredPage stored) {
    EventBatch events = page.clear().events();
    var source =
        new StoredEvents(stored, order.offset(), order.endOffset(), order.largestEventBytes());
    // A newer policy may give an event another type than it was sealed with.
    List<String> types = order.mask() == null ? order.view().types() : List.of();
    if (!types.isEmpty()) {
      source.only(type -> storedTypes.mayBeAmong(types, type));
    }
    form = source.hasMore() ? source.decode(events, order.mostDecodedBytes()) : Form.PRODUCED;
    endOffset = source.position();
    decodedBytes = events.heldBytes();
    if (form == Form.SEALED && !types.isEmpty()) {
      keepOnly(types);
    }
  }

  /** Blocks leave other types out by themselves. For other batches this still spares the keys. */
  private void keepOnly(List<String> types) {
    EventBatch events = page.events();
    IntPredicate wanted = event -> types.contains(storedType(event));
    if (!IntStream.range(0, events.count()).allMatch(wanted)) {
      EventBatch kept = page.spare();
      IntStream.range(0, events.count()).filter(wanted).forEach(event -> kept.add(events, event));
      page.swap();
    }
  }

  private CompletableFuture<Void> open(Order order, ErasureGuard ticket) {
    StreamRules sealedBy = order.newer() == null ? null : order.newer().sealedBy();
    if (sealedBy == null || order.view().quarantine() || !Withholding.isNeeded(page.events())) {
      return open(order, order.view().quarantine(), ticket, null);
    }
    var withholding = new Withholding(sealedBy);
    return keys.open(opening, people, false, withholding.withheld, order.workers())
        .thenCompose(_ -> open(order, true, ticket, withholding));
  }

  private CompletableFuture<Void> open(
      Order order, boolean quarantineToo, ErasureGuard ticket, @Nullable Withholding withholding) {
    return keys.open(opening, people, quarantineToo, page.spare(), order.workers())
        .thenCompose(
            _ -> {
              page.swap();
              noteOwnedRows(opening::isWhollyErasedOrLost);
              if (storedTypes.mendBranches(page.events(), opening::type, page.spare())) {
                page.swap();
              }
              return order.mask() == null
                  ? finish(this::openedType, ticket)
                  : mask(order, Form.MASKED, ticket, withholding);
            });
  }

  private CompletableFuture<Void> mask(
      Order order,
      Form plaintext,
      @Nullable ErasureGuard opened,
      @Nullable Withholding withholding) {
    StreamRules rules = order.mask();
    if (rules == null) {
      return finish(_ -> Policy.UNKNOWN_TYPE, null);
    }
    plan.scan(rules, page.events(), plaintext, people.clear());
    if (form == Form.SEALED && order.isOnlyReadAnew()) {
      plan.trustWhatWasDecoded(opening);
    }
    endOffset = plan.endOffset(endOffset);
    UnaryOperator<ErasureGuard> guard =
        serving ? UnknownSchemaTicket.guarding(plan, keys) : UnaryOperator.identity();
    return withKeys(
        order,
        Keys.Need.ERASED_OR_NOT,
        ticket -> {
          noteOwnedRows(plan::isWhollyErased);
          if (withholding != null) {
            withholding.mask(plan, page.events(), page.spare());
            page.swap();
          } else if (!plan.masksNothing()) {
            if (order.view().masking() == View.Masking.BUT_FINDINGS) {
              plan.scrub(page.spare());
            } else {
              plan.mask(page.spare());
            }
            page.swap();
          }
          if (order.view().masking() == View.Masking.AND_QUARANTINED) {
            EventBatch masked = page.events();
            Withholding.withholdFindings(plan, masked, page.spare());
            page.swap();
            if (servingTable) {
              partialKeys.noteWithheld(masked, page.events());
            }
          }
          ErasureGuard both = opened == null ? ticket : new BothGuards(opened, ticket);
          return finish(plan::type, guard.apply(both));
        });
  }

  private void noteOwnedRows(IntPredicate whollyErased) {
    if (servingTable) {
      IntStream.range(0, page.events().count())
          .filter(whollyErased.negate())
          .forEach(ownedRows::set);
    }
  }

  private CompletableFuture<Void> withKeys(
      Order order, Keys.Need need, Function<ErasureGuard, CompletableFuture<Void>> next) {
    CompletableFuture<ErasureGuard> resolved = keys.resolve(people, need, order.priority().urgency);
    // A large event goes on in another task, since this one's callers still hold its stored form.
    CompletableFuture<Void> made =
        resolved.isDone() && order.largestEventBytes() <= LargeEvents.ORDINARY_BYTES
            ? resolved.thenCompose(next)
            : resolved.thenComposeAsync(next, order.workers());
    return made.whenComplete((_, _) -> people.clear());
  }

  private CompletableFuture<Void> finish(
      IntFunction<String> typeOf, @Nullable ErasureGuard ticket) {
    page.finish(endOffset, typeOf, ticket);
    heldBytes = Math.max(heldBytes, page.heldBytes());
    page = own;
    return Futures.done();
  }
}
