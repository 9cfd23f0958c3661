package io.shredlog.partitions.fetch;

/**
 * Sizes the answers being gathered, so that they seldom fill the room of {@link HeldPages}. A
 * consumer has one fetch here at a time, so its share bounds its rate. A fetch shares the room only
 * with those that want as much as it does, since the others will hold little.
 */
final class AnswerBudget {
  private static final int SMALLEST_BYTES = 1 << 20;
  private static final int LARGEST_BYTES = 16 << 20;

  /** How much a fetch is likely to take, by its consumer's last answer. */
  enum Appetite {
    /** That was small and complete. */
    MODEST,
    /** The consumer is behind or new, as everyone is after a stall, however little they want. */
    BEHIND,
    /** That nearly filled the share of one who is behind. */
    HEAVY
  }

  private final long bytes;
  private int all;
  private int demanding;
  private int heavy;

  /** It gives out twice the room, since answers share pages and few are full at once. */
  AnswerBudget(long roomBytes) {
    bytes = 2 * roomBytes;
  }

  Appetite appetiteAfter(long answerBytes, boolean caughtUp) {
    if (caughtUp && answerBytes < SMALLEST_BYTES / 2) {
      return Appetite.MODEST;
    }
    return answerBytes < shareAmong(demanding) / 4 * 3L ? Appetite.BEHIND : Appetite.HEAVY;
  }

  /** Counts a fetch in, and gives the most that its answer may hold. */
  int enter(Appetite appetite) {
    count(appetite, 1);
    return shareAmong(
        switch (appetite) {
          case MODEST -> all;
          case BEHIND -> demanding;
          case HEAVY -> heavy;
        });
  }

  void leave(Appetite appetite) {
    count(appetite, -1);
  }

  private void count(Appetite appetite, int more) {
    all += more;
    demanding += appetite == Appetite.MODEST ? 0 : more;
    heavy += appetite == Appetite.HEAVY ? more : 0;
  }

  private int shareAmong(int fetches) {
    return Math.clamp(bytes / Math.max(1, fetches), SMALLEST_BYTES, LARGEST_BYTES);
  }
}
