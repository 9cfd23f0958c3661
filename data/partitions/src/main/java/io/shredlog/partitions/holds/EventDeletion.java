package io.shredlog.partitions.holds;

import io.shredlog.cluster.Cleanup;
import io.shredlog.cluster.Grant;
import io.shredlog.cluster.HoldStamp;
import io.shredlog.cluster.MetadataEdit;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.admin.Route;
import io.shredlog.cluster.marks.SavedOffset;
import io.shredlog.env.Futures;
import io.shredlog.env.Method;
import io.shredlog.env.Refusal;
import io.shredlog.env.RequestScope;
import io.shredlog.keyshards.Restoring;
import io.shredlog.partitions.Partitions;
import io.shredlog.partitions.compaction.CompactionPause;
import io.shredlog.partitions.holds.HoldSearch.Stretch;
import io.shredlog.raft.GroupId;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Deletes a partition's oldest events on request, unless a legal hold covers any of them. */
public final class EventDeletion {
  /** As an offset, the partition's end. */
  public static final long END = -1;

  /**
   * What to delete.
   *
   * @param offset the first to keep, or {@link #END}
   * @param keepHeld if the stream has a policy, held events stay as they do under retention, and
   *     don't stop the trim
   */
  public record Trim(
      String stream,
      int partition,
      long offset,
      @Nullable Boolean overrideHolds,
      @Nullable Boolean keepHeld) {
    public Trim(String stream, int partition, long offset, @Nullable Boolean overrideHolds) {
      this(stream, partition, offset, overrideHolds, null);
    }
  }

  /** The first offset that is left. */
  public record Trimmed(long startOffset) {}

  public static final Route<Trim, Trimmed> TRIM =
      Route.action(
          "stream/trim",
          "Delete a partition's oldest events.",
          Grant.ADMIN,
          Trim.class,
          Trimmed.class);

  private static final Method<Stretch, Long> DROP =
      Method.of("log.drop", Method.Lane.CONTROL, Stretch.class, Long.class).asChange();
  private static final Method<Stretch, Long> PURGE =
      Method.of("log.purge", Method.Lane.CONTROL, Stretch.class, Long.class).asChange();
  private static final Duration PER_TRY = Duration.ofSeconds(5);
  private static final Duration LIMIT = Duration.ofSeconds(12);
  private static final String UNFINISHED =
      "The trim has not finished in time, and may still delete the events. Run it again until it succeeds. It is slow if a consumer has --types, since it then reads what it deletes. If none has, see `shredlog cluster status`.";

  private final NodeContext node;
  private final Partitions partitions;
  private final DeletionCheck holds;

  public EventDeletion(NodeContext node, Partitions partitions, DeletionCheck holds) {
    this.node = node;
    this.partitions = partitions;
    this.holds = holds;
  }

  public void serve() {
    node.admin()
        .serve(TRIM, (_, asked) -> node.metadata().latest().thenCompose(rows -> trim(rows, asked)));
    node.env()
        .rpc()
        .serve(
            DROP,
            (_, stretch) ->
                partitions.requireLed(stretch.group()).commands().dropBefore(stretch.before()));
    node.env()
        .rpc()
        .serve(
            PURGE,
            (_, stretch) ->
                partitions.requireLed(stretch.group()).commands().expireBefore(stretch.before()));
  }

  private CompletableFuture<Trimmed> trim(Rows rows, Trim asked) {
    StreamInfo.requireUsers(asked.stream());
    StreamInfo stream = StreamInfo.require(rows, asked.stream());
    if (asked.partition() < 0 || asked.partition() >= stream.partitions()) {
      throw Refusal.notFound("The stream has partitions 0 to " + (stream.partitions() - 1) + ".");
    }
    // Release 0.2.0's restore command trims what its chunks have from before the backup's start.
    if (!Restoring.isLoading(rows)) {
      node.streams().restoreGuard().requireChangeable(rows);
    }
    node.streams().requireSettled(rows, stream, "Delete events");
    if (!Cleanup.deletes(stream.topicSettings()) && !Restoring.isLoading(rows)) {
      throw Refusal.conflict(
          "Stream '%s' is only compacted, so its oldest events may be rows that still stand. Delete rows with tombstones, or set cleanup.policy=compact,delete."
              .formatted(stream.name()));
    }
    GroupId group = stream.group(asked.partition());
    CompletableFuture<Stretch> stretch =
        CompactionPause.admitTrim(node, rows)
            .thenCompose(_ -> partitions.bounds().end(group))
            .thenApply(end -> new Stretch(group, resolve(asked.offset(), end), null))
            .thenCompose(
                doomed -> RequestScope.confirmEmptying(List.of(group)).thenApply(_ -> doomed));
    if (Boolean.TRUE.equals(asked.keepHeld()) && stream.policy() != null) {
      return stretch.thenCompose(
          doomed ->
              dropAndSave(
                  rows,
                  PURGE,
                  doomed,
                  tx ->
                      SavedOffset.EXPIRED.raise(
                          tx, stream.id(), asked.partition(), doomed.before())));
    }
    boolean overrides = Boolean.TRUE.equals(asked.overrideHolds());
    HoldStamp stamp = HoldStamp.of(rows);
    return stretch.thenCompose(
        doomed ->
            holds
                .check(stream, List.of(doomed), overrides, "stream trim")
                .thenCompose(
                    _ ->
                        dropAndSave(
                            rows,
                            DROP,
                            doomed,
                            tx ->
                                SavedOffset.TRIMMED.raiseChecked(
                                    tx,
                                    stream.id(),
                                    asked.partition(),
                                    doomed.before(),
                                    stamp,
                                    overrides))));
  }

  private CompletableFuture<Trimmed> dropAndSave(
      Rows rows, Method<Stretch, Long> method, Stretch doomed, Consumer<MetadataEdit> saving) {
    return drop(method, doomed)
        .thenCompose(start -> save(rows, saving).thenApply(_ -> new Trimmed(start)));
  }

  /** The leader goes on with a trim that its caller has stopped waiting for. */
  private CompletableFuture<Long> drop(Method<Stretch, Long> method, Stretch doomed) {
    return node.leaders()
        .call(doomed.group(), method, doomed, PER_TRY, LIMIT)
        .exceptionallyCompose(
            error ->
                CompletableFuture.failedFuture(
                    Refusal.of(error).kind() == Refusal.Kind.TIMED_OUT
                        ? Refusal.timedOut(UNFINISHED)
                        : error));
  }

  private CompletableFuture<Void> save(Rows rows, Consumer<MetadataEdit> saving) {
    if (Restoring.isLoading(rows)) {
      return Futures.done();
    }
    return node.metadata()
        .update(saving)
        .exceptionally(
            _ -> {
              throw Refusal.timedOut(
                  "The events are deleted, but a recovery may undo that. Run the command again.");
            });
  }

  private static long resolve(long offset, long end) {
    if (offset < END || offset > end) {
      throw Refusal.invalid("Give an offset from 0 to " + end + ", where the partition ends.");
    }
    return offset == END ? end : offset;
  }
}
