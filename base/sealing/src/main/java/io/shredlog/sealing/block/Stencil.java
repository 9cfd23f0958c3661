package io.shredlog.sealing.block;

/**
 * Stands for sealed JSON events that differ only in their clear scalars, their keys, their headers'
 * values and their envelopes' content.
 *
 * @param owners one for each envelope, which has one key
 * @param looseHoles how many of their holes are outside the value
 */
public record Stencil(Gap[] gaps, Owner[] owners, int looseHoles) {
  /** Stands for the gap of an id that is the record key. */
  public static final int IN_KEY = -1;

  /** Stands for the gap of an id that is not in the clear. */
  public static final int SEALED = -2;

  /** A clear scalar: where its skeleton has it, and how many sealed bytes follow the one before. */
  public record Gap(int landmark, int fixedBytes) {}

  /** The gap whose text, after the prefix, is hashed to an envelope's key id. */
  public record Owner(int gap, byte[] prefix) {}
}
