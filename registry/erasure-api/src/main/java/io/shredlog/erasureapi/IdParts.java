package io.shredlog.erasureapi;

import io.shredlog.sealing.ids.CaseFolding;
import java.util.ArrayList;
import java.util.List;

/** Cuts lists of ids into parts of about equal work. */
public final class IdParts {
  /** How many ordinary ids the ledger takes in one command, which any other then waits for. */
  public static final int A_COMMAND = 20_000;

  /** A keeper applies holds in one step, which must leave time for its heartbeats. */
  static final int A_HOLD = 10_000;

  private IdParts() {}

  /** Parts of up to so many ordinary ids. One with many spellings takes the room of many. */
  public static List<List<String>> of(List<String> ids, int most) {
    var parts = new ArrayList<List<String>>();
    int first = 0;
    int weight = 0;
    for (int next = 0; next < ids.size(); next++) {
      int own = CaseFolding.roughSpellings(ids.get(next));
      if (weight + own > most) {
        parts.add(ids.subList(first, next));
        first = next;
        weight = 0;
      }
      weight += own;
    }
    parts.add(ids.subList(first, ids.size()));
    return parts;
  }
}
