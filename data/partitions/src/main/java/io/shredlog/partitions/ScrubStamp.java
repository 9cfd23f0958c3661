package io.shredlog.partitions;

/**
 * What a plaintext file's stamp says: the ledger position that it is scrubbed to, and the version
 * of the policy that said whose each value is. Releases before 0.3.0 stored only the position,
 * which reads as version 0.
 */
public record ScrubStamp(int policyVersion, long position) {
  private static final int POSITION_BITS = 40;

  public static ScrubStamp of(long stored) {
    return new ScrubStamp((int) (stored >>> POSITION_BITS), stored & ((1L << POSITION_BITS) - 1));
  }

  /** As a file has it. A later version's is the greater. */
  public long stored() {
    return (long) policyVersion << POSITION_BITS | position;
  }

  /** The position, if the file was scrubbed by that version or a later one, and otherwise 0. */
  public long cleanThrough(int version) {
    return policyVersion >= version ? position : 0;
  }

  /** Whether a file with this stamp has nothing that one with the other has lost. */
  public boolean covers(ScrubStamp other) {
    return cleanThrough(other.policyVersion) >= other.position;
  }
}
