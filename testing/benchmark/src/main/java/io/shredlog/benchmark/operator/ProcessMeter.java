package io.shredlog.benchmark.operator;

import io.shredlog.benchmark.operator.Counts.Of;
import io.shredlog.benchmark.operator.Counts.ThreadTime;
import java.io.File;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** What one process and its threads use. The first sample covers its whole life so far. */
final class ProcessMeter {
  /** A thread's name without its number, and its totals. */
  private record Task(String kind, long runningNanos, long queuedNanos) {}

  private final ProcessHandle process;
  private final PauseLog pauses;
  private Map<String, Task> tasks = Map.of();
  private Counts totals = Counts.NONE;

  ProcessMeter(ProcessHandle process) {
    this.process = process;
    this.pauses = new PauseLog(Proc.openFiles(process));
  }

  List<PauseLog.Pause> newPauses() {
    return pauses.next();
  }

  /** What it has used since the sample before. A thread that has ended is only in the total. */
  Counts sample() {
    Counts before = totals;
    totals =
        new Counts(
            Map.of(
                // A process that has just ended reads zero.
                Of.SERVER_CPU,
                Math.max(before.get(Of.SERVER_CPU), Meter.cpu(process).toNanos() / 1e9),
                Of.SERVER_WRITTEN_BYTES,
                (double) writtenBytes()),
            Map.of());
    return new Counts(totals.since(before).amounts(), sampleThreads());
  }

  private long writtenBytes() {
    return Proc.lines(Proc.of(process, "io")).stream()
        .filter(line -> line.startsWith("write_bytes:"))
        .mapToLong(line -> Proc.numbers(line)[0])
        .sum();
  }

  private Map<String, ThreadTime> sampleThreads() {
    var used = new HashMap<String, ThreadTime>();
    var seen = new HashMap<String, Task>();
    for (File folder : Folders.children(Proc.of(process, "task"))) {
      long[] nanos = Proc.firstTwoNumbers(new File(folder, "schedstat"));
      if (nanos.length > 0) {
        Task known = tasks.get(folder.getName());
        Task before = known == null ? new Task(kindOf(folder.toPath()), 0, 0) : known;
        seen.put(folder.getName(), new Task(before.kind, nanos[0], nanos[1]));
        if (nanos[0] > before.runningNanos) {
          var time =
              new ThreadTime(
                  (nanos[0] - before.runningNanos) / 1e9, (nanos[1] - before.queuedNanos) / 1e9);
          used.merge(before.kind, time, ThreadTime::plus);
        }
      }
    }
    tasks = seen;
    return used;
  }

  private String kindOf(Path task) {
    return String.join("", Proc.lines(task.resolve("comm"))).replaceAll("[-#\\d ]+$", "");
  }
}
