package io.shredlog.backup.server;

import io.shredlog.backup.server.BackupFact.Held;
import io.shredlog.cluster.MetadataEdit;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.StreamRule;
import io.shredlog.cluster.Streams;
import io.shredlog.cluster.Table;
import io.shredlog.cluster.admin.OffsetRoutes;
import io.shredlog.cluster.marks.CarriedRows;
import io.shredlog.cluster.marks.Purge;
import io.shredlog.cluster.streams.StreamCatalog;
import io.shredlog.env.Futures;
import io.shredlog.env.Nothing;
import io.shredlog.env.Repeat;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/**
 * Gives a takeover every stream and partition of the old cluster's last metadata. That decides each
 * name, and the backup supplies events only by stream id. So a stream that the backup lacks begins
 * empty, and a deleted one of its name goes, with its groups' offsets. If it was imported it may be
 * copied again, so nothing may take it to have none of its old events.
 */
record LastStreams(NodeContext node, CarriedRows imports, String principal) {
  /** By stream id, the names of those that began empty here. */
  private static final Table<String> EMPTIED = new Table<>("emptied-streams", String.class);

  private static final int STREAMS_IN_AN_EDIT = 16;
  private static final int OFFSETS_IN_A_CALL = 1000;

  static boolean isEmptied(Rows rows, String streamId) {
    return rows.get(EMPTIED, streamId) != null;
  }

  static List<String> emptied(Rows rows) {
    return rows.all(EMPTIED).stream().sorted().toList();
  }

  /** Whether an empty stream has taken the place of a backup's, which can then not be loaded. */
  static boolean displaces(Rows rows, Held held) {
    StreamInfo here = rows.get(StreamInfo.TABLE, held.stream());
    return here != null && isEmptied(rows, here.id());
  }

  /** Call it once the old cluster is fenced. It may be repeated. */
  CompletableFuture<Void> inherit(Rows old) {
    Rows rows = node.metadata().image();
    List<StreamInfo> due =
        old.all(StreamInfo.TABLE).stream()
            .filter(Backups::worthSaving)
            .filter(last -> !isWholeIn(rows, last))
            .toList();
    Set<String> contested =
        due.stream()
            .filter(last -> hasNamesakeIn(rows, last))
            .map(StreamInfo::name)
            .collect(Collectors.toSet());
    return withdrawOffsets(contested)
        .thenCompose(_ -> makeOwnStreams(old))
        .thenCompose(
            _ ->
                Repeat.forEach(
                    node.env().threads().live(),
                    due.stream().gather(Gatherers.windowFixed(STREAMS_IN_AN_EDIT)).toList(),
                    some -> node.streams().inherit(some, (tx, last) -> furnish(tx, old, last))));
  }

  /** The cluster would make them by itself, but perhaps too late for their declarations. */
  private CompletableFuture<Void> makeOwnStreams(Rows old) {
    return Repeat.forEach(
        node.env().threads().live(),
        old.all(StreamInfo.TABLE).stream()
            .filter(last -> last.isOwn() && lacks(node.metadata().image(), last))
            .toList(),
        last ->
            node.streams()
                .create(Streams.NewStream.like(last))
                .exceptionallyCompose(failure -> madeMeanwhile(last, failure)));
  }

  private CompletableFuture<StreamInfo> madeMeanwhile(StreamInfo last, Throwable failure) {
    return node.metadata()
        .latest()
        .thenCompose(
            rows ->
                lacks(rows, last)
                    ? CompletableFuture.failedFuture(failure)
                    : CompletableFuture.completedFuture(StreamInfo.require(rows, last.name())));
  }

  private static boolean lacks(Rows rows, StreamInfo last) {
    return rows.get(StreamInfo.TABLE, last.name()) == null;
  }

  private static boolean isWholeIn(Rows rows, StreamInfo last) {
    StreamInfo here = rows.get(StreamInfo.TABLE, last.name());
    return here != null && here.id().equals(last.id()) && here.partitions() >= last.partitions();
  }

  private static boolean hasNamesakeIn(Rows rows, StreamInfo last) {
    StreamInfo here = rows.get(StreamInfo.TABLE, last.name());
    return here != null && !here.id().equals(last.id());
  }

  /** Offsets go by the stream's name. */
  private CompletableFuture<Void> withdrawOffsets(Set<String> streams) {
    if (streams.isEmpty()) {
      return Futures.done();
    }
    return node.admin()
        .call(principal, OffsetRoutes.LIST, Nothing.NOTHING)
        .thenCompose(
            all ->
                Repeat.forEach(
                    node.env().threads().live(),
                    Stream.of(all)
                        .filter(offset -> streams.contains(offset.stream()))
                        .map(OffsetRoutes.Committed::withdrawn)
                        .gather(Gatherers.windowFixed(OFFSETS_IN_A_CALL))
                        .map(OffsetRoutes.Offsets::new)
                        .toList(),
                    page -> node.admin().call(principal, OffsetRoutes.SET, page)));
  }

  private void furnish(MetadataEdit tx, Rows old, StreamInfo last) {
    tx.put(EMPTIED, last.id(), last.name());
    RestoredGenerations.restored(tx, last.id(), RestoredGenerations.newest(old, last));
    LastDeclarations.copy(tx, old, last);
    imports.restoreEmpty(tx, old, last);
    if (node.streams().isMirror(tx, last.name()) && sourceMayBePersonal(old, last)) {
      StreamInfo here = StreamInfo.require(tx, last.name());
      StreamCatalog.classify(tx, here, StreamInfo.Contents.PLAINTEXT);
    }
  }

  /**
   * An import copies again what the stream had deleted before it was said to have no personal data.
   * Only a rule speaks for the source, as it would for a new import.
   */
  private static boolean sourceMayBePersonal(Rows old, StreamInfo last) {
    boolean isRuled =
        StreamRule.covering(old, last.name())
            .filter(rule -> rule.contents() == StreamInfo.Contents.NO_PERSONAL_DATA)
            .isPresent();
    return last.policy() == null
        && last.contents() == StreamInfo.Contents.NO_PERSONAL_DATA
        && (!isRuled || Purge.find(old, last.id()) != null);
  }
}
