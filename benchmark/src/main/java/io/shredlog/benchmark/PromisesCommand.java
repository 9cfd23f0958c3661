package io.shredlog.benchmark;

import io.shredlog.benchmark.job.Workload;
import io.shredlog.benchmark.promises.Fault;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "promises",
    description =
        "Migrates a stream under load while killing, freezing and rolling back its servers, and"
            + " checks all that stock clients get back against the five promises.")
final class PromisesCommand implements Callable<Integer> {
  private static final int SECONDS_PER_FAULT = 15;

  @Mixin private final RunOptions options = new RunOptions();

  @Option(
      names = "--rounds",
      description =
          "How often each fault happens during the backfill, and again after retirement. Default: 1.")
  private int rounds = 1;

  @Option(names = "--only", split = ",", description = "Some of: ${COMPLETION-CANDIDATES}.")
  private List<Fault> faults = List.of(Fault.values());

  @Override
  public Integer call() {
    Workload workload =
        Workload.SMALL.withBackfillOf(Math.max(1, rounds) * faults.size() * SECONDS_PER_FAULT);
    return options.checkPromises(workload, List.of(), faults, rounds, rounds).print(options.json);
  }
}
