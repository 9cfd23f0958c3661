package io.shredlog.cluster;

import io.shredlog.env.Refusal;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/** What stands in the way of a command about many streams, with each cause named once. */
public final class Objections {
  private static final int CAUSES_SHOWN = 20;
  private static final int NAMES_SHOWN = 10;

  private final Map<String, Set<String>> namesByCause = new LinkedHashMap<>();

  /** The cause is in sentences, with the next step. */
  public void add(String name, String cause) {
    namesByCause.computeIfAbsent(cause, _ -> new TreeSet<>()).add(name);
  }

  /** Makes a check, and takes its refusal for an objection. */
  public void check(String name, Runnable check) {
    try {
      check.run();
    } catch (Refusal refusal) {
      add(name, refusal.getMessage());
    }
  }

  /** A line for each cause, which begins with the names that it concerns. */
  public List<String> lines() {
    return namesByCause.entrySet().stream()
        .map(cause -> some(cause.getValue()) + ": " + cause.getKey())
        .toList();
  }

  /** Refuses if there is any. The heading says what has not been done. */
  public void requireNone(String heading) {
    List<String> lines = lines();
    if (!lines.isEmpty()) {
      int rest = lines.size() - CAUSES_SHOWN;
      throw Refusal.conflict(
          lines.stream()
              .limit(CAUSES_SHOWN)
              .collect(
                  Collectors.joining(
                      "\n  ", heading + "\n  ", rest > 0 ? "\n  And " + rest + " more." : "")));
    }
  }

  /** The first few names, and a count of the rest. */
  public static String some(Collection<String> names) {
    int rest = names.size() - NAMES_SHOWN;
    return names.stream()
        .limit(NAMES_SHOWN)
        .collect(Collectors.joining(", ", "", rest > 0 ? " and " + rest + " more" : ""));
  }
}
