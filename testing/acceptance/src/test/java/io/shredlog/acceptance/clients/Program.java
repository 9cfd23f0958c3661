package io.shredlog.acceptance.clients;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.shredlog.benchmark.operator.Shredlog;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** A process that a test started, with its output in files. Closing it kills it. */
final class Program implements AutoCloseable {
  /** The repository. */
  static final Path ROOT = Path.of(System.getProperty("shredlog.root"));

  /** Where {@code testing/acceptance/install-clients} puts things. */
  static final Path CLIENTS = ROOT.resolve("testing/acceptance/clients");

  private static final boolean MEASURING = Boolean.getBoolean("shredlog.measure");
  private static final Duration PATIENCE = Duration.ofMinutes(3);

  private final Process process;
  private final Path out;
  private final Path err;

  Program(Path scratch, List<String> command, Map<String, String> environment, List<String> input) {
    try {
      Path in = Files.write(Files.createTempFile(scratch, "program", ".in"), input);
      out = Files.createTempFile(scratch, "program", ".out");
      err = Files.createTempFile(scratch, "program", ".err");
      var builder = new ProcessBuilder(command).redirectInput(in.toFile());
      builder.environment().putAll(environment);
      process = builder.redirectOutput(out.toFile()).redirectError(err.toFile()).start();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** The command that runs one of Apache Kafka's main classes. */
  static List<String> kafka(String mainClass, List<String> arguments) {
    return java("target/dependency", mainClass, arguments);
  }

  /** The command that runs a main class from the jars in one of the clients' folders. */
  static List<String> java(String jars, String mainClass, List<String> arguments) {
    var command =
        new ArrayList<>(
            List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                // Tests want a quick start, and a measurement wants Kafka at its best.
                MEASURING ? "-Xmx4g" : "-Xmx768m",
                "-XX:TieredStopAtLevel=" + (MEASURING ? 4 : 1),
                MEASURING ? "-XX:+UseG1GC" : "-XX:+UseSerialGC",
                "--enable-native-access=ALL-UNNAMED",
                "-Dfile.encoding=UTF-8",
                "-Dstdout.encoding=UTF-8",
                "-Dorg.slf4j.simpleLogger.defaultLogLevel=warn",
                "-cp",
                CLIENTS.resolve(jars) + "/*:" + CLIENTS.resolve("target/sink"),
                mainClass));
    command.addAll(arguments);
    return command;
  }

  /** Runs one of Kafka's console tools to its end, and returns what it printed. */
  static String tool(Path scratch, String name, String arguments) {
    var command = kafka("org.apache.kafka.tools." + name, List.of(arguments.split(" ")));
    try (var tool = new Program(scratch, command, Map.of(), List.of())) {
      return String.join("\n", tool.succeed().lines());
    }
  }

  /** Waits until the condition holds, or fails with the description. */
  static void await(BooleanSupplier condition, Supplier<String> description) {
    long deadline = System.nanoTime() + PATIENCE.toNanos();
    while (!condition.getAsBoolean()) {
      if (System.nanoTime() > deadline) {
        throw new AssertionError("Gave up waiting: " + description.get());
      }
      try {
        Thread.sleep(50);
      } catch (InterruptedException e) {
        throw new AssertionError(e);
      }
    }
  }

  /** The whole lines printed so far. */
  List<String> lines() {
    String text = read(out);
    return text.substring(0, text.lastIndexOf('\n') + 1).lines().toList();
  }

  Duration cpuTime() {
    return process.info().totalCpuDuration().orElseThrow();
  }

  String errors() {
    return read(err);
  }

  /** Waits for at least that many lines. */
  List<String> awaitLines(int count) {
    Supplier<String> state = () -> "%d of %d lines. %s".formatted(lines().size(), count, errors());
    await(() -> !process.isAlive() || lines().size() >= count, state);
    if (lines().size() < count) {
      throw new AssertionError("It ended after " + state.get());
    }
    return lines();
  }

  int awaitExit() {
    await(() -> !process.isAlive(), () -> "it is still running. " + errors());
    return process.exitValue();
  }

  Program succeed() {
    if (awaitExit() != 0) {
      throw new AssertionError("It exited with " + process.exitValue() + ": " + lines() + errors());
    }
    return this;
  }

  void signal(String name) {
    Shredlog.execute("sh", "-c", "kill -" + name + " " + process.pid()).orThrow();
  }

  /** Asks it to stop, as an operator would, and returns all that it printed. */
  List<String> stop() {
    process.destroy();
    awaitExit();
    return lines();
  }

  @Override
  public void close() {
    // Once it has ended, onExit would wait for whichever process has its id by then.
    if (process.isAlive()) {
      process.destroyForcibly().onExit().join();
    }
  }

  private static String read(Path file) {
    try {
      return new String(Files.readAllBytes(file), UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
