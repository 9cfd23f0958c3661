package io.shredlog.queue;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static org.junit.platform.engine.discovery.DiscoverySelectors.selectClass;
import static org.junit.platform.launcher.core.LauncherDiscoveryRequestBuilder.request;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.platform.engine.FilterResult;
import org.junit.platform.engine.TestSource;
import org.junit.platform.engine.support.descriptor.MethodSource;
import org.junit.platform.launcher.Launcher;
import org.junit.platform.launcher.PostDiscoveryFilter;
import org.junit.platform.launcher.TestIdentifier;
import org.junit.platform.launcher.TestPlan;
import org.junit.platform.launcher.core.LauncherFactory;
import org.junit.platform.launcher.listeners.SummaryGeneratingListener;
import org.junit.platform.launcher.listeners.TestExecutionSummary;

/** A JVM that runs shares of one module's classes, on that module's class path. */
public final class Worker {
  private static final int STACK_LINES = 40;

  private Worker() {}

  /** Takes the file for the results, and then the shares. */
  public static void main(String[] args) throws IOException {
    var out = new PrintWriter(System.out, true, UTF_8);
    for (String share : List.of(args).subList(1, args.length)) {
      Files.writeString(Path.of(args[0]), run(Share.parse(share), out).format(), CREATE, APPEND);
    }
    System.exit(0); // Tests may have left threads running.
  }

  static Result run(Share share, PrintWriter out) {
    out.println("Running " + share.format());
    Launcher launcher = LauncherFactory.create();
    var whole = selectClass(share.className());
    TestPlan plan = launcher.discover(request().selectors(whole).build());
    if (plan.getRoots().stream().allMatch(engine -> plan.getChildren(engine).isEmpty())) {
      throw new IllegalStateException(share.className() + " has no tests.");
    }
    // A plan doesn't list the methods of a parameterized class. They go to the first share.
    List<String> methods = methodsIn(plan);
    PostDiscoveryFilter mine =
        test ->
            FilterResult.includedIf(
                methodOf(test.getSource())
                    .map(
                        method ->
                            Math.max(0, methods.indexOf(method)) % share.of() == share.index())
                    .orElse(true));
    var listener = new SummaryGeneratingListener();
    launcher.execute(request().selectors(whole).filters(mine).build(), listener, new Verdicts(out));
    TestExecutionSummary summary = listener.getSummary();
    summary.printFailuresTo(out, STACK_LINES);
    return new Result(
        share.className(),
        summary.getTestsSucceededCount(),
        summary.getTestsSkippedCount()
            + summary.getTestsAbortedCount()
            + summary.getContainersAbortedCount(),
        summary.getTotalFailureCount(),
        summary.getTimeFinished() - summary.getTimeStarted());
  }

  private static List<String> methodsIn(TestPlan plan) {
    Stream<TestIdentifier> all =
        plan.getRoots().stream().flatMap(root -> plan.getDescendants(root).stream());
    return all.flatMap(test -> methodOf(test.getSource()).stream()).distinct().sorted().toList();
  }

  private static Optional<String> methodOf(Optional<TestSource> source) {
    return source.flatMap(
        found ->
            found instanceof MethodSource method
                ? Optional.of(method.getClassName() + "#" + method.getMethodName())
                : Optional.empty());
  }
}
