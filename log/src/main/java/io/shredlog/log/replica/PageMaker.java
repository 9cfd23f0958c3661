package io.shredlog.log.replica;

import io.shredlog.keys.KeyTicket;
import io.shredlog.keys.Keys;
import io.shredlog.log.StoredBatch;
import io.shredlog.log.StoredPage;
import io.shredlog.log.View;
import io.shredlog.log.ViewPage;
import io.shredlog.records.BatchWriter;
import io.shredlog.records.Compression;
import io.shredlog.records.EventBatch;
import io.shredlog.runtime.Workers;
import io.shredlog.sealing.Form;
import io.shredlog.sealing.KeyBatch;
import io.shredlog.sealing.Opening;
import io.shredlog.sealing.Plan;
import io.shredlog.sealing.Policy;
import io.shredlog.sealing.StreamRules;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Turns stored batches into what a consumer gets: decodes them, opens what is sealed, and masks
 * what a policy calls personal and is not sealed yet. It keeps its buffers from one page to the
 * next.
 */
final class PageMaker {
  /** A page ends early once it has grown this much, however well its batches were compressed. */
  private static final long MAX_GROWTH = 8;

  /**
   * One page to make.
   *
   * @param mask the rules of an attached policy that is newer than the batches, if there is one
   */
  record Order(
      StoredPage stored,
      View view,
      long offset,
      long endOffset,
      int maxBytes,
      @Nullable StreamRules mask,
      Priority priority,
      Workers workers) {}

  private final Keys keys;
  private final RandomGenerator entropy;
  private final KeyBatch people = new KeyBatch();
  private final Opening opening = new Opening();
  private final Plan plan = new Plan();
  private final BatchWriter writer = new BatchWriter(Compression.NONE);
  private EventBatch events = new EventBatch();
  private EventBatch spare = new EventBatch();
  private Form form = Form.PRODUCED;
  private long endOffset;

  PageMaker(Keys keys, RandomGenerator entropy) {
    this.entropy = entropy;
    this.keys = keys;
  }

  long heldBytes() {
    return Math.max(events.heldBytes(), spare.heldBytes());
  }

  CompletableFuture<ViewPage> make(Order order) {
    decode(order);
    if (form != Form.SEALED) {
      return mask(order, form, null);
    }
    if (!order.view().open()) {
      StreamRules newer = order.mask();
      if (newer == null) {
        return page(order, this::storedType, null);
      }
      return new Resealing(keys, entropy, order, newer, events)
          .run()
          .thenCompose(
              result -> {
                events = result.events();
                return page(order, this::storedType, result.ticket());
              });
    }
    opening.collect(events, people.clear());
    return withKeys(order, Keys.Need.FIND, ticket -> open(order, ticket));
  }

  private String storedType(int event) {
    return opening.typeOf(events, event);
  }

  /** Takes the wanted events of the first batches that share a form. */
  private void decode(Order order) {
    events.clear();
    endOffset = Math.min(order.endOffset(), order.stored().endOffset());
    form = Form.PRODUCED;
    boolean first = true;
    for (StoredBatch batch : order.stored().batches()) {
      if (batch.endOffset() <= order.offset() || batch.baseOffset() >= endOffset) {
        continue;
      }
      boolean tooWide = batch.endOffset() - order.offset() > Integer.MAX_VALUE;
      if (!first
          && (batch.form() != form
              || tooWide
              || events.sizeBytes() > MAX_GROWTH * order.maxBytes())) {
        endOffset = batch.baseOffset();
        return;
      }
      first = false;
      form = batch.form();
      if (batch.baseOffset() >= order.offset() && batch.endOffset() <= endOffset) {
        events.read(batch.bytes().duplicate());
      } else {
        spare.clear().read(batch.bytes().duplicate());
        for (int event = 0; event < spare.count(); event++) {
          if (spare.offset(event) >= order.offset() && spare.offset(event) < endOffset) {
            events.add(spare, event);
          }
        }
      }
    }
  }

  private CompletableFuture<ViewPage> open(Order order, KeyTicket ticket) {
    opening.open(order.view().quarantine(), spare.clear());
    swap();
    return order.mask() == null
        ? page(order, opening::type, ticket)
        : mask(order, Form.MASKED, ticket);
  }

  private CompletableFuture<ViewPage> mask(
      Order order, Form plaintext, @Nullable KeyTicket opened) {
    StreamRules rules = order.mask();
    if (rules == null) {
      return page(order, _ -> Policy.UNKNOWN_TYPE, null);
    }
    plan.scan(rules, events, plaintext, people.clear());
    return withKeys(
        order,
        Keys.Need.ERASED_OR_NOT,
        ticket -> {
          plan.mask(spare.clear());
          swap();
          return page(order, plan::type, opened == null ? ticket : new BothTickets(opened, ticket));
        });
  }

  private CompletableFuture<ViewPage> withKeys(
      Order order, Keys.Need need, Function<KeyTicket, CompletableFuture<ViewPage>> next) {
    CompletableFuture<KeyTicket> resolved = keys.resolve(people, need, order.priority().urgency);
    CompletableFuture<ViewPage> page =
        resolved.isDone()
            ? resolved.thenCompose(next)
            : resolved.thenComposeAsync(next, order.workers());
    return page.whenComplete((_, _) -> people.clear());
  }

  private void swap() {
    EventBatch made = spare;
    spare = events;
    events = made;
  }

  private CompletableFuture<ViewPage> page(
      Order order, IntFunction<String> typeOf, @Nullable KeyTicket ticket) {
    List<String> types = new ArrayList<>(events.count());
    for (int event = 0; event < events.count(); event++) {
      types.add(typeOf.apply(event));
    }
    byte[] batch = writer.clear().addAll(events).coverThrough(endOffset - 1).toArray();
    return CompletableFuture.completedFuture(
        new ViewPage(order.offset(), endOffset, ByteBuffer.wrap(batch), types, ticket));
  }
}
