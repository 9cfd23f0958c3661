package io.shredlog.benchmark.check;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Counts every broken rule, and describes the first few cases of each. Thread-safe. */
public final class Violations {
  private static final int EXAMPLES_PER_RULE = 5;

  private final Map<Rule, Long> counts = new EnumMap<>(Rule.class);
  private final List<String> examples = new ArrayList<>();
  private final Consumer<String> listener;

  public Violations(Consumer<String> listener) {
    this.listener = listener;
  }

  public synchronized void add(Rule rule, String description) {
    if (counts.merge(rule, 1L, Long::sum) <= EXAMPLES_PER_RULE) {
      String example = "BROKEN " + rule.promise() + " " + rule.label() + ": " + description;
      examples.add(example);
      listener.accept(example);
    }
  }

  public void require(boolean holds, Rule rule, String otherwise) {
    if (!holds) {
      add(rule, otherwise);
    }
  }

  public synchronized long count(Rule rule) {
    return counts.getOrDefault(rule, 0L);
  }

  public synchronized List<Rule> broken() {
    return List.copyOf(counts.keySet());
  }

  public synchronized List<String> examples() {
    return List.copyOf(examples);
  }
}
