package io.shredlog.backup.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.shredlog.backup.api.BackupRoutes;
import io.shredlog.backup.api.BackupRoutes.Bounds;
import io.shredlog.backup.api.BackupRoutes.Events;
import io.shredlog.backup.api.BackupRoutes.EventsFrom;
import io.shredlog.backup.api.Manifest.Assigned;
import io.shredlog.cluster.Metadata;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.Releases;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.env.Env;
import io.shredlog.env.Futures;
import io.shredlog.env.Refusal;
import io.shredlog.env.Release;
import io.shredlog.env.Sha256;
import io.shredlog.keyshards.Keys;
import io.shredlog.migration.model.MisplacedValues;
import io.shredlog.partitions.Deletions;
import io.shredlog.partitions.LogCut;
import io.shredlog.partitions.Partition;
import io.shredlog.partitions.PartitionEvents;
import io.shredlog.partitions.PartitionState;
import io.shredlog.partitions.Sealing;
import io.shredlog.partitions.StoredBatch;
import io.shredlog.partitions.StoredEvents;
import io.shredlog.partitions.StoredPage;
import io.shredlog.partitions.quarantine.Quarantines;
import io.shredlog.raft.core.Terms;
import io.shredlog.records.BatchHeader;
import io.shredlog.records.BatchWriter;
import io.shredlog.records.BlockBatch;
import io.shredlog.records.Compression;
import io.shredlog.records.EventBatch;
import io.shredlog.records.LargeEventException;
import io.shredlog.schemas.MissingSchemas;
import io.shredlog.sealing.Form;
import io.shredlog.sealing.SealPlan;
import io.shredlog.sealing.StreamRules;
import io.shredlog.sealing.block.BlockReader;
import io.shredlog.sealing.ids.KeyId;
import io.shredlog.sealing.policy.Amendment;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Reads a chunk of a stream's newest generation from a replica. History that a migration has yet to
 * retire is sealed on the way out, so the backup adds no plaintext for an erasure to wait for. So
 * are events that an amendment has since given to other people, or another type.
 */
final class ChunkReader {
  private static final int STORED_BYTES = 3 << 20;
  private static final int UNSEALED_BYTES = 1 << 20;
  private static final int BATCH_BYTES = 128 << 10;

  /** A chunk that is sealed on the way out ends once its events take this much. */
  private static final int DECODED_BYTES = 4 << 20;

  private record Part(EventBatch events, Form form, SealPlan plan) {}

  private final Env env;
  private final Keys keys;
  private final Metadata metadata;
  private final Quarantines quarantines;

  ChunkReader(NodeContext node, Keys keys) {
    this.env = node.env();
    this.quarantines = new Quarantines(node, keys);
    this.keys = keys;
    this.metadata = node.metadata();
  }

  /** Kafka batches, not yet encrypted, that start at the offset. */
  CompletableFuture<Events> read(Partition partition, EventsFrom asked) {
    StreamInfo stream = asked.place().stream().info();
    long offset = asked.offset();
    LogCut cut = asked.cut();
    return partition
        .largeEvents()
        .run(
            env.threads().bulk(),
            limit ->
                Futures.done()
                    .thenCompose(_ -> read(partition, stream, offset, cut, limit))
                    .exceptionallyCompose(error -> refuseIfTooLarge(asked, error)))
        .thenApply(
            events -> {
              // Events that have been copied elsewhere no longer say whose they are.
              if (cut != null
                  && Math.min(events.to(), partition.state().inPlaceFrom())
                      > Math.max(offset, cut.stableEnd())) {
                throw BackupRoutes.overtaken(
                    "Stream '%s' was retired or trimmed during the backup."
                        .formatted(stream.name()));
              }
              return events;
            });
  }

  /** The size is known here before anything large has been read, or has had to wait for room. */
  private static CompletableFuture<Events> refuseIfTooLarge(EventsFrom asked, Throwable error) {
    return CompletableFuture.failedFuture(
        Futures.cause(error) instanceof LargeEventException large
                && !asked.hasRoomFor(2 * large.bytes())
            ? PendingChunks.tooLarge()
            : error);
  }

  private CompletableFuture<Events> read(
      Partition partition,
      StreamInfo stream,
      long offset,
      @Nullable LogCut cut,
      int largestEventBytes) {
    PartitionState state = partition.state();
    PartitionEvents source = cut == null ? partition : partition.asOf(cut);
    long last = cut == null ? state.stableEnd() : cut.end();
    int generation = stream.newestGeneration();
    if (generation > 0
        && state.oldestGeneration() <= generation
        && state.versionsOf(generation).stream().noneMatch(p -> p.text().equals(stream.policy()))) {
      throw Refusal.unavailable("The stream's policy is still being attached. Try again.");
    }
    if (offset < state.startOffset()) {
      throw BackupRoutes.overtaken(
          "Retention deleted events of '%s' before the backup reached them."
              .formatted(stream.name()));
    }
    boolean stored =
        generation <= state.oldestGeneration()
            || (generation <= state.generation() && offset >= state.boundary(generation));
    if (stored && !mayBeOutdated(partition, stream, offset)) {
      return source
          .readStored(generation, offset, STORED_BYTES, largestEventBytes)
          .thenApplyAsync(
              page -> copy(stream, offset, page, largestEventBytes), env.threads().bulk());
    }
    long end =
        stored || state.generation() < generation
            ? last
            : Math.min(
                Math.min(last, state.boundary(generation)),
                partition.history().rangeEnd(generation, offset));
    boolean isSealed =
        stored || (hasAnonymous(partition) && partition.history().sealedBy(generation, offset) > 0);
    var nobodys =
        new NobodysKeys(source, generation, quarantines.currentKey(stream.id()), largestEventBytes);
    return source
        .readPlaintext(
            stored ? generation : generation - 1, offset, end, UNSEALED_BYTES, largestEventBytes)
        .thenCompose(
            page -> {
              var events = new StoredEvents(page, offset, Long.MAX_VALUE, largestEventBytes);
              return nobodys
                  .between(offset, isSealed ? page.endOffset() : offset, env.threads().bulk())
                  .thenComposeAsync(
                      kept -> seal(partition, stream, offset, events, stored, kept),
                      env.threads().bulk());
            });
  }

  /**
   * Whether stored events may have other owners or types than the newest policy gives them. A
   * restore has only that policy, and believes what is stored.
   */
  private boolean mayBeOutdated(Partition partition, StreamInfo stream, long offset) {
    PartitionState.AttachedPolicy policy = partition.state().policy();
    if (policy == null || policy.generation() != stream.newestGeneration()) {
      return false;
    }
    Rows rows = metadata.image();
    MisplacedValues search = rows.get(MisplacedValues.TABLE, stream.id());
    boolean searched = search != null && search.searchedVersion() >= policy.version();
    Amendment.Effect effect = partition.amendedAt(policy.generation(), offset);
    return effect.retypes()
        || effect.namesMore()
        || (effect.reattribution() != null && !searched)
        || MisplacedValues.copyOf(rows, stream.id()) != null;
  }

  /**
   * What is saved for an offset changes with the policy, an assignment, compaction and a recovery.
   * Below the expired offset it changes with every legal hold, so nothing is said of a partition
   * with those.
   */
  static Bounds boundsOf(Partition partition) {
    // Asked first, so that whatever has superseded an event by then is below the end.
    long rewrites = partition.files().rewrites();
    PartitionState state = partition.state();
    PartitionState.AttachedPolicy policy = state.policy();
    String past =
        "%d %s %s"
                .formatted(
                    Terms.recoveries(partition.replica().status().term()),
                    partition.assignedOffsets(),
                    policy == null ? "" : policy.version() + policy.text())
            + (rewrites == 0 ? "" : " " + rewrites)
            // Release 0.4.0 gave some anonymous events the backup's day, so none of its chunks is
            // shared.
            + (hasAnonymous(partition) ? " with their days" : "");
    List<Assigned> assigned =
        partition.assignedOffsets().stream()
            .map(at -> new Assigned(at, partition.assignedTo(at).stream().map(KeyId::hex).toList()))
            .toList();
    Deletions deletions = partition.deletions();
    boolean keepsHeld = state.expiredOffset() > state.startOffset();
    return new Bounds(
        state.startOffset(),
        state.stableEnd(),
        keepsHeld ? null : Sha256.hex(past.getBytes(UTF_8)),
        assigned.isEmpty() ? null : assigned,
        deletions.equals(Deletions.NONE) ? null : deletions,
        rewrites == 0 ? null : rewrites);
  }

  private static boolean hasAnonymous(Partition partition) {
    PartitionState.AttachedPolicy policy = partition.state().policy();
    return policy != null && !partition.rules(policy).policy().anonymous().isEmpty();
  }

  static Refusal changed(StreamInfo stream) {
    return BackupRoutes.overtaken(
        "Stream '%s' began a migration during the backup.".formatted(stream.name()));
  }

  private Events copy(StreamInfo stream, long offset, StoredPage page, int largestEventBytes) {
    Form expected = stream.newestGeneration() == 0 ? Form.PRODUCED : Form.SEALED;
    var batches = new ArrayList<ByteBuffer>();
    var rest = new EventBatch();
    var split = new BatchWriter(Compression.SPLIT);
    var whole = new BatchWriter(Compression.ZSTD);
    boolean keepsBlocks = Releases.allows(metadata.image(), Release.V0_7);
    long end = page.endOffset();
    for (StoredBatch batch : page.batches()) {
      if (batch.form() != expected) {
        throw changed(stream);
      }
      boolean block = BlockBatch.isBlock(batch.bytes());
      if (batch.baseOffset() >= offset && (keepsBlocks || !block)) {
        batches.add(batch.bytes().duplicate());
        continue;
      }
      long next =
          batch.readWindow(rest.clear(), offset, Long.MAX_VALUE, largestEventBytes, _ -> true);
      batches.add(ByteBuffer.wrap((block ? split : whole).clear().addAll(rest).toArray()));
      if (next < batch.endOffset()) {
        end = next;
        break;
      }
    }
    return new Events(offset, end, joined(batches));
  }

  /**
   * A chunk's batches, with a split one for each templated block. Backups are made far more often
   * than they are read, so the reader pays for this.
   */
  byte[] withoutBlocks(byte[] chunk) {
    List<ByteBuffer> batches = BatchHeader.split(ByteBuffer.wrap(chunk));
    if (batches.stream().noneMatch(BlockBatch::isBlock)) {
      return chunk;
    }
    var events = new EventBatch();
    var writer = new BatchWriter(Compression.SPLIT);
    var result = new ArrayList<ByteBuffer>();
    for (ByteBuffer batch : batches) {
      if (BlockBatch.isBlock(batch)) {
        new BlockReader(batch, _ -> true)
            .read(keys.hasherForReads(), 0, Long.MAX_VALUE, events.clear());
        result.add(ByteBuffer.wrap(writer.clear().addAll(events).toArray()));
      } else {
        result.add(batch);
      }
    }
    return joined(result);
  }

  /** A chunk's batches, less their events below an offset. */
  CompletableFuture<byte[]> dropBefore(Partition partition, long offset, byte[] chunk) {
    return partition
        .largeEvents()
        .run(
            env.threads().bulk(),
            limit -> env.threads().bulk().submit(() -> dropBefore(offset, chunk, limit)));
  }

  private static byte[] dropBefore(long offset, byte[] chunk, int largestEventBytes) {
    var batches = new ArrayList<ByteBuffer>();
    var rest = new EventBatch();
    var writer = new BatchWriter(Compression.ZSTD);
    for (ByteBuffer batch : BatchHeader.split(ByteBuffer.wrap(chunk))) {
      if (BatchHeader.baseOffset(batch) >= offset) {
        batches.add(batch);
        continue;
      }
      for (long next = offset; next <= BatchHeader.lastOffset(batch); ) {
        next = rest.clear().readWindow(batch, next, Long.MAX_VALUE, largestEventBytes);
        batches.add(ByteBuffer.wrap(writer.clear().addAll(rest).toArray()));
      }
    }
    return joined(batches);
  }

  private static byte[] joined(List<ByteBuffer> batches) {
    var all = ByteBuffer.allocate(batches.stream().mapToInt(ByteBuffer::remaining).sum());
    batches.forEach(all::put);
    return all.array();
  }

  /** Events that are {@code stored} in this generation were taken by some version of its policy. */
  private CompletableFuture<Events> seal(
      Partition partition,
      StreamInfo stream,
      long offset,
      StoredEvents source,
      boolean stored,
      NobodysKeys.Found kept) {
    PartitionState.AttachedPolicy policy = partition.state().policy();
    if (policy == null || policy.generation() != stream.newestGeneration()) {
      throw changed(stream);
    }
    var parts = new ArrayList<Part>();
    var sealing = new Sealing(env, keys, quarantines);
    StreamRules rules =
        stored
            ? partition.rules(policy)
            : Quarantines.forHistory(
                metadata.image(), keys, stream.id(), policy.generation(), partition.rules(policy));
    for (long bytes = 0; source.hasMore() && bytes < DECODED_BYTES; ) {
      var events = new EventBatch();
      SealPlan plan =
          stored
              ? SealPlan.forWindows().refusingNothing().keepingQuarantined(kept.quarantine())
              : SealPlan.forWindows();
      var part =
          new Part(events, source.decode(events, BATCH_BYTES), plan.keepingDays(kept.days()));
      parts.add(part);
      sealing.scan(stream.id(), rules, part.events, part.form, part.plan);
      source.resumeAfter(part.plan);
      bytes += Math.max(events.heldBytes(), part.plan.growthBytes());
      if (!part.plan.unknownSchemas().isEmpty()) {
        throw Refusal.conflict(
            "Stream '%s' has events that can't be sealed yet. %s"
                .formatted(
                    stream.name(), MissingSchemas.lacking(MissingSchemas.namesIn(part.plan))));
      } else if (!part.plan.sealable()) {
        throw Refusal.conflict(
            "Stream '%s' has events that its policy can't attribute, so they can't be sealed. Amend the policy (see `shredlog policy check`), or leave it out with --skip-stream."
                .formatted(stream.name()));
      }
    }
    long end = source.position();
    return sealing
        .findKeys(Keys.Urgency.BULK)
        .thenApplyAsync(
            _ -> {
              var batches = new BatchWriter(Compression.ZSTD);
              var sealed = new EventBatch();
              for (Part part : parts) {
                sealing.seal(part.plan, sealed.clear());
                batches.addAll(sealed).endBatch();
              }
              return new Events(offset, end, batches.toArray());
            },
            env.threads().bulk())
        .whenComplete((_, _) -> sealing.clear());
  }
}
