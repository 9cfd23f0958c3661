package io.shredlog.cli.migrate;

import io.shredlog.cli.ClusterCommand;
import io.shredlog.cli.idlist.Escapes;
import io.shredlog.migration.api.ExportRoutes;
import io.shredlog.migration.api.ExportRoutes.Exported;
import io.shredlog.migration.api.ExportRoutes.Found;
import io.shredlog.migration.api.ExportRoutes.Place;
import io.shredlog.migration.api.ExportRoutes.Search;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "export",
    description = "Print every event that names a person, with other people's values left out.")
final class ExportCommand extends ClusterCommand {
  static final int PARTITIONS_AT_ONCE = 64;
  private static final int LARGE_EVENTS_AT_ONCE = 2;

  record Export(
      String id,
      List<Exported> events,
      List<String> unsearchable,
      long unattributed,
      long lost,
      @Nullable List<String> otherForms,
      @Nullable Boolean formsUnknown) {}

  @Parameters(paramLabel = "ID", description = "The person, such as 17 or courier:17.")
  String id = "";

  @Mixin Escapes escapes = new Escapes();

  @Override
  protected void run() {
    id = escapes.read(id);
    Found first = client().call(ExportRoutes.EXPORT, new Search(id, null));
    var events = new ArrayList<Exported>();
    long unattributed = 0;
    long lost = 0;
    for (List<Place> left = first.next(); !left.isEmpty(); ) {
      progress(
          "%,d events found; %,d partitions left to search".formatted(events.size(), left.size()));
      Map<Boolean, List<Place>> large =
          left.stream().collect(Collectors.partitioningBy(Place::coversOneOffset));
      List<Found> answers =
          new ArrayList<>(search(large.getOrDefault(false, List.of()), PARTITIONS_AT_ONCE));
      answers.addAll(search(large.getOrDefault(true, List.of()), LARGE_EVENTS_AT_ONCE));
      answers.forEach(answer -> events.addAll(answer.events()));
      unattributed += answers.stream().mapToLong(Found::unattributed).sum();
      lost += answers.stream().mapToLong(Found::lost).sum();
      left = answers.stream().flatMap(answer -> answer.next().stream()).toList();
    }
    events.sort(
        Comparator.comparing(Exported::stream)
            .thenComparingInt(Exported::partition)
            .thenComparingLong(Exported::offset));
    var export =
        new Export(
            id,
            events,
            first.unsearchable(),
            unattributed,
            lost,
            first.otherForms(),
            first.formsUnknown());
    print(export, () -> describe(export));
  }

  private List<Found> search(List<Place> places, int atOnce) {
    return places.stream().gather(Gatherers.mapConcurrent(atOnce, this::search)).toList();
  }

  private Found search(Place place) {
    return client().callPatiently(ExportRoutes.EXPORT, new Search(id, place));
  }

  static String describe(Exported e) {
    var text = new StringBuilder();
    text.append(
        "%s  %s-%d@%d  %s\n"
            .formatted(e.time(), e.stream(), e.partition(), e.offset(), e.entityType()));
    text.append("  key: ").append(e.key()).append("\n  value: ").append(e.value()).append('\n');
    e.headers()
        .forEach(
            header -> text.append("  header %s: %s\n".formatted(header.name(), header.value())));
    if (e.withheld() != null) {
      text.append("  other people's, or erased: ").append(e.withheld()).append('\n');
    }
    if (e.lost() != null) {
      text.append("  lost with their key, and not erased: ").append(e.lost()).append('\n');
    }
    return text.toString();
  }

  private static String describe(Export export) {
    var text = new StringBuilder();
    export.events().forEach(event -> text.append(describe(event)));
    text.append("%,d events name %s.\n".formatted(export.events().size(), export.id()));
    if (!export.unsearchable().isEmpty()) {
      text.append(
          "Not searched, for want of a policy: %s.\n"
              .formatted(String.join(", ", export.unsearchable())));
    }
    for (String form : Objects.requireNonNullElse(export.otherForms(), List.<String>of())) {
      text.append(
          "Not searched: another form of the id, '%s'. If that is the same person, export it too.\n"
              .formatted(form));
    }
    if (export.formsUnknown() != null) {
      text.append("A key shard is not answering, so other forms of the id go unnoticed.\n");
    }
    if (export.unattributed() > 0) {
      text.append(
          "The policy cannot say whose %,d events are, wholly or in part, so those values are left out. See `shredlog quarantine list` and `shredlog findings list`.\n"
              .formatted(export.unattributed()));
    }
    if (export.lost() > 0) {
      text.append(
          "%,d other events have values whose key is lost, and those may have named %s.\n"
              .formatted(export.lost(), export.id()));
    }
    return text.toString();
  }
}
