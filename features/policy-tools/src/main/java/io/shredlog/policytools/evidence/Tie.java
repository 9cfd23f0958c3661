package io.shredlog.policytools.evidence;

import org.jspecify.annotations.Nullable;

/**
 * How a field's values go with an id's, in the sampled events that have both. It counts different
 * ids and values, not events, so that one busy person or a resent event cannot outvote the rest.
 *
 * @param together how often the two were seen together
 * @param equal how often they were the same text
 * @param ids how many different ids there were
 * @param repeatedIds ids seen more than once
 * @param splitIds ids seen with several values
 * @param repeatedValues values seen more than once
 * @param sharedValues values seen with several ids
 * @param widest the most values that one id was seen with
 * @param widestAt an event with that id
 */
public record Tie(
    int together,
    int equal,
    int values,
    int ids,
    int repeatedIds,
    int splitIds,
    int repeatedValues,
    int sharedValues,
    int widest,
    @Nullable String widestAt) {

  /** The fewest cases that are taken for a pattern. */
  public static final int ENOUGH = 3;

  /** Whether the field is a copy of the id. */
  public boolean isCopy() {
    return together > 0 && equal == together;
  }

  /** Whether an id keeps its value, though the value is not the same for everyone. */
  public boolean isSteady() {
    return values > 1 && repeatedIds >= ENOUGH && 10 * splitIds <= repeatedIds;
  }

  /** Whether many ids were seen, with differing values, and too few came back to show anything. */
  public boolean isUntested() {
    return values > 1 && together >= 10 * ENOUGH && repeatedIds < ENOUGH;
  }

  /** Whether a value keeps its id, though there are other ids that it could have had. */
  public boolean isExclusive() {
    return ids > 1 && repeatedValues >= ENOUGH && 50 * sharedValues <= repeatedValues;
  }

  public boolean isOneToOne() {
    return isSteady() && isExclusive();
  }

  /** Whether most ids that came back had another value. */
  public boolean wanders() {
    return 2 * splitIds > repeatedIds && (splitIds > 1 || widest > ENOUGH);
  }

  /** Whether values come back under other ids too often for it to be chance. */
  public boolean isShared() {
    return values > 1 && sharedValues > 1 && 4 * sharedValues > repeatedValues;
  }
}
