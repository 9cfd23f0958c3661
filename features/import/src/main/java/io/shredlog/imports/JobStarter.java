package io.shredlog.imports;

import io.shredlog.cluster.Image;
import io.shredlog.cluster.MetadataEdit;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.Objections;
import io.shredlog.cluster.Releases;
import io.shredlog.cluster.SealedSettings;
import io.shredlog.cluster.Streams.NewStream;
import io.shredlog.cluster.access.NamePatterns;
import io.shredlog.env.Refusal;
import io.shredlog.env.Release;
import io.shredlog.imports.ImportJob.Order;
import io.shredlog.imports.ImportJob.Topic;
import io.shredlog.imports.ImportJob.Turn;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.function.Function;
import org.apache.kafka.clients.admin.TopicDescription;
import org.jspecify.annotations.Nullable;

/** Begins a source's {@link ImportJob}, or extends and resumes it. Its calls block. */
record JobStarter(NodeContext node, ImportJobRoutes.Start start) {
  /** Whatever would stop a topic is refused before anything changes. */
  void run() {
    Image image = node.metadata().latest().join();
    Releases.require(image, Release.V0_4, "Importing by a pattern");
    var patterns = new NamePatterns(start.match());
    if (start.maxRate() != null && start.maxRate() < 0) {
      throw Refusal.invalid("The rate is negative. Give bytes a second, or 0 for no limit.");
    }
    try (var source = new Source(start.from(), settings())) {
      SortedMap<String, TopicDescription> topics = source.catalog().matching(patterns);
      requireAdmitted(new Admission(node, image), topics, source.settingsOf(topics.keySet()));
      commit(image, source.catalog().clusterId(), topics);
    }
  }

  private Map<String, String> settings() {
    return Objects.requireNonNullElse(start.sourceConfig(), Map.of());
  }

  private Map<String, String> policies() {
    return Objects.requireNonNullElse(start.policies(), Map.of());
  }

  private Order order() {
    return new Order(start.match(), Boolean.TRUE.equals(start.keepAll()), start.policies() != null);
  }

  private void requireAdmitted(
      Admission admission,
      Map<String, TopicDescription> topics,
      Function<String, TopicSettings> settings) {
    var objections = new Objections();
    var streams = new ArrayList<NewStream>();
    topics.forEach(
        (name, topic) ->
            objections.check(
                name,
                () ->
                    admission
                        .of(topic, settings.apply(name), order(), policies().get(name))
                        .ifPresent(streams::add)));
    objections.requireNone("No import has been begun.");
    admission.requireRoomFor(streams.stream().mapToInt(NewStream::partitions).sum());
  }

  private void commit(Image image, String clusterId, Map<String, TopicDescription> topics) {
    ImportJob before = image.get(ImportJob.TABLE, clusterId);
    ImportJob job = extended(before, clusterId);
    Map<String, Import.Address> resumed = new HashMap<>();
    Import.started(image).stream()
        .filter(
            row ->
                topics.containsKey(row.stream())
                    || (before != null && row.link().equals(before.link())))
        .forEach(row -> resumed.put(row.stream(), addressOf(row, job)));
    node.metadata()
        .update(
            tx -> {
              ImportJob present = tx.get(ImportJob.TABLE, clusterId);
              // The secret of a job that is over may be destroyed at any moment.
              if ((present != null && present.isOver(tx))
                  || !(job.equals(present) || Objects.equals(before, present))) {
                throw Refusal.unavailable("This source's imports have just changed. Try again.");
              }
              tx.put(ImportJob.TABLE, clusterId, job);
              policies()
                  .forEach((name, policy) -> job.put(tx, new Topic(name, Turn.EXPECTED, policy)));
              topics
                  .keySet()
                  .forEach(
                      name ->
                          job.put(
                              tx,
                              resumed.containsKey(name)
                                  ? new Topic(name, Turn.TAKEN, null)
                                  : new Topic(name, Turn.DUE, policies().get(name))));
              resumed.forEach(
                  (name, address) ->
                      resume(tx, Import.require(tx, name), address, topics.get(name)));
            })
        .thenCompose(_ -> node.metadata().awaitSpread())
        .join();
  }

  private ImportJob extended(@Nullable ImportJob before, String clusterId) {
    var orders = new ArrayList<>(before == null ? List.of() : before.orders());
    orders.removeIf(order -> order.match().equals(start.match()));
    orders.add(order());
    var unsealed =
        new Import.Address(start.from(), "", before == null ? null : before.credentials());
    long rate = Objects.requireNonNullElse(start.maxRate(), before == null ? 0 : before.maxRate());
    return new ImportJob(
        clusterId,
        start.from(),
        new Credentials(node).seal(unsealed, settings()).credentials(),
        orders,
        rate);
  }

  /** An import that began by itself keeps its own secret, so that it is destroyed in the end. */
  private Import.Address addressOf(Import row, ImportJob job) {
    SealedSettings own = row.source().credentials();
    return own == null
            || (job.credentials() != null && own.secret().equals(job.credentials().secret()))
        ? job.addressOf(row.topic())
        : new Credentials(node)
            .seal(new Import.Address(start.from(), row.topic(), own), settings());
  }

  /**
   * An import that is promoted, or that only an earlier command named, gets just the new address.
   */
  private static void resume(
      MetadataEdit tx, Import row, Import.Address address, @Nullable TopicDescription topic) {
    if (topic == null || row.finalOffsets() != null || row.stoppedForGood()) {
      tx.put(Import.TABLE, row.stream(), row.at(address, row.startOffsets()));
    } else {
      Starter.follow(tx, row, address, topic.topicId().toString());
    }
  }
}
