package io.shredlog.cli.policy;

import io.shredlog.cli.CommandTree;

/** The commands for policies. */
public final class PolicyCommands {
  private PolicyCommands() {}

  public static void addTo(CommandTree tree) {}
}
