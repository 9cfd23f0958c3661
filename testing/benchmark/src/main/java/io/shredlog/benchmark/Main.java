package io.shredlog.benchmark;

import io.shredlog.benchmark.operator.RunFailed;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ScopeType;

/** The {@code demo} and {@code bench} commands. They drive the product from outside, as a user. */
@Command(
    name = "shredlog",
    mixinStandardHelpOptions = true,
    scope = ScopeType.INHERIT,
    subcommands = {DemoCommand.class, Main.Bench.class})
public final class Main {
  @Command(
      name = "bench",
      description = "Measures and checks a cluster.",
      subcommands = {
        MainJobCommand.class,
        PromisesCommand.class,
        PeerCommand.class,
        AppendsCommand.class,
        OverloadCommand.class,
        TransactionsCommand.class,
        WideCommand.class,
        RegistryCommand.class,
        WorkerCommand.class,
        InventoryCommand.class,
        ScanCommand.class,
        FailoverCommand.class
      })
  static final class Bench {}

  private Main() {}

  public static void main(String[] arguments) {
    System.getProperties().putIfAbsent("org.slf4j.simpleLogger.log.org.apache.kafka", "off");
    String temporary = System.getenv("TMPDIR");
    if (temporary != null) {
      System.setProperty("java.io.tmpdir", temporary);
    }
    System.exit(
        new CommandLine(new Main())
            .setCaseInsensitiveEnumValuesAllowed(true)
            .setExecutionExceptionHandler(Main::explain)
            .execute(arguments));
  }

  private static int explain(Exception failure, CommandLine command, CommandLine.ParseResult parsed)
      throws Exception {
    if (failure instanceof RunFailed) {
      command.getErr().println(failure.getMessage());

      return 1;
    }
    throw failure;
  }
}
