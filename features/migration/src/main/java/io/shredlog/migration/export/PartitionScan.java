package io.shredlog.migration.export;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.shredlog.env.Env;
import io.shredlog.env.Refusal;
import io.shredlog.env.Repeat;
import io.shredlog.keyshards.Keys;
import io.shredlog.migration.api.ExportRoutes.Found;
import io.shredlog.migration.api.ExportRoutes.Place;
import io.shredlog.partitions.EventPage;
import io.shredlog.partitions.LogCut;
import io.shredlog.partitions.Partition;
import io.shredlog.partitions.PartitionEvents;
import io.shredlog.partitions.PartitionId;
import io.shredlog.partitions.PartitionState;
import io.shredlog.partitions.View;
import io.shredlog.records.EventBatch;
import io.shredlog.sealing.Finding;
import io.shredlog.sealing.Form;
import io.shredlog.sealing.KeyBatch;
import io.shredlog.sealing.SealPlan;
import io.shredlog.sealing.Sifter;
import io.shredlog.sealing.StreamRules;
import io.shredlog.sealing.ids.KeyId;
import io.shredlog.sealing.ids.Purpose;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads as much of one partition as fits one answer, as an open consumer would. Only the events
 * that a {@link Sifter} picks are opened. A subclass says what to keep of them.
 */
abstract sealed class PartitionScan permits PartitionSearch, PartitionTraces {
  static final int ENOUGH_BYTES = 4 << 20;

  private static final int PAGE_BYTES = 384 << 10;
  private static final byte[] LOST_NAME = EventText.LOST_HEADER.getBytes(UTF_8);
  private static final Duration ENOUGH_TIME = Duration.ofSeconds(2);

  /**
   * What to search for, where, and for about how many events.
   *
   * @param claimed the list in any letter case, if strangers' links to it are wanted too
   * @param policy the digest of the one to read by
   */
  record Order(
      WantedIds wanted,
      @Nullable WantedIds claimed,
      Place place,
      long mostEvents,
      @Nullable String policy) {}

  /** An order as a leader has taken it up. */
  record Job(
      Env env, Keys keys, Partition partition, Order order, LogCut cut, int largestEventBytes) {}

  final PartitionId partition;
  final WantedIds wanted;
  final StreamRules rules;
  final KeyBatch people = new KeyBatch();

  /** Those whose values the answer has. */
  final Set<KeyId> shownKeys = new HashSet<>();

  EventPage page;

  /** It gives what is nobody's in a sound event to the quarantine key. */
  SealPlan plan = SealPlan.forWindows().refusingNothing();

  /** The page's events that are findings, quarantined or not. */
  final BitSet findings = new BitSet();

  long next;

  /** At the next offset, those before this person have had their turn. */
  int nextPerson;

  long unattributed;
  long lost;

  private final Env env;
  private final Keys keys;
  private final PartitionEvents committed;
  private final List<Purpose> purposes;
  private final View view;
  private final long end;
  private final long mostEvents;
  private final long deadlineNanos;

  /** Every read comes later, and so shows the erasures up to here. */
  private final long ledgerPosition;

  private final List<Place> left = new ArrayList<>();
  private long read;
  private int emptyPages;

  PartitionScan(Job job) {
    PartitionState state = job.partition.state();
    PartitionState.AttachedPolicy policy = state.policy();
    String expected = job.order.policy;
    if (policy == null
        || (expected != null && !expected.equals(LeaderSearch.digestOf(policy.text())))) {
      throw notAttached();
    }
    // Only under a lease does this node know of every life.
    if (!job.keys.leased()) {
      throw Refusal.unavailable("This node can't reach the keepers. Try again.");
    }
    Place place = job.order.place;
    env = job.env;
    keys = job.keys;
    ledgerPosition = keys.ledgerPosition();
    partition = job.partition.id();
    committed = job.partition.asOf(job.cut);
    view = new View(state.oldestGeneration(), true, true);
    rules = job.partition.rules(policy);

    wanted = job.order.wanted.inAllLives(keys.erasureEntries());
    purposes = rules.policy().purposes();
    Set<String> types = job.order.claimed == null ? Set.of() : rules.policy().links().keySet();
    page = new EventPage(job.largestEventBytes).sifting(new Sifter(rules, this::isWanted, types));
    next = Math.max(place.offset(), state.startOffset());
    nextPerson = next == place.offset() ? Objects.requireNonNullElse(place.person(), 0) : 0;
    end = Math.min(Objects.requireNonNullElse(place.endOffset(), Long.MAX_VALUE), job.cut.end());
    mostEvents = job.order.mostEvents;
    deadlineNanos = env.clock().nanos() + ENOUGH_TIME.toNanos();
  }

  static Refusal notAttached() {
    return Refusal.unavailable("The partition has yet to attach its policy. Try again.");
  }

  /** Follows each page's read, and comes before its scan. */
  void pageWasRead() {}

  /**
   * Returns false if the answer became full before all of the event was taken.
   *
   * @param isUnclear whether the policy can't say whose it is
   */
  abstract boolean take(EventBatch events, int event, boolean isUnclear);

  abstract boolean hasEnough();

  /** Gives an answer its finds. */
  abstract Found filled(Found empty);

  private boolean isWanted(KeyId id) {
    return wanted.has(id, purposes);
  }

  final CompletableFuture<Found> run() {
    return Repeat.on(env.threads().bulk(), this::step)
        .thenApplyAsync(_ -> result(), env.threads().bulk());
  }

  private CompletableFuture<Boolean> step() {
    if (next >= end) {
      return Repeat.STOP;
    }
    // Offsets may have wide gaps, which ever longer steps cross.
    long offsets = Math.max(mostEvents - read, 1L << Math.min(emptyPages, Long.SIZE - 2));
    return committed
        .readInto(page, view, next, next + Math.min(end - next, offsets), PAGE_BYTES)
        .thenApplyAsync(
            _ -> {
              takePage();
              return !hasEnough() && read < mostEvents && env.clock().nanos() - deadlineNanos < 0;
            },
            env.threads().bulk());
  }

  private void takePage() {
    pageWasRead();
    EventBatch events = page.events();
    int count = events.count() + page.passedOver();
    read += count;
    emptyPages = count == 0 ? emptyPages + 1 : 0;
    plan.scan(rules, events, Form.MASKED, people.clear());
    findings.clear();
    plan.findings().forEach(finding -> findings.set(finding.event()));
    var unclear = new BitSet();
    plan.findings().stream()
        .filter(f -> !f.quarantined() || (f.reason().isDamage() && !rules.policy().quarantines()))
        .map(Finding::event)
        .forEach(unclear::set);
    // An access request gives no right to anyone else's data.
    for (int entry = 0; entry < people.size(); entry++) {
      people.setErased(entry, Long.MAX_VALUE);
    }

    for (int event = 0; event < events.count(); event++) {
      moveTo(events.offset(event));
      if (hasEnough() || !take(events, event, unclear.get(event))) {
        return;
      }
    }
    moveTo(plan.endOffset(page.endOffset()));
  }

  private void moveTo(long offset) {
    nextPerson = offset == next ? nextPerson : 0;
    next = offset;
  }

  /** The listed people whom an event names, with the key ids by which it does. */
  final SortedMap<Integer, List<KeyId>> listedIn(int event) {
    var listed = new TreeMap<Integer, List<KeyId>>();
    for (KeyId id : plan.named(event)) {
      if (isWanted(id) && plan.names(event, id)) {
        wanted.forEachOwner(
            id, purposes, person -> listed.computeIfAbsent(person, _ -> new ArrayList<>()).add(id));
      }
    }
    return listed;
  }

  /** Leaves the offsets from the next up to this one for another call. */
  final void leave(long to) {
    Integer person = nextPerson == 0 ? null : nextPerson;
    left.add(new Place(partition.stream(), partition.index(), next, to, person));
  }

  static boolean hasLostValues(EventBatch events, int event) {
    return IntStream.range(0, events.headerCount(event))
        .anyMatch(header -> events.headerIs(event, header, LOST_NAME));
  }

  private Found result() {
    if (next < end) {
      leave(end);
    }
    Found answer =
        filled(Found.piece(List.of(), List.of(), left, unattributed, lost, read, ledgerPosition));
    // A stale page matters only if it is these people who were erased, since the others are masked.
    if (!keys.leased()
        || shownKeys.stream().anyMatch(id -> keys.erasedAt(id.hi(), id.lo()) > ledgerPosition)) {
      throw Refusal.unavailable("An erasure may have overtaken the search. Try again.");
    }
    return answer;
  }
}
