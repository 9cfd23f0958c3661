package io.shredlog.simulation;

import io.shredlog.simulation.raft.RaftScenario;
import io.shredlog.simulation.system.SystemScenario;
import io.shredlog.simulator.SimWorld;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Runs a range of seeds on all cores, or the planted bugs. */
public final class Main {
  /** A system property: a pattern for the failure at which a run stops. */
  static final String SYMPTOM = "simulation.symptom";

  private static final int MAX_FAILURES = 50;

  static final Map<String, Scenario> SCENARIOS =
      Map.of("raft", RaftScenario::run, "system", SystemScenario::run);

  private Main() {}

  public static void main(String[] args) throws IOException, InterruptedException {
    if (args.length > 0 && args[0].equals("planted")) {
      System.exit(PlantedBugs.areCaught(args.length > 1 ? args[1] : "") ? 0 : 1);
    }
    Scenario scenario = args.length == 3 ? SCENARIOS.get(args[0]) : null;
    if (scenario == null || !args[1].matches("\\d{1,18}") || !args[2].matches("[1-9]\\d{0,9}")) {
      System.err.println("Usage: simulation/run (raft | system) FIRST_SEED COUNT");
      System.err.println("       simulation/run planted [PART_OF_NAME]");
      System.exit(2);
      return;
    }
    long count = Long.parseLong(args[2]);
    var coverage = new Coverage();
    Map<Long, Throwable> failures = run(scenario, Long.parseLong(args[1]), count, coverage);
    coverage.counts().forEach((what, times) -> System.out.printf("%,12d  %s%n", times, what));
    failures.forEach(
        (seed, failure) -> System.out.println("FAILED seed " + seed + ": " + describe(failure)));
    if (count == 1) {
      failures.values().forEach(failure -> failure.printStackTrace(System.out));
    }
    if (coverage.tooManyWereCutShort()) {
      System.out.println("Too many seeds were cut short.");
    }
    System.exit(failures.isEmpty() && !coverage.tooManyWereCutShort() ? 0 : 1);
  }

  /** The failures, by seed. It stops early once there are enough to look at. */
  static Map<Long, Throwable> run(Scenario scenario, long first, long count, Coverage coverage) {
    var failures = new ConcurrentSkipListMap<Long, Throwable>();
    var symptom = Pattern.compile(System.getProperty(SYMPTOM, "(?!)"));
    var next = new AtomicLong(first);
    IntStream.range(0, Runtime.getRuntime().availableProcessors())
        .parallel()
        .forEach(
            _ -> {
              for (long seed = next.getAndIncrement();
                  seed < first + count && failures.size() < MAX_FAILURES;
                  seed = next.getAndIncrement()) {
                try {
                  scenario.run(new SimWorld(seed), coverage);
                  coverage.reached(Coverage.PASSED);
                } catch (AssertionError | RuntimeException failure) {
                  failures.put(seed, failure);
                  if (symptom.matcher(describe(failure)).find()) {
                    next.set(first + count);
                  }
                }
              }
            });
    return failures;
  }

  private static String describe(Throwable failure) {
    Throwable cause = failure.getCause();
    return (failure instanceof AssertionError ? failure.getMessage() : failure.toString())
        + (cause == null ? "" : " <- " + describe(cause));
  }
}
