package io.shredlog.imports.admin;

import io.shredlog.cluster.Image;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.StreamRule;
import io.shredlog.cluster.access.NamePatterns;
import io.shredlog.env.Futures;
import io.shredlog.env.Refusal;
import io.shredlog.env.Workers;
import io.shredlog.imports.Import;
import io.shredlog.imports.ImportJob;
import io.shredlog.imports.Positions;
import io.shredlog.imports.SourceRoutes;
import io.shredlog.imports.SourceRoutes.Look;
import io.shredlog.imports.source.Source;
import io.shredlog.imports.source.SourceCatalog;
import io.shredlog.imports.source.TopicSettings;
import io.shredlog.schemas.HeldSchemas;
import io.shredlog.sealing.ids.PersonHasher;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.jspecify.annotations.Nullable;

/** Serves {@link SourceRoutes}. Each call blocks on the source, on a thread of its own. */
public final class SourceInspector {
  private final NodeContext node;

  private SourceInspector(NodeContext node) {
    this.node = node;
  }

  /** With the cluster's own {@code hasher}, a topic's survey can be compared with a stream's. */
  public static void serve(NodeContext node, Supplier<PersonHasher> hasher) {
    Workers own = task -> Thread.ofVirtual().name("source-inspector").start(task);
    node.admin()
        .serve(
            SourceRoutes.TOPICS,
            (_, look) -> own.submit(() -> new SourceInspector(node).topics(look)));
    node.admin()
        .serve(
            SourceRoutes.ACLS,
            (_, look) -> own.submit(() -> new SourceInspector(node).grants(look)));
    node.admin()
        .serve(
            SourceRoutes.SURVEY,
            (_, look) ->
                own.submit(
                    () -> {
                      try (Source source = connect(look)) {
                        return new SourceSurvey(
                                source, look, hasher.get(), new HeldSchemas(node.metadata()))
                            .run();
                      }
                    }));
  }

  private static Source connect(Look look) {
    return new Source(look.from(), Objects.requireNonNullElse(look.sourceConfig(), Map.of()));
  }

  private SourceRoutes.Grants grants(Look look) {
    if (!node.settings().secure()) {
      throw Refusal.conflict("This cluster is open, so it has no grants. Leave out --acls.");
    }
    Image image = node.metadata().latest().join();
    try (Source source = connect(look)) {
      Set<String> topics = source.catalog().matching(new NamePatterns(look.match())).keySet();
      return new CarriedGrants(image, topics).of(source.catalog().acls());
    }
  }

  private SourceRoutes.Topics topics(Look look) {
    var admission = new Admission(node, node.metadata().latest().join());
    try (Source source = connect(look)) {
      var found = source.catalog().matching(new NamePatterns(look.match()));
      Map<String, Integer> partitions = SourceCatalog.partitionsOf(found);
      var starts = source.offsets(partitions, OffsetSpec.earliest());
      var ends = source.offsets(partitions, OffsetSpec.latest());
      var settings = source.settingsOf(found.keySet());
      Map<String, Long> bytes = source.catalog().bytes();
      Set<String> transactional = source.catalog().transactionalWriters(partitions).keySet();
      var groups = source.groups().readersByTopic(source.groups().list());
      var obstacles = obstaclesTo(admission.rows(), source, new NamePatterns(look.match()), found);
      var topics = new ArrayList<SourceRoutes.Topic>();
      found.forEach(
          (name, topic) -> {
            String given = look.policies() == null ? null : look.policies().get(name);
            Outlook outlook = outlookOf(admission, topic, settings.apply(name), given);

            topics.add(
                new SourceRoutes.Topic(
                    name,
                    topic.partitions().size(),
                    sum(ends.apply(name)) - sum(starts.apply(name)),
                    bytes.get(name),
                    settings.apply(name).isCompacted(),
                    transactional.contains(name),
                    List.copyOf(groups.getOrDefault(name, Set.of())),
                    Import.of(admission.rows(), name) != null,
                    outlook.policy,
                    Stream.concat(Stream.ofNullable(outlook.refusal), obstacles.apply(name))
                        .toList()));
          });
      int more =
          topics.stream()
              .filter(topic -> !topic.imported())
              .mapToInt(SourceRoutes.Topic::partitions)
              .sum();
      return new SourceRoutes.Topics(
          topics,
          Stream.concat(
                  refusalOf(() -> admission.requireRoomFor(more)),
                  source
                      .groups()
                      .doubt()
                      .map(doubt -> "Promotion needs to see all of the source's groups. " + doubt)
                      .stream())
              .toList());
    }
  }

  /** What promotion would say of each topic. */
  private Function<String, Stream<String>> obstaclesTo(
      Rows rows, Source source, NamePatterns patterns, Map<String, TopicDescription> topics) {
    var obstacles = new Obstacles(rows, source);
    Map<String, String> leftBehind = new HashMap<>();
    ImportJob.ofSources(rows, source.catalog().clusterId())
        .forEach(job -> leftBehind.putAll(obstacles.leftBehind(job, patterns)));
    // Whatever keeps an awaited topic from its stream is in its outlook.
    leftBehind.values().removeIf(Obstacles.AWAITED::equals);
    Map<String, Import> imports = new HashMap<>();
    topics.forEach(
        (name, topic) ->
            Optional.ofNullable(Import.of(rows, name))
                .filter(row -> row.isOf(topic))
                .ifPresent(row -> imports.put(name, row)));
    var missing = obstacles.missingFeatures(topics.keySet());
    Map<String, CompletableFuture<?>> positions = new HashMap<>();
    imports.values().stream()
        .filter(row -> row.streamId() != null && row.isCopying())
        .forEach(row -> positions.put(row.stream(), Positions.requireNoLastingDoubt(node, row)));
    return name -> {
      Optional<Import> row = Optional.ofNullable(imports.get(name));
      if (row.filter(one -> one.finalOffsets() != null).isPresent()) {
        return Stream.empty();
      }
      return Stream.of(
              Stream.ofNullable(leftBehind.get(name)),
              row
                  .filter(one -> one.stopped() != null && !one.stoppedForGood())
                  .map(Obstacles::stopped)
                  .stream(),
              missing.apply(name, row).values().stream(),
              refusalOf(() -> source.await(positions.getOrDefault(name, Futures.done()))))
          .flatMap(some -> some);
    };
  }

  /** The policy that a topic's stream would end with, or why it would be refused. */
  private record Outlook(@Nullable String policy, @Nullable String refusal) {}

  /** The policy of a stream that has been made is for its migration to judge. */
  private static Outlook outlookOf(
      Admission admission, TopicDescription topic, TopicSettings settings, @Nullable String given) {
    var order = new ImportJob.Order(List.of(topic.name()), false, true, false);
    StreamInfo stream = admission.rows().get(StreamInfo.TABLE, topic.name());
    try {
      return new Outlook(
          admission
              .of(topic, settings, order, stream == null ? given : null)
              .flatMap(
                  made ->
                      Optional.ofNullable(made.policy())
                          .or(
                              () ->
                                  StreamRule.covering(admission.rows(), made.name())
                                      .map(StreamRule::policy)))
              .orElse(null),
          null);
    } catch (Refusal refusal) {
      return new Outlook(null, refusal.getMessage());
    }
  }

  private static Stream<String> refusalOf(Runnable check) {
    try {
      check.run();
      return Stream.empty();
    } catch (Refusal refusal) {
      return Stream.of(refusal.getMessage());
    }
  }

  private static long sum(List<Long> offsets) {
    return offsets.stream().reduce(0L, Long::sum);
  }
}
