package io.shredlog.benchmark.operator;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** What one server uses, as the operating system counts it. It may be restarted meanwhile. */
final class NodeMeter {
  private static final double TICKS_PER_SECOND = 100;

  /** A thread's name without its number, and the CPU that it has had. */
  private record Task(String kind, long ticks) {}

  /** What the server holds now, and the CPU that it has had since the sample before. */
  record Sample(double cpuSeconds, long residentBytes, long diskBytes) {}

  private final Server server;
  private final long startedMillis = System.currentTimeMillis();
  private final Map<Long, Duration> cpuLastSeen = new HashMap<>();
  private final Map<String, Task> tasksAtStart;
  private final List<Double> cpuBySecond = new ArrayList<>();
  private long peakBytes;
  private long lastRangeMillis = startedMillis;

  NodeMeter(Server server) {
    this.server = server;
    this.tasksAtStart = tasks();
    server.process().ifPresent(process -> cpuLastSeen.put(process.pid(), Meter.cpu(process)));
  }

  Sample sample() {
    Optional<ProcessHandle> process = server.process();
    double cpuSeconds = process.map(this::newCpuSeconds).orElse(0.0);
    long resident = process.map(Server::residentBytes).orElse(0L);
    cpuBySecond.add(cpuSeconds);
    peakBytes = Math.max(peakBytes, resident);
    long diskBytes = 0;
    for (Path path : Folders.files(server.folder())) {
      File file = path.toFile();
      diskBytes += file.length();
      if (file.getName().endsWith(".range")) {
        lastRangeMillis = Math.max(lastRangeMillis, file.lastModified());
      }
    }
    return new Sample(cpuSeconds, resident, diskBytes);
  }

  Usage.Node read() {
    var ticks = new TreeMap<String, Double>();
    tasks()
        .forEach(
            (id, task) -> {
              long used = task.ticks - tasksAtStart.getOrDefault(id, new Task("", 0)).ticks;
              if (used > 0) {
                ticks.merge(task.kind, (double) used, Double::sum);
              }
            });
    ticks.replaceAll((_, used) -> used / TICKS_PER_SECOND);
    return new Usage.Node(
        server.name(),
        peakBytes,
        inProc("fd").stream().filter(NodeMeter::isSocket).count(),
        (lastRangeMillis - startedMillis) / 1e3,
        ticks,
        List.copyOf(cpuBySecond));
  }

  private double newCpuSeconds(ProcessHandle process) {
    Duration before = cpuLastSeen.getOrDefault(process.pid(), Duration.ZERO);
    Duration now = Meter.cpu(process);
    // A process that has just ended reads zero.
    if (now.compareTo(before) <= 0) {
      return 0;
    }
    cpuLastSeen.put(process.pid(), now);
    return now.minus(before).toNanos() / 1e9;
  }

  private Map<String, Task> tasks() {
    var tasks = new HashMap<String, Task>();
    for (File folder : inProc("task")) {
      try {
        String stat = Files.readString(folder.toPath().resolve("stat"));
        int nameEnd = stat.lastIndexOf(')');
        String kind = stat.substring(stat.indexOf('(') + 1, nameEnd).replaceAll("[-#\\d ]+$", "");
        // After the name, user and system time are the twelfth and thirteenth fields.
        String[] fields = stat.substring(nameEnd + 2).split(" ", -1);
        long ticks = Long.parseLong(fields[11]) + Long.parseLong(fields[12]);
        tasks.put(folder.getName(), new Task(kind, ticks));
      } catch (IOException ended) {
        // Its time is still in the process's total.
      }
    }
    return tasks;
  }

  private List<File> inProc(String folder) {
    return server
        .process()
        .map(process -> Folders.children(Path.of("/proc", Long.toString(process.pid()), folder)))
        .orElse(List.of());
  }

  private static boolean isSocket(File descriptor) {
    try {
      return Files.readSymbolicLink(descriptor.toPath()).toString().startsWith("socket:");
    } catch (IOException closed) {
      return false;
    }
  }
}
