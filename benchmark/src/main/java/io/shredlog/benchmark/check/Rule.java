package io.shredlog.benchmark.check;

import java.util.List;
import java.util.Locale;

/** What a run holds the product to, with the promise that each rule comes from. */
public enum Rule {
  ONCE_AND_IN_ORDER("P1", "Every acknowledged event reaches each reader once, at its offset"),
  THREE_REPLICAS("P1", "History is on three disks"),
  EXACT_BYTES("P2", "Living people's bytes, and everything in the clear, are exact"),
  ERASED_UNREADABLE("P3", "No read that began after key-destroyed shows the person"),
  ERASED_HAVE_NO_KEY("P3", "Nobody erased has a key"),
  ERASURE_NOT_EARLY("P5", "An erasure is never reported before it is true"),
  SEALED_READERS_SEE_NOTHING("P3", "After its cutover, a sealed reader gets no personal value"),
  STREAMS_MATCH("P4", "The audit reports a mismatch when there is one, and only then"),
  NO_PLAINTEXT("P5", "No disk holds a personal value that it shouldn't"),
  REFUSED_WITHOUT_REGISTRY("P5", "With the registry out of reach, nothing is acknowledged"),
  RECOVERS("P1", "Once faults end, everything finishes with no operator");

  /** The rules that a run with no faults puts to the test. */
  public static List<Rule> withoutFaults() {
    return List.of(
        ONCE_AND_IN_ORDER,
        THREE_REPLICAS,
        EXACT_BYTES,
        ERASED_UNREADABLE,
        ERASED_HAVE_NO_KEY,
        SEALED_READERS_SEE_NOTHING,
        STREAMS_MATCH,
        NO_PLAINTEXT);
  }

  private final String promise;
  private final String statement;

  Rule(String promise, String statement) {
    this.promise = promise;
    this.statement = statement;
  }

  public String promise() {
    return promise;
  }

  public String statement() {
    return statement;
  }

  /** The rule's name among a run's gates. */
  public String label() {
    return name().toLowerCase(Locale.ROOT);
  }
}
