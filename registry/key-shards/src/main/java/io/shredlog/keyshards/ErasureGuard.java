package io.shredlog.keyshards;

/**
 * The right to serve what was made from one look-up. It holds no keys, outlives the batch, and
 * takes 16 bytes a person. Thread-safe.
 */
public interface ErasureGuard {
  /** Whether the look-up's answers still hold. */
  enum State {
    /** They do, and the node holds a lease. */
    VALID,
    /** Someone in it has since been erased. Drop what was made, and look up again. Final. */
    STALE,
    /** The node can't tell. Serve nothing; the ticket may become valid again. */
    NO_LEASE
  }

  /** Costs a clock read, unless erasure entries have arrived since the last check. */
  State check();

  /**
   * The look-up reflected every erasure entry up to this ledger position, and perhaps later ones.
   */
  long position();
}
