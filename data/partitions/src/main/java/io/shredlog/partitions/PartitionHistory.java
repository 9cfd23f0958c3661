package io.shredlog.partitions;

import io.shredlog.cluster.Image;
import io.shredlog.env.Workers;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Holds each generation's events below its boundary, for one replica. Its replicated state changes
 * only through notes. Every method but the reads and {@link #completeness} is called on the
 * replica's loop.
 */
public interface PartitionHistory {
  /** Makes the plug-in as a replica opens. The partition may be used once this has returned. */
  @FunctionalInterface
  interface Factory {
    PartitionHistory create(Partition partition);
  }

  /** Applies a committed note. After a restart, the notes since the last snapshot come again. */
  void apply(byte[] note);

  /** The replicated state. It is taken often, so keep it small. */
  byte[] snapshot();

  /** Replaces the replicated state. */
  void restore(byte[] snapshot);

  /** A policy, boundary or retirement was applied, or a snapshot was restored. */
  default void changed(PartitionState state) {}

  /**
   * About {@code maxBytes} of sealed batches, and at least one offset, from below the generation's
   * boundary. Fails as {@code UNAVAILABLE} while this replica lacks them. Only the workers may
   * block. See {@link LargeEvents} for the limit.
   */
  CompletableFuture<StoredPage> read(
      int generation, long offset, int maxBytes, int largestEventBytes, Workers workers);

  /**
   * An offset before which no event of the generation's history has this timestamp or a later one.
   * The caller scans on from there, so the closer the better. Must not block.
   */
  long offsetNear(int generation, long timestamp);

  /**
   * The generation whose boundary every partition is known to have committed. A replica that lacks
   * it, as one may after {@code partition recover}, takes no events until it has it again. Any
   * thread may ask, for every batch.
   */
  default int sealedEverywhere(Image image) {
    return 0;
  }

  /**
   * The version of the policy that sealed an offset of a generation's history, or 0. Any thread may
   * ask.
   */
  default int sealedBy(int generation, long offset) {
    return 0;
  }

  /** Where the range of a generation's history that has an offset ends. Any thread may ask. */
  default long rangeEnd(int generation, long offset) {
    return Long.MAX_VALUE;
  }

  /** The size of the files that the notes name. Any thread may ask. */
  default long bytes() {
    return 0;
  }

  /**
   * The version of the stream's newest policy. A replica that lacks it, as one may after {@code
   * partition recover}, serves nobody until it has it. Any thread may ask.
   */
  default int orderedVersion(Image image) {
    return 0;
  }

  /**
   * Whether a recovery has taken back the assignment of a quarantined event. The replica serves
   * nobody until it has that again. Any thread may ask, for every fetch.
   */
  default boolean lacksAssignments() {
    return false;
  }

  /**
   * What to scrub from plaintext that is sent to another replica.
   *
   * @param next the version that follows this replica's newest, if one has been ordered
   * @param through the ledger position up to which the last version scrubs
   * @param start how far people may have been reported erased with no scrub of this stream
   */
  record Scrubs(PartitionState.@Nullable AttachedPolicy next, long through, long start) {
    public static final Scrubs OF_EVERYONE = new Scrubs(null, Long.MAX_VALUE, 0);

    /** How far to go on a node whose metadata may be old, given whom the keepers call erased. */
    public long throughGiven(long reported) {
      return reported > start ? Math.max(through, reported) : through;
    }
  }

  /**
   * It covers everyone who may have been reported erased, and nobody whom a later amendment would
   * not know to have been scrubbed. Any thread may ask.
   */
  default Scrubs scrubs(int attachedVersion) {
    return Scrubs.OF_EVERYONE;
  }

  /**
   * Whether an earlier release may have sealed some events wrongly, so that their policy must mask
   * them as they are read. Any thread may ask, for every page.
   */
  default boolean mayBeMissealed() {
    return false;
  }

  /** How many events were quarantined when the history was sealed. Any thread may ask. */
  default long quarantined() {
    return 0;
  }

  /**
   * Tells whether this disk has every file that the notes name now. A learner is promoted only
   * then.
   */
  BooleanSupplier completeness();

  /** The replica is closing. Files under {@link Partition#folder} are deleted with it, if it is. */
  void close();

  /**
   * After {@link #close}, waits until nothing more is written in the partition's folder. It blocks.
   */
  default void awaitWriters() {}
}
