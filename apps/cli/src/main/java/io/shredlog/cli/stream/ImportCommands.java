package io.shredlog.cli.stream;

import io.shredlog.cli.ClusterCommand;
import io.shredlog.cli.CommandTree;
import io.shredlog.cli.Confirmation;
import io.shredlog.cli.Text;
import io.shredlog.imports.ImportRoutes;
import io.shredlog.imports.ImportRoutes.Status;
import io.shredlog.node.Documents;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands that bring a topic over from another Kafka cluster. */
public final class ImportCommands {
  private ImportCommands() {}

  public static void addTo(CommandTree tree) {
    tree.extend("stream", List.of(Start.class, Show.class, AcceptPositions.class, Promote.class));
  }

  /** A command about one import, which ends by showing it. */
  abstract static class AboutImport extends ClusterCommand {
    @Parameters(paramLabel = "NAME", description = "The stream.")
    String name = "";

    abstract Status act();

    @Override
    protected final void run() {
      Status status = act();
      print(status, () -> describe(status));
    }

    private static String describe(Status status) {
      String summary =
          Text.table(
              List.of("STREAM", "STATE", "TO COPY", "TO COMPARE", "UNCHECKED", "SOURCE'S COPY ID"),
              List.of(status),
              s ->
                  List.of(
                      s.name(),
                      s.state(),
                      Text.word(s.offsetsToCopy()),
                      Text.word(s.offsetsBehind()),
                      s.offsetsUnchecked(),
                      s.copyId()));
      String types =
          Text.table(
              List.of("ENTITY TYPE", "EQUAL TO THE SOURCE"),
              status.eventsChecked().entrySet(),
              type -> List.of(type.getKey(), type.getValue()));
      return Stream.of(List.of(summary, types), status.notCarried(), groupsAtSource(status))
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
          "These groups are still at the source: %s. %s, or delete those that are no longer used."
              .formatted(String.join(", ", status.groupsAtSource()), then));
    }
  }

  @Command(
      name = "import",
      description = "Follow a Kafka topic, keeping offsets and groups. Run again, it resumes.")
  static final class Start extends AboutImport {
    @Option(
        names = "--from",
        required = true,
        paramLabel = "HOST:PORT",
        description = "The source's bootstrap servers.")
    String from = "";

    @Option(
        names = "--topic",
        required = true,
        paramLabel = "T",
        description = "The source's topic.")
    String topic = "";

    @Option(
        names = "--source-config",
        paramLabel = "FILE",
        description = "The Java client's TLS and SASL settings for the source.")
    @Nullable Path sourceConfig;

    @Option(names = "--policy", paramLabel = "FILE", description = "Seal events on their way in.")
    @Nullable Path policy;

    @Option(names = "--keep-all", description = "Keep every event, whatever the topic's retention.")
    boolean keepAll;

    @Override
    Status act() {
      return client()
          .call(
              ImportRoutes.START,
              new ImportRoutes.Start(
                  name,
                  from,
                  topic,
                  sourceConfig == null ? null : SourceSettings.read(sourceConfig, this::say),
                  policy == null ? null : Documents.text(policy),
                  keepAll));
    }
  }

  @Command(name = "import-status", description = "Show how far an import has got.")
  static final class Show extends AboutImport {
    @Override
    Status act() {
      return client().call(ImportRoutes.STATUS, new ImportRoutes.Named(name));
    }
  }

  @Command(
      name = "accept-positions",
      description = "Let groups go on from their positions here, where the source's aren't known.")
  static final class AcceptPositions extends AboutImport {
    @Option(names = "--group", paramLabel = "GROUP", description = "A group. It can be repeated.")
    List<String> groups = new ArrayList<>();

    @Option(names = "--all", description = "Every group, now and later.")
    boolean all;

    @Mixin Confirmation confirmation = new Confirmation();

    @Override
    Status act() {
      confirmation.require(
          "A group that has read '" + name + "' at the source may repeat or skip events.");
      return client()
          .call(ImportRoutes.ACCEPT_POSITIONS, new ImportRoutes.Acceptance(name, groups, all));
    }
  }

  @Command(name = "promote", description = "End an import that has caught up, and take appends.")
  static final class Promote extends AboutImport {
    @Option(
        names = "--source-lost",
        description = "Promote without asking the source, abandoning what wasn't copied.")
    boolean sourceLost;

    @Mixin Confirmation confirmation = new Confirmation();

    @Override
    Status act() {
      confirmation.require("Stream '" + name + "' will stop following its source for good.");
      return client().call(ImportRoutes.PROMOTE, new ImportRoutes.Promotion(name, sourceLost));
    }
  }
}
