package io.shredlog.imports;

import io.shredlog.cluster.Image;
import io.shredlog.cluster.Metadata;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.env.Futures;
import io.shredlog.env.Loop;
import io.shredlog.env.Refusal;
import io.shredlog.imports.restore.DrillDoubts;
import io.shredlog.imports.source.Source;
import io.shredlog.kafka.events.FetchApi;
import io.shredlog.partitions.PartitionId;
import io.shredlog.partitions.Partitions;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;

/**
 * Tells clients where imported partitions end at their sources. The questions of one moment share a
 * request, and no answer is kept for a later one.
 */
public final class SourceEnds implements FetchApi.Sources {
  private static final Duration LOOK_EVERY = Duration.ofMillis(25);

  // Together, within the five seconds that the least patient clients wait.
  private static final Duration SOURCE_WAIT = Duration.ofSeconds(2);
  private static final Duration COPY_WAIT = Duration.ofMillis(2500);

  private record Batch(Source source, IsolationLevel level) {}

  private final Metadata metadata;
  private final Partitions partitions;
  private final Loop loop;
  private final Function<Import, Optional<Source>> sourceOf;
  private final EndQuestions<Batch> questions;

  SourceEnds(
      Metadata metadata,
      Partitions partitions,
      Loop loop,
      Function<Import, Optional<Source>> sourceOf) {
    this.metadata = metadata;
    this.partitions = partitions;
    this.loop = loop;
    this.sourceOf = sourceOf;
    this.questions = new EndQuestions<>(loop, SourceEnds::send);
  }

  @Override
  public boolean feed(String stream) {
    Image image = metadata.image();
    return Import.refusesAppends(image, stream) || !DrillDoubts.of(image, stream).isEmpty();
  }

  @Override
  public long servedBelow(PartitionId partition) {
    return servedBelow(metadata.image(), partition);
  }

  public static long servedBelow(Rows image, PartitionId partition) {
    Import row = Import.of(image, partition.stream());
    if (row == null) {
      return DrillDoubts.servedBelow(image, partition);
    }
    if (row.finalOffsets() != null || partition.index() >= row.startOffsets().size()) {
      return Long.MAX_VALUE;
    }
    var holes = CheckProgress.of(image, row, partition.index()).holesOf(row);

    return holes.areInDoubt() ? holes.harmlessTo() : Long.MAX_VALUE;
  }

  @Override
  public CompletableFuture<Long> endOf(
      String clientId, PartitionId partition, boolean pastOpen, boolean awaitsCopy) {
    Import row = Import.of(metadata.image(), partition.stream());
    // A copy that has stopped for good will never get further. If this cluster is its own source,
    // the question may be our own.
    if (row == null
        || row.finalOffsets() != null
        || row.stoppedForGood()
        || Source.CLIENT_ID.equals(clientId)) {
      return CompletableFuture.completedFuture(0L);
    }
    var committed = ask(row, partition.index(), IsolationLevel.READ_COMMITTED);
    var end =
        pastOpen && !awaitsCopy
            ? ask(row, partition.index(), IsolationLevel.READ_UNCOMMITTED)
            : committed;
    return committed
        .thenCompose(
            offset ->
                await(
                    () -> isReady(row, partition, offset, awaitsCopy),
                    System.nanoTime() + COPY_WAIT.toNanos()))
        .thenCompose(_ -> end);
  }

  /** Whoever reads a table to its end must not get past a tombstone that the import has missed. */
  private boolean isReady(Import row, PartitionId id, long end, boolean awaitsCopy) {
    Image image = metadata.image();
    if (StreamInfo.require(image, row.stream()).compacted()
        && CheckProgress.of(image, row, id.index()).vouchedThrough(row) < end) {
      return false;
    }
    return !awaitsCopy
        || partitions.find(id).filter(here -> here.state().stableEnd() >= end).isPresent();
  }

  private CompletableFuture<Void> await(BooleanSupplier isReady, long deadlineNanos) {
    if (isReady.getAsBoolean()) {
      return Futures.done();
    }
    if (System.nanoTime() - deadlineNanos > 0) {
      throw Refusal.unavailable("The import is behind its source.");
    }
    return loop.sleep(LOOK_EVERY).thenCompose(_ -> await(isReady, deadlineNanos));
  }

  /** An operator who accepts all positions accepts the ends here too, where there is no better. */
  private CompletableFuture<Long> ask(Import row, int partition, IsolationLevel level) {
    CompletableFuture<Long> answer =
        sourceOf
            .apply(row)
            .map(
                source ->
                    questions.add(
                        new Batch(source, level), new TopicPartition(row.topic(), partition)))
            .orElseGet(
                () ->
                    CompletableFuture.failedFuture(
                        Refusal.unavailable("The import is not running.")))
            .thenApply(end -> Math.min(end, row.limit(partition)));
    return row.groups().allAccepted() ? answer.exceptionally(_ -> 0L) : answer;
  }

  private static void send(Batch batch, Map<TopicPartition, CompletableFuture<Long>> answers) {
    var asked =
        Futures.done()
            .thenApply(_ -> batch.source.askForEnds(answers.keySet(), batch.level, SOURCE_WAIT));
    answers.forEach(
        (partition, answer) ->
            Futures.forward(asked.thenCompose(ends -> ends.apply(partition)), answer));
  }
}
