package io.shredlog.benchmark.operator;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** What the server processes use, as the operating system counts it, from now until closed. */
public final class Meter implements AutoCloseable {
  private static final Duration PERIOD = Duration.ofSeconds(1);

  private final List<NodeMeter> nodes;
  private final double ownCpuAtStart = ownCpuSeconds();
  private final List<Usage.Second> seconds = new ArrayList<>();
  private final MachineCounters atStart = MachineCounters.read();
  private final Background sampler;
  private MachineCounters latest = atStart;
  private long peakMemoryBytes;
  private long peakDiskBytes;

  public Meter(List<Server> servers) {
    this.nodes = servers.stream().map(NodeMeter::new).toList();
    this.sampler = Background.start("meter", this::keepSampling);
  }

  /** The CPU time that this process, which holds the clients, has used. */
  public static double ownCpuSeconds() {
    return cpu(ProcessHandle.current()).toNanos() / 1e9;
  }

  public synchronized Usage read() {
    sample();
    return new Usage(
        seconds.stream().mapToDouble(Usage.Second::cpuSeconds).sum(),
        peakMemoryBytes,
        peakDiskBytes,
        List.of(
            new Usage.Machine(
                latest.busyShareSince(atStart),
                latest.sentBytes() - atStart.sentBytes(),
                ownCpuSeconds() - ownCpuAtStart,
                nodes.stream().map(NodeMeter::read).toList())),
        List.copyOf(seconds));
  }

  private void keepSampling() {
    for (long due = Time.now(); !Thread.currentThread().isInterrupted(); sample()) {
      due += PERIOD.toNanos();
      Time.sleepUntil(due);
    }
  }

  private synchronized void sample() {
    long memory = 0;
    long largest = 0;
    long disk = 0;
    double cpuSeconds = 0;
    for (NodeMeter node : nodes) {
      NodeMeter.Sample sample = node.sample();
      cpuSeconds += sample.cpuSeconds();
      largest = Math.max(largest, sample.residentBytes());
      memory += sample.residentBytes();
      disk += sample.diskBytes();
    }
    MachineCounters before = latest;
    latest = MachineCounters.read();
    seconds.add(new Usage.Second(cpuSeconds, largest, latest.busyShareSince(before)));
    peakMemoryBytes = Math.max(peakMemoryBytes, memory);
    peakDiskBytes = Math.max(peakDiskBytes, disk);
  }

  static Duration cpu(ProcessHandle process) {
    return process.info().totalCpuDuration().orElse(Duration.ZERO);
  }

  @Override
  public void close() {
    sampler.close();
  }
}
