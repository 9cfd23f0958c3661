package io.shredlog.imports;

import io.shredlog.cluster.MetadataEdit;
import io.shredlog.cluster.PlaintextCopy;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.Table;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Where an import's topic was seen. Only that cluster, at that address, can say that it is gone:
 * any other lacks it too, and may have the same id. Like its plaintext copy, it outlives a deleted
 * stream.
 */
public record Sighting(
    String copyId, String clusterId, String servers, String topic, String topicId) {
  /** By the id of the source's plaintext copy. */
  static final Table<Sighting> TABLE = new Table<>("import-sightings", Sighting.class);

  /** That of an import's topic at its present address, if there has been one. */
  static Optional<Sighting> of(Rows rows, Import row) {
    return Optional.ofNullable(rows.get(TABLE, row.copyId()))
        .filter(seen -> seen.servers.equals(row.source().servers()));
  }

  static void note(MetadataEdit tx, Import row, String clusterId) {
    tx.put(
        TABLE,
        row.copyId(),
        new Sighting(row.copyId(), clusterId, row.source().servers(), row.topic(), row.topicId()));
  }

  /** The topics that were imported from a source into streams that have gone. */
  static List<Sighting> ofDeletedStreams(Rows rows, String clusterId, String servers) {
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
  static void moveAll(MetadataEdit tx, String clusterId, String from, String to) {
    ofDeletedStreams(tx.unchecked(), clusterId, from)
        .forEach(
            seen ->
                tx.put(
                    TABLE,
                    seen.copyId,
                    new Sighting(seen.copyId, clusterId, to, seen.topic, seen.topicId)));
  }

  /** Forgets those whose copies hold nothing up any more. */
  static void forgetNeedless(MetadataEdit tx) {
    tx.unchecked().all(TABLE).stream()
        .filter(seen -> !PlaintextCopy.isOutstanding(tx.unchecked(), seen.copyId))
        .forEach(seen -> tx.delete(TABLE, seen.copyId));
  }
}
