package io.shredlog.cli.stream;

import io.shredlog.cli.ClusterCommand;
import io.shredlog.cli.CommandTree;
import io.shredlog.cli.Confirmation;
import io.shredlog.cli.Text;
import io.shredlog.transactions.coordinator.TransactionRoutes;
import io.shredlog.transactions.coordinator.TransactionRoutes.Listed;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands about producers' transactions. */
public final class TransactionCommands {
  private TransactionCommands() {}

  public static void addTo(CommandTree tree) {
    tree.add(
        "transaction",
        "List producers' transactions, or abort one.",
        List.of(ListAll.class, Abort.class));
  }

  @Command(name = "list", description = "List the unfinished transactions, oldest first.")
  static final class ListAll extends ClusterCommand {
    @Option(names = "--all", description = "List idle transactional ids too.")
    boolean all;

    @Override
    protected void run() {
      List<Listed> found =
          List.of(client().call(TransactionRoutes.LIST, new TransactionRoutes.Which(all)));
      print(
          found,
          () ->
              found.isEmpty()
                  ? "No transaction is under way."
                  : Text.table(
                      List.of("ID", "STATE", "AGE", "TIMEOUT", "EPOCH", "WRITES TO"),
                      found,
                      ListAll::row));
    }

    private static List<Object> row(Listed one) {
      return List.of(
          one.id(),
          one.state() == null ? "-" : Text.word(one.state()),
          one.ageMillis() == null ? "-" : one.ageMillis() / 1000 + " s",
          one.timeoutMillis() / 1000 + " s",
          one.epoch(),
          one.participants());
    }
  }

  @Command(name = "abort", description = "Abort an open transaction, and fence its producer.")
  static final class Abort extends ClusterCommand {
    @Parameters(paramLabel = "ID", description = "The producer's transactional id.")
    String id = "";

    @Mixin Confirmation confirmation = new Confirmation();

    @Override
    protected void run() {
      confirmation.require(
          "Its events will never be read. If a stopped Flink job has it in a checkpoint, that job won't write them again.");
      Listed aborted = client().call(TransactionRoutes.ABORT, new TransactionRoutes.Named(id));
      print(aborted, () -> "The transaction of '" + id + "' is aborted.");
    }
  }
}
