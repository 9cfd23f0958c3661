package io.shredlog.scenarios.system;

import io.shredlog.cluster.StreamInfo.Contents;
import io.shredlog.cluster.Streams;
import io.shredlog.env.Futures;
import io.shredlog.partitions.Appender;
import io.shredlog.partitions.Fetch;
import io.shredlog.partitions.Outcome;
import io.shredlog.partitions.PartitionId;
import io.shredlog.records.BatchHeader;
import io.shredlog.records.BatchWriter;
import io.shredlog.records.Compression;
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

  /** Those whose erasure may have been asked for. They get no more records. */
  final Set<Integer> doomed = new TreeSet<>();

  private final Site site;
  private final boolean sealsKeys;

  /** By offset, and also by sequence. */
  private final List<Event> written = new ArrayList<>();

  private int acknowledged;
  private int orders;
  private boolean stopped;
  private boolean held;

  private final List<Event> read = new ArrayList<>();
  private List<Event> lastReading = List.of();
  private long position;
  private long beganNanos;
  private int readings;

  TableClients(Site site) {
    this.site = site;
    sealsKeys = site.world().random().nextBoolean();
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
    site.repeat(400, this::send);
    site.repeat(200, this::fetch);
    demandProgress();
  }

  void stop() {
    stopped = true;
    site.demand(
        "the last batch is acknowledged",
        () -> acknowledged == written.size(),
        site::describeReplicas);
  }

  void demandProgress() {
    int before = acknowledged;
    site.demand("appends succeed", () -> acknowledged > before, site::describeReplicas);
    demandReading();
  }

  private void demandReading() {
    int before = readings;
    site.demand("the table is read", () -> readings > before + 1, () -> "at offset " + position);
  }

  void demandOnlyTheTable() {
    demandReading();
    List<Long> wanted =
        fold(written).entrySet().stream()
            .filter(row -> !sealsKeys || !doomed.contains(row.getKey()))
            .map(Map.Entry::getValue)
            .sorted()
            .toList();
    List<Long> found = lastReading.stream().map(Event::offset).toList();
    site.violations()
        .require(found.equals(wanted), () -> "compaction left " + found + ", and not " + wanted);
  }

  private CompletableFuture<?> send() {
    int size =
        acknowledged == written.size() && !stopped
            ? acknowledged + 1 + site.world().random().nextInt(20)
            : written.size();
    while (written.size() < size) {
      Orders.Secret secret = Orders.secretsOf(orders++).getFirst();
      String value = "{\"id\":%d,\"name\":\"%s\"}".formatted(secret.person(), secret.text());
      if (!doomed.contains(secret.person())) {
        written.add(
            Event.of(
                written.size(),
                "" + secret.person(),
                site.world().random().nextInt(4) == 0 ? null : value));
      }
    }
    if (acknowledged == size) {
      return Futures.done();
    }
    ByteBuffer batch =
        new BatchWriter(Compression.NONE)
            .addAll(EventBatch.of(written.subList(acknowledged, size)))
            .producer(1, (short) 0, acknowledged)
            .buffer();
    return site.ask(
            site.pickFor(PARTITION),
            node ->
                Site.partitions(node)
                    .appender()
                    .append(List.of(new Appender.Batch(PARTITION, batch))))
        .thenAccept(
            results -> {
              Appender.Result result = results.getFirst();
              if (result.outcome() == Outcome.OK) {
                site.violations()
                    .require(
                        result.baseOffset() == acknowledged,
                        () -> "P1: a batch is misplaced: " + result);
                acknowledged = size;
              }
            });
  }

  private CompletableFuture<?> fetch() {
    beganNanos = position == 0 ? site.world().nanos() : beganNanos;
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
        .thenAccept(parts -> take(parts.getFirst()));
  }

  private void take(Fetch.Part part) {
    site.violations()
        .require(
            part.outcome() != Outcome.OFFSET_OUT_OF_RANGE,
            () -> "a table's consumer was reset at " + position);
    for (ByteBuffer batch : part.batches()) {
      new EventBatch()
          .read(batch.duplicate()).events().stream()
              .filter(event -> event.offset() >= position)
              .forEach(read::add);
      position = BatchHeader.lastOffset(batch) + 1;
    }
    if (part.outcome() == Outcome.OK && position >= part.highWatermark()) {
      check(written.subList(0, (int) position));
      lastReading = List.copyOf(read);
      read.clear();
      position = 0;
      readings++;
    }
  }

  private void check(List<Event> all) {
    Set<Long> offsets = read.stream().map(Event::offset).collect(Collectors.toSet());
    for (Event event : read) {
      Event sent = all.get((int) event.offset());
      site.violations()
          .require(
              doomed.contains(personOf(sent))
                  ? Arrays.equals(event.key(), sent.key())
                  : event.equals(sent),
              () -> "P1: offset " + sent.offset() + " has changed");
    }
    Map<Integer, Long> wanted = fold(all);
    Map<Integer, Long> found = fold(read);
    if (sealsKeys) {
      wanted.keySet().removeAll(doomed);
      found.keySet().removeAll(doomed);
    }
    if (site.world().nanos() - beganNanos > QUICK.toNanos()) {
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
