package io.shredlog.queue;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.summingLong;
import static java.util.stream.Collectors.toMap;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** How long each class took when last recorded. It only orders and divides the work. */
record Times(Map<String, Long> seconds) {
  private static final long UNKNOWN_SECONDS = 20;

  static Times read(Path file) throws IOException {
    return new Times(
        Files.readAllLines(file).stream()
            .map(line -> line.split(" ", -1))
            .collect(toMap(parts -> parts[0], parts -> Long.parseLong(parts[1]))));
  }

  static void write(Path file, List<Result> results) throws IOException {
    Map<String, Long> millis =
        results.stream()
            .collect(groupingBy(Result::className, TreeMap::new, summingLong(Result::millis)));
    Files.write(
        file,
        millis.entrySet().stream()
            .map(time -> time.getKey() + " " + Math.ceilDiv(time.getValue(), 1000))
            .toList());
  }

  long of(TestClass test) {
    return seconds.getOrDefault(test.name(), UNKNOWN_SECONDS);
  }
}
