package io.shredlog.benchmark.operator;

import io.shredlog.benchmark.operator.Counts.Of;
import java.io.File;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/** What one server uses, as the operating system counts it. It may be restarted meanwhile. */
final class NodeMeter {
  /** A folder that loses this share of its bytes between two samples is being emptied. */
  private static final double DELETION_SHARE = 0.05;

  /** What the server holds now, and what it has used since the sample before. */
  record Sample(Counts used, long residentBytes, long diskBytes, double longestPauseSeconds) {}

  private record Folder(long bytes, long rangeBytes, long lastRangeMillis) {}

  private final Server server;
  private final long startedMillis = System.currentTimeMillis();
  private final Map<ProcessHandle, ProcessMeter> processes = new HashMap<>();
  private final List<Double> cpuBySecond = new ArrayList<>();
  private Counts total = Counts.NONE;
  private Folder folder;
  private long sampledAt = Time.now();
  private long peakBytes;
  private long lastRangeMillis = startedMillis;
  private long lastDeletionMillis = startedMillis;

  NodeMeter(Server server) {
    this.server = server;
    this.folder = measureFolder();
    skip();
  }

  /** Leaves out all that it has used so far. */
  void skip() {
    sampledAt = Time.now();
    Optional<ProcessMeter> meter = server.process().map(this::meterOf);
    meter.ifPresent(ProcessMeter::sample);
    meter.ifPresent(ProcessMeter::newPauses);
  }

  Sample sample() {
    Folder before = folder;
    folder = measureFolder();
    lastRangeMillis = Math.max(lastRangeMillis, folder.lastRangeMillis);
    if (folder.bytes < (1 - DELETION_SHARE) * before.bytes) {
      lastDeletionMillis = System.currentTimeMillis();
    }
    Optional<ProcessHandle> process = server.process();
    Optional<ProcessMeter> meter = process.map(this::meterOf);
    List<PauseLog.Pause> pauses = meter.map(ProcessMeter::newPauses).orElse(List.of());
    var used =
        new Counts(
            Map.of(
                Of.SERVER_SECONDS, Time.secondsSince(sampledAt),
                Of.RANGE_BYTES, (double) Math.max(0, folder.rangeBytes - before.rangeBytes),
                Of.PAUSED_SECONDS, pauses.stream().mapToDouble(PauseLog.Pause::seconds).sum(),
                Of.STOPPING_SECONDS,
                    pauses.stream().mapToDouble(PauseLog.Pause::stoppingSeconds).sum()),
            Map.of());
    sampledAt = Time.now();
    used = used.plus(meter.map(ProcessMeter::sample).orElse(Counts.NONE));
    long resident = process.map(Server::residentBytes).orElse(0L);
    total = total.plus(used);
    cpuBySecond.add(used.get(Of.SERVER_CPU));
    peakBytes = Math.max(peakBytes, resident);
    return new Sample(
        server.holdsLogs() ? used : asOneKind(used),
        resident,
        folder.bytes,
        pauses.stream().mapToDouble(PauseLog.Pause::seconds).max().orElse(0));
  }

  /** Other roles have threads of the same names as a log node's, which do other work. */
  private Counts asOneKind(Counts used) {
    var amounts = new HashMap<>(used.amounts());
    amounts.keySet().removeAll(Set.of(Of.SERVER_SECONDS, Of.PAUSED_SECONDS, Of.STOPPING_SECONDS));
    return new Counts(amounts, Map.of(Server.roleOf(server.name()), used.ofThreads(_ -> true)));
  }

  Usage.Node read() {
    var cpuByThread = new TreeMap<String, Double>();
    total.threads().forEach((kind, time) -> cpuByThread.put(kind, time.running()));
    return new Usage.Node(
        server.name(),
        peakBytes,
        server.process().stream()
            .flatMap(process -> Proc.openFiles(process).stream())
            .filter(name -> name.startsWith("socket:"))
            .count(),
        Math.max(0, processes.size() - 1),
        (long) total.get(Of.RANGE_BYTES),
        (lastRangeMillis - startedMillis) / 1e3,
        (lastDeletionMillis - startedMillis) / 1e3,
        cpuByThread,
        List.copyOf(cpuBySecond));
  }

  private ProcessMeter meterOf(ProcessHandle process) {
    return processes.computeIfAbsent(process, ProcessMeter::new);
  }

  private Folder measureFolder() {
    long bytes = 0;
    long rangeBytes = 0;
    long newest = 0;
    for (Path path : Folders.files(server.folder())) {
      File file = path.toFile();
      long length = file.length();
      bytes += length;
      if (file.getName().endsWith(".range")) {
        rangeBytes += length;
        newest = Math.max(newest, file.lastModified());
      }
    }
    return new Folder(bytes, rangeBytes, newest);
  }
}
