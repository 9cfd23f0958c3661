package io.shredlog.scenarios.system;

import io.shredlog.cluster.StreamInfo.Contents;
import io.shredlog.cluster.Streams;
import io.shredlog.partitions.Fetch;
import io.shredlog.partitions.Outcome;
import io.shredlog.partitions.PartitionId;
import io.shredlog.records.BatchHeader;
import io.shredlog.records.Event;
import io.shredlog.records.EventBatch;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/**
 * The one producer of a compacted partition, and a consumer that reads it whole, again and again.
 */
final class TableClients {
  static final PartitionId PARTITION = new PartitionId("customers", 0);
  static final Duration TOMBSTONE_TIME = Duration.ofSeconds(10);
  static final int HELD = 0;
  static final String FOLDED = "table: folded after a pass";
  static final String TOMBSTONE_GONE = "table: a tombstone was dropped";

  /** A reading that is this quick misses no tombstone, though it began on a cached page. */
  private static final Duration QUICK = TOMBSTONE_TIME.dividedBy(2);

  private static final int FETCH_BYTES = 16 << 10;
  private static final long GAP_OFFSETS = 1 << 30;

  /** Those whose erasure may have been asked for. They get no more records. */
  final Set<Integer> doomed = new TreeSet<>();

  private final Site site;
  private final boolean sealsKeys;

  final TableWriter writer;

  private boolean held;

  private Reading reading = new Reading();
  private List<Event> lastReading = List.of();
  private int readings;

  TableClients(Site site) {
    this.site = site;
    sealsKeys = site.world().random().nextBoolean();
    writer = new TableWriter(site, doomed);
  }

  String policy() {
    return sealsKeys
        ? "entities: {row: {people: [{id: key, owns: [key, value]}]}, no_value: {people: [{id: key}]}}"
        : "entities: {row: {clear: [key, $.id], people: [{id: $.id, owns: [$.name]}]}}";
  }

  Streams.NewStream newStream(boolean sealed) {
    var settings =
        Map.of(
            "cleanup.policy",
            "compact",
            "delete.retention.ms",
            "" + TOMBSTONE_TIME.toMillis(),
            "max.compaction.lag.ms",
            site.world().random().nextBoolean() ? "1" : "" + Long.MAX_VALUE,
            "min.cleanable.dirty.ratio",
            "0.1");
    return new Streams.NewStream(
        PARTITION.stream(),
        1,
        sealed ? Contents.SEALED : Contents.PLAINTEXT,
        sealed ? policy() : null,
        1000,
        0,
        false,
        settings);
  }

  void setHeld(boolean now) {
    held = now;
  }

  /** Runs the world until something is written. */
  void start() {
    writer.restart(false);
    site.repeat(200, this::fetch);
    demandProgress();
  }

  void stop() {
    writer.rest();
  }

  void demandProgress() {
    writer.demandProgress();
    demandReading();
  }

  void demandReading() {
    int before = readings;
    site.demand(
        "the table is read", () -> readings > before + 1, () -> "at offset " + reading.position);
  }

  void demandOnlyTheTable() {
    demandReading();
    List<Long> wanted =
        fold(writer.below(Long.MAX_VALUE)).entrySet().stream()
            .filter(row -> !sealsKeys || !doomed.contains(row.getKey()))
            .map(Map.Entry::getValue)
            .sorted()
            .toList();
    List<Long> found = lastReading.stream().map(Event::offset).toList();
    site.violations()
        .require(found.equals(wanted), () -> "compaction left " + found + ", and not " + wanted);
  }

  private CompletableFuture<?> fetch() {
    return reading
        .fetchFrom(site)
        .thenAccept(
            ended -> {
              if (ended) {
                if (writer.knowsOffsets()) {
                  check(
                      reading.events,
                      reading.position,
                      site.world().nanos() - reading.beganNanos <= QUICK.toNanos());
                  lastReading = reading.events;
                  readings++;
                }
                reading = new Reading();
              }
            });
  }

  /** Reads a drill's copy, which must reach that offset. No pass runs there. */
  void checkCopyIn(Site drill, long end) {
    var copy = new Reading();
    drill.demand(
        "a restored table is read",
        () -> site.world().await(copy.fetchFrom(drill)),
        () -> "at offset " + copy.position);
    site.violations()
        .require(
            copy.position >= end,
            () -> "P1: a restored table stops at " + copy.position + " of " + end);
    long reached = copy.events.isEmpty() ? 0 : copy.events.getLast().offset() + 1;
    check(copy.events, writer.cutBetween(Math.max(end, reached), copy.position), true);
  }

  /** One reading, from the start. */
  private static final class Reading {
    final List<Event> events = new ArrayList<>();
    long position;
    long beganNanos;

    /** Gives whether it has come to the end. */
    CompletableFuture<Boolean> fetchFrom(Site site) {
      beganNanos = position == 0 ? site.world().nanos() : beganNanos;
      long from = position;
      var fetch =
          new Fetch(
              new Fetch.Reader("folder", true),
              List.of(new Fetch.Want(PARTITION, position, FETCH_BYTES)),
              1,
              FETCH_BYTES,
              Duration.ofMillis(400));
      return site.ask(
              site.pickFor(PARTITION),
              node -> Site.partitions(node).fetch(fetch).thenApply(Fetch.Answer::release))
          .thenApply(parts -> take(site, parts.getFirst()))
          .thenCompose(
              // No client rests after the empty batch that takes it over a recovery's gap.
              ended ->
                  !ended && position - from > GAP_OFFSETS
                      ? fetchFrom(site)
                      : CompletableFuture.completedFuture(ended));
    }

    private boolean take(Site site, Fetch.Part part) {
      site.violations()
          .require(
              part.outcome() != Outcome.OFFSET_OUT_OF_RANGE,
              () -> "a table's consumer was reset at " + position);
      for (ByteBuffer batch : part.batches()) {
        new EventBatch()
            .read(batch.duplicate()).events().stream()
                .filter(event -> event.offset() >= position)
                .forEach(events::add);
        position = BatchHeader.lastOffset(batch) + 1;
      }
      return part.outcome() == Outcome.OK && position >= part.highWatermark();
    }
  }

  private void check(List<Event> read, long end, boolean quick) {
    List<Event> all = writer.below(end);
    Map<Long, Event> byOffset = all.stream().collect(Collectors.toMap(Event::offset, sent -> sent));
    Set<Long> offsets = read.stream().map(Event::offset).collect(Collectors.toSet());
    for (Event event : read) {
      Event sent = byOffset.get(event.offset());
      site.violations()
          .require(
              sent != null
                  && (doomed.contains(personOf(sent))
                      ? Arrays.equals(event.key(), sent.key())
                      : event.equals(sent)),
              () -> "P1: offset " + event.offset() + " has changed, or was never committed");
    }
    Map<Integer, Long> wanted = fold(all);
    Map<Integer, Long> found = fold(read);
    if (sealsKeys) {
      wanted.keySet().removeAll(doomed);
      found.keySet().removeAll(doomed);
    }
    if (!quick) {
      found.keySet().retainAll(wanted.keySet());
    } else if (read.size() < all.size()) {
      site.coverage().reached(FOLDED);
    }
    site.violations()
        .require(
            found.equals(wanted), () -> "P1: the table folds to " + found + ", and not " + wanted);
    site.violations()
        .require(
            !held
                || all.stream()
                    .allMatch(
                        sent ->
                            personOf(sent) != HELD
                                || sent.value() == null
                                || offsets.contains(sent.offset())),
            () -> "a held event was compacted away");
    if (livingIn(read) < livingIn(all)) {
      site.coverage().reached(TOMBSTONE_GONE);
    }
  }

  private long livingIn(List<Event> events) {
    return events.stream()
        .map(TableClients::personOf)
        .filter(person -> !doomed.contains(person))
        .distinct()
        .count();
  }

  /** The offset of each person's row. */
  private static Map<Integer, Long> fold(List<Event> events) {
    Map<Integer, Long> table = new TreeMap<>();
    events.forEach(
        event ->
            table.compute(
                personOf(event), (_, _) -> event.value() == null ? null : event.offset()));
    return table;
  }

  private static int personOf(Event event) {
    return Integer.parseInt(Objects.requireNonNull(event.keyText()));
  }
}
