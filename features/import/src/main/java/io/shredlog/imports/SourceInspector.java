package io.shredlog.imports;

import io.shredlog.cluster.Image;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.StreamInfo.Contents;
import io.shredlog.cluster.StreamRule;
import io.shredlog.cluster.access.NamePatterns;
import io.shredlog.cluster.access.User;
import io.shredlog.env.Refusal;
import io.shredlog.env.Workers;
import io.shredlog.imports.SourceRoutes.Look;
import io.shredlog.schemas.HeldSchemas;
import io.shredlog.sealing.PersonHasher;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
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
      return AclGrants.of(
          source.catalog().acls(), topics, name -> image.get(User.TABLE, name) != null);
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
      var groups = source.groups().assignedByTopic(source.groups().list());
      var topics = new ArrayList<SourceRoutes.Topic>();
      found.forEach(
          (name, topic) -> {
            String given = look.policies() == null ? null : look.policies().get(name);
            Outlook outlook = outlookOf(admission, topic, settings.apply(name), given);
            var missing = MissingFeature.of(settings.apply(name), outlook.settings);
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
                    Stream.concat(
                            Stream.ofNullable(outlook.refusal),
                            missing.stream().map(MissingFeature::objection))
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

  /**
   * The policy and the Kafka settings that a topic's stream would end with, or why it would be
   * refused.
   */
  private record Outlook(
      @Nullable String policy, Map<String, String> settings, @Nullable String refusal) {}

  /** The policy of a stream that has been made is for its migration to judge. */
  private static Outlook outlookOf(
      Admission admission, TopicDescription topic, TopicSettings settings, @Nullable String given) {
    var order = new ImportJob.Order(List.of(topic.name()), false, true);
    StreamInfo stream = admission.rows().get(StreamInfo.TABLE, topic.name());
    Map<String, String> ours =
        Objects.requireNonNullElse(
            stream == null
                ? settings
                    .newStream(topic.name(), 1, Contents.PLAINTEXT, null, false)
                    .topicSettings()
                : stream.topicSettings(),
            Map.of());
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
          ours,
          null);
    } catch (Refusal refusal) {
      return new Outlook(null, ours, refusal.getMessage());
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
