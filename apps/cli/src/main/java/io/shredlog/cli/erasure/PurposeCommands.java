package io.shredlog.cli.erasure;

import io.shredlog.cli.ClusterCommand;
import io.shredlog.cli.Confirmation;
import io.shredlog.cli.Text;
import io.shredlog.env.Nothing;
import io.shredlog.erasureapi.PurposeHandler;
import io.shredlog.erasureapi.PurposeHandler.Row;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands that say which purposes there are. */
final class PurposeCommands {
  private PurposeCommands() {}

  @Command(
      name = "set",
      description = "Set a purpose, which policies may then name. It applies to later erasures.")
  static final class Declare extends ClusterCommand {
    @Parameters(paramLabel = "NAME", description = "A word in lower case, such as tax.")
    private String name = "";

    @Option(
        names = "--keep-for",
        paramLabel = "TIME",
        description =
            "How long it outlives a request to erase its person, such as 10y or 30d. With 0, it goes with them.")
    private @Nullable String keepFor;

    @Option(names = "--basis", paramLabel = "TEXT", description = "Why it is kept, for receipts.")
    private @Nullable String basis;

    // Taken for the sake of scripts. This erases nothing, so it never asks.
    @Mixin Confirmation confirmation = new Confirmation();

    @Override
    protected void run() {
      Row row = client().callPatiently(PurposeHandler.SET, new Row(name, keepFor, basis));
      print(row, () -> table(List.of(row)));
    }
  }

  @Command(name = "list", description = "List the purposes, and how long each is kept.")
  static final class ListAll extends ClusterCommand {
    @Override
    protected void run() {
      var rows = List.of(client().call(PurposeHandler.LIST, Nothing.NOTHING));
      print(rows, () -> table(rows));
    }
  }

  private static String table(List<Row> rows) {
    return Text.table(
        List.of("PURPOSE", "KEPT FOR", "BASIS"),
        rows,
        row -> Arrays.asList(row.name(), row.keepFor(), row.basis()));
  }
}
