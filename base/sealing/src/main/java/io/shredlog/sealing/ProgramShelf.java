package io.shredlog.sealing;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The programs of one shape of document, and when to record another. Threads share it, and may lose
 * each other's programs and counts, which costs only time.
 */
abstract sealed class ProgramShelf permits SkeletonPlan, BinaryShape {
  private static final int MOST_PROGRAMS = 16;

  /** A program and its layout cost about as much to make as they save on this many events. */
  private static final int MISSES_BEFORE_RECORDING = 24;

  private static final int MOST_MISSES_BETWEEN_RECORDINGS = 4096;

  /** Any free places come last. */
  final @Nullable EventProgram[] programs = new EventProgram[MOST_PROGRAMS];

  /** Tells it from most others, and is the same in every run of a simulation. */
  private final int number;

  private int misses;
  private int missesDue = MISSES_BEFORE_RECORDING;

  ProgramShelf(int hash) {
    this.number = Integer.reverse(0x9e3779b9 * hash);
  }

  /**
   * Counts a sound event that had no program, and says whether to record one now. A shape that is
   * one of very many gets none, since it would have left the processor's cache before each use.
   */
  boolean isDueForRecording(boolean wasMetLately) {
    misses = wasMetLately ? misses + 1 : Math.max(0, misses - 2);
    return programs[MOST_PROGRAMS - 1] == null && misses >= missesDue;
  }

  /**
   * Puts it in the caller's table of those last met, and returns whether it was still there. Two
   * share each pair of places, and one with a program needs none, so a few never shut each other
   * out.
   */
  boolean meet(int[] lately) {
    int place = number & (lately.length - 2);
    if (programs[0] != null || lately[place] == number) {
      return true;
    }
    boolean wasThere = lately[place + 1] == number;
    lately[place + 1] = lately[place];
    lately[place] = number;
    return wasThere;
  }

  /** Takes what a recording gave. Some skeletons' events never allow a program. */
  void add(@Nullable EventProgram program) {
    misses = 0;
    missesDue =
        program == null
            ? Math.min(2 * missesDue, MOST_MISSES_BETWEEN_RECORDINGS)
            : MISSES_BEFORE_RECORDING;
    int free = Arrays.asList(programs).indexOf(null);
    if (program != null && free >= 0) {
      programs[free] = program;
    }
  }
}
