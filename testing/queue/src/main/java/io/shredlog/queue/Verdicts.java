package io.shredlog.queue;

import java.io.PrintWriter;
import java.util.List;
import org.junit.platform.engine.TestExecutionResult;
import org.junit.platform.engine.support.descriptor.MethodSource;
import org.junit.platform.launcher.TestExecutionListener;
import org.junit.platform.launcher.TestIdentifier;

/** Logs a line for each test that fails or is skipped, which the end of the run repeats. */
record Verdicts(PrintWriter log) implements TestExecutionListener {
  private static final String FAILED = "FAILED TEST ";
  private static final String SKIPPED = "SKIPPED TEST ";
  private static final int REASON_CHARACTERS = 400;

  /** A known bug, and what no installation can change about a machine. */
  private static final List<String> EXPECTED_SKIPS =
      List.of(" is still open: ", "This machine has only a loopback address.", "is in memory.");

  static List<String> failuresIn(List<String> log) {
    return log.stream().filter(line -> line.startsWith(FAILED)).toList();
  }

  static List<String> unexpectedSkipsIn(List<String> log) {
    return log.stream()
        .filter(line -> line.startsWith(SKIPPED))
        .filter(line -> EXPECTED_SKIPS.stream().noneMatch(line::contains))
        .toList();
  }

  @Override
  public void executionSkipped(TestIdentifier test, String reason) {
    write(SKIPPED, test, reason);
  }

  @Override
  public void executionFinished(TestIdentifier test, TestExecutionResult result) {
    String reason = result.getThrowable().map(Throwable::toString).orElse("");
    switch (result.getStatus()) {
      case FAILED -> write(FAILED, test, reason);
      case ABORTED -> write(SKIPPED, test, reason);
      case SUCCESSFUL -> {}
    }
  }

  private void write(String verdict, TestIdentifier test, String reason) {
    String name =
        test.getSource().orElse(null) instanceof MethodSource method
            ? method.getClassName() + "#" + method.getMethodName()
            : test.getDisplayName();
    String line = reason.replaceAll("\\s+", " ");
    log.println(
        verdict + name + ": " + line.substring(0, Math.min(line.length(), REASON_CHARACTERS)));
  }
}
