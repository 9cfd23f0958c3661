package io.shredlog.imports.admin;

import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.env.Refusal;
import io.shredlog.imports.CheckProgress;
import io.shredlog.imports.Credentials;
import io.shredlog.imports.Import;
import io.shredlog.imports.ImportRoutes.State;
import io.shredlog.imports.ImportRoutes.Status;
import io.shredlog.imports.Leftovers;
import io.shredlog.imports.MissingFeature;
import io.shredlog.imports.MovedGroups;
import io.shredlog.imports.Reach;
import io.shredlog.imports.Setbacks;
import io.shredlog.imports.source.Source;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.GroupListing;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.jspecify.annotations.Nullable;

/** Says how imports stand. Its calls block. */
record Statuses(NodeContext node) {
  private static final int LINKS_AT_ONCE = 16;

  /** What a source says of one import's topic, or why it doesn't. */
  private record AtSource(
      @Nullable String problem, @Nullable List<Long> ends, List<String> notCarried) {
    static final AtSource UNASKED = new AtSource(null, null, List.of());
  }

  List<Status> of(List<Import> rows) {
    return Import.byLink(rows).values().stream()
        .gather(Gatherers.mapConcurrent(LINKS_AT_ONCE, this::ofOneLink))
        .flatMap(List::stream)
        .sorted(Comparator.comparing(Status::name))
        .toList();
  }

  private List<Status> ofOneLink(List<Import> rows) {
    try (var source = new Credentials(node).connect(rows.getFirst().link())) {
      return of(rows, source, row -> row.finalOffsets() == null);
    } catch (Refusal unreachable) {
      return describe(
          rows, _ -> new AtSource(unreachable.getMessage(), null, List.of()), this::leftBehind);
    }
  }

  /** For imports of one link, of which the source is asked about some topics. */
  List<Status> of(List<Import> rows, Source source, Predicate<Import> isAskedAbout) {
    List<Import> asked = rows.stream().filter(isAskedAbout).toList();
    var ends = source.offsets(Import.topicsOf(asked), OffsetSpec.latest());
    var settings = source.settingsOf(Import.topicsOf(asked).keySet());
    List<Import> promoted = rows.stream().filter(row -> row.finalOffsets() != null).toList();
    var leftovers = new Leftovers(source, source.describe(Import.topicsOf(promoted).keySet()));
    // Those are on their way, so a source that is out of reach costs one wait.
    var groups = groupsAt(source);
    Map<String, AtSource> found = new HashMap<>();
    new Setbacks(
            (row, cause) ->
                found.put(
                    row.stream(),
                    new AtSource(source.explain(row.topic(), cause).getMessage(), null, List.of())))
        .attemptEach(
            asked,
            row -> {
              StreamInfo stream = StreamInfo.require(node.metadata().image(), row.stream());
              found.put(
                  row.stream(),
                  new AtSource(
                      null,
                      ends.apply(row.topic()),
                      settings.apply(row.topic()).notCarriedTo(stream)));
            });
    var needed = leftovers.reasonsToKeep(node, promoted);
    for (Import row : promoted) {
      List<String> notCarried = found.getOrDefault(row.stream(), AtSource.UNASKED).notCarried;
      found.put(row.stream(), new AtSource(needed.get(row), null, notCarried));
    }
    return describe(rows, row -> found.getOrDefault(row.stream(), AtSource.UNASKED), groups);
  }

  /** For imports whose source is lost. */
  List<Status> withoutSource(List<Import> rows) {
    return describe(rows, _ -> AtSource.UNASKED, _ -> List.of());
  }

  private Function<Import, List<String>> groupsAt(Source source) {
    try {
      var listed = source.groups().list();
      Map<String, String> unanswered = new HashMap<>();
      var placed =
          source
              .groups()
              .placedByTopic(listed.stream().map(GroupListing::groupId).toList(), unanswered);
      var assigned = source.groups().readersByTopic(listed);
      return row -> {
        var groups = new TreeSet<>(placed.getOrDefault(row.topic(), Set.of()));
        groups.removeIf(group -> hasMoved(row, group));
        leftBehind(row).stream().filter(unanswered::containsKey).forEach(groups::add);
        groups.addAll(assigned.getOrDefault(row.topic(), Set.of()));
        return List.copyOf(groups);
      };
    } catch (Refusal _) {
      return this::leftBehind;
    }
  }

  /** What promotion found, for when the source doesn't answer. */
  private List<String> leftBehind(Import row) {
    return row.groups().leftBehind().stream().filter(group -> !hasMoved(row, group)).toList();
  }

  private boolean hasMoved(Import row, String group) {
    return MovedGroups.committed(node.metadata(), row).has(group)
        || (MovedGroups.keeping(node.metadata(), row).has(group)
            && !row.groups().accepted().contains(group));
  }

  private List<Status> describe(
      List<Import> rows,
      Function<Import, AtSource> atSource,
      Function<Import, List<String>> groups) {
    Predicate<Import> isMeasured =
        row -> row.finalOffsets() == null && atSource.apply(row).ends != null;
    return Stream.concat(
            Reach.ask(node, rows.stream().filter(isMeasured).toList()).stream(),
            rows.stream()
                .filter(isMeasured.negate())
                .map(row -> Reach.recorded(node.metadata().image(), row)))
        .map(reach -> describe(reach, atSource.apply(reach.row()), groups.apply(reach.row())))
        .toList();
  }

  private static Status describe(Reach reach, AtSource atSource, List<String> groupsAtSource) {
    Import row = reach.row();
    Map<String, Long> events = new TreeMap<>();
    long skipped = 0;
    for (CheckProgress checked : reach.checks()) {
      checked.events().forEach((type, count) -> events.merge(type, count, Long::sum));
      skipped += checked.skipped();
    }
    Long behind = null;
    Long toCopy = null;
    String problem = row.stopped() == null ? atSource.problem : row.stopped();
    if (row.finalOffsets() != null) {
      // What a lost source left uncompared will stay so.
      skipped += reach.toCompare(row.finalOffsets());
      behind = 0L;
      toCopy = 0L;
      problem = null;
    } else if (atSource.ends != null) {
      behind = reach.toCompare(atSource.ends);
      toCopy = reach.toCopy(atSource.ends);
      if (problem == null && reach.hasUnjudgedRows()) {
        problem = MissingFeature.TRIMMED_TOMBSTONES.objection();
      }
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
        atSource.notCarried,
        groupsAtSource,
        row.finalOffsets() == null ? null : atSource.problem);
  }
}
