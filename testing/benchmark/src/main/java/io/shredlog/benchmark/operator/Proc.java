package io.shredlog.benchmark.operator;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.File;
import java.io.FileInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;

/** Linux's counters. One that is missing, or whose process has ended, reads as empty. */
final class Proc {
  private static final int SHORT_LINE_BYTES = 64;

  private Proc() {}

  static Path of(ProcessHandle process, String name) {
    return Path.of("/proc", Long.toString(process.pid()), name);
  }

  static List<String> lines(Path file) {
    try {
      return Files.readAllLines(file);
    } catch (IOException goneOrNotLinux) {
      return List.of();
    }
  }

  /** The numbers in a line, after any label that ends with a colon or begins the line. */
  static long[] numbers(String line) {
    return Arrays.stream(line.substring(line.indexOf(':') + 1).strip().split(" +"))
        .dropWhile(word -> !Character.isDigit(word.charAt(0)))
        .mapToLong(Long::parseLong)
        .toArray();
  }

  /**
   * Those of a file of one short line. It is read for a thousand threads a second, on cores that a
   * small run shares with its servers, so it has no reader and no pattern.
   */
  static long[] firstTwoNumbers(File file) {
    try (var in = new FileInputStream(file)) {
      byte[] bytes = new byte[SHORT_LINE_BYTES];
      String line = new String(bytes, 0, Math.max(0, in.read(bytes)), US_ASCII);
      String[] words = line.split(" ", 3);
      return words.length < 3
          ? new long[0]
          : new long[] {Long.parseLong(words[0]), Long.parseLong(words[1])};
    } catch (IOException goneOrNotLinux) {
      return new long[0];
    }
  }

  /** The names of a process's open files and sockets. */
  static List<String> openFiles(ProcessHandle process) {
    return Folders.children(of(process, "fd")).stream().map(Proc::target).toList();
  }

  private static String target(File descriptor) {
    try {
      return Files.readSymbolicLink(descriptor.toPath()).toString();
    } catch (IOException closed) {
      return "";
    }
  }
}
