package io.shredlog.migration.model;

import java.util.Arrays;

/**
 * The kinds of line in a migration's journal that a rule tells apart. Every release stores only the
 * line, so these beginnings are a stored format: never reword one.
 */
public enum Deed {
  CUTOVER_ROLLED_BACK("rolled back the cutover of "),
  BACKFILL_ROLLED_BACK("rolled back the backfill"),
  STEP_FINISHED("finished the "),
  OTHER("");

  private final String beginning;

  Deed(String beginning) {
    this.beginning = beginning;
  }

  /** The line that records it, ending so. */
  public String line(String rest) {
    return beginning + rest;
  }

  public static Deed of(Migration.Entry entry) {
    return Arrays.stream(values())
        .filter(deed -> entry.what().startsWith(deed.beginning))
        .findFirst()
        .orElseThrow();
  }
}
