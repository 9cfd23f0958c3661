package io.shredlog.cli.erasure;

import io.shredlog.cli.CommandTree;

/** The commands for erasures. */
public final class ErasureCommands {
  private ErasureCommands() {}

  public static void addTo(CommandTree tree) {}
}
