package io.shredlog.benchmark;

import io.shredlog.benchmark.job.Gates;
import io.shredlog.benchmark.job.Report;
import io.shredlog.benchmark.operator.Cores;
import io.shredlog.benchmark.operator.Folders;
import io.shredlog.benchmark.operator.LocalCluster;
import io.shredlog.benchmark.operator.RunFailed;
import io.shredlog.benchmark.operator.Shredlog;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.stream.DoubleStream;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

@Command(
    name = "peer",
    description =
        "Runs Kafka with client-side encryption, then Shredlog, on the same events and cores, and"
            + " prints Shredlog's figures as ratios of the peer's. Needs Linux and 48 GB of memory.")
final class PeerCommand implements Callable<Integer> {
  // The peer's twelve writers each send an equal share.
  private static final int WRITERS = 12;
  private static final long DISK_BYTES_PER_EVENT = 1_500;
  private static final long DISK_BYTES_PER_APPEND_SECOND = 2_000_000_000L;

  /** One comparison: which measurement, which of its figures, and whether more is better. */
  private record Target(String name, String measurement, String figure, boolean moreIsBetter) {}

  private static final List<Target> TARGETS =
      List.of(
          new Target("migration_cpu", "migration", "cpu_seconds_per_million", false),
          new Target("migration_time", "migration", "seconds", false),
          new Target("append_p99", "append-during-migration", "p99_ms", false),
          new Target("append_rate", "append-flat-out", "events_per_second", true),
          new Target("replay_cpu", "replay", "cpu_seconds_per_million", false));

  @Option(names = "--events", description = "The length of history. Default: 20,000,000.")
  private long events = 20_000_000;

  @Option(names = "--append-seconds", description = "How long to append flat out. Default: 8.")
  private int appendSeconds = 8;

  @Option(names = "--cores", description = "Cores for servers and clients together. Default: 16.")
  private int cores = 16;

  @Option(names = "--json", description = "Prints only the result, as one line of JSON.")
  private boolean json;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Folders.requireFreeSpace(
        Math.max(events * DISK_BYTES_PER_EVENT, appendSeconds * DISK_BYTES_PER_APPEND_SECOND));
    Cores given = Cores.available().first(cores);
    List<JsonNode> peer = measure("kafka", given);
    List<JsonNode> ours = measure("shredlog", given);
    // Each client stops the run on a checksum that differs, so getting here passes this gate.
    var report = new Report(new Gates().add("checksums_match", true));
    report.with("events", events).with("cores", given.count());
    for (Target target : TARGETS) {
      double theirs = best(peer, target);
      double mine = best(ours, target);
      report.with(target.name() + "_ratio", mine / theirs);
      report.with(target.name(), Map.of("shredlog", mine, "peer", theirs, "unit", target.figure()));
    }
    return report.print(json);
  }

  private List<JsonNode> measure(String system, Cores given)
      throws IOException, InterruptedException {
    Path script =
        Stream.iterate(Shredlog.ownLauncher(), Objects::nonNull, Path::getParent)
            .map(folder -> folder.resolve("peer/run"))
            .filter(Files::exists)
            .findFirst()
            .orElseThrow(
                () ->
                    new RunFailed(
                        "The peer isn't in the package. Run this from a clone of the repository."));
    var builder =
        new ProcessBuilder(script.toString(), system)
            .redirectError(ProcessBuilder.Redirect.INHERIT);
    builder
        .environment()
        .putAll(
            Map.of(
                "JAVA_HOME", System.getProperty("java.home"),
                "CORES", given.list(),
                "PORT", Integer.toString(LocalCluster.freePorts()),
                "EVENTS", Long.toString(Math.ceilDiv(events, WRITERS) * WRITERS),
                "APPEND_SECONDS", Integer.toString(appendSeconds)));
    Process process = builder.start();
    Runtime.getRuntime().addShutdownHook(new Thread(process::destroy));
    List<JsonNode> figures;
    try (var lines = process.inputReader().lines()) {
      figures =
          lines
              .peek(line -> System.err.println(system + ": " + line))
              .filter(line -> line.startsWith("{"))
              .map(JsonMapper.shared()::readTree)
              .toList();
    }
    if (process.waitFor() != 0) {
      throw new RunFailed("Measuring " + system + " failed, for the reason above.");
    }
    return figures;
  }

  private static double best(List<JsonNode> figures, Target target) {
    DoubleStream values =
        figures.stream()
            .filter(figure -> figure.required("name").asString().equals(target.measurement()))
            .mapToDouble(figure -> figure.required(target.figure()).asDouble());
    return (target.moreIsBetter() ? values.max() : values.min()).orElseThrow();
  }
}
