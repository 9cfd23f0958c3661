package io.shredlog.sealing;

import io.shredlog.env.Release;

/**
 * How releases before 0.3.0 found an event's people. No cluster seals or masks by it: it tells the
 * search of what they stored whose keys to expect. It differs from today's in three ways:
 *
 * <ul>
 *   <li>A key or header that is a JSON string keeps its quotes.
 *   <li>Top-level Avro bytes are read only as having a length.
 *   <li>A Protobuf message is read only up to its first damage.
 * </ul>
 */
public final class EarlierReading {
  private static final Release LAST = Release.V0_2;

  private EarlierReading() {}

  /** The same rules, with that reading. */
  public static StreamRules of(StreamRules rules) {
    return rules.asUnder(LAST);
  }

  /** Whether the rules came from {@link #of}. */
  static boolean isIn(StreamRules rules) {
    return LAST.covers(rules.release());
  }
}
