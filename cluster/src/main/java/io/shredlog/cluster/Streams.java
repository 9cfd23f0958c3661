package io.shredlog.cluster;

import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Creates and deletes streams. Failures are refusals: a taken name is a {@code CONFLICT}. */
public interface Streams {
  /**
   * A stream to be made. Sealed contents need a policy, which the caller has checked.
   *
   * @param retentionMillis how long events are kept, or 0 for ever
   * @param retentionBytes how much each partition keeps, or 0 for everything
   * @param appendTime whether an event's timestamp is when it was appended, not its producer's
   */
  record NewStream(
      String name,
      int partitions,
      StreamInfo.Contents contents,
      @Nullable String policy,
      long retentionMillis,
      long retentionBytes,
      boolean appendTime) {

    /** One whose events keep their producers' timestamps. */
    public NewStream(
        String name,
        int partitions,
        StreamInfo.Contents contents,
        @Nullable String policy,
        long retentionMillis,
        long retentionBytes) {
      this(name, partitions, contents, policy, retentionMillis, retentionBytes, false);
    }
  }

  /** Refuses what a user may not {@link #create}, going by this node's image. */
  void check(NewStream stream);

  /** Completes once the nodes know the stream, having waited a little for its leaders. */
  CompletableFuture<StreamInfo> create(NewStream stream);

  /** The same, with the id that the stream had in a cluster that is being restored. */
  CompletableFuture<StreamInfo> create(NewStream stream, String id);

  /** Its plaintext copies stay listed until each disk has deleted them. */
  default CompletableFuture<Void> delete(String name) {
    return delete(name, false);
  }

  /** The same, with the operator's word that events of unknown people are under no legal hold. */
  CompletableFuture<Void> delete(String name, boolean overrideHolds);

  /** Is asked before a stream is deleted, and refuses if it must stay. */
  @FunctionalInterface
  interface DeletionGuard {
    CompletableFuture<Void> check(StreamInfo stream, boolean overrideHolds);
  }

  /** Sets the guard. A node does so before it serves anyone. */
  void guardDeletion(DeletionGuard guard);
}
