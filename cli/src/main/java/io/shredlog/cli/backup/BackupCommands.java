package io.shredlog.cli.backup;

import io.shredlog.cli.CommandTree;

/** The commands for backups. */
public final class BackupCommands {
  private BackupCommands() {}

  public static void addTo(CommandTree tree) {}
}
