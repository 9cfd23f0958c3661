package io.shredlog.envos;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CpuQuotaTest {
  private static final long TASK = MILLISECONDS.toNanos(10);

  @TempDir private Path root;
  private long now;
  private long processNanos;
  private final CpuQuota quota = new CpuQuota(4, () -> processNanos, now);

  @Test
  void backgroundWorkTakesWhatOtherThreadsLeaveAndNeverNothing() {
    assertWithinOnePercent(3.4, coresBeside(0));
    assertWithinOnePercent(1.4, coresBeside(2));
    assertWithinOnePercent(0.25, coresBeside(4));
    assertWithinOnePercent(2.4, coresBeside(1));
    assertEquals(SECONDS.toNanos(1), quota.restAfter(SECONDS.toNanos(60), now));
  }

  @Test
  void workThatGetsLessThanIsSpareAnywayNeverRests() {
    coresBeside(3);
    for (int done = 0; done < 100; done++) {
      now += 3 * TASK;
      assertEquals(0, quota.restAfter(TASK, now));
    }
  }

  @Test
  void withNoQuotaNothingRests() {
    var none = new CpuQuota(CpuQuota.coresUnder(root), () -> processNanos, now);
    processNanos += SECONDS.toNanos(100);
    none.review(0, 1);
    assertEquals(0, none.restAfter(SECONDS.toNanos(60), 1));
  }

  @Test
  void theTightestGroupAboveTheProcessCounts() throws IOException {
    write("proc/self/cgroup", "0::/slice/unit");
    write("sys/fs/cgroup/slice/unit/cpu.max", "max 100000");
    assertEquals(CpuQuota.NONE, CpuQuota.coresUnder(root));
    write("sys/fs/cgroup/slice/cpu.max", "150000 100000");
    write("sys/fs/cgroup/cpu.max", "400000 100000");
    assertEquals(1.5, CpuQuota.coresUnder(root));
  }

  @Test
  void anOlderContainerSeesItsOwnGroupAtTheTop() throws IOException {
    write("proc/self/cgroup", "3:cpuset:/other\n2:cpu,cpuacct:/docker/1f");
    write("sys/fs/cgroup/cpu/cpu.cfs_quota_us", "-1");
    write("sys/fs/cgroup/cpu/cpu.cfs_period_us", "100000");
    assertEquals(CpuQuota.NONE, CpuQuota.coresUnder(root));
    write("sys/fs/cgroup/cpu/cpu.cfs_quota_us", "50000");
    assertEquals(0.5, CpuQuota.coresUnder(root));
  }

  private static void assertWithinOnePercent(double cores, double got) {
    assertEquals(cores, got, cores / 100);
  }

  /** What four threads with endless work get in 20 s. */
  private double coresBeside(double otherCores) {
    long began = now;
    long used = 0;
    while (now - began < SECONDS.toNanos(20)) {
      long rest = 0;
      for (int thread = 0; thread < 4; thread++) {
        rest = quota.restAfter(TASK, now + TASK);
      }
      now += TASK + rest;
      used += 4 * TASK;
      processNanos += 4 * TASK + (long) (otherCores * (double) (TASK + rest));
      quota.review(4 * TASK, now);
    }
    return (double) used / (double) (now - began);
  }

  private void write(String path, String line) throws IOException {
    Files.createDirectories(root.resolve(path).getParent());
    Files.writeString(root.resolve(path), line + "\n");
  }
}
