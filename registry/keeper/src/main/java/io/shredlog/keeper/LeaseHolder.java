package io.shredlog.keeper;

/**
 * A process's right to use keys and serve personal data, renewed in the background. No erasure
 * reaches {@code key-destroyed} while a valid lease has yet to apply it. So whoever sees {@link
 * #valid}, and after that finds no erasure entry for a person, may send that person's data.
 * Thread-safe.
 */
public interface LeaseHolder extends AutoCloseable {

  /** Takes in the ledger. Calls come one at a time, on a loop, unless they say otherwise. */
  interface Sink {
    /** Told the keepers' epoch before each renewal takes effect, on another loop. */
    default void heardOfEpoch(int epoch) {}

    /** Takes in these erasure entries, which follow the last. */
    void apply(ErasureEntries erasureEntries);

    /** Makes all that was taken in take effect. Only then do the keepers hear of it. */
    default void publish() {}

    /**
     * The last renewal was 10 s ago: drop every key. Erasure entries will go on from where they
     * were.
     */
    void wipe();
  }

  /** Whether the lease holds now. It reads the clock. */
  boolean valid();

  /** Whether renewals have failed for longer than a change of the ledger's leader explains. */
  boolean overdue();

  /** The sink has applied the ledger this far. */
  long position();

  /** Gives up the lease. */
  @Override
  void close();
}
