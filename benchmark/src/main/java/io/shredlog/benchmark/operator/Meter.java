package io.shredlog.benchmark.operator;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** What the server processes use, as the operating system counts it, from now until closed. */
public final class Meter implements AutoCloseable {
  private static final Duration PERIOD = Duration.ofSeconds(1);

  /** Memory is the largest resident size of one process, and disk is the sum over all servers. */
  public record Usage(
      double cpuSeconds, long peakProcessBytes, long peakMemoryBytes, long peakDiskBytes) {}

  private final List<Server> servers;
  private final Map<Long, Duration> cpuAtStart;
  private final Map<Long, Duration> cpuLastSeen = new HashMap<>();
  private final Background sampler;
  private long peakProcessBytes;
  private long peakMemoryBytes;
  private long peakDiskBytes;

  public Meter(List<Server> servers) {
    this.servers = servers;
    sample();
    this.cpuAtStart = Map.copyOf(cpuLastSeen);
    this.sampler = Background.start("meter", this::keepSampling);
  }

  /** The CPU time that this process, which holds the clients, has used. */
  public static double ownCpuSeconds() {
    return cpu(ProcessHandle.current()).toNanos() / 1e9;
  }

  public synchronized Usage read() {
    sample();
    double cpuSeconds =
        cpuLastSeen.entrySet().stream()
            .map(
                seen ->
                    seen.getValue().minus(cpuAtStart.getOrDefault(seen.getKey(), Duration.ZERO)))
            .mapToDouble(used -> used.toNanos() / 1e9)
            .sum();
    return new Usage(cpuSeconds, peakProcessBytes, peakMemoryBytes, peakDiskBytes);
  }

  private void keepSampling() {
    while (!Thread.currentThread().isInterrupted()) {
      Time.sleep(PERIOD);
      sample();
    }
  }

  private synchronized void sample() {
    long memory = 0;
    for (ProcessHandle process : servers.stream().flatMap(s -> s.process().stream()).toList()) {
      cpuLastSeen.merge(process.pid(), cpu(process), (a, b) -> a.compareTo(b) > 0 ? a : b);
      long resident =
          Cores.statusField(process.pid(), "VmRSS")
              .map(kilobytes -> 1024 * Long.parseLong(kilobytes.replace(" kB", "")))
              .orElse(0L);
      peakProcessBytes = Math.max(peakProcessBytes, resident);
      memory += resident;
    }
    peakMemoryBytes = Math.max(peakMemoryBytes, memory);
    peakDiskBytes =
        Math.max(peakDiskBytes, servers.stream().mapToLong(s -> Folders.bytes(s.folder())).sum());
  }

  private static Duration cpu(ProcessHandle process) {
    return process.info().totalCpuDuration().orElse(Duration.ZERO);
  }

  @Override
  public void close() {
    sampler.close();
  }
}
