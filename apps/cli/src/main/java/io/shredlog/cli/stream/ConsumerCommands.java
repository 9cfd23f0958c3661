package io.shredlog.cli.stream;

import io.shredlog.cli.ClusterCommand;
import io.shredlog.cli.CommandTree;
import io.shredlog.cli.Text;
import io.shredlog.cluster.readers.ConsumerInfo.Compression;
import io.shredlog.cluster.readers.ConsumerInfo.Reads;
import io.shredlog.cluster.readers.ConsumerInfo.Start;
import io.shredlog.cluster.streams.ConsumerRoutes;
import io.shredlog.cluster.streams.ConsumerRoutes.ConsumerView;
import io.shredlog.cluster.streams.ConsumerRoutes.Declaration;
import io.shredlog.cluster.streams.ConsumerRoutes.Filter;
import io.shredlog.cluster.streams.ConsumerRoutes.Named;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code consumer} commands. */
final class ConsumerCommands {
  private ConsumerCommands() {}

  static void addTo(CommandTree tree) {
    tree.add(
        "consumer",
        "Say what each consumer is served.",
        List.of(Declare.class, Apply.class, ListAll.class, Remove.class, Purged.class));
  }

  private static String describe(ConsumerView... consumers) {
    return Text.table(
        List.of("CONSUMER", "STREAM", "DECLARED", "READS", "TYPES", "START", "MOVED"),
        List.of(consumers),
        c ->
            List.of(
                c.name(),
                c.stream(),
                c.declared(),
                c.reads(),
                c.types().isEmpty() ? "all" : c.types(),
                c.start() == null ? "-" : c.start(),
                c.moved()));
  }

  /** A command about one consumer of one stream. */
  abstract static class Naming extends ClusterCommand {
    @Parameters(
        paramLabel = "NAME",
        description = "Its user or, on an open cluster, its client.id.")
    String name = "";

    @Option(names = "--stream", required = true, paramLabel = "S", description = "What it reads.")
    String stream = "";
  }

  @Command(name = "set", description = "Declare a consumer, or change its declaration.")
  static final class Declare extends Naming {
    @Option(
        names = "--reads",
        required = true,
        paramLabel = "open|sealed",
        description = "The producer's exact bytes, or the stored form.")
    Reads reads = Reads.OPEN;

    @Option(
        names = "--types",
        split = ",",
        paramLabel = "TYPE",
        description = "Serve only these entity types. It needs --start.")
    @Nullable List<String> types;

    @Option(
        names = "--max-stall",
        paramLabel = "TIME",
        description = "During a migration, no progress for this long is an alarm; by default 45s.")
    @Nullable Duration maxStall;

    @Option(
        names = "--start",
        paramLabel = "earliest|latest",
        description = "Where its group begins if it has no position, whatever its client says.")
    @Nullable Start start;

    @Option(
        names = "--some-partitions",
        description = "It is meant to leave some partitions unread.")
    boolean somePartitions;

    @Option(
        names = "--commit-confirms-purge",
        description = "It commits on the erasure topic only once it has purged.")
    boolean commitConfirmsPurge;

    @Option(
        names = "--compression",
        paramLabel = "none|gzip|lz4|zstd",
        description =
            "Send it this, which its program must be able to read. By default the node chooses.")
    @Nullable Compression compression;

    @Option(
        names = "--new-name",
        description = "Its name is meant, though it looks like another's.")
    boolean newName;

    @Override
    protected void run() {
      Long stall = maxStall == null ? null : maxStall.toMillis();
      var declaration =
          new Declaration(
              name,
              stream,
              reads,
              types,
              stall,
              start,
              somePartitions ? true : null,
              commitConfirmsPurge ? true : null,
              newName ? true : null,
              compression);
      ConsumerView view = client().call(ConsumerRoutes.SET, declaration);
      print(view, () -> describe(view));
    }
  }

  @Command(name = "apply", description = "Declare the consumers of a YAML file: all, or none.")
  static final class Apply extends ClusterCommand {
    @Parameters(paramLabel = "FILE", description = "See docs/operations.md.")
    Path file = Path.of("");

    @Override
    protected void run() {
      var declarations = ConsumerFile.read(file);
      ConsumerView[] views = client().call(ConsumerRoutes.APPLY, declarations);
      print(views, () -> describe(views));
    }
  }

  @Command(name = "list", description = "List the consumers, declared or discovered.")
  static final class ListAll extends ClusterCommand {
    @Option(names = "--stream", paramLabel = "S", description = "Only this stream's.")
    @Nullable String stream;

    @Override
    protected void run() {
      ConsumerView[] views = client().call(ConsumerRoutes.LIST, new Filter(stream));
      print(views, () -> describe(views));
    }
  }

  @Command(name = "remove", description = "Forget a consumer that is gone for good.")
  static final class Remove extends Naming {
    @Override
    protected void run() {
      print(
          client().call(ConsumerRoutes.REMOVE, new Named(name, stream)),
          () -> "Removed " + name + ".");
    }
  }

  @Command(
      name = "purged",
      description =
          "Say that a consumer has deleted what it was served in the clear, sealed wrongly, or before a cutover.")
  static final class Purged extends ClusterCommand {
    @Parameters(paramLabel = "NAME", description = "As receipts name it.")
    String name = "";

    @Override
    protected void run() {
      print(
          client().call(ConsumerRoutes.PURGED, new ConsumerRoutes.Purged(name)),
          () -> "Receipts now name " + name + " only for what it is still served.");
    }
  }
}
