package io.shredlog.cli.recovery;

import io.shredlog.cli.ClusterCommand;
import io.shredlog.cli.CommandTree;
import io.shredlog.cli.Confirmation;
import io.shredlog.cli.Text;
import io.shredlog.cli.backup.KeyShardRecoverCommand;
import io.shredlog.cli.backup.PartitionRestoreCommand;
import io.shredlog.cluster.recovery.PartitionRecovery;
import io.shredlog.cluster.recovery.PartitionRecovery.Survey;
import io.shredlog.cluster.recovery.PartitionRecovery.Target;
import io.shredlog.env.Nothing;
import io.shredlog.env.Refusal;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands for recovering from lost replicas. */
public final class RecoveryCommands {
  private RecoveryCommands() {}

  public static void addTo(CommandTree tree) {
    tree.add(
        "partition",
        "Look at a partition's replicas, or recover or restore it.",
        List.of(Show.class, Recover.class, RecoverAll.class, PartitionRestoreCommand.class));
    tree.add("key-shard", "Recover the key shards.", List.of(KeyShardRecoverCommand.class));
  }

  private static String describe(Survey survey) {
    return Text.table(
        List.of("NODE", "STANDING", "HAS LEADER", "LAST TERM", "LAST ENTRY"),
        survey.replicas(),
        view ->
            view.standing() == null
                ? List.of(
                    view.node(),
                    survey.starting().contains(view.node()) ? "starting" : "no answer",
                    "-",
                    "-",
                    "-")
                : List.of(
                    view.node(),
                    view.standing(),
                    view.hasLeader(),
                    view.lastTerm(),
                    view.lastIndex()));
  }

  private static String doubts(List<Survey> surveys) {
    return surveys.stream()
        .flatMap(
            survey ->
                survey.doubts().stream()
                    .map(
                        doubt ->
                            "\n" + survey.group().name() + " on " + survey.best() + ": " + doubt))
        .collect(Collectors.joining());
  }

  /** A command about one partition. */
  abstract static class Targeted extends ClusterCommand {
    @Parameters(paramLabel = "STREAM", arity = "0..1", description = "The stream.")
    @Nullable String stream;

    @Option(
        names = "--consumer-groups",
        description = "Instead of a stream, the log of consumer groups and their offsets.")
    boolean consumerGroups;

    @Option(names = "--partition", paramLabel = "N", required = true, description = "From 0.")
    int partition;

    Target target() {
      if (consumerGroups == (stream != null)) {
        throw Refusal.invalid("Give either a stream or --consumer-groups.");
      }
      return new Target(stream, partition);
    }
  }

  @Command(name = "show", description = "Show each replica's standing and how far its log goes.")
  static final class Show extends Targeted {
    @Override
    protected void run() {
      Survey survey = client().call(PartitionRecovery.SHOW, target());
      print(survey, () -> describe(survey));
    }
  }

  @Command(
      name = "recover-all",
      description =
          "Recover every partition, and shard of the consumer groups, that has lost its majority.")
  static final class RecoverAll extends ClusterCommand {
    @Mixin Confirmation confirmation = new Confirmation();

    @Override
    protected void run() {
      confirmation.require(
          "First start every node that still has its disk. Events and commits that only the lost replicas had will be gone, and new events will skip their offsets. Nodes that don't answer must be stopped, not just cut off.");
      List<Survey> lost = List.of(client().call(PartitionRecovery.RECOVER_ALL, Nothing.NOTHING));
      print(
          lost,
          () ->
              lost.isEmpty()
                  ? "No partition needs recovery."
                  : Text.table(
                          List.of("GROUP", "GOES ON FROM"),
                          lost,
                          survey ->
                              List.of(
                                  survey.group().name(),
                                  Objects.requireNonNullElse(
                                      survey.best(), "none: no replica with any of it answered")))
                      + doubts(lost));
    }
  }

  /** The {@code cluster recover} command. */
  @Command(
      name = "recover",
      description =
          "After losing most of the controller's replicas for good, go on from what the other nodes know.")
  public static final class RecoverController extends ClusterCommand {
    @Mixin Confirmation confirmation = new Confirmation();

    @Override
    protected void run() {
      confirmation.require(
          "First start every node that still has its disk: a change that none of them has is lost. Controller nodes that don't answer must be stopped, not just cut off.");
      Survey[] surveys = client().call(PartitionRecovery.RECOVER_CONTROLLER, Nothing.NOTHING);
      print(
          surveys,
          () ->
              Stream.of(surveys)
                      .map(s -> s.group() + " goes on from " + s.best() + ".\n")
                      .collect(Collectors.joining())
                  + "Next, start the lost nodes on empty folders, or remove them.");
    }
  }

  @Command(
      name = "recover",
      description =
          "After losing most of a partition's replicas for good, go on from the best one left.")
  static final class Recover extends Targeted {
    @Mixin Confirmation confirmation = new Confirmation();

    @Override
    protected void run() {
      say(describe(client().call(PartitionRecovery.SHOW, target())));
      confirmation.require(
          "Events that only the lost replicas had will be gone, and new ones will skip their offsets. Replicas that don't answer must be stopped, not just cut off.");
      Survey survey = client().call(PartitionRecovery.RECOVER, target());
      print(
          survey,
          () ->
              "The partition goes on from "
                  + survey.best()
                  + ". A node that returns with events that this lacks will discard them."
                  + doubts(List.of(survey)));
    }
  }
}
