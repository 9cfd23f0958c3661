package io.shredlog.queue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** How the tests of one share came out. A worker writes a line of these for each. */
record Result(String className, long passed, long skipped, long failed, long millis) {
  static List<Result> read(Path file) throws IOException {
    return Files.exists(file)
        ? Files.readAllLines(file).stream().map(Result::parse).toList()
        : List.of();
  }

  private static Result parse(String line) {
    String[] parts = line.split(" ", -1);
    return new Result(
        parts[0],
        Long.parseLong(parts[1]),
        Long.parseLong(parts[2]),
        Long.parseLong(parts[3]),
        Long.parseLong(parts[4]));
  }

  String format() {
    return "%s %s %s %s %s%n".formatted(className, passed, skipped, failed, millis);
  }
}
