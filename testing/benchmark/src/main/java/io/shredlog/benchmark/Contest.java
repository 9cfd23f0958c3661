package io.shredlog.benchmark;

import io.shredlog.benchmark.appends.Contender;
import io.shredlog.benchmark.appends.KafkaContender;
import io.shredlog.benchmark.appends.ShredlogContender;
import io.shredlog.benchmark.job.Gates;
import io.shredlog.benchmark.job.Report;
import io.shredlog.benchmark.operator.Cores;
import io.shredlog.benchmark.operator.LocalCluster;
import io.shredlog.benchmark.operator.RunFailed;
import io.shredlog.benchmark.operator.Shredlog;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import picocli.CommandLine.Option;

/** Systems that take turns on the same cores. */
final class Contest {
  private static final Set<String> NAMED = Set.of("shredlog", "kafka", "kafka-syncing");

  @Option(
      names = "--systems",
      split = ",",
      description =
          "Each is shredlog, kafka, kafka-syncing, or the path of another build's bin/shredlog.")
  List<String> systems = List.of("shredlog");

  @Option(names = "--runs", description = "How often each system takes its turn.")
  int runs = 1;

  @Option(names = "--server-cores", description = "The clients get the other cores, if any.")
  private int serverCores = 16;

  @Option(names = "--seed", description = "Repeats an earlier run's traffic.")
  long seed = ThreadLocalRandom.current().nextInt(Integer.MAX_VALUE);

  /** Checks the options, leaves the servers their cores, and gives those. */
  Cores begin() {
    if (runs < 1 || serverCores < 1) {
      throw badNumber();
    }
    for (String system : systems) {
      if (!NAMED.contains(system) && !Files.isExecutable(Path.of(system))) {
        throw new RunFailed(system + " is not shredlog, kafka, kafka-syncing or a launcher.");
      }
    }

    Cores all = Cores.available();
    Cores servers = all.first(serverCores);
    all.without(servers).pinThisProcess();
    return servers;
  }

  static Contender start(String system, Cores cores) {
    if (system.equals("kafka") || system.equals("kafka-syncing")) {
      return new KafkaContender(cores, system.equals("kafka-syncing"));
    }
    Path launcher = system.equals("shredlog") ? Shredlog.ownLauncher() : Path.of(system);
    return new ShredlogContender(LocalCluster.start(launcher.toAbsolutePath(), cores.wrapper()));
  }

  /** Prints the figures, and gives the exit code. */
  int report(Record load, Cores servers, Map<String, ?> figures) {
    // A wrong answer stops the run, so getting to the end passes this gate.
    var report = new Report(new Gates().add("every_event_read_back", true));
    report.with("seed", seed).with("load", load).with("server_cores", servers.count());
    figures.forEach(report::with);
    return report.print(true);
  }

  static RunFailed badNumber() {
    return new RunFailed("Every number must be 1 or more, but --warm-up may be 0.");
  }
}
