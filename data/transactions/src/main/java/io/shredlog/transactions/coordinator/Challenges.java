package io.shredlog.transactions.coordinator;

import io.shredlog.transactions.Caller;
import io.shredlog.transactions.Challenge;
import java.util.LinkedHashMap;

/** The {@link Challenge} of each id that has been used lately in a term. It belongs to the loop. */
final class Challenges {
  private static final int MOST_IDS = 4096;

  private final LinkedHashMap<String, Challenge> byId = new LinkedHashMap<>(16, 0.75f, true);

  /** An earlier term, or a forgotten challenge, may have seen a connection up to this replaced. */
  private long doubted = Caller.nextConnection();

  boolean admits(String id, Caller caller, Object request) {
    boolean admitted =
        byId.computeIfAbsent(id, _ -> new Challenge(doubted)).admits(caller, request);
    if (byId.size() > MOST_IDS) {
      byId.pollFirstEntry();
      doubted = Caller.nextConnection();
    }
    return admitted;
  }
}
