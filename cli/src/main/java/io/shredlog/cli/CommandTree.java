package io.shredlog.cli;

import java.util.List;
import java.util.Objects;
import picocli.CommandLine;
import picocli.CommandLine.Model.CommandSpec;

/** The commands, as each area adds its own. */
public final class CommandTree {
  private final CommandLine root;

  CommandTree(CommandLine root) {
    this.root = root;
  }

  /** Adds commands of one word. Each class has a {@code @Command} with its name. */
  public void add(List<Class<?>> commands) {
    commands.forEach(root::addSubcommand);
  }

  /** Adds commands under a first word. The first area to use the word describes it. */
  public void add(String word, String description, List<Class<?>> commands) {
    if (!root.getSubcommands().containsKey(word)) {
      CommandSpec group = CommandSpec.create().name(word);
      group.usageMessage().description(description);
      root.addSubcommand(word, group);
    }
    commands.forEach(Objects.requireNonNull(root.getSubcommands().get(word))::addSubcommand);
  }
}
