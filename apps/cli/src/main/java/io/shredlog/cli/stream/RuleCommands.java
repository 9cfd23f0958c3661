package io.shredlog.cli.stream;

import io.shredlog.cli.ClusterCommand;
import io.shredlog.cli.Text;
import io.shredlog.cluster.StreamInfo.Contents;
import io.shredlog.cluster.StreamRule;
import io.shredlog.cluster.streams.RuleRoutes;
import io.shredlog.env.Nothing;
import io.shredlog.env.Refusal;
import io.shredlog.node.Documents;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code stream rule} commands. */
@Command(
    name = "rule",
    description = "Say what the streams that Kafka clients and imports make hold.",
    subcommands = {RuleCommands.Add.class, RuleCommands.ListAll.class, RuleCommands.Remove.class})
final class RuleCommands {
  private RuleCommands() {}

  private static String describe(StreamRule... rules) {
    return Text.table(
        List.of("PATTERN", "CONTENTS", "READERS"),
        List.of(rules),
        rule ->
            List.of(
                rule.pattern(),
                rule.contents() == null ? "refused" : rule.contents(),
                rule.readers()));
  }

  /** A command about one rule. */
  abstract static class AboutRule extends ClusterCommand {
    @Parameters(
        paramLabel = "PATTERN",
        description = "A stream's name, a prefix and then *, or * alone.")
    String pattern = "";
  }

  @Command(
      name = "add",
      description = "Add or replace a rule. The most specific one applies, to new streams only.")
  static final class Add extends AboutRule {
    @Option(
        names = "--policy",
        paramLabel = "FILE",
        description = "Seal every event by this policy.")
    @Nullable Path policy;

    @Option(
        names = "--by-key",
        description =
            "Seal each record whole for the person whose id is its key. They must be known from another stream.")
    boolean byKey;

    @Option(
        names = "--drop-last",
        paramLabel = "BYTES",
        description =
            "With --by-key, what follows the id in a key: 12 in a window store, 16 in a session store.")
    @Nullable Integer dropLast;

    @Option(names = "--no-personal-data", description = "They hold nothing about people.")
    boolean impersonal;

    @Option(names = "--refuse", description = "Let no client or import make them.")
    boolean refuse;

    @Option(
        names = "--reader",
        paramLabel = "USER",
        description = "Declare a consumer of each, which reads it opened. Repeat it for more.")
    List<String> readers = new ArrayList<>();

    @Override
    protected void run() {
      if (Stream.of(policy != null, byKey, impersonal, refuse).filter(given -> given).count()
          != 1) {
        throw Refusal.invalid(
            "Give exactly one of --policy, --by-key, --no-personal-data and --refuse.");
      }
      if (dropLast != null && !byKey) {
        throw Refusal.invalid("--drop-last goes with --by-key. In a policy, write drop_last.");
      }
      String text = policyText();
      Contents contents = refuse ? null : impersonal ? Contents.NO_PERSONAL_DATA : Contents.SEALED;
      StreamRule rule =
          client()
              .call(
                  RuleRoutes.ADD, new RuleRoutes.NewRule(pattern, contents, text, refuse, readers));
      print(rule, () -> describe(rule));
    }

    private @Nullable String policyText() {
      if (byKey) {
        return """
      version: 2
      known_ids: true
      entities:
        "*": {people: [{id: key, as: bytes, %1$sowns: [key, value, "header:*"]}]}
        no_value: {people: [{id: key, as: bytes, %1$sowns: [key, "header:*"]}]}
      """
            .formatted(dropLast == null ? "" : "drop_last: " + dropLast + ", ");
      }
      return policy == null ? null : Documents.text(policy);
    }
  }

  @Command(name = "list", description = "List the rules.")
  static final class ListAll extends ClusterCommand {
    @Override
    protected void run() {
      StreamRule[] rules = client().call(RuleRoutes.LIST, Nothing.NOTHING);
      print(rules, () -> describe(rules));
    }
  }

  @Command(name = "remove", description = "Remove a rule. Its streams stay as they are.")
  static final class Remove extends AboutRule {
    @Override
    protected void run() {
      print(
          client().call(RuleRoutes.REMOVE, new RuleRoutes.RulePattern(pattern)),
          () -> "Removed the rule for " + pattern + ".");
    }
  }
}
