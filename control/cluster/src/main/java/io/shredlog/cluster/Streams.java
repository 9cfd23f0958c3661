package io.shredlog.cluster;

import io.shredlog.cluster.marks.Purge;
import io.shredlog.cluster.marks.UsedOffsets;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Creates and deletes streams. Failures are refusals: a taken name is a {@code CONFLICT}. */
public interface Streams {
  /**
   * A stream to be made. Sealed contents need a policy, which the caller has checked.
   *
   * @param contents null for what the {@link StreamRule} for its name says
   * @param retentionMillis how long events are kept, or 0 for ever
   * @param retentionBytes how much each partition keeps, or 0 for everything
   * @param appendTime whether an event's timestamp is when it was appended, not its producer's
   * @param topicSettings the other settings that it is given through Kafka's admin API
   */
  record NewStream(
      String name,
      int partitions,
      StreamInfo.@Nullable Contents contents,
      @Nullable String policy,
      long retentionMillis,
      long retentionBytes,
      boolean appendTime,
      @Nullable Map<String, String> topicSettings) {

    /** One whose events keep their producers' timestamps. */
    public NewStream(
        String name,
        int partitions,
        StreamInfo.@Nullable Contents contents,
        @Nullable String policy,
        long retentionMillis,
        long retentionBytes) {
      this(name, partitions, contents, policy, retentionMillis, retentionBytes, false, null);
    }

    /** A copy of that one. With a policy it is sealed throughout, however far its migration was. */
    public static NewStream like(StreamInfo stream) {
      return new NewStream(
          stream.name(),
          stream.partitions(),
          stream.policy() == null ? stream.contents() : StreamInfo.Contents.SEALED,
          stream.policy(),
          stream.retentionMillis(),
          stream.retentionBytes(),
          stream.appendTime(),
          stream.topicSettings());
    }

    public NewStream withPolicy(@Nullable String other) {
      return holding(contents, other);
    }

    public NewStream holding(StreamInfo.@Nullable Contents what, @Nullable String other) {
      return new NewStream(
          name,
          partitions,
          what,
          other,
          retentionMillis,
          retentionBytes,
          appendTime,
          topicSettings);
    }
  }

  /**
   * A change to a stream. What is null stays as it is.
   *
   * @param partitions how many it is to have in all
   * @param topicSettings settings of Kafka's to set; an empty value removes one
   * @param overrideHolds the operator's word that events of unknown people are under no legal hold.
   *     Retention goes by it until the next hold is placed.
   */
  record Alteration(
      String name,
      @Nullable Integer partitions,
      @Nullable Long retentionMillis,
      @Nullable Long retentionBytes,
      @Nullable Map<String, String> topicSettings,
      @Nullable Boolean overrideHolds) {}

  /** Refuses what a user may not {@link #create}, going by this node's image. */
  void check(NewStream stream);

  /** Completes once the nodes know the stream, having waited a little for its leaders. */
  CompletableFuture<StreamInfo> create(NewStream stream);

  /** The same, with an edit that is made just after the stream, in its commit. */
  CompletableFuture<StreamInfo> createWith(NewStream stream, Consumer<MetadataEdit> alongside);

  /** The same, with the id that the stream had in a cluster that is being restored. */
  CompletableFuture<StreamInfo> create(NewStream stream, String id);

  /**
   * On a drill that is taking over, gives each of those streams its name and all its partitions, in
   * one commit. One that is lacking is made empty, in place of any other of its name.
   *
   * @param whenMade is given the lost original, just after that
   */
  CompletableFuture<Void> inherit(
      List<StreamInfo> lost, BiConsumer<MetadataEdit, StreamInfo> whenMade);

  /** Refuses a change that can't be made, going by this node's image. */
  void check(Alteration change);

  /**
   * Gives a mirror as many partitions as its source now has, in one commit with the import's own
   * changes.
   */
  CompletableFuture<Void> growMirror(String name, int partitions, Consumer<MetadataEdit> alongside);

  /** Its plaintext copies stay listed until each disk has deleted them. */
  default CompletableFuture<Void> delete(String name) {
    return delete(name, false);
  }

  /** The same, with the operator's word that events of unknown people are under no legal hold. */
  CompletableFuture<Void> delete(String name, boolean overrideHolds);

  /** Replaces one of the cluster's own streams with an empty one, which keeps its consumers. */
  CompletableFuture<Void> discardOwn(StreamInfo stream);

  /** Is asked before any of a stream's events may go unread, and refuses if they must stay. */
  @FunctionalInterface
  interface DeletionGuard {
    /** Gives whether it had to look at the events, so that further ones would matter too. */
    CompletableFuture<Boolean> check(StreamInfo stream, boolean overrideHolds);

    /** The same, for a change of settings by which the stream keeps less. */
    default CompletableFuture<Boolean> checkAlteration(StreamInfo stream, boolean overrideHolds) {
      return check(stream, overrideHolds);
    }
  }

  /** Sets the guard. A node does so before it serves anyone. */
  void guardDeletion(DeletionGuard guard);

  /** Finds an offset that no partition of a stream has passed, once it takes no appends. */
  @FunctionalInterface
  interface FinalOffset {
    CompletableFuture<Long> of(StreamInfo stream);
  }

  /** Sets how a deletion finds its {@link UsedOffsets}. A node does so before it serves anyone. */
  void findFinalOffsetsBy(FinalOffset finder);

  /** Sets how a classification finds what a stream has deleted, in the same way. */
  void findPurgesBy(Function<StreamInfo, CompletableFuture<Purge>> finder);

  /**
   * Refuses while a migration or an import is comparing the stream's partitions with another copy.
   *
   * @param action what to do afterwards instead, such as "Add partitions"
   */
  void requireSettled(Rows rows, StreamInfo stream, String action);

  /** Whether the stream is still a copy of another cluster's topic, and so takes no appends. */
  boolean isMirror(Rows rows, String name);

  /**
   * Sets how {@link #isMirror} tells. A node does so before it serves anyone.
   *
   * @param origins gives the id of the topic that a stream still copies, by the stream's name
   */
  void findMirrorsBy(BiFunction<Rows, String, Optional<String>> origins);

  RestoreGuard restoreGuard();

  /** Sets the guard. A node does so before it serves anyone. */
  void guardRestores(RestoreGuard guard);
}
