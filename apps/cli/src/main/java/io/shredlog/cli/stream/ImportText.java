package io.shredlog.cli.stream;

import io.shredlog.cli.Text;
import io.shredlog.cluster.Objections;
import io.shredlog.imports.ImportJobRoutes.Finished;
import io.shredlog.imports.ImportJobRoutes.Imports;
import io.shredlog.imports.ImportRoutes;
import io.shredlog.imports.ImportRoutes.Status;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/** Imports, for people. */
final class ImportText {
  /** With the longest names, this still fits one argument of a program. */
  private static final int TOPICS_IN_A_COMMAND = 150;

  private ImportText() {}

  static String of(Imports all) {
    if (all.imports().isEmpty() && all.due().isEmpty()) {
      return "There are no imports.";
    }
    var notes = new Objections();
    for (Status status : all.imports()) {
      Stream.of(
              Stream.ofNullable(status.problem()).toList(),
              Stream.ofNullable(status.reasonToKeepTopic()).toList(),
              status.notCarried(),
              groupsAtSource(status))
          .flatMap(List::stream)
          .forEach(note -> notes.add(status.name(), note));
    }
    all.due().forEach(topic -> notes.add(topic, "Its stream is yet to be made."));
    return table(all.imports())
        + "\n"
        + notes.lines().stream().map(line -> line + "\n").collect(Collectors.joining())
        + deletions(all.imports())
        + summary(all.imports());
  }

  /**
   * By their names, since Kafka's tool can't leave out what a {@code !} or another team's import
   * has.
   */
  private static String deletions(List<Status> imports) {
    Map<String, List<String>> bySource = new TreeMap<>();
    imports.stream()
        .filter(
            status ->
                status.state() == ImportRoutes.State.PROMOTED && status.reasonToKeepTopic() == null)
        .forEach(
            status ->
                bySource
                    .computeIfAbsent(status.from(), _ -> new ArrayList<>())
                    .add(status.topic().replace(".", "[.]")));
    var lines =
        new StringJoiner(
                "",
                "Once every application has moved, delete the promoted topics at the source:\n",
                "")
            .setEmptyValue("");
    bySource.forEach(
        (from, topics) ->
            topics.stream()
                .gather(Gatherers.windowFixed(TOPICS_IN_A_COMMAND))
                .forEach(
                    some ->
                        lines.add(
                            "  kafka-topics.sh --bootstrap-server %s --delete --topic '(%s)'\n"
                                .formatted(from.replaceAll("\\s", ""), String.join("|", some)))));
    return lines.toString();
  }

  static String of(Finished done) {
    List<String> earlier = Objects.requireNonNullElse(done.earlierCopies(), List.of());
    return "The source no longer has "
        + Objections.some(done.streams())
        + (earlier.isEmpty()
            ? ", and holds up no erasure for them."
            : ". Erasures still wait for the sources of earlier imports: %s. See `shredlog copy list`."
                .formatted(Objections.some(earlier)));
  }

  private static String summary(List<Status> imports) {
    String states =
        imports.stream()
            .collect(Collectors.groupingBy(Status::state, TreeMap::new, Collectors.counting()))
            .entrySet()
            .stream()
            .map(state -> state.getValue() + " " + Text.word(state.getKey()))
            .collect(Collectors.joining(", "));
    List<Long> behind =
        imports.stream().flatMap(status -> Stream.ofNullable(status.offsetsBehind())).toList();
    return "Imports: %s. Offsets behind: %s."
        .formatted(
            states,
            behind.size() < imports.size()
                ? "unknown"
                : Text.word(behind.stream().reduce(0L, Long::sum)));
  }

  private static String table(List<Status> imports) {
    return Text.table(
        List.of("STREAM", "STATE", "TO COPY", "TO COMPARE", "UNCHECKED", "SOURCE'S COPY ID"),
        imports,
        s ->
            List.of(
                s.name(),
                s.state(),
                Text.word(s.offsetsToCopy()),
                Text.word(s.offsetsBehind()),
                s.offsetsUnchecked(),
                s.copyId()));
  }

  static String of(Status status) {
    String summary = table(List.of(status));
    String types =
        Text.table(
            List.of("ENTITY TYPE", "EQUAL TO THE SOURCE"),
            status.eventsChecked().entrySet(),
            type -> List.of(type.getKey(), type.getValue()));
    return Stream.of(
                List.of(summary, types),
                status.notCarried(),
                groupsAtSource(status),
                Stream.ofNullable(status.reasonToKeepTopic()).toList())
            .flatMap(List::stream)
            .collect(Collectors.joining("\n"))
        + (status.problem() == null ? "" : "\n" + status.problem());
  }

  private static List<String> groupsAtSource(Status status) {
    if (status.groupsAtSource().isEmpty()) {
      return List.of();
    }
    String then =
        status.state() == ImportRoutes.State.PROMOTED
            ? "They get no new events there. Move them now"
            : "After promotion they get no new events there. Move them first";
    return List.of(
        "These groups are still at the source: %s. %s, or delete those that are no longer used, there and here."
            .formatted(String.join(", ", status.groupsAtSource()), then));
  }
}
