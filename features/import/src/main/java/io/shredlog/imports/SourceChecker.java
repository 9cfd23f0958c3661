package io.shredlog.imports;

import io.shredlog.cluster.Metadata;
import io.shredlog.env.Futures;
import io.shredlog.env.Refusal;
import io.shredlog.imports.SourceReader.Run;
import io.shredlog.partitions.EventPage;
import io.shredlog.partitions.Partition;
import io.shredlog.partitions.View;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.LogTruncationException;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.jspecify.annotations.Nullable;

/**
 * Reads the source a second time, and compares it with what this node's disk gives a consumer. It
 * shares nothing with the copier but the log, and promotion waits for it.
 *
 * <p>While the copier works through history, this rests most of the time. It never stops, so that a
 * fault shows early, and the oldest events are compared before the source's retention takes them.
 */
final class SourceChecker implements ImportTask {
  private static final int PAGE_BYTES = 2 << 20;
  private static final int REST_PER_WORK = 9;
  private static final long LONGEST_REST_NANOS = Duration.ofSeconds(10).toNanos();
  private static final long SAVE_PERIOD_NANOS = Duration.ofMillis(250).toNanos();

  /** In less time than this, a source can't be stopped, put back to an image and started. */
  private static final long SILENCE_NANOS = Duration.ofSeconds(2).toNanos();

  private final SourceTopic source;
  private final Import row;
  private final LedPartitions led;
  private final Metadata metadata;
  private final BooleanSupplier copierIsBusy;
  private final EventPage ours = new EventPage();
  private final Map<Integer, CheckProgress> progress = new HashMap<>();
  private Map<Integer, Partition> partitions = Map.of();

  /** Where each log ended when the reader was opened. */
  private final Map<Integer, Long> copiedFirst = new HashMap<>();

  /** The partitions whose next events may not follow on from those that were compared. */
  private final Set<Integer> doubted = new HashSet<>();

  private long heardAtNanos = System.nanoTime();
  private @Nullable HistoryCheck history;
  private @Nullable SourceReader reader;
  private CompletableFuture<Void> saving = Futures.done();
  private long savedAtNanos = System.nanoTime();

  SourceChecker(
      SourceTopic source, LedPartitions led, Metadata metadata, BooleanSupplier copierIsBusy) {
    this.copierIsBusy = copierIsBusy;
    this.source = source;
    this.row = led.row();
    this.led = led;
    this.metadata = metadata;
  }

  @Override
  public void step() throws InterruptedException {
    Map<Integer, Partition> now = led.now();
    if (reader == null || !now.equals(partitions)) {
      reset();
      partitions = now;
      if (now.isEmpty()) {
        Thread.sleep(100);
        return;
      }
      reader = new SourceReader(source, row, resumePoints());
      doubted.addAll(now.keySet());
    }
    long beganNanos = System.nanoTime();
    try {
      List<Run> runs = reader.poll();
      requireSameHistory(runs);
      runs.forEach(this::check);
    } catch (LogTruncationException e) {
      source.requireUnchanged(row);
      throw HistoryCheck.truncated(e);
    } catch (OffsetOutOfRangeException trimmed) {
      reset();
      Thread.sleep(1000);
    }
    if (saving.isDone() && System.nanoTime() - savedAtNanos > SAVE_PERIOD_NANOS) {
      save();
      savedAtNanos = System.nanoTime();
    }
    rest(
        Math.min(
            (long) REST_PER_WORK * led.lanes() * (System.nanoTime() - beganNanos),
            LONGEST_REST_NANOS));
  }

  /** Comes after the reading, so that the source can't change unseen between the two. */
  private void requireSameHistory(List<Run> runs) {
    if (runs.isEmpty()) {
      return;
    }
    if (System.nanoTime() - heardAtNanos > SILENCE_NANOS) {
      doubted.addAll(partitions.keySet());
    }
    List<CheckProgress> due = new ArrayList<>();
    for (Run run : runs) {
      if (doubted.contains(run.partition())) {
        due.add(progress.get(run.partition()));
      }
    }
    if (!due.isEmpty()) {
      history = history == null ? new HistoryCheck(source, row) : history;
      history.require(due);
      due.forEach(checked -> doubted.remove(checked.partition()));
    }
    heardAtNanos = System.nanoTime();
  }

  private void rest(long nanos) throws InterruptedException {
    long untilNanos = System.nanoTime() + nanos;
    while (copierIsBusy.getAsBoolean() && System.nanoTime() - untilNanos < 0) {
      Thread.sleep(20);
    }
  }

  private Map<Integer, Long> resumePoints() {
    List<Long> earliest = source.offsets(row.startOffsets().size(), OffsetSpec.earliest());
    Map<Integer, Long> points = new HashMap<>();
    partitions.forEach(
        (index, partition) -> {
          copiedFirst.put(index, partition.state().appendedEnd());
          forgetIfLost(partition);
          // Only what was copied may be skipped: the copier must be left to notice a loss.
          long trimmed = Math.min(earliest.get(index), partition.state().appendedEnd());
          CheckProgress checked =
              CheckProgress.of(metadata.image(), row, index)
                  .skippedTo(Math.max(trimmed, partition.state().movedOffset()));
          progress.put(index, checked);
          points.put(index, checked.through());
        });
    return points;
  }

  /** A log that was recovered or restored is copied again, so its comparison starts afresh. */
  private void forgetIfLost(Partition partition) {
    int index = partition.id().index();
    CheckProgress checked = CheckProgress.of(metadata.image(), row, index);
    if (checked.through()
        > Math.max(partition.state().appendedEnd(), row.startOffsets().get(index))) {
      source.await(partition.replica().confirmLeadership());
      source.await(metadata.update(tx -> tx.delete(CheckProgress.TABLE, checked.key())));
    }
  }

  private void check(Run run) {
    Partition partition = Objects.requireNonNull(partitions.get(run.partition()));
    awaitCopied(partition, run.to());
    var view = new View(partition.state().oldestGeneration(), true, true);
    var comparison =
        new RunComparison(
            run,
            copiedFirst.getOrDefault(run.partition(), 0L),
            led.partitions().servedEvents(partition),
            () -> source.await(led.partitions().learnOfErasures()));
    for (long offset = run.from(); offset < run.to(); ) {
      source.await(partition.readInto(ours, view, offset, run.to(), PAGE_BYTES));
      if (partition.state().movedOffset() > offset) {
        throw Refusal.unavailable("Retention has overtaken the comparison, which will skip ahead.");
      }
      comparison.add(ours.events(), ours::type);
      offset = ours.endOffset();
    }
    Map<String, Long> equal = comparison.finish();
    // Only compaction takes events from the middle of a log.
    if (comparison.unmatched() > 0 && !TopicSettings.of(source).mayCompact()) {
      throw HistoryCheck.truncated(run.partition());
    }
    progress.computeIfPresent(
        run.partition(),
        (_, checked) -> checked.advanced(run.to(), equal, comparison.unmatched(), run.last()));
  }

  private static void awaitCopied(Partition partition, long offset) {
    while (partition.state().appendedEnd() < offset) {
      if (!partition.replica().status().leading() || Thread.currentThread().isInterrupted()) {
        throw Refusal.notLeader(null);
      }
      LockSupport.parkNanos(Duration.ofMillis(5).toNanos());
    }
  }

  private void save() {
    List<CheckProgress> news =
        progress.values().stream()
            .filter(
                c -> c.through() > CheckProgress.of(metadata.image(), row, c.partition()).through())
            .toList();
    if (news.isEmpty()) {
      return;
    }
    // If this fails, the next save carries the same news.
    saving =
        metadata.update(
            tx -> {
              for (CheckProgress checked : news) {
                if (checked.through() > CheckProgress.of(tx, row, checked.partition()).through()) {
                  tx.put(CheckProgress.TABLE, checked.key(), checked);
                }
              }
            });
  }

  @Override
  public void reset() {
    progress.clear();
    try (var _ = reader;
        var _ = history) {
      reader = null;
      history = null;
    }
  }
}
