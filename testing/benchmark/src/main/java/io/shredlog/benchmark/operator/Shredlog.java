package io.shredlog.benchmark.operator;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The {@code shredlog} command, run as a user runs it. */
public final class Shredlog {
  private static final Duration PATIENCE = Duration.ofMinutes(30);

  /** What a finished command left behind. */
  public record Result(String command, int exitCode, String out, String err) {
    /** Returns this result, or throws with the command's own explanation if it failed. */
    public Result orThrow() {
      if (exitCode != 0) {
        throw new RunFailed("`%s` exited with %d: %s".formatted(command, exitCode, text().strip()));
      }
      return this;
    }

    public JsonNode json() {
      return JsonMapper.shared().readTree(out);
    }

    /** Everything that the command printed. */
    public String text() {
      return out + err;
    }
  }

  private final List<String> launcher;
  private final Path profile;

  public Shredlog(Path launcher, Path profile) {
    this(List.of(launcher.toString()), profile);
  }

  private Shredlog(List<String> launcher, Path profile) {
    this.launcher = launcher;
    this.profile = profile;
  }

  /** The launcher that started this process. */
  public static Path ownLauncher() {
    return Path.of(System.getProperty("shredlog.launcher", "./shredlog")).toAbsolutePath();
  }

  /** The same command behind a wrapper, such as {@code taskset} or {@code env}. */
  public Shredlog behind(List<String> wrapper) {
    var words = new ArrayList<>(wrapper);
    words.addAll(launcher);
    return new Shredlog(words, profile);
  }

  /** The same command at a terminal, at which these lines are typed. */
  public Shredlog typing(String lines) {
    String terminal = "python3 -c 'import pty, sys; pty.spawn(sys.argv[1:])' \"$@\"";
    return behind(List.of("sh", "-c", "printf %s \"$0\" | " + terminal, lines));
  }

  /** Runs a command that must succeed, and returns its JSON answer. */
  public JsonNode json(Object... arguments) {
    var words = new ArrayList<>(List.of(arguments));
    words.add("--json");
    return attempt(words.toArray()).orThrow().json();
  }

  /** Runs a command that must succeed. */
  public Result run(Object... arguments) {
    return attempt(arguments).orThrow();
  }

  /** Runs a command that may fail. */
  public Result attempt(Object... arguments) {
    var words = List.of(arguments).stream().map(Object::toString).toList();
    var command = new ArrayList<>(launcher);
    command.addAll(words);
    var builder = new ProcessBuilder(command);
    builder.environment().put("SHREDLOG_PROFILE", profile.toString());
    return execute("shredlog " + String.join(" ", words), builder);
  }

  /** Runs any program to its end, with nothing on its standard input. */
  public static Result execute(String... command) {
    return execute(String.join(" ", command), new ProcessBuilder(command));
  }

  // Output goes to files, because a server that the command leaves running could hold a pipe open.
  private static Result execute(String name, ProcessBuilder builder) {
    try {
      Path out = Files.createTempFile("shredlog-", ".out");
      Path err = Files.createTempFile("shredlog-", ".err");
      try {
        Process process = builder.redirectOutput(out.toFile()).redirectError(err.toFile()).start();
        process.getOutputStream().close();
        awaitExit(name, process);
        return new Result(name, process.exitValue(), Files.readString(out), Files.readString(err));
      } finally {
        Files.delete(out);
        Files.delete(err);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void awaitExit(String name, Process process) {
    try {
      if (!process.waitFor(PATIENCE.toSeconds(), TimeUnit.SECONDS)) {
        throw new RunFailed("`%s` didn't finish in %s.".formatted(name, PATIENCE));
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new RunFailed("`%s` was interrupted.".formatted(name));
    } finally {
      process.destroyForcibly();
    }
  }
}
