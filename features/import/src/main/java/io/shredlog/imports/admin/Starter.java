package io.shredlog.imports.admin;

import io.shredlog.cluster.Image;
import io.shredlog.cluster.Metadata;
import io.shredlog.cluster.MetadataEdit;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.PlaintextCopy;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.StreamInfo.Contents;
import io.shredlog.cluster.Streams.NewStream;
import io.shredlog.cluster.marks.UsedOffsets;
import io.shredlog.env.Refusal;
import io.shredlog.imports.Credentials;
import io.shredlog.imports.Import;
import io.shredlog.imports.ImportJob;
import io.shredlog.imports.ImportRoutes.Start;
import io.shredlog.imports.ImportStopped;
import io.shredlog.imports.Sighting;
import io.shredlog.imports.restore.LostPromotions;
import io.shredlog.imports.restore.LostStreams;
import io.shredlog.imports.restore.SavedImports;
import io.shredlog.imports.source.Source;
import io.shredlog.imports.source.SourceTopic;
import io.shredlog.partitions.SourceStarts;
import io.shredlog.sealing.Policy;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.apache.kafka.clients.admin.TopicDescription;
import org.jspecify.annotations.Nullable;

/** Begins imports, and resumes them. Its calls block. */
public final class Starter {
  private final NodeContext node;
  private final Metadata metadata;
  private final Credentials credentials;

  Starter(NodeContext node) {
    this.node = node;
    this.metadata = node.metadata();
    this.credentials = new Credentials(node);
  }

  void start(Start start) {
    if (start.policy() != null) {
      Policy.parse(start.policy()).requireSettled();
    }
    Map<String, String> settings = Objects.requireNonNullElse(start.sourceConfig(), Map.of());
    Import begun = Import.of(metadata.latest().join(), start.name());
    if (begun == null && start.policy() != null) {
      Policy.given(start.policy()).requireSafeDefaults();
    }
    if (begun != null) {
      requireResumable(begun);
    }
    var unsealed =
        new Import.Address(
            start.from(), start.topic(), begun == null ? null : begun.source().credentials());
    try (var client = new Source(start.from(), settings)) {
      SourceTopic source = client.topic(start.topic());
      if (begun != null) {
        Clones.of(credentials, client, List.of(begun)).requireNone(begun);
      }
      Import.Address address = credentials.seal(unsealed, settings);
      Import row = begun == null ? create(start, address, source) : begun;
      try {
        row.requireOf(source.describe());
      } catch (ImportStopped other) {
        throw Refusal.conflict(
            "Stream '%s' began as a copy of another topic, or this one has changed. Import it into a new stream."
                .formatted(start.name()));
      }
      String topicId =
          row.topicId().isEmpty() ? source.describe().topicId().toString() : row.topicId();
      String sourceId = client.catalog().clusterId();
      List<Long> starts = source.starts(row.startOffsets().size());
      metadata
          .update(
              tx -> {
                SavedImports.beginAt(tx, start.name(), starts);
                resume(tx, start, address, topicId, sourceId);
              })
          .thenCompose(_ -> metadata.awaitSpread())
          .thenCompose(_ -> metadata.awaitSavedByKeepers())
          .join();
    }
  }

  private Import create(Start start, Import.Address address, SourceTopic source) {
    TopicDescription topic = source.describe();
    int partitions = topic.partitions().size();
    Contents contents =
        new Admission(node, metadata.image()).contentsOf(start.name(), start.policy());
    String policy = start.policy() == null ? null : Policy.given(start.policy()).text();
    NewStream stream =
        source.settings().newStream(start.name(), partitions, contents, policy, start.keepAll());
    node.streams().check(stream);
    Image image = metadata.image();
    if (image.get(StreamInfo.TABLE, start.name()) == null) {
      // The claim replaces whatever row a deleted stream has left.
      credentials.destroy(image.get(Import.TABLE, start.name())).join();
    }
    var claim =
        Import.claim(
            start.name(), node.time().bestGuess(), address, topic, source.starts(partitions));
    String sourceId = source.source().catalog().clusterId();
    node.streams()
        .createWith(
            stream,
            tx -> {
              if (!Boolean.TRUE.equals(start.reuseOffsets())) {
                Admission.requireUnusedName(tx, claim.stream(), claim.topicId());
              }
              follow(tx, claim, address, claim.topicId(), sourceId);
            })
        .join();
    return claim;
  }

  private static void resume(
      MetadataEdit tx, Start start, Import.Address address, String topicId, String sourceId) {
    Import row = Import.require(tx, start.name());
    StreamInfo stream = StreamInfo.require(tx, start.name());
    if (row.finalOffsets() != null) {
      throw Refusal.conflict(
          "Stream '" + stream.name() + "' has been promoted. Choose another name.");
    }
    requireMadeSo(row, stream, start.policy(), start.keepAll());
    Optional<ImportJob> job = ImportJob.of(tx, row);
    follow(tx, row, address, topicId, sourceId);
    job.ifPresent(
        own -> own.putTaken(tx, ImportJob.Topic.takenBy(Import.require(tx, start.name()))));
  }

  /** Refuses unless the import can be resumed, and its stream is as these options would make it. */
  static void requireMadeSo(
      Import row, StreamInfo stream, @Nullable String policy, boolean keepAll) {
    requireResumable(row);
    if ((policy != null && stream.policy() == null)
        || (keepAll
            && (stream.compacted() || stream.retentionMillis() > 0 || stream.retentionBytes() > 0))
        || stream.partitions() < row.startOffsets().size()) {
      throw Refusal.conflict(
          "Stream '%s' was not made this way. Delete it, or choose another name."
              .formatted(stream.name()));
    }
    if (policy != null && !sealsBy(stream, policy)) {
      throw Refusal.conflict(
          "Stream '%s' is not sealed by that policy. Change it with `shredlog policy apply` or a migration, or delete the stream. To resume as it is, leave out --policy."
              .formatted(stream.name()));
    }
  }

  /** Sets an import going, whose stream has been made and whose topic that address has shown. */
  public static void follow(
      MetadataEdit tx, Import row, Import.Address address, String topicId, String sourceId) {
    if (row.streamId() == null) {
      LostStreams.revive(tx, row.stream());
    }
    StreamInfo stream = StreamInfo.require(tx, row.stream());
    Import following = LostPromotions.bind(tx, row.following(stream.id(), address, topicId));
    following.saveIn(tx);
    Sighting.note(tx, following, sourceId);
    UsedOffsets.noteImport(tx, stream);
    if (tx.get(SourceStarts.TABLE, stream.id()) == null) {
      new SourceStarts(row.startOffsets()).saveIn(tx, stream.id());
    }
    String id = following.copyId();
    if (tx.get(PlaintextCopy.TABLE, id) == null) {
      String description = "the source of stream '" + stream.name() + "': " + address;
      // It names no stream id, since it outlives the stream and no scrub of ours can clean it.
      PlaintextCopy.of(id, PlaintextCopy.IMPORT_SOURCE, description, stream.name()).saveIn(tx);
    }
  }

  private static boolean sealsBy(StreamInfo stream, String policy) {
    return stream.contents() == Contents.SEALED
        && !stream.migrating()
        && Policy.given(policy, stream.policy()).text().equals(stream.policy());
  }

  private static void requireResumable(Import row) {
    if (row.stoppedForGood()) {
      throw Refusal.conflict(
          "The import can't be resumed. %s To use this name for a new stream, delete '%s' first."
              .formatted(row.stopped(), row.stream()));
    }
  }
}
