package io.shredlog.imports.admin;

import io.shredlog.cluster.Image;
import io.shredlog.cluster.MetadataEdit;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.Objections;
import io.shredlog.cluster.SealedSettings;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.Streams.NewStream;
import io.shredlog.cluster.access.NamePatterns;
import io.shredlog.env.Refusal;
import io.shredlog.imports.Credentials;
import io.shredlog.imports.Import;
import io.shredlog.imports.ImportJob;
import io.shredlog.imports.ImportJob.Order;
import io.shredlog.imports.ImportJob.Topic;
import io.shredlog.imports.ImportJob.Turn;
import io.shredlog.imports.ImportJobRoutes;
import io.shredlog.imports.Orders;
import io.shredlog.imports.Sighting;
import io.shredlog.imports.restore.SavedImports;
import io.shredlog.imports.source.Source;
import io.shredlog.imports.source.TopicSettings;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;

/** Begins a source's {@link ImportJob}, or extends and resumes it. Its calls block. */
final class JobStarter {
  private final NodeContext node;
  private final ImportJobRoutes.Start start;
  private final Image image;
  private final Source source;
  private final Credentials credentials;
  private final SortedMap<String, TopicDescription> topics;
  private final String sourceId;
  private final Clones clones;
  private final SourceJobs jobs;
  private final Order given;
  private final Orders orders;

  /** What the command does about its topics: those that it resumes, begins and passes over. */
  private final Set<String> resumed = new TreeSet<>();

  private final List<Topic> due = new ArrayList<>();
  private final Objections notes = new Objections();

  private JobStarter(NodeContext node, ImportJobRoutes.Start start, Image image, Source source) {
    this.node = node;
    this.start = start;
    this.image = image;
    this.source = source;
    var patterns = new NamePatterns(start.match());
    credentials = new Credentials(node);
    topics = source.catalog().matching(patterns);
    sourceId = source.catalog().clusterId();
    List<ImportJob> namesakes = ImportJob.ofSources(image, sourceId);
    if (namesakes.stream().anyMatch(job -> job.isOver(image))) {
      throw changed();
    }
    var present = source.catalog().topics();
    clones =
        Clones.of(
            credentials,
            source,
            Import.started(image).stream()
                .filter(row -> row.topicId().equals(String.valueOf(present.get(row.topic()))))
                .toList());
    jobs =
        SourceJobs.find(
            image,
            namesakes.stream()
                .filter(job -> job.imports(image).noneMatch(clones::include))
                .toList(),
            source,
            job ->
                job.servers().equals(start.from())
                    && credentials
                        .open(job.credentials(), job.servers())
                        .equals(settingsOf(start)));
    given =
        new Order(
            start.match(),
            Boolean.TRUE.equals(start.keepAll()),
            start.policies() != null,
            // Naming a topic that has its stream only resumes that.
            start.match().equals(List.of(topics.firstKey()))
                && Import.of(image, topics.firstKey()) == null);
    orders = jobs.wishes(patterns).then(given);
  }

  /**
   * Whatever would stop a topic is refused before anything changes. Gives a line for each way in
   * which an earlier decision has outweighed the command.
   */
  static List<String> run(NodeContext node, ImportJobRoutes.Start start) {
    Image image = node.metadata().latest().join();

    if (start.maxRate() != null && start.maxRate() < 0) {
      throw Refusal.invalid("The rate is negative. Give bytes a second, or 0 for no limit.");
    }
    try (var source = new Source(start.from(), settingsOf(start))) {
      JobStarter starter = new JobStarter(node, start, image, source).admitted();
      starter.commit();
      return starter.notes.lines();
    }
  }

  /** A running job may take a topic meanwhile, and its new stream then seems to be in the way. */
  private JobStarter admitted() {
    try {
      admitAll();
      return this;
    } catch (Refusal refusal) {
      Image now = node.metadata().image();
      if (topics.keySet().stream()
          .noneMatch(name -> Import.of(image, name) == null && Import.of(now, name) != null)) {
        throw refusal;
      }
      return new JobStarter(node, start, now, source).admitted();
    }
  }

  private static Map<String, String> settingsOf(ImportJobRoutes.Start start) {
    return Objects.requireNonNullElse(start.sourceConfig(), Map.of());
  }

  private Map<String, String> policies() {
    return Objects.requireNonNullElse(start.policies(), Map.of());
  }

  private void admitAll() {
    var admission = new Admission(node, image);
    var settings = source.settingsOf(topics.keySet());
    var objections = new Objections();
    var streams = new ArrayList<NewStream>();
    topics.forEach(
        (name, topic) ->
            objections.check(
                name, () -> admit(admission, topic, settings.apply(name)).ifPresent(streams::add)));
    objections.requireNone("No import has been begun.");
    admission.requireRoomFor(streams.stream().mapToInt(NewStream::partitions).sum());
    if (due.isEmpty() && resumed.isEmpty()) {
      notes.requireNone("No import has been begun.");
    }
  }

  private Optional<NewStream> admit(
      Admission admission, TopicDescription topic, TopicSettings settings) {
    String name = topic.name();

    Import begun = Import.of(image, name);
    if (begun != null) {
      admission.requireResumable(begun, topic, given, policies().get(name));
      clones.requireNone(begun);
      resumed.add(name);
      return Optional.empty();
    }
    List<Topic> known = jobs.all().map(job -> job.topic(image, name)).toList();
    boolean unsealed = given.afresh() && !given.sealed();
    String policy =
        Stream.concat(
                Stream.ofNullable(policies().get(name)),
                known.stream()
                    .filter(one -> !unsealed || one.turn() != Turn.TAKEN)
                    .flatMap(one -> Stream.ofNullable(one.policy())))
            .findFirst()
            .orElse(null);
    Order wish = orders.forTopic(name).orElse(null);
    boolean hasStream = image.get(StreamInfo.TABLE, name) != null;
    if (wish == null) {
      notes.add(name, Obstacles.LEFT_OUT);
    } else if (!hasStream
        && !given.afresh()
        && known.stream().anyMatch(one -> one.wasTaken(topic.topicId()))) {
      notes.add(name, Obstacles.DELETED);
    } else if (!given.sealed() && admission.lacksPolicy(name, wish, policy)) {
      notes.add(
          name,
          "It has no policy, and an earlier run gave --policies, so it gets no stream. Give one or, to import it in plaintext, give --match its name alone.");
    } else {
      if (wish.keepAll() && !given.keepAll()) {
        notes.add(name, "It keeps every event, since an earlier run gave --keep-all.");
      }
      due.add(Topic.waiting(name, Turn.DUE, policy));
      return admission.of(topic, settings, wish, policy);
    }
    return Optional.empty();
  }

  private void commit() {
    ImportJob before = jobs.own();
    List<Import> moved =
        Stream.concat(
                resumed.stream().map(name -> Import.require(image, name)),
                before == null
                    ? Stream.empty()
                    : before.imports(image).filter(row -> row.link().equals(before.link())))
            .distinct()
            .toList();
    ImportJob job = extended(moved);
    Map<Import, Import.Address> addresses = addressesOf(moved, job);
    List<Import> emptied =
        moved.stream()
            .filter(row -> SavedImports.isEmptied(row) && topics.containsKey(row.stream()))
            .toList();
    var starts = source.offsets(Import.topicsOf(emptied), OffsetSpec.earliest());
    Map<String, List<Long>> afresh =
        emptied.stream()
            .collect(Collectors.toMap(Import::stream, row -> starts.apply(row.topic())));
    node.metadata()
        .update(
            tx -> {
              ImportJob present = tx.get(ImportJob.TABLE, job.clusterId());
              // The secret of a job that is over may be destroyed at any moment.
              if ((present != null && present.isOver(tx))
                  || !(job.equals(present) || Objects.equals(before, present))) {
                throw changed();
              }
              job.saveIn(tx);
              policies().forEach((name, policy) -> job.put(tx, job.topic(tx, name).with(policy)));
              jobs.others().forEach(other -> takeOver(tx, other, job));
              due.forEach(topic -> job.put(tx, topic));
              afresh.forEach((name, offsets) -> SavedImports.beginAt(tx, name, offsets));
              addresses.forEach((row, address) -> move(tx, job, row, address));
              if (before != null
                  && moved.stream().anyMatch(row -> row.link().equals(before.link()))) {
                Sighting.moveAll(tx, sourceId, before.servers(), job.servers());
              }
            })
        .thenCompose(_ -> node.metadata().awaitSpread())
        .thenCompose(_ -> node.metadata().awaitSavedByKeepers())
        .join();
  }

  private static Refusal changed() {
    return Refusal.unavailable("This source's imports have just changed. Try again.");
  }

  /** A new job takes the secret of an import that it adopts, so that they can share a link. */
  private ImportJob extended(List<Import> moved) {
    ImportJob before = jobs.own();
    SealedSettings earlier =
        Stream.concat(
                Stream.ofNullable(before).map(ImportJob::link), moved.stream().map(Import::link))
            .flatMap(link -> Stream.ofNullable(link.credentials()))
            .findFirst()
            .orElse(null);
    return new ImportJob(
        before == null ? ImportJob.freeKey(image, sourceId) : before.clusterId(),
        start.from(),
        credentials
            .seal(new Import.Address(start.from(), "", earlier), settingsOf(start))
            .credentials(),
        orders.all(),
        Objects.requireNonNullElse(
            start.maxRate(), jobs.all().map(ImportJob::maxRate).findFirst().orElse(0L)));
  }

  /**
   * An import that has another secret than the job's keeps it, so that it is destroyed in the end.
   */
  private Map<Import, Import.Address> addressesOf(List<Import> rows, ImportJob job) {
    Map<String, SealedSettings> bySecret = new HashMap<>();
    Stream.ofNullable(job.credentials()).forEach(login -> bySecret.put(login.secret(), login));
    Map<Import, Import.Address> addresses = new LinkedHashMap<>();
    for (Import row : rows) {
      SealedSettings own = row.source().credentials();
      SealedSettings login =
          own == null
              ? job.credentials()
              : bySecret.computeIfAbsent(
                  own.secret(),
                  secret -> credentials.seal(secret, start.from(), settingsOf(start)));
      addresses.put(row, new Import.Address(start.from(), row.topic(), login));
    }
    return addresses;
  }

  /** Takes the command's topics from another job of the source, and learns which that has had. */
  private void takeOver(MetadataEdit tx, ImportJob other, ImportJob job) {
    ImportJob present = tx.get(ImportJob.TABLE, other.clusterId());
    if (present == null) {
      return;
    }
    // Either job may be the first to see a later topic, so both must know what is to become of it.
    long rate = Objects.requireNonNullElse(start.maxRate(), present.maxRate());
    present.boundBy(given).limitedTo(rate).saveIn(tx);
    policies().forEach((name, policy) -> other.put(tx, other.topic(tx, name).with(policy)));
    job.learnPolicies(tx, other);
    Set<String> begun = due.stream().map(Topic::name).collect(Collectors.toSet());
    topics.forEach(
        (name, topic) -> {
          var taken = Topic.takenByAnotherJob(name, topic.topicId().toString());
          if (resumed.contains(name) || begun.contains(name)) {
            other.putTaken(tx, taken);
          } else if (other.topic(tx, name).wasTaken(topic.topicId())) {
            job.putTaken(tx, taken);
          }
        });
  }

  /**
   * An import that is promoted, or that only an earlier command named, gets just the new address.
   */
  private void move(MetadataEdit tx, ImportJob job, Import seen, Import.Address address) {
    Import row = Import.require(tx, seen.stream());
    if (row.claimedAtMillis() != seen.claimedAtMillis()) {
      throw changed();
    }
    TopicDescription topic = topics.get(row.stream());
    boolean sighted = topic != null || Sighting.of(tx, row).isPresent();
    if (topic == null || row.finalOffsets() != null || row.stoppedForGood()) {
      row.at(address, row.startOffsets()).saveIn(tx);
    } else {
      Starter.follow(tx, row, address, topic.topicId().toString(), sourceId);
    }
    Import moved = Import.require(tx, row.stream());
    job.putTaken(tx, Topic.takenBy(moved));
    if (sighted) {
      Sighting.note(tx, moved, sourceId);
    }
  }
}
