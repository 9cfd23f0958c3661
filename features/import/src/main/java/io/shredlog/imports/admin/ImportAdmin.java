package io.shredlog.imports.admin;

import io.shredlog.cluster.Metadata;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.env.Refusal;
import io.shredlog.env.Workers;
import io.shredlog.imports.Import;
import io.shredlog.imports.ImportRoutes;
import io.shredlog.imports.ImportRoutes.Acceptance;
import io.shredlog.imports.ImportRoutes.Promotion;
import io.shredlog.imports.ImportRoutes.Start;
import io.shredlog.imports.ImportRoutes.Status;
import io.shredlog.imports.MissingFeature;
import io.shredlog.imports.Positions;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/** Serves {@link ImportRoutes}. Each call blocks on the source, on a thread of its own. */
public final class ImportAdmin {
  private final NodeContext node;
  private final Metadata metadata;
  private final Positions positions;

  private ImportAdmin(NodeContext node, Positions positions) {
    this.positions = positions;
    this.node = node;
    this.metadata = node.metadata();
  }

  public static void serve(NodeContext node, Positions positions) {
    var imports = new ImportAdmin(node, positions);
    Workers own = task -> Thread.ofVirtual().name("import-admin").start(task);
    new ImportJobAdmin(node, positions).serve(own);
    node.admin().serve(ImportRoutes.START, (_, start) -> own.submit(() -> imports.start(start)));
    node.admin().serve(ImportRoutes.STATUS, (_, q) -> own.submit(() -> imports.status(q.name())));
    node.admin()
        .serve(ImportRoutes.PROMOTE, (_, q) -> own.submit(() -> saved(node, imports.promote(q))));
    node.admin()
        .serve(ImportRoutes.ACCEPT_POSITIONS, (_, q) -> own.submit(() -> imports.accept(q)));
  }

  /** A takeover learns of a promotion from the keepers, so none is confirmed until they have it. */
  static <T> T saved(NodeContext node, T answer) {
    node.metadata().awaitSavedByKeepers().join();
    return answer;
  }

  /** An import learns where the old cluster had promoted it only in a takeover's last edit. */
  static void requireNoDrill(NodeContext node) {
    node.streams().restoreGuard().requireChangeable(node.metadata().latest().join());
  }

  private Status start(Start start) {
    requireNoDrill(node);
    new Starter(node).start(start);
    return status(start.name());
  }

  private Status status(String name) {
    return new Statuses(node).of(List.of(requireStarted(name))).getFirst();
  }

  private Status accept(Acceptance word) {
    requireNoDrill(node);
    positions.accept(List.of(word.name()), word.groups(), word.all());
    return status(word.name());
  }

  private Status promote(Promotion promotion) throws InterruptedException {
    requireNoDrill(node);
    Import row = requireStarted(promotion.name());
    if (row.finalOffsets() != null) {
      return status(row.stream());
    }
    var without = new HashSet<>(Objects.requireNonNullElse(promotion.without(), List.of()));
    // That is what --keep-all asks for, which only a job records. Such a stream loses nothing.
    if (!StreamInfo.require(metadata.image(), row.stream()).expires()) {
      without.add(MissingFeature.COMPACTION);
    }
    try (var promoter = new Promoter(node, positions, List.of(row))) {
      return (promotion.sourceLost()
              ? promoter.abandonSources()
              : promoter.drain(Optional.empty(), without))
          .getFirst();
    }
  }

  private Import requireStarted(String name) {
    Import row = Import.require(metadata.latest().join(), name);
    if (row.streamId() == null) {
      throw Refusal.conflict("The import was cut short. Run `shredlog stream import` again.");
    }
    return row;
  }
}
