package io.shredlog.imports;

import io.shredlog.cluster.MetadataEdit;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.SealedSettings;
import io.shredlog.cluster.Table;
import io.shredlog.cluster.access.NamePatterns;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Has the cluster import each topic of a source that matches, whenever that appears. It looks for
 * new ones until all its imports are promoted, and goes with the last of their rows.
 *
 * @param clusterId the source's
 * @param orders one for each command that began or extended it, oldest first
 * @param maxRate bytes a second that all the nodes may copy, or 0 for no limit
 */
public record ImportJob(
    String clusterId,
    String servers,
    @Nullable SealedSettings credentials,
    List<Order> orders,
    long maxRate) {
  /** By the source's cluster id. */
  static final Table<ImportJob> TABLE = new Table<>("import-jobs", ImportJob.class);

  /** By that and the topic's name. */
  private static final Table<Topic> TOPICS = new Table<>("import-job-topics", Topic.class);

  /** Some topics to import. With {@code sealed}, none may become a plaintext stream. */
  public record Order(List<String> match, boolean keepAll, boolean sealed) {}

  /** A topic that the job knows of, with the policy that it was given for it. */
  public record Topic(String name, Turn turn, @Nullable String policy) {}

  /** Whether a topic's stream is yet to be made. */
  public enum Turn {
    /** The source did not have it when its policy was given. */
    EXPECTED,
    DUE,
    /** A stream that is deleted afterwards is not made again unasked. */
    TAKEN
  }

  static Optional<ImportJob> of(Rows rows, Import.Link link) {
    return rows.all(TABLE).stream().filter(job -> job.link().equals(link)).findAny();
  }

  Import.Link link() {
    return new Import.Link(servers, credentials, "");
  }

  Import.Address addressOf(String topic) {
    return new Import.Address(servers, topic, credentials);
  }

  /** The latest order that covers a topic. */
  Optional<Order> orderFor(String topic) {
    return orders.reversed().stream()
        .filter(order -> new NamePatterns(order.match).matches(topic))
        .findFirst();
  }

  Topic topic(Rows rows, String name) {
    return Objects.requireNonNullElse(
        rows.get(TOPICS, clusterId + "/" + name), new Topic(name, Turn.EXPECTED, null));
  }

  void put(MetadataEdit tx, Topic topic) {
    tx.put(TOPICS, clusterId + "/" + topic.name, topic);
  }

  /** Whether a topic of the source is to get a stream, and has none yet. */
  boolean awaits(Rows rows, String topic) {
    return orderFor(topic).isPresent() && topic(rows, topic).turn != Turn.TAKEN;
  }

  /** The topics that a command found, and whose streams are yet to be made. */
  List<String> due(Rows rows) {
    return rows.withPrefix(TOPICS, clusterId + "/").stream()
        .filter(topic -> topic.turn == Turn.DUE)
        .map(Topic::name)
        .toList();
  }

  boolean looksForTopics(Rows rows) {
    return !due(rows).isEmpty() || imports(rows).anyMatch(row -> row.finalOffsets() == null);
  }

  boolean isOver(Rows rows) {
    return due(rows).isEmpty() && imports(rows).findAny().isEmpty();
  }

  private Stream<Import> imports(Rows rows) {
    return Import.started(rows).stream()
        .filter(
            row -> row.source().servers().equals(servers) && orderFor(row.stream()).isPresent());
  }

  void forget(MetadataEdit tx) {
    tx.delete(TABLE, clusterId);
    tx.withPrefix(TOPICS, clusterId + "/")
        .forEach(topic -> tx.delete(TOPICS, clusterId + "/" + topic.name));
  }
}
