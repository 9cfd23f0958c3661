package io.shredlog.imports;

import io.shredlog.cluster.Metadata;
import io.shredlog.cluster.Rows;
import io.shredlog.env.Clock;
import io.shredlog.env.Refusal;
import io.shredlog.imports.SourceReader.Run;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Keeps a copier from passing a gap that may have been a tombstone, which would bring a deleted row
 * back. Kafka keeps one for {@code delete.retention.ms}, so a gap is harmless only if the
 * partition's {@link Level} is younger than that. One thread uses this.
 */
final class TombstoneWatch {
  /** Every transaction leaves a gap, so not each can have a question of its own. */
  private static final long FRESH_MILLIS = 1000;

  private record Asked(long atMillis, Function<String, TopicSettings> answers) {}

  private final Source source;
  private final Metadata metadata;
  private final Clock clock;
  private final Map<String, Asked> askedByTopic = new HashMap<>();

  TombstoneWatch(Source source, Metadata metadata, Clock clock) {
    this.source = source;
    this.metadata = metadata;
    this.clock = clock;
  }

  /** Sets back each import of which one of these runs must not be copied. */
  void check(List<Run> runs, Shares shares, Setbacks setbacks) {
    long now = clock.epochMillis();
    askedByTopic.values().removeIf(asked -> Math.abs(now - asked.atMillis) > FRESH_MILLIS);
    List<Run> gapped =
        runs.stream().filter(run -> hasGap(shares.of(run.topic()).row(), run)).toList();
    List<String> unasked =
        gapped.stream()
            .map(Run::topic)
            .filter(t -> !askedByTopic.containsKey(t))
            .distinct()
            .toList();
    var asked = new Asked(now, source.settingsOf(unasked));
    unasked.forEach(topic -> askedByTopic.put(topic, asked));
    for (Run run : gapped) {
      Import row = shares.of(run.topic()).row();
      var answers = Objects.requireNonNull(askedByTopic.get(run.topic())).answers;
      setbacks.attempt(
          row, () -> check(run, shares.of(run.topic()), answers.apply(run.topic()), now));
    }
  }

  private void check(Run run, Shares.Share share, TopicSettings settings, long nowMillis) {
    try {
      requireHarmless(
          metadata.image(), share.row(), run.partition(), run.from(), settings, nowMillis);
    } catch (ImportStopped _) {
      share.requireStillNeeded(source, run.partition(), run.from());
      requireHarmless(
          source.await(metadata.latest()),
          share.row(),
          run.partition(),
          run.from(),
          settings,
          nowMillis);
    }
  }

  /** Sets back each import that may have missed one while it was not watched. */
  void checkUnwatched(List<Import> rows, Setbacks setbacks) {
    Rows image = metadata.image();
    List<Import> unwatched =
        rows.stream()
            .filter(row -> indexesOf(row).anyMatch(n -> Level.of(image, row, n) == null))
            .toList();
    var settings = source.settingsOf(Import.topicsOf(unwatched).keySet());
    long now = clock.epochMillis();
    setbacks.attemptEach(
        unwatched,
        row ->
            indexesOf(row)
                .forEach(
                    n -> requireHarmlessPast(image, row, n, settings.apply(row.topic()), now)));
  }

  private static IntStream indexesOf(Import row) {
    return IntStream.range(0, row.startOffsets().size());
  }

  private static boolean hasGap(Import row, Run run) {
    return run.to() - run.from() > run.end() - run.first()
        && run.from() > row.startOffsets().get(run.partition());
  }

  /** Judges the gaps that were copied unwatched, and gives the offset up to which it could tell. */
  static long requireHarmlessPast(
      Rows rows, Import row, int partition, TopicSettings settings, long nowMillis) {
    CheckProgress checked = CheckProgress.of(rows, row, partition);
    if (Level.of(rows, row, partition) == null && checked.metGaps(row)) {
      requireHarmless(rows, row, partition, 0, settings, nowMillis);
    }
    return checked.through();
  }

  /** Throws unless gaps that were met by now, from that offset on, hid no tombstone. */
  private static void requireHarmless(
      Rows rows, Import row, int partition, long offset, TopicSettings settings, long nowMillis) {
    if (settings.areHidden()) {
      throw Refusal.conflict(
          "Partition %d has a gap, which may have been a tombstone if the topic is compacted. Allow the import DescribeConfigs on the topic, so that it can tell."
              .formatted(partition));
    }
    Level stored = Level.of(rows, row, partition);
    Level level = new Level(row, partition, row.claimedAtMillis(), 0, settings.tombstoneMillis());
    if (stored != null) {
      level =
          offset >= stored.through()
              ? stored.having(level.tombstoneMillis())
              : level.having(stored.tombstoneMillis());
    }
    if (level.hasLapsed(nowMillis)) {
      throw new ImportStopped(
          "Partition %d has a gap, and may have been behind for longer than the topic's delete.retention.ms of %d. A deleted row could come back. Import into a new stream, with that setting at the source above the time that the copy takes."
              .formatted(partition, level.tombstoneMillis()));
    }
  }
}
