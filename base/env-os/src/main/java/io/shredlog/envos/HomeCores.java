package io.shredlog.envos;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;

/**
 * Spreads idle threads over the cores. Linux sweeps such threads together onto whichever core is
 * free at that moment, and the cores that they have left then stand idle between other threads'
 * turns. So each goes back to a core of its own before each task.
 *
 * <p>It isn't held there, or a busy thread on that core would keep it from a safepoint. See {@code
 * journal/what-a-short-run-wastes.md}.
 */
final class HomeCores {
  private static final int MASK_WORDS = 16;
  private static final long MASK_BYTES = MASK_WORDS * Long.BYTES;

  /** Only Linux has these. */
  private static final class Calls {
    static final FunctionDescriptor AFFINITY =
        FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, ADDRESS);
    static final MethodHandle GET_AFFINITY = Libc.link("sched_getaffinity", AFFINITY);
    static final MethodHandle SET_AFFINITY = Libc.link("sched_setaffinity", AFFINITY);
    static final MethodHandle GET_CORE =
        Libc.link("sched_getcpu", FunctionDescriptor.of(JAVA_INT), Linker.Option.critical(false));

    private Calls() {}
  }

  private HomeCores() {}

  /**
   * For each thread that a node of so many cores should have, what takes it home. If the process
   * may run on more cores than that, none is its own.
   */
  static List<Runnable> waysHome(int cores) {
    BitSet allowed = Libc.LINUX ? allowed() : new BitSet();
    return allowed.isEmpty() || allowed.cardinality() > cores
        ? none(cores)
        : allowed.stream().<Runnable>mapToObj(core -> () -> goTo(core)).toList();
  }

  /** For so many threads that go anywhere. */
  static List<Runnable> none(int threads) {
    return Collections.nCopies(threads, () -> {});
  }

  static int current() {
    try {
      return (int) Calls.GET_CORE.invokeExact();
    } catch (Throwable e) {
      throw new LinkageError("sched_getcpu", e);
    }
  }

  /** The caller's cores, which an operator may change at any time. */
  static BitSet allowed() {
    try (var arena = Arena.ofConfined()) {
      MemorySegment mask = arena.allocate(JAVA_LONG, MASK_WORDS);
      int _ = (int) Calls.GET_AFFINITY.invokeExact(Libc.CALLING_THREAD, MASK_BYTES, mask);
      return BitSet.valueOf(mask.toArray(JAVA_LONG));
    } catch (Throwable e) {
      throw new LinkageError("sched_getaffinity", e);
    }
  }

  private static void goTo(int core) {
    if (current() != core) {
      BitSet allowed = allowed();
      if (allowed.get(core)) {
        var home = new BitSet();
        home.set(core);
        allow(home);
        allow(allowed);
      }
    }
  }

  private static void allow(BitSet cores) {
    try (var arena = Arena.ofConfined()) {
      MemorySegment mask = arena.allocateFrom(JAVA_LONG, cores.toLongArray());
      int _ = (int) Calls.SET_AFFINITY.invokeExact(Libc.CALLING_THREAD, mask.byteSize(), mask);
    } catch (Throwable e) {
      throw new LinkageError("sched_setaffinity", e);
    }
  }
}
