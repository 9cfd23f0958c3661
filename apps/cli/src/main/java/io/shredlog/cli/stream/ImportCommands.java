package io.shredlog.cli.stream;

import io.shredlog.cli.ClusterCommand;
import io.shredlog.cli.CommandTree;
import io.shredlog.cli.Confirmation;
import io.shredlog.cli.StreamChoice;
import io.shredlog.cli.Waiting;
import io.shredlog.cli.policy.PolicyFolder;
import io.shredlog.cluster.Alarm;
import io.shredlog.cluster.Grant;
import io.shredlog.cluster.access.Right;
import io.shredlog.cluster.access.UserRoutes;
import io.shredlog.cluster.health.StatusRoutes;
import io.shredlog.cluster.readers.ConsumerInfo.Reads;
import io.shredlog.cluster.streams.ConsumerRoutes;
import io.shredlog.cluster.streams.ConsumerRoutes.Declaration;
import io.shredlog.cluster.streams.ConsumerRoutes.Named;
import io.shredlog.env.Nothing;
import io.shredlog.env.Refusal;
import io.shredlog.env.Words;
import io.shredlog.imports.ImportJobRoutes;
import io.shredlog.imports.ImportJobRoutes.Imports;
import io.shredlog.imports.ImportRoutes;
import io.shredlog.imports.ImportRoutes.Status;
import io.shredlog.imports.MissingFeature;
import io.shredlog.imports.SourceRoutes;
import io.shredlog.node.Documents;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.TypeConversionException;

/** The commands that bring topics over from another Kafka cluster. */
public final class ImportCommands {
  private static final int DECLARED_AT_ONCE = 200;

  private ImportCommands() {}

  public static void addTo(CommandTree tree) {
    tree.extend(
        "stream",
        List.of(Start.class, Show.class, AcceptPositions.class, Promote.class, Finish.class));
  }

  /** A command about one import or many, which ends by showing them. */
  abstract static class AboutImports extends ClusterCommand {
    @Mixin StreamChoice choice = new StreamChoice();

    abstract Status actOn(String name);

    abstract Imports actOnMany();

    @Override
    protected final void run() {
      if (choice.name().isPresent()) {
        Status status = actOn(choice.name().get());
        print(status, () -> ImportText.of(status));
      } else {
        Imports imports = actOnMany();
        print(imports, () -> ImportText.of(imports));
      }
    }

    final Imports look() {
      return client()
          .callPatiently(
              ImportJobRoutes.STATUS, new ImportJobRoutes.Matching(choice.anyPatterns()));
    }
  }

  @Command(
      name = "import",
      description = "Follow Kafka topics, keeping offsets and groups. Run again, it resumes.")
  static final class Start extends AboutImports {
    @Option(
        names = "--from",
        required = true,
        paramLabel = "HOST:PORT",
        description = "The source's bootstrap servers.")
    String from = "";

    @Option(
        names = "--topic",
        paramLabel = "T",
        description = "One stream's topic. By default, that of its name.")
    @Nullable String topic;

    @Option(
        names = "--source-config",
        paramLabel = "FILE",
        description = "The Java client's TLS and SASL settings for the source.")
    @Nullable Path sourceConfig;

    @Option(
        names = "--policy",
        paramLabel = "FILE",
        description = "Seal one stream's events on their way in.")
    @Nullable Path policy;

    @Option(
        names = "--policies",
        paramLabel = "DIR",
        description = "With --match, seal each topic by the file TOPIC.yaml there.")
    @Nullable Path policies;

    @Option(
        names = "--max-rate",
        paramLabel = "BYTES_PER_S",
        description = "With --match, a limit on copying from this source; 0 lifts it.")
    @Nullable Long maxRate;

    @Option(names = "--keep-all", description = "Keep every event, whatever the topic's retention.")
    boolean keepAll;

    @Option(
        names = "--reuse-offsets",
        description = "Give one stream a deleted one's name. Reset that one's consumers first.")
    @Nullable Boolean reuseOffsets;

    @Option(
        names = "--acls",
        description = "With --match, give users here what the source's ACLs allow their namesakes.")
    boolean acls;

    @Override
    Imports actOnMany() {
      List<String> match = choice.patterns();
      if (topic != null || policy != null || reuseOffsets != null) {
        throw Refusal.invalid(
            "--topic, --policy and --reuse-offsets are for one stream. With --match, give --policies DIR.");
      }
      var start =
          new ImportJobRoutes.Start(
              from,
              match,
              settings(),
              policies == null ? null : PolicyFolder.read(policies, match),
              keepAll,
              maxRate);
      SourceRoutes.Grants grants =
          acls
              ? client()
                  .call(
                      SourceRoutes.ACLS,
                      new SourceRoutes.Look(from, start.sourceConfig(), match, null, null))
              : new SourceRoutes.Grants(List.of(), List.of());
      Imports imports = client().callPatiently(ImportJobRoutes.START, start);
      var unmade = new ArrayList<>(grants.grants());
      carry(unmade, imports);
      grants.notCarried().forEach(line -> say("Not granted: " + line));
      Objects.requireNonNullElse(imports.notes(), List.<String>of()).forEach(this::say);
      say("The cluster has the job, and goes on if you interrupt this.");
      imports = awaitStreams(match, imports);
      carry(unmade, imports);
      return imports;
    }

    private Imports awaitStreams(List<String> match, Imports begun) {
      List<String> names =
          Stream.concat(begun.imports().stream().map(Status::name), begun.due().stream()).toList();
      // A pattern whose topics were all passed over would be refused.
      var taken =
          new ImportJobRoutes.Matching(
              match.stream()
                  .filter(
                      pattern ->
                          pattern.startsWith("!")
                              || names.stream().anyMatch(name -> Right.matches(pattern, name)))
                  .toList());
      long beganNanos = System.nanoTime();
      Imports imports = begun;
      while (!imports.due().isEmpty()) {
        progress("%d streams are yet to be made.".formatted(imports.due().size()));
        Waiting.pause(Duration.ofMillis(Math.min(3000, 200 + 20L * imports.due().size())));
        List<String> before = imports.due();
        imports = client().callPatiently(ImportJobRoutes.STATUS, taken);
        // Until then, an alarm may be one whose cause this run has removed.
        if (imports.due().equals(before)
            && System.nanoTime() - beganNanos > ImportJobRoutes.ALARM_LIFE.toNanos()) {
          requireNoAlarmAbout(before);
        }
      }
      return imports;
    }

    /**
     * Makes and removes all but the grants on topics that no import has: a stream of such a name
     * may never have been the source's. Readers are declared first, so that a grant with no
     * declaration is never an interrupted command's.
     */
    private void carry(List<UserRoutes.Change> grants, Imports imports) {
      var streams = Set.copyOf(imports.imports().stream().map(Status::name).toList());
      List<UserRoutes.Change> ready =
          grants.stream()
              .filter(grant -> grant.stream() == null || streams.contains(grant.stream()))
              .toList();
      declare(new LinkedHashSet<>(ready.stream().flatMap(Start::readerOf).toList()));
      for (UserRoutes.Change change : ready) {
        progress("Granting " + change.user() + " its rights.");
        client().callPatiently(UserRoutes.GRANT, change);
      }
      grants.removeAll(Set.copyOf(ready));
    }

    private static Stream<Named> readerOf(UserRoutes.Change grant) {
      return Stream.ofNullable(grant.stream())
          .filter(_ -> grant.grants() != null && grant.grants().contains(Grant.OPEN))
          .map(stream -> new Named(grant.user(), stream));
    }

    /** A sealed stream serves only declared consumers. One that is declared stays as it is. */
    private void declare(Set<Named> readers) {
      if (readers.isEmpty()) {
        return;
      }
      for (var known :
          client().callPatiently(ConsumerRoutes.LIST, new ConsumerRoutes.Filter(null))) {
        if (known.declared()) {
          readers.remove(new Named(known.name(), known.stream()));
        }
      }
      readers.stream()
          .map(one -> new Declaration(one.name(), one.stream(), Reads.OPEN, null, null))
          .map(Declaration::withNameMeant)
          .gather(Gatherers.windowFixed(DECLARED_AT_ONCE))
          .map(ConsumerRoutes.Declarations::new)
          .forEach(some -> client().callPatiently(ConsumerRoutes.APPLY, some));
    }

    private void requireNoAlarmAbout(List<String> topics) {
      for (Alarm alarm : client().callPatiently(StatusRoutes.ALARMS, Nothing.NOTHING)) {
        if (alarm.kind().equals(ImportJobRoutes.NOT_IMPORTED) && topics.contains(alarm.subject())) {
          throw Refusal.conflict(alarm.message() + " The cluster keeps trying.");
        }
      }
    }

    private @Nullable Map<String, String> settings() {
      return sourceConfig == null ? null : SourceSettings.read(sourceConfig, this::say);
    }

    @Override
    Status actOn(String name) {
      if (policies != null || maxRate != null || acls) {
        throw Refusal.invalid(
            "--policies, --max-rate and --acls need --match, which can be one topic's name.");
      }
      return client()
          .call(
              ImportRoutes.START,
              new ImportRoutes.Start(
                  name,
                  from,
                  topic == null ? name : topic,
                  settings(),
                  policy == null ? null : Documents.text(policy),
                  keepAll,
                  reuseOffsets));
    }
  }

  @Command(
      name = "import-status",
      description = "Show how far an import has got. With no stream, show them all.")
  static final class Show extends AboutImports {
    @Override
    Imports actOnMany() {
      return look();
    }

    @Override
    Status actOn(String name) {
      return client().call(ImportRoutes.STATUS, new ImportRoutes.Named(name));
    }
  }

  @Command(
      name = "accept-positions",
      description = "Let groups go on from their positions here, where the source's aren't known.")
  static final class AcceptPositions extends AboutImports {
    @Option(names = "--group", paramLabel = "GROUP", description = "A group. It can be repeated.")
    List<String> groups = new ArrayList<>();

    @Option(names = "--all", description = "Every group, now and later.")
    boolean all;

    @Mixin Confirmation confirmation = new Confirmation();

    @Override
    Imports actOnMany() {
      confirmation.require(
          "A group that has read these topics at the source may repeat or skip events.");
      return client()
          .call(
              ImportJobRoutes.ACCEPT_POSITIONS,
              new ImportJobRoutes.Acceptance(choice.patterns(), groups, all));
    }

    @Override
    Status actOn(String name) {
      confirmation.require(
          "A group that has read '" + name + "' at the source may repeat or skip events.");
      return client()
          .call(ImportRoutes.ACCEPT_POSITIONS, new ImportRoutes.Acceptance(name, groups, all));
    }
  }

  static final class FeatureWord implements ITypeConverter<MissingFeature> {
    @Override
    public MissingFeature convert(String word) {
      return Stream.of(MissingFeature.values())
          .filter(feature -> Words.of(feature).equalsIgnoreCase(word))
          .findAny()
          .orElseThrow(
              () ->
                  new TypeConversionException(
                      "give one of " + Stream.of(MissingFeature.values()).map(Words::of).toList()));
    }
  }

  @Command(
      name = "promote",
      description = "End imports that have caught up, all or none, and take appends.")
  static final class Promote extends AboutImports {
    @Option(
        names = "--source-lost",
        description = "Promote without asking the source, abandoning what wasn't copied.")
    boolean sourceLost;

    @Option(
        names = "--without",
        paramLabel = "FEATURE",
        split = ",",
        converter = FeatureWord.class,
        description = "Go ahead though a topic uses this feature, which a refusal names.")
    @Nullable List<MissingFeature> without;

    @Mixin Confirmation confirmation = new Confirmation();

    @Override
    Status actOn(String name) {
      confirmation.require("Stream '" + name + "' will stop following its source for good.");
      return client()
          .call(ImportRoutes.PROMOTE, new ImportRoutes.Promotion(name, sourceLost, without));
    }

    @Override
    Imports actOnMany() {
      List<String> match = choice.patterns();
      confirmation.require("The streams that match will stop following their sources for good.");
      return client()
          .call(ImportJobRoutes.PROMOTE, new ImportJobRoutes.Promotion(match, sourceLost, without));
    }
  }

  @Command(
      name = "import-finish",
      description =
          "Check that the source has deleted promoted topics, so that erasures can finish.")
  static final class Finish extends ClusterCommand {
    @Mixin StreamChoice choice = new StreamChoice();

    @Override
    protected void run() {
      var match =
          new ImportJobRoutes.Matching(choice.name().map(List::of).orElseGet(choice::patterns));
      ImportJobRoutes.Finished done =
          client().callPatiently(ImportJobRoutes.FINISH, match, this::progress);
      print(done, () -> ImportText.of(done));
    }
  }
}
