package io.shredlog.sealing;

import java.util.List;

/** A stream's policy: what stays clear, and whose everything else is. Immutable. */
@SuppressWarnings("DoNotCallSuggester")
public final class Policy {
  /** The type of a record whose value is null or empty. */
  public static final String NO_VALUE = "no_value";

  /** The type of a record whose own type is unreadable or is not in the policy. */
  public static final String UNKNOWN_TYPE = "unknown_type";

  private Policy() {}

  /** Reads a policy's YAML, or throws an invalid Refusal that names the line. */
  public static Policy parse(String text) {
    throw unfinished();
  }

  /** The YAML that it was read from. */
  public String text() {
    throw unfinished();
  }

  /** Every type that an event can have: the declared ones, then the two built in. */
  public List<String> types() {
    throw unfinished();
  }

  /** Whether events that cannot be attributed are kept. */
  public boolean quarantines() {
    throw unfinished();
  }

  /** Whether ids are hashed in lower case. */
  public boolean ignoresCase() {
    throw unfinished();
  }

  private static RuntimeException unfinished() {
    return new UnsupportedOperationException();
  }
}
