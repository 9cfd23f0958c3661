package io.shredlog.imports.admin;

import io.shredlog.cluster.Image;
import io.shredlog.cluster.MetadataEdit;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.Objections;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.access.NamePatterns;
import io.shredlog.cluster.marks.LostOffsets;
import io.shredlog.cluster.marks.SavedOffset;
import io.shredlog.env.Refusal;
import io.shredlog.imports.Credentials;
import io.shredlog.imports.Import;
import io.shredlog.imports.ImportJob;
import io.shredlog.imports.ImportRoutes.Status;
import io.shredlog.imports.LoadBarrier;
import io.shredlog.imports.MissingFeature;
import io.shredlog.imports.Positions;
import io.shredlog.imports.Reach;
import io.shredlog.imports.Setbacks;
import io.shredlog.imports.Sighting;
import io.shredlog.imports.source.Source;
import io.shredlog.imports.work.HistoryCheck;
import io.shredlog.partitions.SourceStarts;
import io.shredlog.partitions.quarantine.HistoryDay;
import io.shredlog.sealing.Policy;
import io.shredlog.sealing.ids.AnonymousKey;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Promotes some imports, all or none. Each check is made for all of them side by side, since writes
 * have stopped meanwhile. Its calls block.
 */
final class Promoter implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Promoter.class);
  private static final String NOT_PROMOTED = "No stream is promoted.";
  private static final Duration DRAIN_WAIT = Duration.ofSeconds(5);

  /** A partition may change hands at any moment, as they do for a while after a restart. */
  private static final Duration LEADER_WAIT = Duration.ofSeconds(5);

  private final NodeContext node;
  private final Positions positions;
  private final List<Import> rows;
  private final LoadBarrier barrier;
  private final Map<Source, List<Import>> sources = new LinkedHashMap<>();
  private final Map<String, Refusal> refusals = new TreeMap<>();
  private final Setbacks setbacks = new Setbacks(this::note);

  /** By stream: where it is to be promoted, and what is known of its groups then. */
  private final Map<String, List<Long>> ends = new HashMap<>();

  private final Map<String, Import.Groups> groups = new HashMap<>();
  private final StringJoiner laps = new StringJoiner(", ");
  private long lapNanos = System.nanoTime();

  /** None of the imports is promoted yet. */
  Promoter(NodeContext node, Positions positions, List<Import> rows) {
    this.node = node;
    this.positions = positions;
    this.rows = rows;
    this.barrier = new LoadBarrier(node, rows);
  }

  private void connect() {
    rows.stream()
        .filter(row -> row.stopped() != null)
        .forEach(row -> setbacks.add(row, Refusal.conflict(Obstacles.stopped(row))));
    requireNoRefusal();
    if (sources.isEmpty()) {
      Import.byLink(rows)
          .forEach((link, some) -> sources.put(new Credentials(node).connect(link), some));
    }
  }

  /** Refuses if a job's source has a topic that matches, and would be left behind. */
  private void requireEveryTopic(NamePatterns patterns) {
    Image image = node.metadata().image();
    var objections = new Objections();
    rows.stream()
        .flatMap(row -> ImportJob.of(image, row).stream())
        .distinct()
        .forEach(job -> leftBehind(image, job, patterns).forEach(objections::add));
    Set<String> streams = rows.stream().map(Import::stream).collect(Collectors.toSet());
    Import.started(image).stream()
        .filter(
            row ->
                row.finalOffsets() == null
                    && patterns.matches(row.stream())
                    && !streams.contains(row.stream()))
        .forEach(
            row -> objections.add(row.stream(), "Its stream has only just been made. Try again."));
    objections.requireNone(NOT_PROMOTED);
  }

  private Map<String, String> leftBehind(Image image, ImportJob job, NamePatterns patterns) {
    for (var at : sources.entrySet()) {
      if (at.getValue().getFirst().link().equals(job.link())) {
        return new Obstacles(image, at.getKey()).leftBehind(job, patterns);
      }
    }
    try (var source = new Credentials(node).connect(job.link())) {
      return new Obstacles(image, source).leftBehind(job, patterns);
    } catch (Refusal cause) {
      throw Refusal.conflict(NOT_PROMOTED + " " + Obstacles.blind(cause));
    }
  }

  static void requireStreamsFor(List<String> awaited) {
    var objections = new Objections();
    awaited.forEach(topic -> objections.add(topic, Obstacles.AWAITED));
    objections.requireNone(NOT_PROMOTED);
  }

  private void requireFeatures(Collection<MissingFeature> without) {
    atEachSource(
        (source, some) -> {
          var missing =
              new Obstacles(node.metadata().image(), source)
                  .missingFeatures(Import.topicsOf(some).keySet());
          setbacks.attemptEach(
              some,
              row -> {
                var lacked = missing.apply(row.topic(), Optional.of(row));
                without.forEach(lacked::remove);
                if (!lacked.isEmpty()) {
                  throw Refusal.conflict(String.join(" ", lacked.values()));
                }
              });
        });
  }

  /**
   * Promotes once the sources' events are copied and compared, their groups' positions are here,
   * and they have stopped growing.
   *
   * @param patterns if given, no topic that they match may be left behind
   * @param without the features that the applications will do without
   */
  List<Status> drain(Optional<NamePatterns> patterns, Collection<MissingFeature> without)
      throws InterruptedException {
    connect();
    patterns.ifPresent(this::requireEveryTopic);
    requireFeatures(without);

    Map<String, List<Long>> atSource = sourceEnds();
    rows.forEach(
        row ->
            ends.put(
                row.stream(),
                row.withinLimits(Objects.requireNonNull(atSource.get(row.stream())))));
    lap("asking the source");
    awaitCaughtUp();
    // Catching up may have brought a doubt to light.
    requireFeatures(without);
    lap("draining");
    atEachSource(this::settleGroups);
    lap("groups");
    atEachSource(this::requireSameHistory);
    lap("history");
    barrier.raise(setbacks);
    requireNoRefusal();
    lap("closing");
    requireNoGrowth(atSource);
    Reach.ask(node, rows, LEADER_WAIT)
        .forEach(
            reach -> setbacks.attempt(reach.row(), () -> reach.requireEnds(endsOf(reach.row()))));
    requireNoRefusal();
    patterns.ifPresent(this::requireEveryTopic);
    lap("last look");
    commit(_ -> {});
    lap("commit");
    LOG.info("Timing of promoting {} streams: {}.", rows.size(), laps);
    return sources.entrySet().stream()
        .flatMap(
            at ->
                new Statuses(node)
                        .of(
                            at.getValue().stream().map(this::promoted).toList(),
                            at.getKey(),
                            _ -> true)
                        .stream())
        .toList();
  }

  /** Promotes with no word from the sources, and abandons what wasn't copied. */
  List<Status> abandonSources() {
    barrier.raise(setbacks);
    requireNoRefusal();
    for (Reach reach : Reach.ask(node, rows, LEADER_WAIT)) {
      Import row = reach.row();
      if (reach.lacksLeader()) {
        setbacks.add(row, LoadBarrier.leaderless());
      }
      ends.put(row.stream(), reach.copied());
      groups.put(row.stream(), row.groups().accepting(true, List.of()));
    }
    requireNoRefusal();
    commit(
        tx -> {
          for (Import row : rows) {
            String streamId = Objects.requireNonNull(row.streamId());
            LostOffsets.mark(tx, streamId);
            SourceStarts.remove(tx, streamId);
          }
        });
    return new Statuses(node).withoutSource(rows.stream().map(this::promoted).toList());
  }

  private void lap(String part) {
    long now = System.nanoTime();
    laps.add(part + " " + Duration.ofNanos(now - lapNanos).toMillis() + " ms");
    lapNanos = now;
  }

  private void commit(Consumer<MetadataEdit> more) {
    node.metadata()
        .update(
            more.andThen(tx -> barrier.replaceWith(tx, this::promoted))
                .andThen(tx -> rows.forEach(row -> exemptFromSize(tx, row)))
                .andThen(tx -> rows.forEach(row -> noteDay(tx, row)))
                .andThen(MetadataEdit::hurry))
        .thenCompose(_ -> node.metadata().awaitSpread())
        .join();
  }

  /** Sealing alone may have made what the source had larger than its limit. */
  private void exemptFromSize(MetadataEdit tx, Import row) {
    StreamInfo stream = StreamInfo.require(tx, row.stream());
    if (stream.policy() != null && stream.keptBytes() > 0) {
      List<Long> copied = endsOf(row);
      for (int partition = 0; partition < copied.size(); partition++) {
        SavedOffset.RESTORED.raise(tx, stream.id(), partition, copied.get(partition));
      }
    }
  }

  private void noteDay(MetadataEdit tx, Import row) {
    StreamInfo stream = StreamInfo.require(tx, row.stream());
    if (stream.policy() != null && !Policy.parse(stream.policy()).anonymous().isEmpty()) {
      HistoryDay.notePromotion(tx, stream, AnonymousKey.dayOf(node.time().bestGuess()));
    }
  }

  private Import promoted(Import row) {
    return row.promotedAt(endsOf(row), Objects.requireNonNull(groups.get(row.stream())));
  }

  private List<Long> endsOf(Import row) {
    return Objects.requireNonNull(ends.get(row.stream()));
  }

  private void note(Import row, RuntimeException cause) {
    refusals.put(
        row.stream(),
        sources.entrySet().stream()
            .filter(at -> at.getValue().getFirst().link().equals(row.link()))
            .map(at -> at.getKey().explain(row.topic(), cause))
            .findAny()
            .orElseGet(() -> Refusal.of(cause)));
  }

  private void requireNoRefusal() {
    if (rows.size() == 1 && !refusals.isEmpty()) {
      throw refusals.values().iterator().next();
    }
    var objections = new Objections();
    refusals.forEach((stream, refusal) -> objections.add(stream, refusal.getMessage()));
    objections.requireNone(NOT_PROMOTED);
  }

  private void atEachSource(BiConsumer<Source, List<Import>> check) {
    sources.forEach(check);
    requireNoRefusal();
  }

  private Map<String, List<Long>> sourceEnds() {
    Map<String, List<Long>> found = new HashMap<>();
    sources.forEach(
        (source, some) -> {
          var byTopic = source.ends(Import.topicsOf(some));
          some.forEach(row -> found.put(row.stream(), byTopic.apply(row.topic())));
        });
    return found;
  }

  /** The leaders are asked only about the imports that the metadata says are done. */
  private void awaitCaughtUp() throws InterruptedException {
    long deadlineNanos = System.nanoTime() + DRAIN_WAIT.toNanos();
    Set<Import> behind = new LinkedHashSet<>(rows);
    while (!behind.isEmpty()) {
      boolean late = System.nanoTime() - deadlineNanos > 0;
      Image image = node.metadata().image();
      List<Import> due =
          behind.stream()
              .filter(row -> late || Reach.recorded(image, row).toCompare(endsOf(row)) == 0)
              .toList();
      for (Reach reach : Reach.ask(node, due)) {
        long offsets = reach.toCompare(endsOf(reach.row()));
        if (offsets == 0) {
          behind.remove(reach.row());
        } else if (late) {
          setbacks.add(
              reach.row(),
              Refusal.conflict(
                  "The import is %d offsets behind its source. Let it catch up, and end any open transaction there."
                      .formatted(offsets)));
        }
      }
      requireNoRefusal();
      Thread.sleep(behind.isEmpty() ? 0 : 20);
    }
  }

  private void settleGroups(Source source, List<Import> some) {
    List<Import> doubtable = some.stream().filter(row -> !row.groups().allAccepted()).toList();
    Supplier<Optional<String>> doubt =
        () -> doubtable.isEmpty() ? Optional.empty() : source.groups().doubt();
    Optional<String> before = doubt.get();
    Map<Import, CompletableFuture<Import.Groups>> settling = new LinkedHashMap<>();
    some.forEach(row -> settling.put(row, positions.settle(row, endsOf(row))));
    settling.forEach(
        (row, settled) -> setbacks.attempt(row, () -> groups.put(row.stream(), settled.join())));
    requireNoRefusal();
    before
        .or(doubt)
        .map(
            "The source may not be listing all of its groups. %s Remove the cause, or run `shredlog stream accept-positions --all`."
                ::formatted)
        .ifPresent(
            message -> doubtable.forEach(row -> setbacks.add(row, Refusal.conflict(message))));
  }

  private void requireSameHistory(Source source, List<Import> some) {
    Image image = node.metadata().image();
    try (var history = new HistoryCheck(source)) {
      history.require(
          some.stream()
              .collect(Collectors.toMap(row -> row, row -> Reach.recorded(image, row).checks())),
          setbacks);
    }
    source.requireWhole(some, setbacks);
    Sighting.refresh(node.metadata(), source, some, setbacks);
  }

  private void requireNoGrowth(Map<String, List<Long>> before) {
    Map<String, List<Long>> now = sourceEnds();
    atEachSource(
        (source, some) -> {
          List<Import> grown =
              some.stream()
                  .filter(row -> !Objects.equals(before.get(row.stream()), now.get(row.stream())))
                  .toList();
          // Kafka names a producer only by its transactional id.
          Map<String, Set<String>> writers =
              grown.isEmpty()
                  ? Map.of()
                  : source.catalog().transactionalWriters(Import.topicsOf(grown));
          for (Import row : grown) {
            Set<String> named = writers.get(row.topic());
            setbacks.add(
                row,
                Refusal.conflict(
                    "A producer is still writing to the source%s. Stop it first."
                        .formatted(named == null ? "" : ", perhaps " + Objections.some(named))));
          }
        });
  }

  @Override
  public void close() {
    try (var _ = barrier) {
      sources.keySet().forEach(Source::close);
    }
  }
}
