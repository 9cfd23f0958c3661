package io.shredlog.simulation;

import io.shredlog.simulation.raft.RaftScenario;
import io.shredlog.simulation.system.SystemScenario;
import io.shredlog.simulator.SimWorld;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.LongStream;

/** Runs a range of seeds on all cores: {@code SCENARIO FIRST_SEED COUNT}. */
public final class Main {
  private static final int MAX_FAILURES = 100;
  private static final Map<String, Scenario> SCENARIOS =
      Map.of("raft", RaftScenario::run, "system", SystemScenario::run);

  private Main() {}

  public static void main(String[] args) {
    Scenario scenario = args.length == 3 ? SCENARIOS.get(args[0]) : null;
    if (scenario == null || !args[1].matches("\\d{1,18}") || !args[2].matches("[1-9]\\d{0,9}")) {
      System.err.println("Give a scenario (raft or system), the first seed, and how many seeds.");
      System.exit(2);
      return;
    }
    long first = Long.parseLong(args[1]);
    long count = Long.parseLong(args[2]);
    var coverage = new Coverage();
    Map<Long, Throwable> failures = run(scenario, first, count, coverage);
    coverage.counts().forEach((what, times) -> System.out.printf("%,12d  %s%n", times, what));
    failures.forEach(
        (seed, failure) -> System.out.println("FAILED seed " + seed + ": " + describe(failure)));
    if (count == 1) {
      failures.values().forEach(failure -> failure.printStackTrace(System.out));
    }
    System.exit(failures.isEmpty() ? 0 : 1);
  }

  /** The failures, by seed. It stops early once there are enough to look at. */
  static Map<Long, Throwable> run(Scenario scenario, long first, long count, Coverage coverage) {
    var failures = new ConcurrentSkipListMap<Long, Throwable>();
    LongStream.range(first, first + count)
        .parallel()
        .filter(_ -> failures.size() < MAX_FAILURES)
        .forEach(
            seed -> {
              try {
                scenario.run(new SimWorld(seed), coverage);
                coverage.reached("seeds passed");
              } catch (AssertionError | RuntimeException failure) {
                failures.put(seed, failure);
              }
            });
    return failures;
  }

  private static String describe(Throwable failure) {
    Throwable cause = failure.getCause();
    return failure + (cause == null ? "" : " <- " + describe(cause));
  }
}
