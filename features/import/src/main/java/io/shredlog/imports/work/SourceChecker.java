package io.shredlog.imports.work;

import io.shredlog.cluster.Metadata;
import io.shredlog.cluster.MetadataEdit;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.env.Futures;
import io.shredlog.env.Refusal;
import io.shredlog.imports.CheckProgress;
import io.shredlog.imports.CheckProgress.Holes;
import io.shredlog.imports.Import;
import io.shredlog.imports.KeyLosses;
import io.shredlog.imports.Setbacks;
import io.shredlog.imports.source.HoleFinder;
import io.shredlog.imports.source.Source;
import io.shredlog.imports.source.SourceReader;
import io.shredlog.imports.source.SourceReader.Run;
import io.shredlog.imports.work.Shares.Share;
import io.shredlog.partitions.EventPage;
import io.shredlog.partitions.Partition;
import io.shredlog.partitions.Partitions;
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
import org.apache.kafka.common.TopicPartition;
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

  /** Every node handles each save, and no promotion can succeed while events still come. */
  private static final long BUSY_SAVE_PERIOD_NANOS = Duration.ofSeconds(1).toNanos();

  /** In less time than this, a source can't be stopped, put back to an image and started. */
  private static final long SILENCE_NANOS = Duration.ofSeconds(2).toNanos();

  /** How long a step waits for the copier, before it leaves a partition for later. */
  private static final long COPY_WAIT_NANOS = Duration.ofMillis(500).toNanos();

  /** A time in which one broker was never silent for long. */
  private static final class Spell {
    long heardAtNanos = System.nanoTime();
  }

  /** The comparison of one share. */
  private static final class Checking {
    final Share share;
    final Map<Integer, CheckProgress> progress = new HashMap<>();

    /** Where each log ended before the source was first read. */
    final Map<Integer, Long> copiedFirst = new HashMap<>();

    /**
     * The spell in which each partition's next events are known to follow on from those compared.
     */
    final Map<Integer, Spell> trusted = new HashMap<>();

    /** The partitions that wait for the copier, with where their logs ended then. */
    final Map<Integer, Long> waiting = new HashMap<>();

    /** The count of {@link KeyLosses}, from before the progress was read. */
    final int keyLosses;

    Checking(Share share, Rows rows) {
      this.share = share;
      this.keyLosses = KeyLosses.countOf(rows, share.row());
    }
  }

  private final Source source;
  private final Shares shares;
  private final Partitions partitions;
  private final Metadata metadata;
  private final BooleanSupplier copierIsBusy;
  private final EventPage ours = new EventPage();
  private final Map<String, Checking> byTopic = new HashMap<>();
  private final Map<Integer, Spell> spellsByBroker = new HashMap<>();
  private final HistoryCheck history;
  private final HoleFinder holes;
  private @Nullable SourceReader reader;
  private CompletableFuture<Void> saving = Futures.done();
  private long savedAtNanos = System.nanoTime();

  SourceChecker(Source source, Shares shares, Metadata metadata, BooleanSupplier copierIsBusy) {
    this.copierIsBusy = copierIsBusy;
    this.source = source;
    this.shares = shares;
    this.partitions = shares.led().partitions();
    this.metadata = metadata;
    this.history = new HistoryCheck(source);
    this.holes = new HoleFinder(source);
  }

  @Override
  public void step(Setbacks setbacks) throws InterruptedException {
    Shares.Changes changes = shares.update(setbacks);
    if (shares.isEmpty()) {
      reset();
      Thread.sleep(100);
      return;
    }
    SourceReader open = reader == null ? new SourceReader(source, this::judge) : reader;
    reader = open;
    List<String> ended = changes.ended().stream().map(share -> share.row().topic()).toList();
    ended.forEach(byTopic::remove);
    open.drop(ended);
    open.add(begin(changes.rowsBegun(), setbacks));
    for (Checking checking : byTopic.values()) {
      if (checking.keyLosses != KeyLosses.countOf(metadata.image(), checking.share.row())) {
        setbacks.add(checking.share.row(), new Setbacks.StartAgain());
      }
      resumeIfCopied(checking, open);
    }
    long beganNanos = System.nanoTime();
    List<Run> runs = open.poll(setbacks);
    Set<Run> holed = holedAmong(runs, open, setbacks);
    requireSameHistory(runs, open, setbacks);
    long deadlineNanos = System.nanoTime() + COPY_WAIT_NANOS;
    for (Run run : runs) {
      Checking checking = checkingOf(run);
      setbacks.attempt(
          checking.share.row(),
          () -> {
            if (isCopied(checking, run, open, deadlineNanos)) {
              check(checking, run, holed.contains(run));
            }
          });
    }
    ours.clear();
    open.release();
    if (saving.isDone()
        && System.nanoTime() - savedAtNanos
            > (runs.isEmpty() ? SAVE_PERIOD_NANOS : BUSY_SAVE_PERIOD_NANOS)) {
      save();
      savedAtNanos = System.nanoTime();
    }
    rest(
        Math.min(
            (long) REST_PER_WORK * shares.lanes() * (System.nanoTime() - beganNanos),
            LONGEST_REST_NANOS));
    open.restAfter(runs, shares.lanes());
  }

  private Checking checkingOf(Run run) {
    return Objects.requireNonNull(byTopic.get(run.topic()));
  }

  /** What was trimmed is skipped when the share begins again. */
  private RuntimeException judge(SourceReader.Loss loss) {
    if (!loss.truncated()) {
      return new Setbacks.StartAgain();
    }
    shares.of(loss.topic()).row().requireOf(source.topic(loss.topic()).describe());
    return HistoryCheck.truncated(loss.partition());
  }

  private Set<Run> holedAmong(List<Run> runs, SourceReader from, Setbacks setbacks) {
    return holes.among(
        runs, from::leaderOf, (run, failure) -> setbacks.add(checkingOf(run).share.row(), failure));
  }

  /** Comes after the reading, so that the source can't change unseen between the two. */
  private void requireSameHistory(List<Run> runs, SourceReader from, Setbacks setbacks) {
    spellsByBroker
        .values()
        .removeIf(spell -> System.nanoTime() - spell.heardAtNanos > SILENCE_NANOS);
    Set<Spell> heard = new HashSet<>();
    Map<Import, List<CheckProgress>> due = new HashMap<>();
    for (Run run : runs) {
      Checking checking = checkingOf(run);
      Spell spell =
          from.leaderOf(run)
              .map(broker -> spellsByBroker.computeIfAbsent(broker.id(), _ -> new Spell()))
              .orElseGet(Spell::new);
      heard.add(spell);
      if (!spell.equals(checking.trusted.put(run.partition(), spell))) {
        due.computeIfAbsent(checking.share.row(), _ -> new ArrayList<>())
            .add(checking.progress.get(run.partition()));
      }
    }
    history.require(due, setbacks);
    heard.forEach(spell -> spell.heardAtNanos = System.nanoTime());
  }

  /** A copier that is stuck in one partition must not keep the others from being compared. */
  private static boolean isCopied(
      Checking checking, Run run, SourceReader from, long deadlineNanos) {
    if (checking.waiting.containsKey(run.partition())) {
      return false;
    }
    long copied = awaitCopied(checking.share.partition(run.partition()), run.to(), deadlineNanos);
    if (copied < run.to()) {
      checking.waiting.put(run.partition(), copied);
      checking.trusted.remove(run.partition());
      from.putBack(run);
    }
    return copied >= run.to();
  }

  private static void resumeIfCopied(Checking checking, SourceReader from) {
    Map.copyOf(checking.waiting)
        .forEach(
            (index, end) -> {
              if (checking.share.partition(index).state().appendedEnd() != end) {
                checking.waiting.remove(index);
                from.resume(new TopicPartition(checking.share.row().topic(), index));
              }
            });
  }

  private void rest(long nanos) throws InterruptedException {
    long untilNanos = System.nanoTime() + nanos;
    while (copierIsBusy.getAsBoolean() && System.nanoTime() - untilNanos < 0) {
      Thread.sleep(20);
    }
  }

  private Map<Import, Map<Integer, Long>> begin(List<Import> rows, Setbacks setbacks) {
    var earliest = source.offsets(Import.topicsOf(rows), OffsetSpec.earliest());
    Map<Import, Map<Integer, Long>> points = new HashMap<>();
    setbacks.attemptEach(
        rows,
        row -> {
          var checking = new Checking(shares.of(row.topic()), metadata.image());
          points.put(row, resumePoints(checking, earliest.apply(row.topic())));
          byTopic.put(row.topic(), checking);
        });
    return points;
  }

  private Map<Integer, Long> resumePoints(Checking checking, List<Long> earliest) {
    Import row = checking.share.row();
    Map<Integer, Long> points = new HashMap<>();
    checking.share.forgetLostChecks(source, metadata);
    checking
        .share
        .partitions()
        .forEach(
            (index, partition) -> {
              checking.copiedFirst.put(index, partition.state().appendedEnd());
              // Only what was copied may be skipped: the copier must be left to notice a loss.
              long trimmed = Math.min(earliest.get(index), partition.state().appendedEnd());
              CheckProgress checked =
                  skip(row, index, Math.max(trimmed, partition.state().movedOffset()));
              checking.progress.put(index, checked);
              points.put(index, checked.through());
            });
    return points;
  }

  /** The source can't say any more whether what it has trimmed had holes. */
  private CheckProgress skip(Import row, int index, long offset) {
    CheckProgress checked = CheckProgress.of(metadata.image(), row, index);
    boolean doubtful =
        offset > checked.through()
            && source
                .topic(row.topic())
                .isOutlivedBy(StreamInfo.require(metadata.image(), row.stream()));
    return checked.knowing(row, new Holes(doubtful ? offset : 0, 0)).skippedTo(offset);
  }

  private void check(Checking checking, Run run, boolean holed) {
    Partition partition = checking.share.partition(run.partition());
    var view = new View(partition.state().oldestGeneration(), true, true);
    var comparison =
        new RunComparison(
            run,
            checking.copiedFirst.getOrDefault(run.partition(), 0L),
            partitions.servedEvents(partition),
            () -> source.await(partitions.learnOfErasures()));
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
    if (comparison.unmatched() > 0 && !source.topic(run.topic()).settings().mayCompact()) {
      throw HistoryCheck.truncated(run.partition());
    }
    // A hole that was made after the copy has taken nothing from us.
    var met = new Holes(holed && run.gaps() > comparison.unmatched() ? run.to() : 0, 0);
    checking.progress.computeIfPresent(
        run.partition(),
        (_, checked) ->
            checked
                .knowing(checking.share.row(), met)
                .advanced(run.to(), equal, comparison.unmatched(), run.last()));
  }

  /** Gives where the log ends, once that is at the offset or the time is up. */
  private static long awaitCopied(Partition partition, long offset, long deadlineNanos) {
    while (partition.state().appendedEnd() < offset && System.nanoTime() - deadlineNanos < 0) {
      if (!partition.replica().status().leading() || Thread.currentThread().isInterrupted()) {
        throw Refusal.notLeader(null);
      }
      LockSupport.parkNanos(Duration.ofMillis(5).toNanos());
    }
    return partition.state().appendedEnd();
  }

  private record News(Import row, int keyLosses, CheckProgress checked) {
    boolean isAheadOf(Rows rows) {
      return keyLosses == KeyLosses.countOf(rows, row)
          && checked.through() > CheckProgress.of(rows, row, checked.partition()).through();
    }

    /** Keeps what the {@link TableChecker} has found meanwhile. */
    void store(MetadataEdit tx) {
      checked.knowing(row, CheckProgress.of(tx, row, checked.partition()).holesOf(row)).store(tx);
    }
  }

  private void save() {
    Rows image = metadata.image();
    List<News> news =
        byTopic.values().stream()
            .flatMap(
                of ->
                    of.progress.values().stream()
                        .map(checked -> new News(of.share.row(), of.keyLosses, checked)))
            .filter(one -> one.isAheadOf(image))
            .toList();
    if (news.isEmpty()) {
      return;
    }
    // If this fails, the next save carries the same news.
    saving =
        metadata.update(
            tx -> {
              for (News one : news) {
                if (one.isAheadOf(tx)) {
                  one.store(tx);
                }
              }
            });
  }

  @Override
  public void reset() {
    byTopic.clear();
    shares.forget();
    try (var _ = reader;
        var _ = history;
        var _ = holes) {
      reader = null;
    }
  }
}
