package io.shredlog.benchmark.promises;

import io.shredlog.benchmark.operator.Folders;
import io.shredlog.benchmark.operator.Shredlog;
import io.shredlog.benchmark.operator.Site;
import io.shredlog.benchmark.operator.Time;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** One run of kcat, and so of librdkafka, as the only member of the group that has its name. */
final class Kcat implements AutoCloseable {
  private static final Duration TO_LEAVE = Duration.ofSeconds(10);

  private final Path out;
  private final Path err;
  private final Process process;

  /** {@code reset} is its {@code auto.offset.reset}. */
  Kcat(Site site, String consumer, String stream, String reset) {
    out = site.scratch().resolve(stream + ".out");
    err = site.scratch().resolve(stream + ".err");
    var settings =
        new ArrayList<>(
            List.of(
                "bootstrap.servers=" + site.profile().bootstrap(),
                "client.id=" + consumer,
                "auto.offset.reset=" + reset,
                "auto.commit.interval.ms=200",
                // So that each unwanted event gets an answer of its own.
                "fetch.wait.max.ms=100",
                "session.timeout.ms=10000"));
    if (site.profile().secure()) {
      Path authority = site.scratch().resolve(stream + ".pem");
      settings.addAll(
          List.of(
              "security.protocol=SASL_SSL",
              "ssl.ca.location=" + Folders.write(authority, site.profile().authority()),
              "sasl.mechanism=SCRAM-SHA-256",
              "sasl.username=" + consumer,
              "sasl.password=" + site.logins().passwords().get(consumer)));
    }
    Path file =
        Folders.write(site.scratch().resolve(stream + ".conf"), String.join("\n", settings));
    try {
      // With -E it outlives the loss of every node, and still ends at an error in what it reads.
      process =
          new ProcessBuilder(
                  "kcat",
                  "-F",
                  file.toString(),
                  "-E",
                  "-u",
                  "-f",
                  "%o %s\\n",
                  "-G",
                  consumer,
                  stream)
              .redirectOutput(out.toFile())
              .redirectError(err.toFile())
              .start();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static boolean isInstalled() {
    return Shredlog.execute("sh", "-c", "command -v kcat").exitCode() == 0;
  }

  /** Each event so far, as its offset, a space and its value. */
  List<String> events() {
    String text = read(out);
    return text.substring(0, text.lastIndexOf('\n') + 1).lines().toList();
  }

  boolean isAlive() {
    return process.isAlive();
  }

  String lastWords() {
    List<String> lines = read(err).lines().toList();
    return String.join(" ", lines.subList(Math.max(0, lines.size() - 2), lines.size()));
  }

  private static String read(Path file) {
    try {
      return Files.readString(file);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Lets it commit and leave its group, if the cluster answers. */
  @Override
  public void close() {
    process.destroy();
    try {
      Time.within(TO_LEAVE, () -> !process.isAlive());
    } finally {
      process.destroyForcibly();
    }
  }
}
