package io.shredlog.imports.admin;

import io.shredlog.cluster.Image;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.Objections;
import io.shredlog.cluster.PlaintextCopy;
import io.shredlog.cluster.Rows;
import io.shredlog.env.Refusal;
import io.shredlog.env.RefusalReason;
import io.shredlog.imports.Credentials;
import io.shredlog.imports.Import;
import io.shredlog.imports.ImportJobRoutes;
import io.shredlog.imports.Leftovers;
import io.shredlog.imports.Sighting;
import io.shredlog.imports.source.SourceDisks;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.TopicDescription;

/**
 * Takes the topics that a source has deleted off the list of plaintext copies. They are then in no
 * receipt, so only the word of the source that had them will do. Its calls block.
 */
final class Finisher {
  private static final Duration LONGEST_SLEEP = Duration.ofSeconds(5);

  private final NodeContext node;
  private final DeletionDelays delays;
  private final Objections objections = new Objections();

  /** The ids of the copies that are gone. */
  private final Set<String> gone = new TreeSet<>();

  /** Until the brokers will have removed their files. */
  private Duration longestLeft = Duration.ZERO;

  private Finisher(NodeContext node, DeletionDelays delays) {
    this.node = node;
    this.delays = delays;
  }

  /** The sources are asked again after the wait, since a broker may have stopped during it. */
  static ImportJobRoutes.Finished finish(
      NodeContext node, DeletionDelays delays, List<Import> rows) {
    var finisher = new Finisher(node, delays);
    if (finisher.askAll(rows).isPositive()) {
      Duration sleep = Collections.min(List.of(finisher.longestLeft, LONGEST_SLEEP));
      node.env().threads().sharedLoop().sleep(sleep).join();
      finisher = new Finisher(node, delays);
      if (finisher.askAll(rows).isPositive()) {
        throw Refusal.because(
            Refusal.Kind.UNAVAILABLE,
            "The source's brokers keep a deleted topic's files for %d s more."
                .formatted(finisher.longestLeft.toSeconds() + 1),
            RefusalReason.UNFINISHED);
      }
    }
    return finisher.unlist(rows);
  }

  /** Refuses unless every topic is gone, and says how long their files may yet last. */
  private Duration askAll(List<Import> rows) {
    rows.stream()
        .filter(row -> row.finalOffsets() == null)
        .forEach(
            row ->
                objections.add(
                    row.stream(), "It is not promoted. Run `shredlog stream promote` first."));
    Import.byLink(rows.stream().filter(row -> row.finalOffsets() != null).toList())
        .forEach(this::ask);
    objections.requireNone("No import is finished.");
    return longestLeft;
  }

  private ImportJobRoutes.Finished unlist(List<Import> rows) {
    node.metadata()
        .update(
            tx -> {
              for (String id : gone) {
                if (PlaintextCopy.isOutstanding(tx, id)) {
                  PlaintextCopy.remove(tx, id);
                }
              }
            })
        .thenCompose(_ -> node.metadata().awaitSpread())
        .join();
    gone.forEach(delays::forget);
    List<String> streams = rows.stream().map(Import::stream).toList();
    return new ImportJobRoutes.Finished(
        streams,
        node.metadata().image().all(PlaintextCopy.TABLE).stream()
            .filter(
                copy ->
                    copy.kind().equals(PlaintextCopy.IMPORT_SOURCE) && copy.writtenOff() == null)
            .filter(copy -> streams.contains(copy.stream()) && !gone.contains(copy.id()))
            .map(PlaintextCopy::id)
            .toList());
  }

  private void ask(Import.Link link, List<Import> rows) {
    Image image = node.metadata().image();
    try (var source = new Credentials(node).connect(link)) {
      String sourceId = source.catalog().clusterId();
      List<Sighting> earlier = Sighting.ofDeletedStreams(image, sourceId, link.servers());
      var topics =
          source.describe(
              Stream.concat(rows.stream().map(Import::topic), earlier.stream().map(Sighting::topic))
                  .collect(Collectors.toSet()));
      SourceDisks disks = source.catalog().disks();
      Duration delay = source.catalog().deletionDelay(disks.answered());
      Map<Import, String> needed = new Leftovers(source, topics).reasonsToKeep(node, rows);
      BiConsumer<Sighting, String> clear =
          (seen, advice) -> {
            try {
              if (exists(topics, seen.topic()) || disks.topics().contains(seen.topic())) {
                throw Refusal.conflict("The source still has its topic. " + advice);
              }
              disks.requireAnswersFor(seen);
            } catch (Refusal notYet) {
              delays.forget(seen.copyId());
              throw notYet;
            }
            if (PlaintextCopy.isOutstanding(image, seen.copyId())) {
              Duration left = delays.leftFor(seen.copyId(), delay);
              longestLeft = Collections.max(List.of(longestLeft, left));
            }
            gone.add(seen.copyId());
          };
      for (Import row : rows) {
        String advice = needed.getOrDefault(row, "Delete it there.");
        objections.check(
            row.stream(), () -> clear.accept(requireSighting(image, row, sourceId), advice));
      }
      // The command doesn't name these, so one that stays is no reason to refuse it.
      earlier.forEach(seen -> new Objections().check(seen.topic(), () -> clear.accept(seen, "")));
    }
  }

  private static Sighting requireSighting(Rows image, Import row, String sourceId) {
    return Sighting.of(image, row)
        .filter(seen -> seen.clusterId().equals(sourceId))
        .orElseThrow(
            () ->
                Refusal.conflict(
                    "Nothing shows that %s is the cluster that it came from. Run `shredlog stream import --match` with that one's address or, if the topic is deleted, see `shredlog copy write-off`."
                        .formatted(row.source().servers())));
  }

  /** A topic that the source hides is refused, and not taken for deleted. */
  private static boolean exists(Function<String, TopicDescription> topics, String topic) {
    try {
      return !topics.apply(topic).partitions().isEmpty();
    } catch (Refusal refusal) {
      if (refusal.kind() != Refusal.Kind.NOT_FOUND) {
        throw refusal;
      }
      return false;
    }
  }
}
