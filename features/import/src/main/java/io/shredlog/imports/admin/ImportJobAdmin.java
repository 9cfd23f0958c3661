package io.shredlog.imports.admin;

import io.shredlog.cluster.Image;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.access.NamePatterns;
import io.shredlog.env.Workers;
import io.shredlog.imports.Import;
import io.shredlog.imports.ImportJob;
import io.shredlog.imports.ImportJobRoutes;
import io.shredlog.imports.ImportJobRoutes.Imports;
import io.shredlog.imports.Positions;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Serves {@link ImportJobRoutes}. Each call blocks on the sources, on a thread of its own. */
record ImportJobAdmin(NodeContext node, Positions positions) {
  void serve(Workers own) {
    var delays = new DeletionDelays(node.env().clock()::nanos);
    node.admin().serve(ImportJobRoutes.START, (_, q) -> own.submit(() -> start(q)));
    node.admin().serve(ImportJobRoutes.STATUS, (_, q) -> own.submit(() -> status(q.match())));
    node.admin()
        .serve(
            ImportJobRoutes.PROMOTE,
            (_, q) -> own.submit(() -> ImportAdmin.saved(node, promote(q))));
    node.admin().serve(ImportJobRoutes.ACCEPT_POSITIONS, (_, q) -> own.submit(() -> accept(q)));
    node.admin()
        .serve(
            ImportJobRoutes.FINISH,
            (_, q) -> own.submit(() -> Finisher.finish(node, delays, find(q.match()).rows)));
  }

  /** The imports that match, and the matching topics whose streams are yet to be made. */
  private record Found(List<Import> rows, List<String> due) {
    Found only(Predicate<String> names) {
      return new Found(
          rows.stream().filter(row -> names.test(row.stream())).toList(),
          due.stream().filter(names).toList());
    }
  }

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
    return new Found(rows, due).only(names::contains);
  }

  private Imports start(ImportJobRoutes.Start start) {
    ImportAdmin.requireNoDrill(node);
    List<String> notes = JobStarter.run(node, start);
    Found found = find(null).only(new NamePatterns(start.match())::matches);
    return new Imports(new Statuses(node).of(found.rows), found.due, notes);
  }

  private Imports status(@Nullable List<String> match) {
    Found found = find(match);
    return new Imports(new Statuses(node).of(found.rows), found.due);
  }

  private Imports accept(ImportJobRoutes.Acceptance word) {
    ImportAdmin.requireNoDrill(node);
    positions.accept(
        find(word.match()).rows.stream().map(Import::stream).toList(), word.groups(), word.all());
    return status(word.match());
  }

  private Imports promote(ImportJobRoutes.Promotion promotion) throws InterruptedException {
    ImportAdmin.requireNoDrill(node);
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
      return new Imports(
          promoter.drain(
              Optional.of(new NamePatterns(promotion.match())),
              Objects.requireNonNullElse(promotion.without(), List.of())),
          List.of());
    }
  }
}
