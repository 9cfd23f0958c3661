package io.shredlog.imports;

import io.shredlog.cluster.Image;
import io.shredlog.cluster.LostOffsets;
import io.shredlog.cluster.Metadata;
import io.shredlog.cluster.MetadataEdit;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.PlaintextCopy;
import io.shredlog.cluster.Releases;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.StreamInfo.Contents;
import io.shredlog.cluster.Streams.NewStream;
import io.shredlog.cluster.UsedOffsets;
import io.shredlog.env.Refusal;
import io.shredlog.env.Workers;
import io.shredlog.imports.ImportRoutes.Acceptance;
import io.shredlog.imports.ImportRoutes.Promotion;
import io.shredlog.imports.ImportRoutes.Start;
import io.shredlog.imports.ImportRoutes.State;
import io.shredlog.imports.ImportRoutes.Status;
import io.shredlog.partitions.SourceStarts;
import io.shredlog.partitions.watch.LogRoutes;
import io.shredlog.partitions.watch.LogRoutes.PartitionStats;
import io.shredlog.sealing.Policy;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.KafkaException;
import org.jspecify.annotations.Nullable;

/** Serves {@link ImportRoutes}. Each call blocks on the source, on a thread of its own. */
final class ImportAdmin {
  private static final Duration DRAIN_WAIT = Duration.ofSeconds(5);

  private final NodeContext node;
  private final Metadata metadata;
  private final Credentials credentials;
  private final Positions positions;

  private ImportAdmin(NodeContext node, Positions positions) {
    this.positions = positions;
    this.node = node;
    this.metadata = node.metadata();
    this.credentials = new Credentials(node);
  }

  static void serve(NodeContext node, Positions positions) {
    var imports = new ImportAdmin(node, positions);
    Workers own = task -> Thread.ofVirtual().name("import-admin").start(task);
    node.admin().serve(ImportRoutes.START, (_, start) -> own.submit(() -> imports.start(start)));
    node.admin().serve(ImportRoutes.STATUS, (_, q) -> own.submit(() -> imports.status(q.name())));
    node.admin().serve(ImportRoutes.PROMOTE, (_, q) -> own.submit(() -> imports.promote(q)));
    node.admin()
        .serve(ImportRoutes.ACCEPT_POSITIONS, (_, q) -> own.submit(() -> imports.accept(q)));
  }

  private Status start(Start start) {
    if (start.policy() != null) {
      Releases.require(
          metadata.image(),
          Policy.parse(start.policy()).requireSettled().firstRelease(),
          "This policy");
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
    try (var source = new SourceTopic(unsealed, settings)) {
      Import.Address address = credentials.seal(unsealed, settings);
      Import row = begun == null ? create(start, address, source) : begun;
      try {
        source.requireUnchanged(row);
      } catch (ImportStopped other) {
        throw Refusal.conflict(
            "Stream '%s' began as a copy of another topic, or this one has changed. Import it into a new stream."
                .formatted(start.name()));
      }
      String topicId =
          row.topicId().isEmpty() ? source.describe().topicId().toString() : row.topicId();
      metadata
          .update(tx -> follow(tx, start, address, topicId))
          .thenCompose(_ -> metadata.awaitSpread())
          .join();
    }
    return status(start.name());
  }

  /** Claims the name, then makes the stream. Running the command again finishes a half-made one. */
  private Import create(Start start, Import.Address address, SourceTopic source) {
    TopicDescription topic = source.describe();
    int partitions = topic.partitions().size();
    Contents contents = start.policy() == null ? Contents.PLAINTEXT : Contents.SEALED;
    var settings = TopicSettings.of(source);
    var stream =
        new NewStream(
            start.name(),
            partitions,
            contents,
            start.policy() == null ? null : Policy.given(start.policy()).text(),
            start.keepAll() ? 0 : settings.retentionMillis(),
            start.keepAll() ? 0 : settings.retentionBytes(),
            settings.appendTime(),
            null);
    node.streams().check(stream);
    Image image = metadata.image();
    if (image.get(StreamInfo.TABLE, start.name()) == null) {
      // The claim replaces whatever row a deleted stream has left.
      credentials.destroy(image.get(Import.TABLE, start.name())).join();
    }
    var claim =
        new Import(
            start.name(),
            null,
            node.env().clock().epochMillis(),
            address,
            topic.topicId().toString(),
            source.offsets(partitions, OffsetSpec.earliest()),
            null,
            false,
            null,
            Import.Groups.UNTOLD,
            null);
    metadata
        .update(
            tx -> {
              if (tx.get(StreamInfo.TABLE, start.name()) != null) {
                throw Refusal.conflict(
                    "Stream '" + start.name() + "' exists. Choose another name.");
              }
              tx.put(Import.TABLE, start.name(), claim);
            })
        .join();
    node.streams().create(stream).join();
    return claim;
  }

  private static void follow(MetadataEdit tx, Start start, Import.Address address, String topicId) {
    Import row = require(tx, start.name());
    StreamInfo stream = StreamInfo.require(tx, start.name());
    if (row.finalOffsets() != null) {
      throw Refusal.conflict(
          "Stream '" + stream.name() + "' has been promoted. Choose another name.");
    }
    requireResumable(row);
    if ((start.policy() != null && stream.policy() == null)
        || (start.keepAll() && (stream.retentionMillis() > 0 || stream.retentionBytes() > 0))
        || stream.partitions() != row.startOffsets().size()) {
      throw Refusal.conflict(
          "Stream '%s' was not made this way. Delete it, or choose another name."
              .formatted(stream.name()));
    }
    if (start.policy() != null && !sealsBy(stream, start.policy())) {
      throw Refusal.conflict(
          "Stream '%s' is not sealed by that policy. Change it with `shredlog policy apply` or a migration, or delete the stream. To resume as it is, leave out --policy."
              .formatted(stream.name()));
    }
    Import following = row.following(stream.id(), address, topicId);
    tx.put(Import.TABLE, stream.name(), following);
    UsedOffsets.noteImport(tx, stream);
    if (tx.get(SourceStarts.TABLE, stream.id()) == null) {
      tx.put(SourceStarts.TABLE, stream.id(), new SourceStarts(row.startOffsets()));
    }
    String id = following.copyId();
    if (tx.get(PlaintextCopy.TABLE, id) == null) {
      String description = "the source of stream '" + stream.name() + "': " + address;
      // It names no stream id, since it outlives the stream and no scrub of ours can clean it.
      tx.put(
          PlaintextCopy.TABLE,
          id,
          PlaintextCopy.of(id, PlaintextCopy.IMPORT_SOURCE, description, stream.name()));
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

  private Status status(String name) {
    Import row = requireStarted(name);
    if (row.finalOffsets() != null) {
      return describePromoted(row);
    }
    try (var source = credentials.connect(row.source())) {
      List<Long> ends = source.offsets(row.startOffsets().size(), OffsetSpec.latest());
      return describe(row, row.stopped(), ends, notCarried(source, row), groupsAt(source, row));
    } catch (Refusal unreachable) {
      return describe(
          row,
          Objects.requireNonNullElse(row.stopped(), unreachable.getMessage()),
          null,
          List.of(),
          List.of());
    }
  }

  private Status describePromoted(Import row) {
    try (var source = credentials.connect(row.source())) {
      return describe(row, null, row.finalOffsets(), List.of(), groupsAt(source, row));
    } catch (Refusal _) {
      return describe(row, null, row.finalOffsets(), List.of(), leftBehind(row));
    }
  }

  private List<String> groupsAt(SourceTopic source, Import row) {
    try {
      var listed = source.groups();
      var groups = new TreeSet<>(source.withPositions(row.startOffsets().size(), listed));
      groups.removeIf(group -> hasMoved(row, group));
      groups.addAll(source.withMembersOnTheTopic(listed));
      return List.copyOf(groups);
    } catch (Refusal _) {
      return leftBehind(row);
    }
  }

  /** What promotion found, for when the source doesn't answer. */
  private List<String> leftBehind(Import row) {
    return row.groups().leftBehind().stream().filter(group -> !hasMoved(row, group)).toList();
  }

  private boolean hasMoved(Import row, String group) {
    return MovedGroups.committed(metadata, row).has(group)
        || (MovedGroups.keeping(metadata, row).has(group)
            && !row.groups().accepted().contains(group));
  }

  private List<String> notCarried(SourceTopic source, Import row) {
    return TopicSettings.of(source)
        .notCarriedTo(StreamInfo.require(metadata.image(), row.stream()));
  }

  private Status accept(Acceptance word) {
    List<String> groups = Objects.requireNonNullElse(word.groups(), List.of());
    if (groups.isEmpty() != word.all()) {
      throw Refusal.invalid("Name the groups, or accept all, but not both.");
    }
    metadata
        .update(
            tx -> {
              Import row = require(tx, word.name());
              tx.put(Import.TABLE, word.name(), row.accepting(word.all(), groups));
              MovedGroups.keeping(metadata, row).noteIn(tx, groups);
            })
        .thenCompose(_ -> metadata.awaitSpread())
        .join();
    return status(word.name());
  }

  private Status promote(Promotion promotion) throws InterruptedException {
    Import row = requireStarted(promotion.name());
    if (row.finalOffsets() != null) {
      return describePromoted(row);
    }
    if (promotion.sourceLost()) {
      Import.Groups all = row.groups().accepting(true, List.of());
      try (var barrier = new LoadBarrier(node, row)) {
        barrier.raise();
        Map<Integer, Long> here = logEnds(row);
        if (here.size() < row.startOffsets().size()) {
          throw LoadBarrier.leaderless();
        }
        Import promoted = commit(barrier, row.promotedAt(copied(row, here), all), promotion);
        return describe(promoted, null, promoted.finalOffsets(), List.of(), List.of());
      }
    }
    if (row.stopped() != null) {
      throw Refusal.conflict("The import has stopped. " + row.stopped());
    }
    try (var source = credentials.connect(row.source());
        var barrier = new LoadBarrier(node, row)) {
      List<String> notCarried = notCarried(source, row);
      Import promoted = commit(barrier, drain(source, row, barrier), promotion);
      return describe(
          promoted, null, promoted.finalOffsets(), notCarried, groupsAt(source, promoted));
    }
  }

  private Import commit(LoadBarrier barrier, Import promoted, Promotion promotion) {
    metadata
        .update(
            tx -> {
              barrier.replaceWith(tx, promoted);
              if (promotion.sourceLost()) {
                String streamId = Objects.requireNonNull(promoted.streamId());
                LostOffsets.mark(tx, streamId);
                tx.delete(SourceStarts.TABLE, streamId);
              }
            })
        .thenCompose(_ -> metadata.awaitSpread())
        .join();
    return promoted;
  }

  /**
   * The row as promoted, once the source's events are copied and compared, its groups' positions
   * are here, and it has stopped growing.
   */
  private Import drain(SourceTopic source, Import row, LoadBarrier barrier)
      throws InterruptedException {
    try (var history = new HistoryCheck(source, row)) {
      List<Long> ends = source.ends(row.startOffsets().size());
      awaitCaughtUp(row, ends);
      Import.Groups groups = settleGroups(source, row, ends);
      history.require(checks(row));
      source.requireUnchanged(row);
      barrier.raise();
      if (!source.ends(ends.size()).equals(ends)) {
        throw Refusal.conflict("A producer is still writing to the source. Stop it first.");
      }
      requireSameEnds(row, ends);
      return row.promotedAt(ends, groups);
    } catch (ImportStopped changed) {
      throw Refusal.conflict(changed.getMessage());
    } catch (KafkaException e) {
      throw source.explain(e);
    }
  }

  private void awaitCaughtUp(Import row, List<Long> ends) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + DRAIN_WAIT.toNanos();
    for (long behind; (behind = shortOf(ends, compared(row, copied(row)))) > 0; Thread.sleep(20)) {
      if (System.nanoTime() - deadlineNanos > 0) {
        throw Refusal.conflict(
            "The import is %d offsets behind its source. Let it catch up, and end any open transaction there."
                .formatted(behind));
      }
    }
  }

  private Import.Groups settleGroups(SourceTopic source, Import row, List<Long> ends) {
    if (row.groups().allAccepted()) {
      return positions.settle(row, ends);
    }
    Optional<String> before = source.doubtAboutGroups();
    Import.Groups groups = positions.settle(row, ends);
    Optional<String> doubt = before.or(source::doubtAboutGroups);
    if (doubt.isPresent()) {
      throw Refusal.conflict(
          "The source may not be listing all of its groups. %s Remove the cause, or run `shredlog stream accept-positions --all`."
              .formatted(doubt.get()));
    }
    return groups;
  }

  /** Only each leader's own word counts: a log may have gone back since it was compared. */
  private void requireSameEnds(Import row, List<Long> ends) {
    Map<Integer, Long> here = logEnds(row);
    for (int partition = 0; partition < ends.size(); partition++) {
      Long end = here.get(partition);
      if (end == null || end < ends.get(partition)) {
        throw Refusal.conflict(
            "Partition %d has no leader here, or is behind its source. Let it catch up."
                .formatted(partition));
      }
      if (end > ends.get(partition)) {
        throw Refusal.conflict(
            "Partition %d is longer here than at the source, which is being written to or was truncated."
                .formatted(partition));
      }
    }
  }

  private static long shortOf(List<Long> ends, List<Long> reached) {
    return IntStream.range(0, ends.size())
        .mapToLong(i -> Math.max(0, ends.get(i) - reached.get(i)))
        .sum();
  }

  /** How far each partition has been compared, of what it has. */
  private List<Long> compared(Import row, List<Long> copied) {
    return checks(row).stream().map(c -> Math.min(c.through(), copied.get(c.partition()))).toList();
  }

  private List<CheckProgress> checks(Import row) {
    Image image = metadata.image();
    return IntStream.range(0, row.startOffsets().size())
        .mapToObj(partition -> CheckProgress.of(image, row, partition))
        .toList();
  }

  private List<Long> copied(Import row) {
    return copied(row, logEnds(row));
  }

  /**
   * Where each partition ends here or, if its leader is silent, how far it has been compared. A log
   * that has yet to be moved to the source's start counts as one offset short of it.
   */
  private List<Long> copied(Import row, Map<Integer, Long> here) {
    return checks(row).stream()
        .map(
            c ->
                Math.max(
                    here.getOrDefault(c.partition(), c.through()),
                    row.startOffsets().get(c.partition()) - 1))
        .toList();
  }

  /** The ends of the partitions whose leaders answer. */
  private Map<Integer, Long> logEnds(Import row) {
    var stats = node.admin().call("import", LogRoutes.STATS, new LogRoutes.OfStream(row.stream()));
    return stats.join().partitions().stream()
        .collect(Collectors.toMap(PartitionStats::partition, PartitionStats::endOffset, Math::max));
  }

  private Status describe(
      Import row,
      @Nullable String problem,
      @Nullable List<Long> ends,
      List<String> notCarried,
      List<String> groupsAtSource) {
    Map<String, Long> events = new TreeMap<>();
    long skipped = 0;
    for (CheckProgress checked : checks(row)) {
      checked.events().forEach((type, count) -> events.merge(type, count, Long::sum));
      skipped += checked.skipped();
    }
    Long behind = null;
    Long toCopy = null;
    if (row.finalOffsets() != null) {
      // What a lost source left uncompared will stay so.
      skipped += shortOf(row.finalOffsets(), compared(row, row.finalOffsets()));
      behind = 0L;
      toCopy = 0L;
    } else if (ends != null) {
      List<Long> copied = copied(row);
      behind = shortOf(ends, compared(row, copied));
      toCopy = shortOf(ends, copied);
    }
    State unpromoted = row.stopped() == null ? State.FOLLOWING : State.STOPPED;
    return new Status(
        row.stream(),
        row.source().servers(),
        row.source().topic(),
        row.finalOffsets() == null ? unpromoted : State.PROMOTED,
        problem,
        toCopy,
        behind,
        events,
        skipped,
        row.copyId(),
        notCarried,
        groupsAtSource);
  }

  private Import requireStarted(String name) {
    Import row = require(metadata.latest().join(), name);
    if (row.streamId() == null) {
      throw Refusal.conflict("The import was cut short. Run `shredlog stream import` again.");
    }
    return row;
  }

  private static Import require(Rows rows, String name) {
    Import row = Import.of(rows, name);
    if (row == null) {
      throw Refusal.notFound(
          "No import feeds a stream '" + name + "'. See `shredlog stream list`.");
    }
    return row;
  }
}
