package io.shredlog.cli.migrate;

import io.shredlog.cli.CommandTree;

/** The commands for migrations. */
public final class MigrateCommands {
  private MigrateCommands() {}

  public static void addTo(CommandTree tree) {}
}
