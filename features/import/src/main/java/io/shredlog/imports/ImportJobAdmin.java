package io.shredlog.imports;

import io.shredlog.cluster.Image;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.Objections;
import io.shredlog.cluster.PlaintextCopy;
import io.shredlog.cluster.access.NamePatterns;
import io.shredlog.env.Refusal;
import io.shredlog.env.Workers;
import io.shredlog.imports.ImportJobRoutes.Imports;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.TopicDescription;
import org.jspecify.annotations.Nullable;

/** Serves {@link ImportJobRoutes}. Each call blocks on the sources, on a thread of its own. */
record ImportJobAdmin(NodeContext node, Positions positions) {
  void serve(Workers own) {
    node.admin().serve(ImportJobRoutes.START, (_, q) -> own.submit(() -> start(q)));
    node.admin().serve(ImportJobRoutes.STATUS, (_, q) -> own.submit(() -> status(q.match())));
    node.admin().serve(ImportJobRoutes.PROMOTE, (_, q) -> own.submit(() -> promote(q)));
    node.admin().serve(ImportJobRoutes.ACCEPT_POSITIONS, (_, q) -> own.submit(() -> accept(q)));
    node.admin().serve(ImportJobRoutes.FINISH, (_, q) -> own.submit(() -> finish(q.match())));
  }

  /** The imports that match, and the matching topics whose streams are yet to be made. */
  private record Found(List<Import> rows, List<String> due) {}

  private Found find(@Nullable List<String> match) {
    Image image = node.metadata().latest().join();
    List<Import> rows = Import.started(image);
    List<String> due =
        image.all(ImportJob.TABLE).stream().flatMap(job -> job.due(image).stream()).toList();
    if (match == null) {
      return new Found(rows, due);
    }
    List<String> all = Stream.concat(rows.stream().map(Import::stream), due.stream()).toList();
    Set<String> names = Set.copyOf(new NamePatterns(match).select(all, name -> name, "import"));
    return new Found(
        rows.stream().filter(row -> names.contains(row.stream())).toList(),
        due.stream().filter(names::contains).toList());
  }

  private Imports start(ImportJobRoutes.Start start) {
    new JobStarter(node, start).run();
    return status(start.match());
  }

  private Imports status(@Nullable List<String> match) {
    Found found = find(match);
    return new Imports(new Statuses(node).of(found.rows), found.due);
  }

  private Imports accept(ImportJobRoutes.Acceptance word) {
    positions.accept(
        find(word.match()).rows.stream().map(Import::stream).toList(), word.groups(), word.all());
    return status(word.match());
  }

  private Imports promote(ImportJobRoutes.Promotion promotion) throws InterruptedException {
    Found found = find(promotion.match());
    boolean sourceLost = Boolean.TRUE.equals(promotion.sourceLost());
    if (!sourceLost) {
      Promoter.requireStreamsFor(found.due);
    }
    List<Import> rows = found.rows.stream().filter(row -> row.finalOffsets() == null).toList();
    if (rows.isEmpty()) {
      return status(promotion.match());
    }
    try (var promoter = new Promoter(node, positions, rows)) {
      if (sourceLost) {
        return new Imports(promoter.abandonSources(), found.due);
      }
      promoter.requireEveryTopic(new NamePatterns(promotion.match()));
      promoter.requireFeatures(Objects.requireNonNullElse(promotion.without(), List.of()));
      return new Imports(promoter.drain(), List.of());
    }
  }

  /**
   * A source that has gone from the list of copies is in no receipt, so only its own word will do.
   */
  private ImportJobRoutes.Finished finish(@Nullable List<String> match) {
    List<Import> rows = find(match).rows;
    var objections = new Objections();
    rows.stream()
        .filter(row -> row.finalOffsets() == null)
        .forEach(
            row ->
                objections.add(
                    row.stream(), "It is not promoted. Run `shredlog stream promote` first."));
    Import.byLink(rows.stream().filter(row -> row.finalOffsets() != null).toList())
        .forEach((link, some) -> checkGone(link, some, objections));
    objections.requireNone("No import is finished.");
    node.metadata()
        .update(
            tx ->
                rows.stream()
                    .map(Import::copyId)
                    .filter(id -> PlaintextCopy.isOutstanding(tx, id))
                    .forEach(id -> tx.delete(PlaintextCopy.TABLE, id)))
        .thenCompose(_ -> node.metadata().awaitSpread())
        .join();
    return new ImportJobRoutes.Finished(rows.stream().map(Import::stream).toList());
  }

  private void checkGone(Import.Link link, List<Import> rows, Objections objections) {
    try (var source = new Credentials(node).connect(link)) {
      ImportJob job = node.metadata().image().get(ImportJob.TABLE, source.catalog().clusterId());
      var topics = source.describe(Import.topicsOf(rows).keySet());
      Map<String, Long> onDisks = source.catalog().bytes();
      for (Import row : rows) {
        objections.check(
            row.stream(),
            () -> {
              if (job == null || !job.servers().equals(link.servers())) {
                throw Refusal.conflict(
                    "Nothing shows that %s is still the cluster that it came from, which only an import by --match records. See `shredlog copy write-off`."
                        .formatted(link.servers()));
              }
              if (exists(topics, row.topic()) || onDisks.containsKey(row.topic())) {
                throw Refusal.conflict("The source still has its topic. Delete it there.");
              }
            });
      }
    }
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
