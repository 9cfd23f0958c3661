package io.shredlog.queue;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * A process in the queue.
 *
 * @param folder where its log and results go
 * @param slots how much of the machine it takes; see {@link Queue}
 * @param shares how many results it owes; none for a linter
 */
record Job(Path folder, ProcessBuilder command, int slots, long expectedSeconds, int shares) {
  private static final Duration LIMIT = Duration.ofMinutes(40);

  /** A job passes only if it ended by itself, with every result that it owed and no failure. */
  record Outcome(Job job, boolean passed, List<Result> results, Duration took) {}

  static Path resultsIn(Path folder) {
    return folder.resolve("results");
  }

  String name() {
    return folder.getFileName().toString();
  }

  Path log() {
    return folder.resolve("log");
  }

  List<String> readLog() throws IOException {
    return new String(Files.readAllBytes(log()), UTF_8).lines().toList();
  }

  Outcome run() throws IOException, InterruptedException {
    Files.createDirectories(folder);
    Files.deleteIfExists(resultsIn(folder));
    long start = System.nanoTime();
    Process process = command.redirectErrorStream(true).redirectOutput(log().toFile()).start();
    process.getOutputStream().close();
    boolean ended = process.waitFor(LIMIT.toSeconds(), TimeUnit.SECONDS);
    if (!ended) {
      process.destroy(); // Not by force, since a test's exit hook stops its servers.
    }
    List<Result> results = Result.read(resultsIn(folder));
    boolean passed =
        ended
            && process.exitValue() == 0
            && results.size() == shares
            && results.stream().allMatch(result -> result.failed() == 0);
    return new Outcome(this, passed, results, Duration.ofNanos(System.nanoTime() - start));
  }
}
