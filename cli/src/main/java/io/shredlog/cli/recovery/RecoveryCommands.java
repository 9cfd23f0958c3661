package io.shredlog.cli.recovery;

import io.shredlog.cli.CommandTree;

/** The commands for recovering from lost replicas. */
public final class RecoveryCommands {
  private RecoveryCommands() {}

  public static void addTo(CommandTree tree) {}
}
