package io.shredlog.cli.person;

import io.shredlog.cli.CommandTree;
import java.util.List;

/** The {@code person} commands. */
public final class PersonCommands {
  private PersonCommands() {}

  public static void addTo(CommandTree tree) {
    tree.add(
        "person",
        "Find people's other ids, answer access requests, and let erased people return.",
        List.of(FindCommand.class, ExportCommand.class, ReadmitCommand.class));
  }
}
