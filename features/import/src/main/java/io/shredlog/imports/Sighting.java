package io.shredlog.imports;

import io.shredlog.cluster.Metadata;
import io.shredlog.cluster.MetadataEdit;
import io.shredlog.cluster.PlaintextCopy;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.Table;
import io.shredlog.imports.source.Source;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.Node;
import org.jspecify.annotations.Nullable;

/**
 * Where an import's topic was seen. Only that cluster, at that address, can say that it is gone:
 * any other lacks it too, and may have the same id. Like its plaintext copy, it outlives a deleted
 * stream.
 *
 * @param brokers all that have been seen with a replica of it; null if nothing has looked
 */
public record Sighting(
    String copyId,
    String clusterId,
    String servers,
    String topic,
    String topicId,
    @Nullable List<Integer> brokers) {
  /** By the id of the source's plaintext copy. */
  public static final Table<Sighting> TABLE = new Table<>("import-sightings", Sighting.class);

  /** That of an import's topic at its present address, if there has been one. */
  public static Optional<Sighting> of(Rows rows, Import row) {
    return Optional.ofNullable(rows.get(TABLE, row.copyId()))
        .filter(seen -> seen.servers.equals(row.source().servers()));
  }

  public static void note(MetadataEdit tx, Import row, String clusterId) {
    Sighting earlier = tx.get(TABLE, row.copyId());
    put(tx, row, clusterId, earlier == null ? null : earlier.brokers);
  }

  private static void put(
      MetadataEdit tx, Import row, String clusterId, @Nullable List<Integer> brokers) {
    String servers = row.source().servers();
    tx.put(
        TABLE,
        row.copyId(),
        new Sighting(row.copyId(), clusterId, servers, row.topic(), row.topicId(), brokers));
  }

  /** Asks a source which brokers have these imports' topics, and notes any news. It blocks. */
  public static void refresh(
      Metadata metadata, Source source, List<Import> rows, Setbacks setbacks) {
    var topics = source.describe(Import.topicsOf(rows).keySet());
    Map<Import, List<Integer>> news = new HashMap<>();
    setbacks.attemptEach(
        rows,
        row -> {
          TopicDescription topic = topics.apply(row.topic());
          row.requireOf(topic);
          List<Integer> holders =
              topic.partitions().stream()
                  .flatMap(partition -> partition.replicas().stream().map(Node::id))
                  .toList();
          List<Integer> known = of(metadata.image(), row).map(Sighting::brokers).orElse(List.of());
          if (!row.topicId().isEmpty() && !known.containsAll(holders)) {
            news.put(row, holders);
          }
        });
    if (!news.isEmpty()) {
      String clusterId = source.catalog().clusterId();
      source.await(
          metadata.update(tx -> news.forEach((row, holders) -> add(tx, row, clusterId, holders))));
    }
  }

  private static void add(MetadataEdit tx, Import row, String clusterId, List<Integer> holders) {
    if (row.equals(tx.get(Import.TABLE, row.stream()))) {
      var brokers = new TreeSet<>(holders);
      Optional.ofNullable(tx.get(TABLE, row.copyId()))
          .map(Sighting::brokers)
          .ifPresent(brokers::addAll);
      put(tx, row, clusterId, List.copyOf(brokers));
    }
  }

  /** The topics that were imported from a source into streams that have gone. */
  public static List<Sighting> ofDeletedStreams(Rows rows, String clusterId, String servers) {
    Set<String> live =
        Import.started(rows).stream().map(Import::copyId).collect(Collectors.toSet());
    return rows.all(TABLE).stream()
        .filter(
            seen ->
                seen.clusterId.equals(clusterId)
                    && seen.servers.equals(servers)
                    && !live.contains(seen.copyId))
        .toList();
  }

  /** For a source that has a new address. Those of its deleted streams go with it. */
  public static void moveAll(MetadataEdit tx, String clusterId, String from, String to) {
    ofDeletedStreams(tx.unchecked(), clusterId, from)
        .forEach(
            seen ->
                tx.put(
                    TABLE,
                    seen.copyId,
                    new Sighting(
                        seen.copyId, clusterId, to, seen.topic, seen.topicId, seen.brokers)));
  }

  /** Forgets those whose copies hold nothing up any more. */
  static void forgetNeedless(MetadataEdit tx) {
    tx.unchecked().all(TABLE).stream()
        .filter(seen -> !PlaintextCopy.isOutstanding(tx.unchecked(), seen.copyId))
        .forEach(seen -> tx.delete(TABLE, seen.copyId));
  }

  public void saveIn(MetadataEdit tx) {
    tx.put(TABLE, copyId, this);
  }
}
