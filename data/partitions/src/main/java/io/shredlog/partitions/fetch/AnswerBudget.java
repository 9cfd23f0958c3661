package io.shredlog.partitions.fetch;

/**
 * Sizes the answers being gathered, so that they seldom fill the room of {@link HeldPages}. A
 * consumer has one fetch here at a time, so its share bounds its rate. Modest fetches, whose last
 * answer was small and complete, will hold little, so the others need not make room for them.
 */
final class AnswerBudget {
  private static final int SMALLEST_BYTES = 1 << 20;
  private static final int LARGEST_BYTES = 16 << 20;

  private final long bytes;
  private int all;
  private int demanding;

  /** It gives out twice the room, since answers share pages and few are full at once. */
  AnswerBudget(long roomBytes) {
    bytes = 2 * roomBytes;
  }

  static boolean isModest(long answerBytes) {
    return answerBytes < SMALLEST_BYTES / 2;
  }

  /** Counts a fetch in, and gives the most that its answer may hold. */
  int enter(boolean modest) {
    all++;
    demanding += modest ? 0 : 1;
    return Math.clamp(bytes / (modest ? all : demanding), SMALLEST_BYTES, LARGEST_BYTES);
  }

  void leave(boolean modest) {
    all--;
    demanding -= modest ? 0 : 1;
  }
}
