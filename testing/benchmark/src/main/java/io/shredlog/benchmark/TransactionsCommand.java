package io.shredlog.benchmark;

import io.shredlog.benchmark.appends.Contender;
import io.shredlog.benchmark.appends.TransactionTrial;
import io.shredlog.benchmark.operator.Cores;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "transactions",
    showDefaultValues = true,
    description =
        "Counts the transactions that stock Java producers commit, each as soon as its last has"
            + " ended, and reads every event back.")
final class TransactionsCommand implements Callable<Integer> {
  @Mixin private Contest contest = new Contest();

  @Option(names = "--producers", description = "Each has a transactional id of its own.")
  private int producers = 32;

  @Option(names = "--events", description = "The events of one transaction.")
  private int events = 4;

  @Option(names = "--partitions", description = "The stream's partitions.")
  private int partitions = 12;

  @Option(names = "--warm-up", description = "Seconds of load before the measured ones.")
  private int warmUpSeconds = 30;

  @Option(names = "--seconds", description = "The measured seconds.")
  private int seconds = 20;

  @Override
  public Integer call() {
    if (warmUpSeconds < 0 || producers < 1 || events < 1 || partitions < 1 || seconds < 1) {
      throw Contest.badNumber();
    }
    var load = new TransactionTrial.Load(producers, events, partitions, warmUpSeconds, seconds);
    Cores servers = contest.begin();
    Map<String, List<TransactionTrial.Figures>> figures = new LinkedHashMap<>();
    for (int run = 0; run < contest.runs; run++) {
      for (String system : contest.systems) {
        try (Contender contender = Contest.start(system, servers)) {
          var found = new TransactionTrial(contender, load, contest.seed + run).run();
          figures.computeIfAbsent(system, _ -> new ArrayList<>()).add(found);
          System.err.printf(
              "%s: %.0f transactions a second, at %.0f CPU-us each; a commit's p50 %.1f ms, p99 %.1f%n",
              system, found.perSecond(), found.cpuMicros(), found.p50Millis(), found.p99Millis());
        }
      }
    }
    return contest.report(load, servers, figures);
  }
}
