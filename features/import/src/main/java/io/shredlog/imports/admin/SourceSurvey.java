package io.shredlog.imports.admin;

import io.shredlog.cluster.access.NamePatterns;
import io.shredlog.env.Refusal;
import io.shredlog.imports.Import;
import io.shredlog.imports.Setbacks;
import io.shredlog.imports.SourceRoutes;
import io.shredlog.imports.source.Source;
import io.shredlog.imports.source.SourceCatalog;
import io.shredlog.imports.source.SourceReader;
import io.shredlog.imports.source.SourceReader.Run;
import io.shredlog.policytools.survey.Survey;
import io.shredlog.policytools.survey.Surveyor;
import io.shredlog.records.BatchWriter;
import io.shredlog.records.Compression;
import io.shredlog.records.EventBatch;
import io.shredlog.sealing.Form;
import io.shredlog.sealing.Policy;
import io.shredlog.sealing.ids.PersonHasher;
import io.shredlog.sealing.schema.Schemas;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Surveys the oldest and the newest events of a few partitions of each of some topics. It blocks.
 */
final class SourceSurvey {
  private static final int MOST_PARTITIONS = 4;
  private static final long USUAL_EVENTS = 2000;

  /** For each of the two ends. */
  private static final long PATIENCE_NANOS = Duration.ofSeconds(20).toNanos();

  /** Nothing comes from behind an open transaction. */
  private static final long SILENCE_NANOS = Duration.ofSeconds(5).toNanos();

  private record Tally(long offsets, long events, long storedBytes) {
    Tally plus(Tally more) {
      return new Tally(
          offsets + more.offsets, events + more.events, storedBytes + more.storedBytes);
    }

    SourceRoutes.Density density() {
      return new SourceRoutes.Density((double) events / offsets, (double) storedBytes / offsets);
    }
  }

  private final Source source;
  private final SourceRoutes.Look look;
  private final SortedMap<String, TopicDescription> topics;
  private final Map<String, Surveyor> surveyors = new TreeMap<>();
  private final Map<String, Tally> tallies = new HashMap<>();
  private final BatchWriter writer = new BatchWriter(Compression.ZSTD_TEXT);
  private final Map<String, String> problems = new TreeMap<>();

  SourceSurvey(Source source, SourceRoutes.Look look, PersonHasher hasher, Schemas schemas) {
    this.source = source;
    this.look = look;
    topics = source.catalog().matching(new NamePatterns(look.match()));
    if (topics.size() > SourceRoutes.MOST_SURVEYED) {
      throw Refusal.invalid(
          "Survey at most %d topics at a time.".formatted(SourceRoutes.MOST_SURVEYED));
    }
    for (String topic : topics.keySet()) {
      String policy = look.policies() == null ? null : look.policies().get(topic);
      surveyors.put(
          topic,
          new Surveyor(hasher, policy == null ? null : Policy.parse(policy), List.of(), schemas));
    }
  }

  /**
   * What is left to read of a partition: so many events, or up to an offset if that comes first.
   */
  private record Stretch(long from, long to, long events) {}

  SourceRoutes.Samples run() {
    var starts = source.offsets(SourceCatalog.partitionsOf(topics), OffsetSpec.earliest());
    var ends = source.offsets(SourceCatalog.partitionsOf(topics), OffsetSpec.latest());
    Map<TopicPartition, Stretch> oldest = new HashMap<>();
    Map<TopicPartition, Stretch> newest = new HashMap<>();
    for (String topic : topics.keySet()) {
      List<Long> from = starts.apply(topic);
      List<Long> to = ends.apply(topic);
      int[] chosen =
          IntStream.range(0, to.size())
              .filter(n -> to.get(n) > from.get(n))
              .limit(MOST_PARTITIONS)
              .toArray();
      for (int n : chosen) {
        long events =
            Math.ceilDiv(
                Objects.requireNonNullElse(look.events(), USUAL_EVENTS), 2 * chosen.length);
        long between = Math.max(from.get(n), to.get(n) - events);
        oldest.put(new TopicPartition(topic, n), new Stretch(from.get(n), between, events));
        newest.put(new TopicPartition(topic, n), new Stretch(between, to.get(n), events));
      }
    }
    read(oldest);
    read(newest);
    Map<String, Survey> surveys = new TreeMap<>();
    surveyors.forEach((topic, surveyor) -> surveys.put(topic, surveyor.survey()));
    Map<String, SourceRoutes.Density> densities = new TreeMap<>();
    tallies.forEach((topic, tally) -> densities.put(topic, tally.density()));
    return new SourceRoutes.Samples(surveys, densities, problems);
  }

  private void read(Map<TopicPartition, Stretch> left) {
    left.values().removeIf(stretch -> stretch.from >= stretch.to);
    Map<Import, Map<Integer, Long>> starts = new HashMap<>();
    left.forEach(
        (of, stretch) ->
            starts
                .computeIfAbsent(rowOf(of.topic()), _ -> new HashMap<>())
                .put(of.partition(), stretch.from));
    var setbacks =
        new Setbacks(
            (row, cause) ->
                problems.put(row.topic(), source.explain(row.topic(), cause).getMessage()));
    try (var reader =
        new SourceReader(
            source, _ -> Refusal.unavailable("It was trimmed while it was read. Try again."))) {
      reader.add(starts);
      long began = System.nanoTime();
      for (long heard = began;
          !left.isEmpty()
              && System.nanoTime() - heard < SILENCE_NANOS
              && heard - began < PATIENCE_NANOS; ) {
        for (Run run : reader.poll(setbacks)) {
          if (left.computeIfPresent(run.place(), (_, stretch) -> survey(run, stretch)) == null) {
            reader.putBack(run);
          }
          heard = System.nanoTime();
        }
        reader.drop(problems.keySet());
        left.keySet().removeIf(of -> problems.containsKey(of.topic()));
      }
    }
  }

  /** The import that the topic would have, which nothing stores. */
  private Import rowOf(String topic) {
    return Import.claim(
        topic,
        0,
        new Import.Address(look.from(), topic, null),
        Objects.requireNonNull(topics.get(topic)),
        List.of());
  }

  /** Gives what is then left of the stretch, if anything. */
  private @Nullable Stretch survey(Run run, Stretch stretch) {
    var batch = new EventBatch();
    for (int n = run.first();
        n < run.end() && batch.count() < stretch.events && run.events().offset(n) < stretch.to;
        n++) {
      batch.add(run.events(), n);
    }
    long through = batch.count() == 0 ? run.to() : batch.offset(batch.count() - 1) + 1;
    int stored = writer.clear().addAll(batch).buffer().remaining();
    tallies.merge(run.topic(), new Tally(through - run.from(), batch.count(), stored), Tally::plus);
    Objects.requireNonNull(surveyors.get(run.topic())).read(batch, Form.PRODUCED, run.partition());
    return run.to() < stretch.to && batch.count() < stretch.events
        ? new Stretch(run.to(), stretch.to, stretch.events - batch.count())
        : null;
  }
}
