package io.shredlog.queue;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;

/**
 * Runs jobs side by side, the longest first.
 *
 * @param slots a slot is one core and 2 GiB. A job that asks for more than there are runs alone.
 */
record Queue(int slots) {
  private static final long SLOT_BYTES = 2L << 30;

  static int slotsOfThisMachine() {
    long memory =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
    return Math.clamp(memory / SLOT_BYTES, 1, Runtime.getRuntime().availableProcessors());
  }

  List<Job.Outcome> run(List<Job> jobs, Consumer<Job.Outcome> progress)
      throws InterruptedException, ExecutionException {
    var free = new Semaphore(slots);
    var running = new ArrayList<Future<Job.Outcome>>();
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (Job job :
          jobs.stream()
              .sorted(Comparator.comparingLong(Job::expectedSeconds).reversed())
              .toList()) {
        int taken = Math.min(job.slots(), slots);
        free.acquire(taken);
        running.add(
            threads.submit(
                () -> {
                  try {
                    Job.Outcome outcome = job.run();
                    progress.accept(outcome);
                    return outcome;
                  } finally {
                    free.release(taken);
                  }
                }));
      }
    }
    var outcomes = new ArrayList<Job.Outcome>();
    for (Future<Job.Outcome> job : running) {
      outcomes.add(job.get());
    }
    return outcomes;
  }
}
