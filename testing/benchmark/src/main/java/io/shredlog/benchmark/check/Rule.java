package io.shredlog.benchmark.check;

import java.util.List;
import java.util.Locale;

/** What a run holds the product to, with the promise that each rule comes from. */
public enum Rule {

  /** Every acknowledged event reaches each reader once, at its offset. */
  ONCE_AND_IN_ORDER("P1"),

  /** A group's acknowledged commit is never lost. */
  COMMITS_KEPT("P1"),

  /** A librdkafka consumer of a rare type gets each such event, across restarts and trims. */
  RARE_TYPE_DELIVERED("P1"),

  /** History is on three disks. */
  THREE_REPLICAS("P1"),

  /** Living people's bytes, and everything in the clear, are exact. */
  EXACT_BYTES("P2"),

  /** No read that began after key-destroyed shows the person. */
  ERASED_UNREADABLE("P3"),

  /** Nobody erased has a key. */
  ERASED_HAVE_NO_KEY("P3"),

  /** The erasure topic names everyone erased, once. */
  ERASURES_ANNOUNCED("P3"),

  /** An erasure is never reported before it is true. */
  ERASURE_NOT_EARLY("P5"),

  /** After its cutover, a sealed reader gets no personal value. */
  SEALED_READERS_SEE_NOTHING("P3"),

  /** Once its rights are revoked, a user gets nothing from any node. */
  REVOKED_GET_NOTHING("access"),

  /** The audit reports a mismatch when there is one, and only then. */
  STREAMS_MATCH("P4"),

  /** No disk holds a personal value that it shouldn't. */
  NO_PLAINTEXT("P5"),

  /** With the registry out of reach, nothing is acknowledged. */
  REFUSED_WITHOUT_REGISTRY("P5"),

  /** With the registry out of reach, a stream with no policy can be read and committed on. */
  READS_WITHOUT_REGISTRY("P5"),

  /** Retention keeps a held person's events, until their release. */
  HELD_EVENTS_KEPT("holds"),

  /** A trimmed partition starts exactly where it was told to. */
  TRIMS_EXACT("P1"),

  /** An event whose schema the cluster lacks is neither stored nor turned away for good. */
  UNKNOWN_SCHEMA_WAITS("P5"),

  /** An append or an erasure that was refused didn't happen. */
  REFUSED_NOT_DONE("P5"),

  /** Every erasure that was carried out is in the audit trail. */
  AUDITED("audit"),

  /** Every finished erasure has a receipt, signed with the cluster's one key. */
  RECEIPTED("audit"),

  /** Once faults end, everything finishes with no operator. */
  RECOVERS("P1");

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

  Rule(String promise) {
    this.promise = promise;
  }

  public String promise() {
    return promise;
  }

  /** The rule's name among a run's gates. */
  public String label() {
    return name().toLowerCase(Locale.ROOT);
  }
}
