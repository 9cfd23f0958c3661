package io.shredlog.imports.admin;

import io.shredlog.cluster.Alarm;
import io.shredlog.cluster.Image;
import io.shredlog.cluster.Metadata;
import io.shredlog.cluster.MetadataEdit;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.Streams.NewStream;
import io.shredlog.env.Futures;
import io.shredlog.env.Refusal;
import io.shredlog.env.Timer;
import io.shredlog.imports.Credentials;
import io.shredlog.imports.Import;
import io.shredlog.imports.ImportJob;
import io.shredlog.imports.ImportJob.Topic;
import io.shredlog.imports.ImportJob.Turn;
import io.shredlog.imports.ImportJobRoutes;
import io.shredlog.imports.source.Source;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.Uuid;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes the streams that {@link ImportJob}s await. It goes by the metadata alone, so another node
 * can take over at any moment, or do the same beside it. It has a thread of its own.
 */
public final class TopicTaker {
  private static final Logger LOG = LoggerFactory.getLogger(TopicTaker.class);
  private static final Duration TICK = Duration.ofMillis(200);
  private static final int TICKS_BETWEEN_LISTINGS = 10;

  /** Each round elects few enough leaders at once. */
  private static final int AT_ONCE = 16;

  private final NodeContext node;
  private final Metadata metadata;
  private final Map<Import.Link, Source> sources = new HashMap<>();

  private TopicTaker(NodeContext node) {
    this.node = node;
    this.metadata = node.metadata();
  }

  public static Timer start(NodeContext node) {
    Thread thread =
        Thread.ofPlatform().daemon().name("import-topics").start(new TopicTaker(node)::run);
    return thread::interrupt;
  }

  private void run() {
    try {
      long seen = -1;
      for (long tick = 0; ; tick++) {
        long version = metadata.image().versionOf(ImportJob.TABLE);
        if (version != seen || tick % TICKS_BETWEEN_LISTINGS == 0) {
          seen = version;
          look();
        }
        Thread.sleep(TICK);
      }
    } catch (InterruptedException _) {
      sources.values().forEach(Source::close);
    }
  }

  private void look() {
    Image image = metadata.image();
    List<ImportJob> jobs =
        image.all(ImportJob.TABLE).stream().filter(job -> !job.isOver(image)).toList();
    Map.copyOf(sources)
        .forEach(
            (link, source) -> {
              if (jobs.stream().map(ImportJob::link).noneMatch(link::equals)) {
                sources.remove(link);
                source.close();
              }
            });
    for (ImportJob job : jobs) {
      try {
        takeAll(job, sources.computeIfAbsent(job.link(), new Credentials(node)::connect));
      } catch (RuntimeException e) {
        reportBlind(job, Refusal.of(e));
      }
    }
  }

  private void reportBlind(ImportJob job, Refusal cause) {
    Image image = metadata.image();
    // After promotion, the source is expected to go away.
    if (!job.takesTopics(image)) {
      return;
    }
    LOG.info("New topics can't be looked for yet: {}", cause.getMessage());
    job.due(image).stream().limit(1).forEach(topic -> raise(topic, cause));
    // An import that shares the job's link is stalled, and says so.
    if (!cause.retriable() && job.imports(image).map(Import::link).noneMatch(job.link()::equals)) {
      raise(job.servers(), Obstacles.blind(cause));
    }
  }

  private void takeAll(ImportJob job, Source source) {
    Image image = metadata.image();
    SortedMap<String, Uuid> present = source.catalog().topics();
    List<String> gone =
        job.due(image).stream().filter(topic -> !present.containsKey(topic)).toList();
    if (!gone.isEmpty()) {
      change(
          job,
          tx ->
              gone.forEach(
                  topic ->
                      job.put(
                          tx, Topic.waiting(topic, Turn.EXPECTED, job.topic(tx, topic).policy()))));
    }
    Stream<String> awaited =
        present.entrySet().stream()
            .filter(topic -> job.awaits(image, topic.getKey(), topic.getValue()))
            .map(Map.Entry::getKey);
    if (job.takesTopics(image)) {
      awaited.gather(Gatherers.windowFixed(AT_ONCE)).forEach(some -> take(job, source, some));
    } else {
      var late =
          Refusal.conflict(
              "It appeared when the others had been promoted. To move it too, run `shredlog stream import` again.");
      awaited.filter(topic -> Import.of(image, topic) == null).forEach(topic -> raise(topic, late));
    }
  }

  /** A topic counts as taken only once the keepers have its source, which a takeover must list. */
  private void take(ImportJob job, Source source, List<String> names) {
    Image image = metadata.image();
    var topics = source.describe(names);
    var settings = source.settingsOf(names);
    Map<String, NewStream> streams = new HashMap<>();
    Map<String, Integer> admitted = new HashMap<>();
    for (String name : names) {
      try {
        new Admission(node, image)
            .of(
                topics.apply(name),
                settings.apply(name),
                job.wishes().forTopic(name).orElseThrow(),
                job.topic(image, name).policy())
            .ifPresent(stream -> streams.put(name, stream));
        admitted.put(name, topics.apply(name).partitions().size());
      } catch (Refusal refusal) {
        raise(name, refusal);
      }
    }
    if (admitted.isEmpty()) {
      return;
    }
    var starts = source.offsets(admitted, OffsetSpec.earliest());
    List<Import> claims = new ArrayList<>();
    for (String name : streams.keySet()) {
      try {
        // The claim replaces whatever row a deleted stream has left.
        source.await(new Credentials(node).destroy(image.get(Import.TABLE, name)));
        claims.add(
            Import.claim(
                name,
                node.time().bestGuess(),
                job.addressOf(name),
                topics.apply(name),
                starts.apply(name)));
      } catch (Refusal refusal) {
        raise(name, refusal);
      }
    }
    String sourceId = source.catalog().clusterId();
    Futures.all(
            claims.stream()
                .map(
                    claim ->
                        create(
                            Objects.requireNonNull(streams.get(claim.stream())),
                            tx -> begin(tx, job, claim, sourceId)))
                .toList())
        .join();
    source.await(metadata.awaitSavedByKeepers());
    change(job, tx -> admitted.keySet().forEach(name -> follow(tx, job, name, sourceId)));
  }

  private static void begin(MetadataEdit tx, ImportJob job, Import claim, String sourceId) {
    requireUnchanged(tx, job);
    if (!job.wants(tx, claim.topic(), Uuid.fromString(claim.topicId()))) {
      throw Refusal.unavailable("The topic has just been taken.");
    }
    Admission.requireUnusedName(tx, claim.stream(), claim.topicId());
    Starter.follow(tx, claim, claim.source(), claim.topicId(), sourceId);
    job.put(tx, job.topic(tx, claim.topic()).begunAs(Import.require(tx, claim.stream())));
  }

  private CompletableFuture<Void> create(NewStream stream, Consumer<MetadataEdit> alongside) {
    return node.streams()
        .createWith(stream, alongside)
        .thenAccept(_ -> {})
        .exceptionallyCompose(
            error -> {
              raise(stream.name(), Refusal.of(error));
              return Futures.done();
            });
  }

  private static void follow(MetadataEdit tx, ImportJob job, String name, String sourceId) {
    Import row = Import.of(tx, name);
    if (row == null) {
      return;
    }
    if (row.streamId() == null) {
      Starter.follow(tx, row, job.addressOf(name), row.topicId(), sourceId);
    }
    Import following = Import.require(tx, name);
    job.putTaken(
        tx,
        ImportJob.of(tx, following).orElse(job).equals(job)
            ? Topic.takenBy(following)
            : Topic.takenByAnotherJob(name, following.topicId()));
  }

  private void change(ImportJob job, Consumer<MetadataEdit> changes) {
    metadata
        .update(
            tx -> {
              requireUnchanged(tx, job);
              changes.accept(tx);
            })
        .join();
  }

  private static void requireUnchanged(MetadataEdit tx, ImportJob job) {
    if (!job.equals(tx.get(ImportJob.TABLE, job.clusterId()))) {
      throw Refusal.unavailable("The job has just changed.");
    }
  }

  /** What passes by itself has other alarms, if it lasts. */
  private void raise(String topic, Refusal cause) {
    if (!cause.retriable()) {
      raise(topic, "Topic '%s' gets no stream. %s".formatted(topic, cause.getMessage()));
    }
  }

  private void raise(String subject, String message) {
    node.alarms()
        .raise(
            Alarm.of(ImportJobRoutes.NOT_IMPORTED, message).about(subject),
            ImportJobRoutes.ALARM_LIFE);
  }
}
