package io.shredlog.benchmark;

import io.shredlog.benchmark.appends.OverloadTrial;
import io.shredlog.benchmark.appends.ShredlogContender;
import io.shredlog.benchmark.operator.Cores;
import io.shredlog.benchmark.operator.RunFailed;
import java.time.Duration;
import java.util.OptionalInt;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "overload",
    description =
        "Offers over twice the appends that a cluster can carry, beside one quiet producer, and reads"
            + " every event back.")
final class OverloadCommand implements Callable<Integer> {
  /** For finding the best rate. What the flood needs is known only then. */
  private static final long DISK_BYTES_PER_CORE = 2_000_000_000;

  @Mixin private RunOptions options = new RunOptions();

  @Option(
      names = "--rate",
      description = "Events a second in the flood. Default: four times the best rate at first.")
  private @Nullable Integer rate;

  @Option(names = "--seconds", description = "How long the flood lasts. Default: 60.")
  private int seconds = 60;

  @Option(names = "--producers", description = "How many share the flood. Default: 30.")
  private int producers = 30;

  @Option(names = "--server-cores", description = "The clients get the others. Default: 4.")
  private int serverCores = 4;

  @Override
  public Integer call() {
    if (seconds < 1 || producers < 1 || serverCores < 1 || (rate != null && rate < 1)) {
      throw new RunFailed("Every number must be 1 or more.");
    } else if (options.secure || options.record != null) {
      throw new RunFailed("This benchmark takes neither --secure nor --record.");
    }
    Cores all = Cores.available();
    Cores servers = all.first(serverCores);
    all.without(servers).pinThisProcess();
    try (var contender =
            new ShredlogContender(
                options.startCluster(servers.count() * DISK_BYTES_PER_CORE, servers.wrapper()));
        var trial = new OverloadTrial(contender, producers, options.seed, options::say)) {
      return trial
          .run(
              rate == null ? OptionalInt.empty() : OptionalInt.of(rate),
              Duration.ofSeconds(seconds))
          .with("server_cores", servers.count())
          .print(options.json);
    }
  }
}
