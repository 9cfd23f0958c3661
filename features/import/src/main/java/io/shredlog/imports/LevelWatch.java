package io.shredlog.imports;

import io.shredlog.cluster.Metadata;
import io.shredlog.env.Clock;
import io.shredlog.partitions.Partition;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Keeps the {@link Level}s of the partitions that this node leads. */
final class LevelWatch implements ImportTask {
  private static final int LOOKS_PER_TOMBSTONE = 8;
  private static final long SHORTEST_GAP_MILLIS = 250;
  private static final long LONGEST_GAP_MILLIS = 30_000;

  /** One import's looks at its source. */
  private static final class Looks {
    long nextAtMillis;

    /** By partition, the levels that it has yet to reach, oldest first. */
    final Map<Integer, List<Level>> ahead = new HashMap<>();

    /** By partition, how far what was copied unwatched has been found harmless. */
    final Map<Integer, Long> judged = new HashMap<>();
  }

  private final Source source;
  private final LedPartitions led;
  private final Metadata metadata;
  private final Clock clock;
  private final Map<Import, Looks> looks = new HashMap<>();

  /** Those that are yet to be stored. */
  private final Map<String, Level> news = new HashMap<>();

  LevelWatch(Source source, LedPartitions led, Metadata metadata, Clock clock) {
    this.source = source;
    this.led = led;
    this.metadata = metadata;
    this.clock = clock;
  }

  @Override
  public void step(Setbacks setbacks) throws InterruptedException {
    Map<Import, List<Partition>> own = new HashMap<>();
    led.imports().get().stream()
        .filter(Import::isCopying)
        .forEach(row -> own.put(row, led.of(row)));
    own.values().removeIf(List::isEmpty);
    looks.keySet().retainAll(own.keySet());
    news.clear();
    look(own, setbacks);
    own.forEach((row, partitions) -> partitions.forEach(partition -> advance(row, partition)));
    List<Level> levels = List.copyOf(news.values());
    if (!levels.isEmpty()) {
      source.await(metadata.update(tx -> levels.forEach(level -> level.store(tx))));
    }
    Thread.sleep(SHORTEST_GAP_MILLIS);
  }

  private Looks looksOf(Import row) {
    return looks.computeIfAbsent(row, _ -> new Looks());
  }

  /** Asks for the settings of the topics that are due, and where those end that lose tombstones. */
  private void look(Map<Import, List<Partition>> own, Setbacks setbacks) {
    long now = clock.epochMillis();
    List<Import> due =
        own.keySet().stream().filter(row -> now >= looksOf(row).nextAtMillis).toList();
    due.forEach(row -> looksOf(row).nextAtMillis = now + 4 * SHORTEST_GAP_MILLIS);
    var settings = source.settingsOf(Import.topicsOf(due).keySet());
    List<Import> tables = new ArrayList<>();
    setbacks.attemptEach(
        due,
        row -> {
          if (settings.apply(row.topic()).mayCompact() || wasCompacted(row)) {
            tables.add(row);
          }
        });
    var ends = source.ends(Import.topicsOf(tables));
    setbacks.attemptEach(
        due,
        row -> {
          TopicSettings topic = settings.apply(row.topic());
          List<Long> through = ends.apply(row.topic());
          for (Partition partition : own.getOrDefault(row, List.of())) {
            int index = partition.id().index();
            long end = through.isEmpty() ? 0 : through.get(index);
            saw(row, index, topic, new Level(row, index, now, end, topic.tombstoneMillis()));
          }
          long gap = topic.tombstoneMillis() / LOOKS_PER_TOMBSTONE;
          looksOf(row).nextAtMillis =
              now + Math.clamp(gap, SHORTEST_GAP_MILLIS, LONGEST_GAP_MILLIS);
        });
  }

  private boolean wasCompacted(Import row) {
    return led.of(row).stream()
        .map(partition -> Level.of(metadata.image(), row, partition.id().index()))
        .anyMatch(level -> level != null && level.tombstoneMillis() < Long.MAX_VALUE);
  }

  private void saw(Import row, int partition, TopicSettings topic, Level next) {
    Level level = Level.of(metadata.image(), row, partition);
    looksOf(row)
        .judged
        .put(
            partition,
            TombstoneWatch.requireHarmlessPast(
                metadata.image(), row, partition, topic, next.atMillis()));
    if (level != null && next.tombstoneMillis() < level.tombstoneMillis()) {
      news.put(level.key(), level.having(next.tombstoneMillis()));
    }
    List<Level> ahead = looksOf(row).ahead.computeIfAbsent(partition, _ -> new ArrayList<>());
    ahead.replaceAll(earlier -> earlier.having(next.tombstoneMillis()));
    ahead.removeIf(earlier -> earlier.hasLapsed(next.atMillis()));
    // A few that are spread over a tombstone's time, and the newest, serve as well as all.
    if (ahead.size() >= 2
        && ahead.getLast().atMillis() - ahead.get(ahead.size() - 2).atMillis()
            < next.tombstoneMillis() / LOOKS_PER_TOMBSTONE) {
      ahead.removeLast();
    }
    ahead.add(next);
  }

  private void advance(Import row, Partition partition) {
    int index = partition.id().index();
    long copied =
        Level.of(metadata.image(), row, index) == null
            ? looksOf(row).judged.getOrDefault(index, 0L)
            : partition.state().appendedEnd();
    List<Level> ahead = looksOf(row).ahead.getOrDefault(index, List.of());
    while (!ahead.isEmpty() && ahead.getFirst().through() <= copied) {
      Level reached = ahead.removeFirst();
      news.put(reached.key(), reached);
    }
  }
}
