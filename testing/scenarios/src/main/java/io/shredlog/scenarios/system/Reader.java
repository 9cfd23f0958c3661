package io.shredlog.scenarios.system;

import io.shredlog.cluster.readers.ConsumerInfo.Reads;
import io.shredlog.cluster.streams.ConsumerRoutes.Declaration;
import io.shredlog.node.Node;
import io.shredlog.partitions.Fetch;
import io.shredlog.partitions.Outcome;
import io.shredlog.partitions.PartitionId;
import io.shredlog.records.BatchHeader;
import io.shredlog.records.Event;
import io.shredlog.records.EventBatch;
import io.shredlog.scenarios.system.Truth.View;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** One consumer's reading of one partition. */
final class Reader {
  /** The consumers of the stream. */
  enum Kind {
    TAIL(Reads.OPEN, false),
    /** Jumps back at random, and leaves answers waiting before it takes them. */
    REPLAY(Reads.OPEN, false),
    REFUNDS(Reads.OPEN, true),
    WAREHOUSE(Reads.SEALED, false);

    private final Reads reads;
    private final boolean filtered;

    Kind(Reads reads, boolean filtered) {
      this.reads = reads;
      this.filtered = filtered;
    }

    Fetch fetch(PartitionId partition, long offset, int maxBytes) {
      var want = new Fetch.Want(partition, offset, maxBytes);
      return new Fetch(
          new Fetch.Reader(name(), true),
          List.of(want),
          filtered ? 500 : 1,
          maxBytes,
          Duration.ofMillis(400));
    }

    boolean wants(int event) {
      return !filtered || Orders.isRefund(event);
    }

    View view(BooleanSupplier cutOver) {
      return reads == Reads.OPEN ? View.OPEN : cutOver.getAsBoolean() ? View.SEALED : View.EITHER;
    }

    Declaration declaration() {
      return new Declaration(
          name(), Orders.STREAM, reads, filtered ? List.of(Orders.REFUND) : null, null);
    }
  }

  private static final int MAX_BYTES = 8 << 10;

  /** The rests between small fetches would take most of a minute over so many events. */
  private static final int FAR_BEHIND = 5000;

  private final Site site;
  private final Truth truth;
  private final Kind kind;
  private final PartitionId partition;
  private final BooleanSupplier cutOver;
  private final NavigableSet<Long> delivered = new TreeSet<>();
  private long first;
  private long position;
  private boolean left;
  private boolean jumps;
  private boolean rewinding;
  private boolean answered;
  private @Nullable Long advancedAtNanos;
  private long restedNanos;
  private boolean rereading;
  private @Nullable Long dawdlesSinceNanos;
  private long dawdledNanos;

  Reader(Site site, Truth truth, Kind kind, int partition, BooleanSupplier cutOver) {
    this.site = site;
    this.truth = truth;
    this.kind = kind;
    this.partition = new PartitionId(Orders.STREAM, partition);
    this.cutOver = cutOver;
    jumps = kind == Kind.REPLAY;
    site.repeat(500, this::fetch);
  }

  /** Has the replaying reader start from the beginning, and go to the end. */
  void lastPass() {
    rewinding = jumps;
    jumps = false;
  }

  /** Before its first fetch, has it begin at the end. */
  void skipHistory() {
    position = truth.end(partition.index());
    first = position;
  }

  /** Fetches no more. */
  void leave() {
    left = true;
  }

  /** Starts again from the beginning. */
  void rewind() {
    rewinding = true;
    rereading = true;
  }

  /** Whether it has been answered, and given nothing, since it last started from the beginning. */
  boolean isKeptWaitingAtStart() {
    return !rewinding && answered && position == 0;
  }

  /** Beside its own reading, asks that node where the log ends, with a fetch that can't wait. */
  void askForEnd(Node node, long offset) {
    long knownEnd = truth.end(partition.index());
    Fetch usual = kind.fetch(partition, offset, MAX_BYTES);
    var fetch = new Fetch(usual.reader(), usual.wants(), 1, MAX_BYTES, Duration.ZERO);
    site.ask(node, _ -> Site.partitions(node).fetch(fetch).thenApply(Fetch.Answer::release))
        .thenAccept(parts -> checkEnd(parts.getFirst(), knownEnd));
  }

  Kind kind() {
    return kind;
  }

  boolean hasReached(long offset) {
    return jumps || (!rewinding && position >= offset);
  }

  /**
   * The rest that fetches eight times as large would have spared its last pass over the whole log,
   * while it was far behind.
   */
  long restedNanos() {
    return restedNanos;
  }

  /**
   * The time that it has itself wasted between a rewind and the log's end: its rests after full
   * answers, and after it chose to ask a node other than the leader.
   */
  long dawdledNanos() {
    return dawdledNanos;
  }

  int partition() {
    return partition.index();
  }

  /** P1: only events of other types were passed over. */
  void checkNothingSkipped() {
    truth
        .log(partition.index())
        .subMap(first, position)
        .forEach(
            (offset, number) ->
                site.violations()
                    .require(
                        delivered.contains(offset) || !kind.wants(number),
                        () ->
                            "P1: %s never got offset %d of %s".formatted(kind, offset, partition)));
  }

  @Override
  public String toString() {
    return kind + " of " + partition + " at " + position;
  }

  private CompletableFuture<?> fetch() {
    if (left) {
      return new CompletableFuture<>();
    }
    if (advancedAtNanos != null) {
      restedNanos += (site.world().nanos() - advancedAtNanos) * 7 / 8;
      advancedAtNanos = null;
    }
    if (dawdlesSinceNanos != null) {
      dawdledNanos += site.world().nanos() - dawdlesSinceNanos;
      dawdlesSinceNanos = null;
    }
    if (rewinding) {
      rewinding = false;
      answered = false;
      position = 0;
      delivered.clear();
    } else if (jumps && site.world().random().nextInt(3) == 0) {
      position = site.world().random().nextLong(position + 1);
    }
    View view = kind.view(cutOver);
    long knownEnd = truth.end(partition.index());
    Fetch fetch = kind.fetch(partition, position, MAX_BYTES);
    Node asked = site.pickFor(partition);
    rereading &= position < knownEnd;
    boolean astray =
        rereading
            && asked != null
            && !leads(asked)
            && site.logNodes().stream().anyMatch(this::leads);
    return site.ask(
            asked,
            node ->
                Site.partitions(node)
                    .fetch(fetch)
                    .thenCompose(answer -> release(node, answer, view)))
        .thenAccept(
            part -> {
              boolean full =
                  part.batches().stream().mapToInt(ByteBuffer::remaining).sum() > MAX_BYTES / 2;
              long before = position;
              received(part, knownEnd);
              if (astray || (rereading && full && position > before)) {
                dawdlesSinceNanos = site.world().nanos();
              }
              boolean lastPass = kind == Kind.REPLAY && !jumps;
              advancedAtNanos =
                  lastPass && full && position > before && knownEnd - before > FAR_BEHIND
                      ? site.world().nanos()
                      : null;
            });
  }

  // Checked at the moment of release, since that is the last at which a node can withhold it.
  private CompletableFuture<Fetch.Part> release(Node node, Fetch.Answer answer, View view) {
    int waitMillis =
        jumps && site.world().random().nextInt(4) == 0 ? site.world().random().nextInt(3000) : 0;
    List<Integer> opened =
        waitMillis == 0 || !Site.keys(node).leased() || !leads(node)
            ? List.of()
            : livingPeopleOfNextSealedEvent();
    return node.context()
        .env()
        .threads()
        .controlLoop()
        .sleep(Duration.ofMillis(waitMillis))
        .thenApply(
            _ -> {
              if (opened.stream().anyMatch(truth::isGone)) {
                site.reached(Trap.OPENED_TAIL);
              }
              Fetch.Part part = answer.release().getFirst();
              part.batches()
                  .forEach(
                      batch ->
                          events(batch)
                              .forEach(
                                  event ->
                                      truth.served(kind.name(), view, partition.index(), event)));
              return part;
            });
  }

  private boolean leads(Node node) {
    return Site.partitions(node)
        .find(partition)
        .filter(found -> found.replica().hasLeaderLease())
        .isPresent();
  }

  private List<Integer> livingPeopleOfNextSealedEvent() {
    Integer next = truth.log(partition.index()).get(position);
    return next == null || !truth.mustBeSealed(next)
        ? List.of()
        : Orders.peopleOf(next).stream()
            .filter(person -> !truth.erasures().containsKey(person))
            .toList();
  }

  private void checkEnd(Fetch.Part part, long knownEnd) {
    site.violations()
        .require(
            part.outcome() != Outcome.OFFSET_OUT_OF_RANGE,
            () -> "P1: " + this + " was sent to reset");
    site.violations()
        .require(
            part.outcome() != Outcome.OK || part.highWatermark() >= knownEnd,
            () ->
                "P1: %s was told the end is %d, after %d"
                    .formatted(this, part.highWatermark(), knownEnd));
  }

  private void received(Fetch.Part part, long knownEnd) {
    answered |= part.outcome() != Outcome.NOT_LEADER;
    checkEnd(part, knownEnd);
    if (part.outcome() != Outcome.OK) {
      return;
    }
    for (ByteBuffer batch : part.batches()) {
      for (Event event : events(batch)) {
        if (event.offset() >= position) {
          site.violations()
              .require(
                  kind.filtered || event.offset() == position,
                  () -> "P1: " + this + " got offset " + event.offset());
          delivered.add(event.offset());
          position = event.offset() + 1;
        }
      }
      position = Math.max(position, BatchHeader.lastOffset(batch) + 1);
    }
  }

  private static List<Event> events(ByteBuffer batch) {
    return new EventBatch().read(batch.duplicate()).events();
  }
}
