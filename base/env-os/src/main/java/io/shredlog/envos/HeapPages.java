package io.shredlog.envos;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.MemorySegment;
import java.lang.invoke.VarHandle;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Pattern;
import javax.management.JMException;
import javax.management.ObjectName;

/**
 * Has the system back the whole heap, once the node has shown that it will use it. Otherwise the
 * collector is the first to touch much of it, and on a virtual machine those faults make a pause
 * several times as long. Doing it at the start would make an idle node large and slow to start.
 */
public final class HeapPages {
  private static final Duration LOOK_EVERY = Duration.ofMillis(250);
  private static final int PAGE_BYTES = 4096;
  private static final VarHandle WORD = JAVA_INT.varHandle();

  private static final Pattern G1_HEAP =
      Pattern.compile("garbage-first heap .*\\[0x(\\p{XDigit}+), 0x(\\p{XDigit}+)\\)");

  record Range(long start, long end) {}

  private HeapPages() {}

  /** Starts watching, if the heap has a fixed size. */
  public static void backOnceUsed() {
    Runtime jvm = Runtime.getRuntime();
    if (jvm.totalMemory() == jvm.maxMemory()) {
      Urgency.SPARE.threads("heap-pages").newThread(HeapPages::run).start();
    }
  }

  @SuppressWarnings("restricted")
  private static void run() {
    Runtime jvm = Runtime.getRuntime();
    // A log node collects once a third is used, so a look would seldom find that much.
    while (jvm.freeMemory() > jvm.maxMemory() * 3 / 4) {
      LockSupport.parkNanos(LOOK_EVERY.toNanos());
    }
    // A heap that may shrink could be unmapped under the touch.
    if (ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getInit() == jvm.maxMemory()) {
      heapIn(heapInfo(), jvm.maxMemory())
          .map(heap -> MemorySegment.ofAddress(heap.start).reinterpret(heap.end - heap.start))
          .ifPresent(HeapPages::touch);
    }
  }

  /** What {@code jcmd GC.heap_info} prints. */
  static String heapInfo() {
    try {
      var commands = new ObjectName("com.sun.management:type=DiagnosticCommand");
      return (String)
          ManagementFactory.getPlatformMBeanServer().invoke(commands, "gcHeapInfo", null, null);
    } catch (JMException e) {
      throw new IllegalStateException(e);
    }
  }

  /** Where G1's heap lies, if it has exactly that size. */
  static Optional<Range> heapIn(String info, long heapBytes) {
    return G1_HEAP
        .matcher(info)
        .results()
        .map(at -> new Range(Long.parseLong(at.group(1), 16), Long.parseLong(at.group(2), 16)))
        .filter(range -> range.end - range.start == heapBytes)
        .findFirst();
  }

  /**
   * Adds nothing, atomically, to a word of each page, as the JVM itself does to a heap that is in
   * use. {@code madvise} would hold the lock on the process's mappings, and so stop every thread
   * whose {@code malloc} needs more: see {@code journal/a-cold-nodes-stall.md}.
   */
  static void touch(MemorySegment memory) {
    for (long at = 0; at < memory.byteSize(); at += PAGE_BYTES) {
      int _ = (int) WORD.getAndAdd(memory, at, 0);
    }
  }
}
