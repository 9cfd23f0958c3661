package io.shredlog.benchmark;

import io.shredlog.benchmark.appends.AppendTrial;
import io.shredlog.benchmark.appends.Client;
import io.shredlog.benchmark.appends.Contender;
import io.shredlog.benchmark.operator.Cores;
import io.shredlog.benchmark.operator.Folders;
import io.shredlog.benchmark.operator.RunFailed;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "appends",
    showDefaultValues = true,
    description =
        "Times small appends from stock producers on their default settings, with the servers' CPU"
            + " beside their latency, and reads every event back.")
final class AppendsCommand implements Callable<Integer> {
  private static final long DISK_BYTES_PER_EVENT = 3_500;
  private static final long MOST_EVENTS = 100_000_000;

  @Mixin private Contest contest = new Contest();

  @Option(names = "--clients", split = ",", description = "${COMPLETION-CANDIDATES}.")
  private List<Client> clients = List.of(Client.values());

  @Option(names = "--rate", description = "Events a second, from all producers.")
  private int rate = 30_000;

  @Option(names = "--producers", description = "Each of them writes to every partition.")
  private int producers = 12;

  @Option(names = "--partitions", description = "The stream's partitions.")
  private int partitions = 48;

  @Option(names = "--warm-up", description = "Seconds of load before the measured ones.")
  private int warmUpSeconds = 15;

  @Option(names = "--seconds", description = "The measured seconds.")
  private int seconds = 20;

  @Override
  public Integer call() {
    var load = new AppendTrial.Load(rate, producers, partitions, warmUpSeconds, seconds);
    check(load);
    Cores servers = contest.begin();
    Map<String, List<AppendTrial.Figures>> figures = new LinkedHashMap<>();
    long traffic = contest.seed;
    for (int run = 0; run < contest.runs; run++) {
      for (Client client : clients) {
        traffic++;
        for (String system : contest.systems) {
          String name = client.name().toLowerCase(Locale.ROOT) + " " + system;
          try (Contender contender = Contest.start(system, servers)) {
            AppendTrial.Figures found = new AppendTrial(contender, load, traffic).run(client);
            figures.computeIfAbsent(name, _ -> new ArrayList<>()).add(found);
            System.err.printf(
                "%s: %.1f CPU-us an event; p50 %.1f ms, p99 %.1f, worst %.0f%n",
                name, found.cpuMicros(), found.p50Millis(), found.p99Millis(), found.worstMillis());
          }
        }
      }
    }
    return contest.report(load, servers, figures);
  }

  private void check(AppendTrial.Load load) {
    if (warmUpSeconds < 0
        || List.of(rate, producers, partitions, seconds).stream().anyMatch(number -> number < 1)) {
      throw Contest.badNumber();
    } else if (load.events() > MOST_EVENTS) {
      throw new RunFailed("A run may have up to %,d events.".formatted(MOST_EVENTS));
    }
    Folders.requireFreeSpace(load.events() * DISK_BYTES_PER_EVENT);
  }
}
