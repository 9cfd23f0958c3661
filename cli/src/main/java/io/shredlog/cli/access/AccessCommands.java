package io.shredlog.cli.access;

import io.shredlog.cli.CommandTree;

/** The commands for users and grants. */
public final class AccessCommands {
  private AccessCommands() {}

  public static void addTo(CommandTree tree) {}
}
