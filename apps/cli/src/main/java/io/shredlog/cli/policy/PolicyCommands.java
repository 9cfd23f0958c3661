package io.shredlog.cli.policy;

import io.shredlog.cli.ClusterCommand;
import io.shredlog.cli.CommandTree;
import io.shredlog.cli.Confirmation;
import io.shredlog.cluster.streams.StreamRoutes;
import io.shredlog.cluster.streams.StreamRoutes.StreamView;
import io.shredlog.env.Nothing;
import io.shredlog.env.Refusal;
import io.shredlog.node.Documents;
import io.shredlog.policytools.PolicyRoutes;
import io.shredlog.policytools.PolicyRoutes.Destruction;
import io.shredlog.policytools.check.CheckReport;
import io.shredlog.policytools.check.PolicyChecker;
import io.shredlog.policytools.check.StreamPeople;
import io.shredlog.policytools.check.TableCheck;
import io.shredlog.policytools.suggest.Drafter;
import io.shredlog.policytools.suggest.TypeFinder;
import io.shredlog.policytools.survey.Survey;
import io.shredlog.sealing.Policy;
import io.shredlog.sealing.policy.FieldPath;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands that draft and check policies, and destroy quarantine keys. */
public final class PolicyCommands {
  private PolicyCommands() {}

  public static void addTo(CommandTree tree) {
    tree.add("policy", "Draft, check and amend policies.", List.of(Suggest.class, Check.class));
    tree.add("quarantine", "Deal with events that name nobody.", List.of(Destroy.class));
  }

  /** A command that reads a stream's history, or a sample file. */
  abstract static class Surveying extends ClusterCommand {
    @Parameters(
        paramLabel = "STREAM",
        arity = "0..1",
        description = "The stream to read. Not needed with --sample.")
    @Nullable String stream;

    @Option(
        names = "--sample",
        paramLabel = "FILE",
        description =
            "Read this file, with no cluster: one value a line, or the output of kcat -J.")
    @Nullable Path sample;

    @Option(
        names = "--events",
        paramLabel = "N",
        description = "Read about this many, spread over history. By default, all.")
    long events = Long.MAX_VALUE;

    @Option(
        names = "--compact",
        description =
            "Keep the rule for keys, as for a compacted stream, though this is a sample or is not compacted yet.")
    boolean compact;

    @Mixin OtherStreams otherStreams = new OtherStreams();

    private @Nullable List<StreamView> streams;

    final boolean isTable(@Nullable String name) {
      return compact || viewOf(name).filter(StreamView::compacted).isPresent();
    }

    final synchronized Optional<StreamView> viewOf(@Nullable String name) {
      if (sample != null || name == null) {
        return Optional.empty();
      }
      if (streams == null) {
        streams = List.of(client().callPatiently(StreamRoutes.LIST, Nothing.NOTHING));
      }
      return streams.stream().filter(view -> view.name().equals(name)).findAny();
    }

    final List<StreamPeople> others() {
      return sample != null || stream == null
          ? List.of()
          : otherStreams.beside(Set.of(stream), client(), this::progress);
    }

    final Survey survey(
        @Nullable String name, long most, @Nullable Policy policy, List<FieldPath> type) {
      if (most < 1) {
        throw Refusal.invalid("--events must be 1 or more.");
      } else if (sample != null) {
        try {
          return SampleFile.survey(sample, most, policy, type).finish();
        } catch (IOException e) {
          throw new UncheckedIOException(e);
        }
      } else if (name == null) {
        throw Refusal.invalid("Name a stream, or give --sample FILE.");
      }
      return new StreamSurvey(client(), name, policy, type)
          .run(most, stream == null ? _ -> {} : this::progress)
          .finish();
    }
  }

  @Command(name = "suggest", description = "Draft a policy from the data, and list its guesses.")
  static final class Suggest extends Surveying {
    private static final long EVENTS_TO_FIND_THE_TYPE = 20_000;

    @Option(
        names = "--type",
        paramLabel = "PATH",
        description =
            "Where the entity type is, as $.type or header:NAME. Repeat it to try several places. By default, guessed.")
    @Nullable List<String> type;

    @Option(
        names = "--match",
        paramLabel = "PATTERN",
        description = "Draft for every stream that matches and has no policy. It can be repeated.")
    @Nullable List<String> match;

    @Option(
        names = "--out",
        paramLabel = "DIR",
        description =
            "With --match, where to write each STREAM.yaml. A file that is there is kept.")
    @Nullable Path out;

    @Override
    protected void run() throws IOException {
      if (match == null && out == null) {
        suggestOne();
      } else if (match == null || out == null || stream != null || sample != null) {
        throw Refusal.invalid("--match and --out go together, in place of a stream or a sample.");
      } else {
        Drafts drafts = new Drafts(client(), match, new PolicyFolder(out));
        List<StreamPeople> others = otherStreams.beside(Set.of(), client(), this::progress);
        List<Drafts.Outcome> outcomes = drafts.write(name -> draft(name, others), this::progress);
        print(outcomes, () -> Drafts.text(outcomes));
        Drafts.requireAll(outcomes);
      }
    }

    private String draft(@Nullable String name, List<StreamPeople> others) {
      List<FieldPath> typePaths =
          type != null
              ? type.stream().map(FieldPath::parseType).toList()
              : TypeFinder.find(
                  survey(name, Math.min(events, EVENTS_TO_FIND_THE_TYPE), null, List.of()));
      if (typePaths.isEmpty() && match == null) {
        say(
            "No field looks like the entity type, so the draft has one entity. If there is one, give --type.");
      }
      return Drafter.draft(
          survey(name, events, null, typePaths),
          typePaths,
          tried -> survey(name, events, tried, List.of()),
          others,
          isTable(name));
    }

    private void suggestOne() {
      String draft = draft(stream, others());
      List<String> unsure = Policy.parse(draft).unsure();
      if (!unsure.isEmpty()) {
        say("The draft has guesses. Settle each one under `unsure`, and then remove that list.");
      }
      print(Map.of("policy", draft, "unsure", unsure), () -> draft);
    }
  }

  @Command(
      name = "check",
      description =
          "Dry-run a policy. Fails if it would refuse any event, or an id stands for many people.")
  static final class Check extends Surveying {
    @Option(names = "--policy", required = true, paramLabel = "FILE", description = "The policy.")
    Path file = Path.of("");

    @Option(
        names = "--strict",
        description = "Also fail on a draft's guesses, quarantine, drift, or any warning.")
    boolean strict;

    @Option(
        names = "--accept",
        paramLabel = "WARNING",
        description =
            "Leave out a warning about an id, by the name that it gives. Repeat it for several.")
    @Nullable List<String> accepted;

    @Override
    protected void run() throws IOException {
      String text = Documents.text(file);
      String present = viewOf(stream).map(StreamView::policy).orElse(null);
      Policy policy = Policy.given(text, present);
      CheckReport report =
          PolicyChecker.check(policy, survey(stream, events, policy, List.of()), others())
              .accepting(accepted == null ? List.of() : accepted);
      Policy amendment = Policy.amending(text, present);
      if (amendment.version() != policy.version() && !check(amendment).hasFatesOf(report)) {
        throw Refusal.invalid(
            "The stream's policy is version 1, and the file has no version. `policy apply` would read it as version 1 and `migrate run` as version 2, which treat these events differently. Add `version: 1` or `version: 2`.");
      }
      Optional<String> breach = isTable(stream) ? TableCheck.breach(policy) : Optional.empty();
      String rows = isTable(stream) && breach.isEmpty() ? "\n" + TableCheck.effect(policy) : "";
      print(report, () -> CheckText.of(report) + rows);
      Optional<String> failure = breach.or(() -> report.failure(strict));
      if (failure.isPresent()) {
        throw Refusal.conflict(failure.get());
      }
    }

    private CheckReport check(Policy policy) {
      return PolicyChecker.check(policy, survey(stream, events, policy, List.of()));
    }
  }

  @Command(name = "destroy", description = "Destroy the key of a stream's events that name nobody.")
  static final class Destroy extends ClusterCommand {
    @Parameters(paramLabel = "STREAM", description = "The stream, which may have been deleted.")
    String stream = "";

    @Option(
        names = "--override-holds",
        description = "Go ahead though the events may be a held person's. This is audited.")
    boolean overrideHolds;

    @Option(
        names = "--no-old-disks",
        description =
            "No disk image is left from before the stream's last migration or assignment.")
    boolean noOldDisks;

    @Mixin Confirmation confirmation = new Confirmation();

    @Override
    protected void run() {
      confirmation.require(
          "The quarantined parts of "
              + stream
              + "'s events that name nobody will be unreadable for ever.");
      Destruction done =
          client()
              .call(
                  PolicyRoutes.DESTROY_QUARANTINE,
                  new PolicyRoutes.Destroy(stream, overrideHolds, noOldDisks ? true : null));
      print(
          done,
          () ->
              done.keysDestroyed() == 0
                  ? "Nothing is under " + stream + "'s quarantine key."
                  : "Destroyed " + stream + "'s quarantine key.");
    }
  }
}
