package io.shredlog.migration;

import static io.shredlog.migration.Quayside.STREAM;
import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.StreamInfo.Contents;
import io.shredlog.cluster.Streams;
import io.shredlog.cluster.streams.StreamRoutes;
import io.shredlog.partitions.Partition;
import io.shredlog.partitions.PartitionFiles;
import io.shredlog.partitions.PartitionId;
import io.shredlog.partitions.compaction.CompactionRoutes;
import io.shredlog.records.Event;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A compacted stream of one partition, and all that was written to it. Timestamps are long past.
 */
final class Customers {
  /** The record key is clear, so an erased person's row stays. */
  static final String CLEAR_KEYS =
      """
      version: 2
      type: $.type
      entities:
        customer:
          clear: [key, $.type, $.n, $.id]
          people: [{id: $.id, owns: [$.name]}]
        shop:
          clear: [key, $]
      """;

  /** Each record is sealed whole for the person whose id is its key. */
  static final String BY_KEY =
      """
      version: 2
      entities:
        "*": {people: [{id: key, as: bytes, owns: [key, value]}]}
        no_value: {people: [{id: key, as: bytes, owns: [key]}]}
      """;

  /** With these settings, a pass runs only when it is forced, or for tombstones. */
  static final String ON_DEMAND = "min.cleanable.dirty.ratio=1";

  static final Duration PATIENCE = Duration.ofMinutes(2);

  final Quayside site;
  final List<Event> written = new ArrayList<>();

  Customers(long seed, String policy, String... settings) {
    this(seed, policy, UnaryOperator.identity(), settings);
  }

  Customers(long seed, String policy, UnaryOperator<NodeContext> forLog, String... settings) {
    var contents = policy == null ? Contents.PLAINTEXT : Contents.SEALED;
    Map<String, String> all = parse(settings);
    all.putIfAbsent("cleanup.policy", "compact");
    site =
        new Quayside(
            seed, new Streams.NewStream(STREAM, 1, contents, policy, 0, 0, false, all), forLog);
  }

  private static Map<String, String> parse(String... settings) {
    return Stream.of(settings)
        .map(setting -> setting.split("=", 2))
        .collect(Collectors.toMap(pair -> pair[0], pair -> pair[1]));
  }

  static Event row(int person, int n) {
    return record(
        "" + person,
        "{\"type\":\"customer\",\"n\":%d,\"id\":%d,\"name\":\"%s\"}"
            .formatted(n, person, Orders.secretOf(person)));
  }

  static Event tombstone(int person) {
    return record("" + person, null);
  }

  static Event record(String key, String value) {
    Event event = Event.of(0, key, value);
    return new Event(0, 1_000_000, event.key(), event.value(), List.of());
  }

  List<Event> write(Event... events) {
    List<Event> placed = site.appendIdempotently(0, List.of(events));
    written.addAll(placed);
    return placed;
  }

  /** Writes that many changes to that many rows. One in ten is a deletion. */
  Customers churn(int count, int people) {
    var random = site.world.random();
    write(
        IntStream.range(0, count)
            .mapToObj(
                n ->
                    random.nextInt(10) == 0
                        ? tombstone(random.nextInt(people))
                        : row(random.nextInt(people), random.nextInt()))
            .toArray(Event[]::new));
    return this;
  }

  void alter(Long retentionMillis, String... settings) {
    site.call(
        StreamRoutes.ALTER,
        new Streams.Alteration(STREAM, null, retentionMillis, null, parse(settings), null));
  }

  void beginPass() {
    site.call(CompactionRoutes.COMPACT, new CompactionRoutes.OfStream(STREAM));
  }

  CompactionRoutes.Progress progress() {
    return site.call(CompactionRoutes.STATUS, new CompactionRoutes.OfStream(STREAM))[0];
  }

  Customers compact() {
    beginPass();
    return awaitPass();
  }

  Customers awaitPass() {
    site.eventually("the pass ends", PATIENCE, () -> progress().goal() == null);
    return this;
  }

  Partition leader() {
    return site.partitions(site.leader(0)).find(new PartitionId(STREAM, 0)).orElseThrow();
  }

  /** Runs until the leader has applied one more entry of a pass. */
  void awaitEntry() {
    PartitionFiles files = leader().files();
    long before = files.rewrites();
    site.world.runUntil("an entry of the pass", () -> files.rewrites() > before);
  }

  void sleep(int seconds) {
    site.world.runFor(Duration.ofSeconds(seconds));
  }

  List<Event> read() {
    return site.read("app", 0, leader().state().startOffset());
  }

  /** The last record of each key that was written, and any other that passes a test. */
  List<Event> lastOr(Predicate<Event> kept) {
    Map<String, Event> last = new HashMap<>();
    written.forEach(event -> last.put(event.keyText(), event));
    return written.stream()
        .filter(event -> event.equals(last.get(event.keyText())) || kept.test(event))
        .toList();
  }

  List<Event> last() {
    return lastOr(_ -> false);
  }

  /** The same, without tombstones. */
  List<Event> rows() {
    return last().stream().filter(event -> event.value() != null).toList();
  }

  static Map<String, String> fold(List<Event> events) {
    Map<String, String> table = new TreeMap<>();
    events.forEach(event -> table.compute(event.keyText(), (_, _) -> event.valueText()));
    return table;
  }

  void assertTableIsRight() {
    assertThat(fold(read())).isEqualTo(fold(written));
  }

  long logBytes(int node) {
    String folder = leader().folder();
    return site.machine(node).disk().contents().entrySet().stream()
        .filter(file -> file.getKey().startsWith(folder))
        .mapToLong(file -> file.getValue().length)
        .sum();
  }
}
