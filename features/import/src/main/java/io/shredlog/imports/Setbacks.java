package io.shredlog.imports;

import java.util.Collection;
import java.util.HashSet;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.apache.kafka.common.errors.InterruptException;

/**
 * The imports that some shared work has failed for. One topic's failure must not hold up the
 * others, so the work goes on without it. One thread uses this.
 */
public final class Setbacks {
  /** The work is to begin again from what is committed, and nothing is wrong. */
  public static final class StartAgain extends RuntimeException {}

  private final Set<String> streams = new HashSet<>();
  private final BiConsumer<Import, RuntimeException> report;

  /** Each import's first failure is reported. */
  public Setbacks(BiConsumer<Import, RuntimeException> report) {
    this.report = report;
  }

  public boolean isEmpty() {
    return streams.isEmpty();
  }

  public boolean has(Import row) {
    return streams.contains(row.stream());
  }

  public void add(Import row, RuntimeException failure) {
    if (failure instanceof InterruptException || Thread.currentThread().isInterrupted()) {
      throw failure;
    }
    if (streams.add(row.stream())) {
      report.accept(row, failure);
    }
  }

  /** Does one import's part, unless an earlier part has failed. */
  public void attempt(Import row, Runnable part) {
    try {
      if (!has(row)) {
        part.run();
      }
    } catch (RuntimeException e) {
      add(row, e);
    }
  }

  public void attemptEach(Collection<Import> rows, Consumer<Import> part) {
    rows.forEach(row -> attempt(row, () -> part.accept(row)));
  }
}
