package io.shredlog.sealing;

import io.shredlog.records.EventBatch;
import io.shredlog.sealing.json.Skeletons;
import io.shredlog.sealing.policy.Entity;
import io.shredlog.sealing.policy.Place;
import io.shredlog.sealing.policy.Rule;
import org.jspecify.annotations.Nullable;

/**
 * What a policy makes of every document of one skeleton: its entity, and where to look.
 *
 * @param gaps the landmark at which each of its scalars starts
 * @param programs those recorded so far, from the first place on. Threads may lose each other's.
 */
record SkeletonPlan(Entity entity, Spot[] spots, int[] gaps, @Nullable EventProgram[] programs) {
  private static final int MOST_PROGRAMS = 16;

  /**
   * A value that is an id, or personal, or both, unless it turns out null or a placeholder.
   *
   * @param start a landmark of the skeleton, as is {@code end}
   * @param slots see {@link Walk#slotsOf}
   */
  record Spot(Place place, Rule rule, int start, int end, int[] slots) {}

  SkeletonPlan(Entity entity, Spot[] spots, int[] gaps) {
    this(entity, spots, gaps, new EventProgram[MOST_PROGRAMS]);
  }

  @Nullable EventProgram programFor(
      EventBatch events, int event, boolean isMasked, Skeletons.Fit fit) {
    for (EventProgram program : programs) {
      if (program == null || (program.isMasked() == isMasked && program.fits(events, event, fit))) {
        return program;
      }
    }
    return null;
  }

  /** Keeps a program, and returns whether there was room. */
  boolean add(EventProgram program) {
    for (int nth = 0; nth < programs.length; nth++) {
      if (programs[nth] == null) {
        programs[nth] = program;
        return true;
      }
    }
    return false;
  }
}
