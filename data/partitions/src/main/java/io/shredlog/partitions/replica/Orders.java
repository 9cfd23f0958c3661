package io.shredlog.partitions.replica;

import io.shredlog.cluster.Image;
import io.shredlog.cluster.RestoredPartition;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.Streams;
import io.shredlog.cluster.marks.Closing;
import io.shredlog.cluster.marks.ExpectedPolicy;
import io.shredlog.cluster.marks.SavedOffset;
import io.shredlog.cluster.recovery.RecoveryCount;
import io.shredlog.keyshards.Restoring;
import io.shredlog.partitions.Partition;
import io.shredlog.partitions.PartitionHistory;
import io.shredlog.partitions.PartitionId;
import io.shredlog.partitions.PartitionState;
import org.jspecify.annotations.Nullable;

/**
 * What one image of the metadata demands of one partition. A log can lack any of it, above all
 * after a recovery, so every such comparison is made here.
 *
 * @param stream null once it has been deleted
 * @param closing whether the stream is deleted, or about to be deleted or promoted
 * @param restoring whether a backup is being loaded into it alone
 * @param leastRecoveries see {@link RecoveryCount#inForce}
 * @param policyVersion see {@link PartitionHistory#orderedVersion}
 * @param expectedPolicy see {@link ExpectedPolicy}
 * @param deletedTo how far the partition has been trimmed, or has expired. A drill leaves what had
 *     expired, since its stream may have yet to get the policy by which holds are kept.
 * @param expiredTo see {@link SavedOffset#EXPIRED}
 */
public record Orders(
    Image image,
    @Nullable StreamInfo stream,
    boolean closing,
    boolean restoring,
    long leastRecoveries,
    int policyVersion,
    @Nullable String expectedPolicy,
    long deletedTo,
    long expiredTo,
    OffsetFloor floor) {

  static Orders of(Image image, Streams streams, Partition partition) {
    String streamId = partition.streamId();
    PartitionId id = partition.id();
    StreamInfo named = image.get(StreamInfo.TABLE, id.stream());
    StreamInfo stream = named != null && named.id().equals(streamId) ? named : null;
    long expiredTo = SavedOffset.EXPIRED.of(image, streamId, id.index());
    return new Orders(
        image,
        stream,
        // The commit that deletes a stream lifts its mark too.
        stream == null || image.get(Closing.TABLE, streamId) != null,
        RestoredPartition.loadingInto(image, streamId, id.index()) != null,
        stream == null ? 0 : RecoveryCount.inForce(image, stream.group(id.index())),
        partition.history().orderedVersion(image),
        ExpectedPolicy.textFor(image, streamId),
        Math.max(
            SavedOffset.TRIMMED.of(image, streamId, id.index()),
            expiredTo > 0 && Restoring.find(image) == null ? expiredTo : 0),
        expiredTo,
        new OffsetFloor(image, streams, id, streamId));
  }

  /** An image is never changed, so the same object has the same orders. */
  @SuppressWarnings("ReferenceEquality")
  boolean areFrom(Image other) {
    return image == other;
  }

  /** Whether the stream's retention goes by its events' timestamps. */
  boolean expiresByTime() {
    return stream != null && stream.keptMillis() > 0;
  }

  public boolean policyIsLackedBy(PartitionState state) {
    PartitionState.AttachedPolicy policy = state.policy();
    return (policy == null ? 0 : policy.version()) < policyVersion;
  }

  boolean trimIsLackedBy(PartitionState state) {
    // Nothing is trimmed during a migration, and only one that is being repeated ends by itself.
    return state.expiredOffset() < trimOf(state)
        && (!state.migrating()
            || (stream != null && stream.oldestGeneration() > state.oldestGeneration()));
  }

  /** How far a log in this state is to be trimmed. */
  public long trimOf(PartitionState state) {
    return Math.min(deletedTo, state.appendedEnd());
  }

  /**
   * Whether a log lacks a generation in which the stream seals, or has lost its policy. Only a
   * recovery takes back an amendment that has completed. One that is under way allows for the
   * events that come before it is attached.
   */
  boolean outdateSealingBy(Applied applied, long term, PartitionHistory history) {
    int oldest = stream == null ? 0 : stream.oldestGeneration();
    PartitionState state = applied.state();
    return state.generation() < Math.max(oldest, history.sealedEverywhere(image))
        || (state.generation() > 0 && applied.recoveredBy(term) && policyIsLackedBy(state));
  }
}
