package io.shredlog.migration.quarantine;

import io.shredlog.env.Env;
import io.shredlog.env.Futures;
import io.shredlog.env.Nothing;
import io.shredlog.env.Refusal;
import io.shredlog.env.Repeat;
import io.shredlog.env.Words;
import io.shredlog.keyshards.ErasureGuard;
import io.shredlog.keyshards.Keys;
import io.shredlog.migration.api.ExportRoutes.Exported;
import io.shredlog.migration.api.ExportRoutes.Place;
import io.shredlog.migration.api.QuarantineRoutes.Found;
import io.shredlog.migration.api.QuarantineRoutes.Quarantined;
import io.shredlog.migration.export.EventText;
import io.shredlog.partitions.EventPage;
import io.shredlog.partitions.LogCut;
import io.shredlog.partitions.Partition;
import io.shredlog.partitions.PartitionEvents;
import io.shredlog.partitions.PartitionState;
import io.shredlog.partitions.View;
import io.shredlog.records.BatchWriter;
import io.shredlog.records.EventBatch;
import io.shredlog.schemas.MissingSchemas;
import io.shredlog.sealing.Form;
import io.shredlog.sealing.KeyBatch;
import io.shredlog.sealing.Opening;
import io.shredlog.sealing.SealPlan;
import io.shredlog.sealing.StreamRules;
import io.shredlog.sealing.StreamRules.Assigned;
import io.shredlog.sealing.ids.KeyId;
import io.shredlog.sealing.ids.Life;
import io.shredlog.sealing.ids.PersonId;
import io.shredlog.sealing.ids.Purpose;
import io.shredlog.sealing.schema.Schemas;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** One request's work on a partition's events under some quarantine keys, on the bulk workers. */
final class QuarantinedEvents {
  private static final int PAGE_BYTES = 384 << 10;
  private static final int ENOUGH_EVENTS = 10_000;
  private static final Duration ENOUGH_TIME = Duration.ofSeconds(2);

  private final Env env;
  private final Keys keys;
  private final Schemas schemas;
  private final Partition partition;
  private final PartitionState state;
  private final List<KeyId> quarantineKeys;
  private final EventPage page = new EventPage();
  private final Opening opening = new Opening();
  private final EventBatch single = new EventBatch();
  private final KeyBatch people = new KeyBatch();
  private long next;

  QuarantinedEvents(
      Env env, Keys keys, Schemas schemas, Partition partition, List<KeyId> quarantineKeys) {
    this.env = env;
    this.schemas = schemas;
    this.keys = keys;
    this.partition = partition;
    this.state = partition.state();
    this.quarantineKeys = quarantineKeys;
  }

  /** Searches the stored form for a while, and decrypts nothing. */
  CompletableFuture<Found> list(Place from) {
    return partition.cut().thenComposeAsync(cut -> list(from, cut), env.threads().bulk());
  }

  private CompletableFuture<Found> list(Place from, LogCut cut) {
    next = Math.max(from.offset(), state.startOffset());
    long end = Math.min(Objects.requireNonNullElse(from.endOffset(), Long.MAX_VALUE), cut.end());
    long deadline = env.clock().nanos() + ENOUGH_TIME.toNanos();
    var found = new ArrayList<Quarantined>();
    return Repeat.on(
            env.threads().bulk(),
            () ->
                next >= end || found.size() >= ENOUGH_EVENTS || env.clock().nanos() - deadline > 0
                    ? Repeat.STOP
                    : read(partition.asOf(cut), false, next, end).thenApply(_ -> take(found)))
        .thenApply(
            _ ->
                new Found(
                    found,
                    next < end
                        ? List.of(new Place(from.stream(), from.partition(), next, end))
                        : List.of()));
  }

  private boolean take(List<Quarantined> found) {
    EventBatch events = page.events();
    for (int event = 0; event < events.count(); event++) {
      if (isQuarantined(event)) {
        String time = Words.time(events.timestamp(event));
        found.add(
            new Quarantined(partition.id().index(), events.offset(event), time, people.size() - 1));
      }
    }
    next = page.endOffset();
    return true;
  }

  /** Leaves the event's key ids in {@link #people}. An envelope with an erased key is gone. */
  private boolean isQuarantined(int event) {
    if (!Opening.isQuarantined(page.events(), event)) {
      return false;
    }
    single.clear().add(page.events(), event);
    opening.collect(single, people.clear());
    return opening.ownersByEnvelope(0).stream()
        .anyMatch(
            ids ->
                ids.stream().anyMatch(quarantineKeys::contains)
                    && ids.stream().noneMatch(this::isErased));
  }

  private boolean isErased(KeyId id) {
    return SealPlan.isGone(id) || keys.erasedAt(id.hi(), id.lo()) != 0;
  }

  CompletableFuture<Exported> show(long offset) {
    return open(offset)
        .thenApply(
            _ -> {
              var text =
                  new EventText(schemas, partition.rules(Objects.requireNonNull(state.policy())));
              Exported event = text.of(partition.id(), page.events().event(0), page.type(0));
              ErasureGuard ticket = page.ticket();
              if (ticket != null && ticket.check() != ErasureGuard.State.VALID) {
                throw Refusal.unavailable("An erasure may have overtaken the read. Try again.");
              }
              return event;
            });
  }

  CompletableFuture<Nothing> assign(long offset, List<PersonId> ids) {
    if (state.policy() == null) {
      throw notThere();
    }
    StreamRules rules = partition.rules(state.policy());
    List<KeyId> given =
        ids.stream().map(id -> rules.hasher().hashUnder(rules.policy(), id)).distinct().toList();
    List<KeyId> earlier = partition.assignedTo(offset);
    if (earlier.equals(given)
        || (given.size() == 1
            && earlier.equals(List.of(given.getFirst(), Assigned.ONLY_UNNAMED)))) {
      return CompletableFuture.completedFuture(Nothing.NOTHING);
    }
    var plan = new SealPlan();
    var owners = new ArrayList<>(given);
    return open(offset)
        .thenCompose(
            _ -> {
              // Opening has taken a lease, so the node knows of every readmission.
              requireNoLaterLife(rules, given);
              plan.scan(rules.assigning(Assigned.NONE), page.events(), Form.MASKED, people.clear());
              List<Purpose> purposes = rules.policy().purposesOf(plan.type(0));
              if (plan.isPartlyQuarantined(0) && !purposes.isEmpty()) {
                throw Refusal.conflict(
                    "Only some values of this event are quarantined, and an assignment can't give them their purposes. Migrate the stream again with a policy that finds their id, or destroy them.");
              } else if (plan.isPartlyQuarantined(0) && given.size() == 1) {
                owners.add(Assigned.ONLY_UNNAMED);
              } else if (plan.isPartlyQuarantined(0)
                  && Stream.concat(given.stream(), plan.named(0).stream())
                      .anyMatch(this::isErased)) {
                throw Refusal.conflict(
                    "Assigned to several people, all of an event goes with any of them, and one is erased. Assign its values with no id to one person.");
              } else if (!plan.isPartlyQuarantined(0) && anyIsErasedInPart(rules, given)) {
                throw Refusal.conflict(
                    "All of an assigned event goes with any of its keys, and someone who is given is erased in part: a purpose of theirs has gone, or is all that stays. To keep the rest, migrate the stream again with a policy that attributes the event.");
              } else if (!plan.isPartlyQuarantined(0)
                  && takesTheLiving(plan, keysOf(rules, given).flatMap(List::stream).toList())) {
                throw Refusal.conflict(
                    "All of an assigned event goes with any of its people, and one is erased. To keep the others' values, migrate the stream again: `shredlog migrate run --again`, with a policy that attributes the event.");
              }
              return commit(offset, owners);
            })
        .whenComplete((_, _) -> people.clear())
        .thenApply(_ -> Nothing.NOTHING);
  }

  /** An assignment names first lives, so it is refused while a later one has any key. */
  private void requireNoLaterLife(StreamRules rules, List<KeyId> given) {
    List<KeyId> later =
        given.stream().flatMap(id -> Life.after(id, rules.erasureEntries()).stream()).toList();
    if (!rules.withIdsFor(rules.policy().purposes(), later).stream().allMatch(this::isErased)) {
      throw Refusal.conflict(
          "Someone who is given has been readmitted, and an assignment would give the event to their erased life, and so destroy its values. Have the producer send it again, mended.");
    }
  }

  /**
   * Whether sealing all of the event as one would destroy a living person's values at once. A
   * finding that names only the living may go to someone erased: that is how an erasure reaches it.
   */
  private boolean takesTheLiving(SealPlan plan, List<KeyId> given) {
    List<KeyId> named = plan.named(0);
    List<KeyId> everyone =
        Stream.concat(given.stream(), named.stream())
            .filter(id -> !id.equals(plan.rules().quarantineKey()))
            .toList();
    return (plan.findings().isEmpty() ? everyone : named).stream().anyMatch(this::isErased)
        && !everyone.stream().allMatch(this::isErased);
  }

  /** The keys that the open event would be under. */
  private List<KeyId> named(StreamRules rules, List<KeyId> owners) {
    var plan = new SealPlan();
    plan.scan(rules.assigning(_ -> owners), page.events(), Form.MASKED, new KeyBatch());
    return plan.named(0);
  }

  /** For each owner, those of them that are theirs. */
  private Stream<List<KeyId>> keysOf(StreamRules rules, List<KeyId> owners) {
    List<KeyId> named = named(rules, owners);
    return owners.stream()
        .map(
            owner ->
                rules.withIdsFor(rules.policy().purposes(), List.of(owner)).stream()
                    .filter(named::contains)
                    .toList());
  }

  private boolean anyIsErasedInPart(StreamRules rules, List<KeyId> owners) {
    return keysOf(rules, owners)
        .anyMatch(
            ids -> ids.stream().anyMatch(this::isErased) && !ids.stream().allMatch(this::isErased));
  }

  /** Repeats an assignment that a recovery took back. An event that is gone keeps its owners. */
  CompletableFuture<Void> assignAgain(long offset, List<KeyId> owners) {
    return Futures.done()
        .thenCompose(_ -> open(offset))
        .thenCompose(_ -> commit(offset, owners))
        .whenComplete((_, _) -> people.clear())
        .exceptionallyCompose(
            error ->
                Futures.cause(error) instanceof Refusal refusal
                        && refusal.kind() == Refusal.Kind.NOT_FOUND
                    ? partition.commands().assign(state.generation(), offset, owners, new byte[0])
                    : CompletableFuture.failedFuture(error));
  }

  /** A batch with one event as a generation stores it, or no bytes if it is gone. */
  CompletableFuture<byte[]> stored(int generation, long offset) {
    if (offset < state.startOffset() || offset >= state.stableEnd()) {
      return CompletableFuture.completedFuture(new byte[0]);
    }
    var view = new View(generation, false, false).masking(View.Masking.NONE);
    return partition
        .readInto(page, view, offset, offset + 1, PAGE_BYTES)
        .thenApply(
            _ ->
                page.events().count() == 0
                    ? new byte[0]
                    : BatchWriter.uncompressed(page.events(), offset));
  }

  /** Seals the event that is open in the page under its owners' keys, and has the log take it. */
  private CompletableFuture<Void> commit(long offset, List<KeyId> owners) {
    StreamRules rules = partition.rules(Objects.requireNonNull(state.policy()));
    var plan = new SealPlan();
    plan.scan(rules.assigning(_ -> owners), page.events(), Form.MASKED, people.clear());
    MissingSchemas.requireNone(plan);
    return keys.resolve(people, Keys.Need.CREATE, Keys.Urgency.BULK)
        .thenComposeAsync(
            _ -> {
              plan.seal(env.entropy(), single.clear());
              return partition
                  .commands()
                  .assign(
                      state.generation(), offset, owners, BatchWriter.uncompressed(single, offset));
            },
            env.threads().bulk());
  }

  /** Leaves the opened event alone in the page. */
  private CompletableFuture<Void> open(long offset) {
    if (offset < state.startOffset() || offset >= state.appendedEnd() || quarantineKeys.isEmpty()) {
      throw notThere();
    }
    if (offset >= state.stableEnd()) {
      throw Refusal.unavailable(
          "That offset is behind an open transaction. See `shredlog transaction list`.");
    }
    return read(partition, false, offset, offset + 1)
        .thenCompose(
            _ -> {
              if (page.events().count() == 0 || !isQuarantined(0)) {
                throw notThere();
              }
              return read(partition, true, offset, offset + 1);
            });
  }

  private CompletableFuture<Void> read(PartitionEvents source, boolean open, long from, long to) {
    var view = new View(state.generation(), open, open);
    return source.readInto(
        page, open ? view : view.masking(View.Masking.NONE), from, to, PAGE_BYTES);
  }

  private Refusal notThere() {
    return Refusal.notFound(
        "No event at that offset is under the quarantine key. It may have been assigned, erased or destroyed. See `shredlog quarantine list "
            + partition.id().stream()
            + "`.");
  }
}
