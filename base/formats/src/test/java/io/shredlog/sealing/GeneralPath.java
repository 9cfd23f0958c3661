package io.shredlog.sealing;

import io.shredlog.records.Bytes;

/** Lets tests of other packages hold the compiled paths against the general one. */
public final class GeneralPath {
  private GeneralPath() {}

  public static SealPlan plan() {
    return new SealPlan().withoutPrograms();
  }

  public static Opening opening() {
    return new Opening().withoutOnePass();
  }

  /** Whether a scanned event followed no program. */
  public static boolean scanned(SealPlan plan, int event) {
    return plan.programs.of(event) == null;
  }

  /** Whether a collected event can't be opened in one pass. */
  public static boolean opens(Opening opening, int event) {
    return !opening.openInOnePass(event, new Bytes());
  }
}
