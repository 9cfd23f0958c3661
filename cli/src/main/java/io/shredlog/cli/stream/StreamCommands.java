package io.shredlog.cli.stream;

import io.shredlog.cli.ClusterCommand;
import io.shredlog.cli.CommandTree;
import io.shredlog.cli.Confirmation;
import io.shredlog.cli.Text;
import io.shredlog.cluster.StreamInfo.Contents;
import io.shredlog.cluster.Streams.NewStream;
import io.shredlog.cluster.streams.StreamRoutes;
import io.shredlog.cluster.streams.StreamRoutes.Classification;
import io.shredlog.cluster.streams.StreamRoutes.StreamView;
import io.shredlog.node.Documents;
import io.shredlog.runtime.Nothing;
import io.shredlog.runtime.Refusal;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code stream} commands. */
public final class StreamCommands {
  private StreamCommands() {}

  public static void addTo(CommandTree tree) {
    tree.add(
        "stream",
        "Make and manage streams, which Kafka clients see as topics.",
        List.of(Create.class, ListAll.class, Classify.class, Delete.class));
    ImportCommands.addTo(tree);
    ConsumerCommands.addTo(tree);
  }

  private static String describe(StreamView... streams) {
    return Text.table(
        List.of("STREAM", "PARTITIONS", "CONTENTS", "MIGRATING"),
        List.of(streams),
        s -> List.of(s.name(), s.partitions(), s.contents(), s.migrating()));
  }

  /** A command that names a stream, and says what it holds. */
  abstract static class Classifying extends ClusterCommand {
    @Parameters(paramLabel = "NAME", description = "The stream.")
    String name = "";

    @Option(names = "--plaintext", description = "It holds personal data in the clear.")
    boolean plaintext;

    @Option(names = "--no-personal-data", description = "It holds nothing about people.")
    boolean impersonal;

    Contents contents(boolean sealed, String choices) {
      if (Stream.of(sealed, plaintext, impersonal).filter(given -> given).count() != 1) {
        throw Refusal.invalid("Say what the stream holds, with exactly one of " + choices + ".");
      }
      return sealed ? Contents.SEALED : plaintext ? Contents.PLAINTEXT : Contents.NO_PERSONAL_DATA;
    }
  }

  @Command(name = "create", description = "Make a stream.")
  static final class Create extends Classifying {
    @Option(names = "--partitions", paramLabel = "N", description = "How many; by default 1.")
    int partitions = 1;

    @Option(
        names = "--policy",
        paramLabel = "FILE",
        description = "Seal every event by this policy.")
    @Nullable Path policy;

    @Option(
        names = "--retain-for",
        paramLabel = "TIME",
        description = "Delete events older than this, such as 7d. By default all are kept.")
    Duration retention = Duration.ZERO;

    @Option(
        names = "--retain-bytes",
        paramLabel = "N",
        description = "Delete a partition's oldest events beyond this size.")
    long retentionBytes;

    @Override
    protected void run() {
      Contents contents = contents(policy != null, "--policy, --plaintext and --no-personal-data");
      String text = policy == null ? null : Documents.text(policy);
      var wanted =
          new NewStream(name, partitions, contents, text, retention.toMillis(), retentionBytes);
      StreamView made = client().call(StreamRoutes.CREATE, wanted);
      print(made, () -> describe(made));
    }
  }

  @Command(name = "list", description = "List the streams.")
  static final class ListAll extends ClusterCommand {
    @Override
    protected void run() {
      StreamView[] streams = client().call(StreamRoutes.LIST, Nothing.NOTHING);
      print(streams, () -> describe(streams));
    }
  }

  @Command(
      name = "classify",
      description = "Say whether a stream with no policy holds personal data.")
  static final class Classify extends Classifying {
    @Mixin Confirmation confirmation = new Confirmation();

    @Override
    protected void run() {
      Contents contents = contents(false, "--plaintext and --no-personal-data");
      if (!plaintext) {
        confirmation.require(
            "Erasures will be reported done without regard to stream '" + name + "'.");
      }
      StreamView stream = client().call(StreamRoutes.CLASSIFY, new Classification(name, contents));
      print(stream, () -> describe(stream));
    }
  }

  @Command(name = "delete", description = "Delete a stream and all its events.")
  static final class Delete extends ClusterCommand {
    @Parameters(paramLabel = "NAME", description = "The stream.")
    String name = "";

    @Option(
        names = "--override-holds",
        description =
            "Go ahead where nobody can tell whether events are a held person's. This is audited.")
    boolean overrideHolds;

    @Mixin Confirmation confirmation = new Confirmation();

    @Override
    protected void run() {
      confirmation.require("Every event of stream '" + name + "' will be deleted for good.");
      print(
          client().call(StreamRoutes.DELETE, new StreamRoutes.Deletion(name, overrideHolds)),
          () -> "Deleted " + name + ".");
    }
  }
}
