package io.shredlog.cli;

import io.shredlog.env.Refusal;
import java.io.Console;
import picocli.CommandLine.Option;

/** The {@code --yes} option, which a command mixes in. */
public final class Confirmation {
  @Option(names = "--yes", description = "Don't ask before what can't be undone.")
  private boolean yes;

  /** Asks before something irreversible, unless told not to. Refuses if nobody can be asked. */
  public void require(String consequence) {
    require(consequence, "Nothing was changed.");
  }

  /**
   * The same, once the command has changed something.
   *
   * @param ifDeclined how things then stand, and how to go on
   */
  @SuppressWarnings("SystemConsoleNull") // From JDK 25 it is null again without a terminal.
  public void require(String consequence, String ifDeclined) {
    if (yes) {
      return;
    }
    Console console = System.console();
    if (console == null || !console.isTerminal()) {
      throw Refusal.invalid(consequence + " Add --yes to go ahead.");
    }
    String answer = console.readLine("%s Type yes to go ahead: ", Text.printable(consequence));
    if (answer == null || !answer.strip().equalsIgnoreCase("yes")) {
      throw Refusal.invalid(ifDeclined);
    }
  }
}
