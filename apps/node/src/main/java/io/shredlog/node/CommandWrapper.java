package io.shredlog.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.shredlog.env.Refusal;
import io.shredlog.keeper.custody.KeyWrapper;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;

/**
 * A wrapper that is a program. It gets {@code wrap} or {@code unwrap} as its last argument and
 * bytes on standard input, and answers on standard output.
 *
 * @param settings as they were at the keeper's start
 * @param latest the keeper's wrappers as they are now, so that one can be mended with no restart
 * @param folder where it runs
 */
record CommandWrapper(
    NodeConfig.ShareWrap settings,
    Supplier<List<NodeConfig.ShareWrap>> latest,
    Path folder,
    Duration limit)
    implements KeyWrapper {
  static final Duration USUAL_LIMIT = Duration.ofSeconds(30);

  private static final int MOST_BYTES = 16 << 10;
  private static final int LAST_WORDS_CHARS = 400;
  private static final Executor OWN_THREAD =
      task -> Thread.ofPlatform().daemon().name("wrapper").start(task);

  @Override
  public String name() {
    return settings.name();
  }

  @Override
  public boolean unwrapOnly() {
    return settings.unwrapOnly();
  }

  @Override
  public CompletableFuture<byte[]> wrap(byte[] key) {
    return CompletableFuture.supplyAsync(() -> run("wrap", key), OWN_THREAD);
  }

  @Override
  public CompletableFuture<byte[]> unwrap(byte[] wrapped) {
    return CompletableFuture.supplyAsync(() -> run("unwrap", wrapped), OWN_THREAD);
  }

  private byte[] run(String verb, byte[] input) {
    Process process = start(verb);
    CompletableFuture<byte[]> answer = read(process.getInputStream());
    CompletableFuture<byte[]> errors = read(process.getErrorStream());
    try (OutputStream in = process.getOutputStream()) {
      in.write(input);
    } catch (IOException _) {
      // It has ended already, and its exit code says how.
    }
    try {
      // A program that it has left running may keep its standard error open for ever.
      CompletableFuture.allOf(process.onExit(), answer)
          .get(limit.toMillis(), TimeUnit.MILLISECONDS);
    } catch (TimeoutException | ExecutionException | InterruptedException _) {
      var children = process.descendants().toList();
      process.destroyForcibly();
      children.forEach(ProcessHandle::destroyForcibly);
      throw Refusal.timedOut("It did not %s within %d s.".formatted(verb, limit.toSeconds()));
    }
    if (process.exitValue() != 0) {
      throw Refusal.unavailable(
          "Asked to %s, it exited with %d, saying \"%s\"."
              .formatted(
                  verb,
                  process.exitValue(),
                  lastWords(errors.completeOnTimeout(new byte[0], 1, TimeUnit.SECONDS).join())));
    }
    if (answer.resultNow().length == 0 || answer.resultNow().length > MOST_BYTES) {
      throw Refusal.invalid("Asked to " + verb + ", it printed nothing, or over 16 KiB.");
    }
    return answer.resultNow();
  }

  /** A wrap with an outdated command could be under a key that is about to be destroyed. */
  private List<String> command(String verb) {
    try {
      return latest.get().stream()
          .filter(one -> one.name().equals(name()))
          .findAny()
          .orElseThrow(
              () -> Refusal.invalid("The keeper's file no longer has it. Put it back, or restart."))
          .command();
    } catch (Refusal mistake) {
      if (verb.equals("wrap")) {
        throw mistake;
      }
      return settings.command();
    }
  }

  private Process start(String verb) {
    var command = new ArrayList<>(command(verb));
    command.add(verb);
    try {
      return new ProcessBuilder(command).directory(folder.toFile()).start();
    } catch (IOException e) {
      throw Refusal.invalid(e.getMessage() + ".");
    }
  }

  private static CompletableFuture<byte[]> read(InputStream stream) {
    return CompletableFuture.supplyAsync(
        () -> {
          try (stream) {
            byte[] start = stream.readNBytes(MOST_BYTES + 1);
            stream.transferTo(OutputStream.nullOutputStream());
            return start;
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        },
        OWN_THREAD);
  }

  private static String lastWords(byte[] errors) {
    String text = new String(errors, UTF_8).replaceAll("[^!-~]+", " ").strip();
    return text.substring(Math.max(0, text.length() - LAST_WORDS_CHARS));
  }
}
