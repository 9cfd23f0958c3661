package io.shredlog.sealing;

/**
 * All that planning needs to know of a stream.
 *
 * @param quarantineKey from {@link PersonHasher#quarantine}; looked up only if an event needs it
 * @param tombstones asked only about the id that a person had under an earlier spelling
 */
public record StreamRules(
    Policy policy, PersonHasher hasher, KeyId quarantineKey, Tombstones tombstones) {

  /** Who is erased, as far as this node has heard. */
  public interface Tombstones {
    /** The position of a person's tombstone, or 0. */
    long erasedAt(long idHi, long idLo);
  }

  private static final Tombstones NONE = (_, _) -> 0;

  /** For a dry run, in which nobody is erased. */
  public StreamRules(Policy policy, PersonHasher hasher, KeyId quarantineKey) {
    this(policy, hasher, quarantineKey, NONE);
  }
}
