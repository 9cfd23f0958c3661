package io.shredlog.cluster.streams;

import io.shredlog.cluster.HoldStamp;
import io.shredlog.cluster.Metadata;
import io.shredlog.cluster.MetadataEdit;
import io.shredlog.cluster.Placement;
import io.shredlog.cluster.RestoredPartition;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.Streams.DeletionGuard;
import io.shredlog.cluster.Streams.FinalOffset;
import io.shredlog.cluster.marks.Closing;
import io.shredlog.cluster.marks.KeptInPlace;
import io.shredlog.cluster.marks.PassingMark;
import io.shredlog.cluster.marks.SavedOffset;
import io.shredlog.cluster.marks.UsedOffsets;
import io.shredlog.cluster.placement.StreamOnDisk;
import io.shredlog.cluster.readers.LastSealedConsumers;
import io.shredlog.cluster.readers.Recipients;
import io.shredlog.cluster.readers.UnclaimedGroup;
import io.shredlog.cluster.recovery.RecoveryCount;
import io.shredlog.env.Env;
import io.shredlog.env.Futures;
import io.shredlog.env.Refusal;
import io.shredlog.env.RequestScope;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;

/**
 * Deletes one stream, by the id first seen: a second run must neither fail nor take a new stream of
 * the same name.
 *
 * <p>Invariant: at the commit, the guard has seen every event and every acknowledged hold, the
 * ledger has the stream's policy, and the stream has given out no offset past those that are
 * recorded as used.
 */
record StreamDeletion(
    Env env,
    Metadata metadata,
    StreamInfo stream,
    HoldStamp stamp,
    FinalOffset finalOffset,
    BiFunction<Rows, String, Optional<String>> origins) {
  private static final Duration LONGEST_CLOSING = Duration.ofSeconds(20);

  /** Has the controller lift the marks that a node left when it stopped. */
  static void reopenAbandoned(Env env, Metadata metadata) {
    PassingMark.liftOld(env.threads().controlLoop(), metadata, Closing.TABLE, LONGEST_CLOSING);
  }

  /** Appends go on through the first search, which may be long, and stop only for what they add. */
  CompletableFuture<Void> run(DeletionGuard guard, boolean overrideHolds) {
    return guard
        .check(stream, overrideHolds)
        .thenCompose(_ -> closeAndDelete(guard, overrideHolds));
  }

  private CompletableFuture<Void> closeAndDelete(DeletionGuard guard, boolean overrideHolds) {
    var closing = new Closing(stream.id(), env.entropy().hex(16));
    return metadata
        .update(tx -> closing.saveIn(tx))
        .thenCompose(_ -> metadata.awaitEnforced().exceptionally(StreamDeletion::notBegun))
        .thenCompose(_ -> guard.check(stream, overrideHolds))
        .thenCompose(_ -> finalOffset.of(stream))
        .thenCompose(
            end ->
                RequestScope.confirmEmptying(stream.groups())
                    .thenCompose(_ -> metadata.update(tx -> delete(tx, closing, end))))
        .exceptionallyCompose(
            error ->
                RequestScope.regardless(() -> metadata.update(closing::lift))
                    .handle((_, _) -> Futures.cause(error))
                    .thenCompose(CompletableFuture::failedFuture));
  }

  /** That failure would say that the change is made, which only the mark is. */
  private static Void notBegun(Throwable unconfirmed) {
    throw Refusal.unavailable(
        "The stream is not deleted: a log node may still take appends, and too few keepers answer. Try again.");
  }

  private void delete(MetadataEdit tx, Closing closing, long end) {
    StreamInfo now = tx.get(StreamInfo.TABLE, stream.name());
    if (now != null && now.id().equals(stream.id())) {
      stamp.requireCurrent(tx);
      boolean reopened = !(closing.stands(tx) && now.partitions() == stream.partitions());
      if (reopened
          || now.contents() != stream.contents()
          || !Objects.equals(now.policy(), stream.policy())) {
        throw Refusal.unavailable("The stream changed while it was being deleted. Try again.");
      }
      UsedOffsets.add(tx, now.name(), end, origins.apply(tx, now.name()).orElse(null));
      remove(tx, now);
    }
    closing.lift(tx);
  }

  static void remove(MetadataEdit tx, StreamInfo stream) {
    StreamInfo.remove(tx, stream.name());
    StreamOnDisk.forget(tx, stream);
    SavedOffset.forget(tx, stream.id());
    RestoredPartition.forget(tx, stream.id());
    UnclaimedGroup.forget(tx, stream.id());
    KeptInPlace.set(tx, stream.id(), false);
    HoldStamp.forgetOverride(tx, stream.id());
    stream.groups().forEach(group -> Placement.remove(tx, group));
    stream.groups().forEach(group -> RecoveryCount.forget(tx, group));
    LastSealedConsumers.keep(tx, stream);
    Recipients.removeAll(tx, stream);
  }
}
