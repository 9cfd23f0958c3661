package io.shredlog.partitions;

import java.util.List;

/**
 * One way to read a stream.
 *
 * @param generation 0 is the original plaintext stream; see {@link PartitionState}
 * @param open the producer's bytes, masked for erasures, rather than the stored sealed form
 * @param quarantine whether what is under the stream's quarantine key is opened too
 * @param types the entity types that are wanted, so that a read may skip others; none means all
 */
public record View(
    int generation, boolean open, boolean quarantine, List<String> types, Masking masking) {
  /** What a policy that is newer than the stored events hides of erased people. */
  public enum Masking {
    /** All that may be theirs. */
    ALL,
    /** That, and all that it would quarantine: whose that is may be known only elsewhere. */
    AND_QUARANTINED,
    /** As a scrub does: an event that awaits an amendment keeps its values. For an open view. */
    BUT_FINDINGS,
    /** Nothing, so only what their keys sealed is gone. For a sealed generation. */
    NONE
  }

  /** A consumer's view. */
  public View(int generation, boolean open, boolean quarantine, List<String> types) {
    this(generation, open, quarantine, types, Masking.ALL);
  }

  /** A view of every type. */
  public View(int generation, boolean open, boolean quarantine) {
    this(generation, open, quarantine, List.of());
  }

  /** A sealed generation's events as they open, for work that applies a policy to them itself. */
  public static View unmasked(int generation) {
    return new View(generation, true, true).masking(Masking.NONE);
  }

  /** This view, of other types. */
  public View only(List<String> wanted) {
    return new View(generation, open, quarantine, wanted, masking);
  }

  /** This view, masked in another way. */
  public View masking(Masking other) {
    return new View(generation, open, quarantine, types, other);
  }
}
