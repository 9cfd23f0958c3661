package io.shredlog.sealing;

/** Lets only a few searches be made while they cost more than they save. Not thread-safe. */
final class SearchCredit {
  private static final int MOST_CREDIT = 32;
  private static final int SCANS_A_DOUBTFUL_SEARCH = 8;

  private final int missesAHitRepays;
  private int credit = MOST_CREDIT;

  SearchCredit(int missesAHitRepays) {
    this.missesAHitRepays = missesAHitRepays;
  }

  /** Whether to search, given how many scans have been made. */
  boolean allows(int scans) {
    return credit > 0 || scans % SCANS_A_DOUBTFUL_SEARCH == 0;
  }

  void count(boolean hit) {
    credit = Math.clamp(credit + (hit ? missesAHitRepays : -1L), -MOST_CREDIT, MOST_CREDIT);
  }
}
