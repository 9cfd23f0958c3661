package io.shredlog.migration.history;

import static java.util.stream.Collectors.toSet;

import io.shredlog.env.Env;
import io.shredlog.env.Loop;
import io.shredlog.env.Refusal;
import io.shredlog.env.Repeat;
import io.shredlog.env.Workers;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps this node's range files whole for as long as they exist. Every few seconds it deletes what
 * is not needed and fetches what is missing. It also reads every file back, over and over, so that
 * damage is found while peers still have sound copies.
 */
public final class RangeScanner {
  /** No file goes unread for longer, and retirement accepts no older reading. */
  public static final Duration LONGEST_PERIOD = Duration.ofHours(6);

  private static final Logger LOG = LoggerFactory.getLogger(RangeScanner.class);
  private static final Duration SHORTEST_PERIOD = Duration.ofSeconds(30);
  private static final Duration TICK = Duration.ofSeconds(1);
  private static final Duration ALARM_AFTER = Duration.ofSeconds(20);
  private static final long USUAL_BYTES_PER_SECOND = 8 << 20;
  private static final int FETCHES_AT_ONCE = 4;
  private static final int READS_AT_ONCE = 2;
  private static final int FILES_PER_TICK = 2000;
  private static final int MOST_TICKS_PER_ROUND = 10;

  private record Held(History history, RangeRef file, long unreadNanos) {}

  private final Env env;
  private final Loop loop;
  private final Histories histories;
  private final RangeTransfer shipping;
  private final Syncs syncs;
  private final Predicate<History> retiring;
  private final Map<RangeRef, Long> failingSinceNanos = new ConcurrentHashMap<>();

  /** Bytes that may be read now. It goes negative after a file larger than a tick's share. */
  private long allowanceBytes;

  /** A round looks at every file, so with many files the rounds are further apart. */
  private volatile int ticksPerRound = 1;

  /**
   * Files of a replica that is {@code retiring} are read at full speed if they are overdue, or have
   * never been read from the disk.
   */
  public RangeScanner(
      Env env,
      Loop loop,
      Histories histories,
      RangeTransfer shipping,
      Syncs syncs,
      Predicate<History> retiring) {
    this.syncs = syncs;
    this.env = env;
    this.loop = loop;
    this.histories = histories;
    this.shipping = shipping;
    this.retiring = retiring;
  }

  public void start() {
    forever(this::restock);
    forever(this::readBack);
    forever(this::readNewFiles);
  }

  private void forever(Supplier<CompletableFuture<Void>> round) {
    env.threads()
        .bulk()
        .compose(round::get)
        .whenComplete(
            (_, error) -> {
              if (error != null) {
                LOG.warn("A round of the patrol failed", error);
              }
              loop.after(TICK.multipliedBy(ticksPerRound), () -> forever(round));
            });
  }

  private CompletableFuture<Void> restock() {
    histories.all().forEach(History::sweep);
    List<Held> missing =
        held().stream().filter(held -> !held.history.rangeFiles().has(held.file)).toList();
    failingSinceNanos.keySet().retainAll(missing.stream().map(Held::file).collect(toSet()));
    return Repeat.forEach(loop, FETCHES_AT_ONCE, missing, this::fetch);
  }

  private CompletableFuture<Void> fetch(Held held) {
    return shipping
        .obtain(held.history, held.file)
        .exceptionally(
            error -> {
              LOG.debug("Could not fetch {}: {}", held.file.fileName(), error.toString());
              long now = env.clock().nanos();
              if (now - failingSinceNanos.computeIfAbsent(held.file, _ -> now)
                  > ALARM_AFTER.toNanos()) {
                held.history.raiseMissing(Refusal.of(error));
              }
              return null;
            });
  }

  /**
   * Retirement waits until each file has been read from the disk, so that is done as soon as the
   * disk has time. See journal/reading-back-early.md.
   */
  private CompletableFuture<Void> readNewFiles() {
    List<Held> due =
        held().stream()
            .filter(held -> held.history.rangeFiles().awaitsFirstReading(held.file))
            .toList();
    return Repeat.forEach(loop, READS_AT_ONCE, due, held -> syncs.whenSpare(() -> check(held)));
  }

  private CompletableFuture<Void> readBack() {
    List<Held> all = held();
    long totalBytes = all.stream().mapToLong(held -> held.file.bytes()).sum();
    // While files are being written, the disk has better uses than to be early.
    long usual = syncs.isActive() ? 0 : USUAL_BYTES_PER_SECOND;
    long perTick = Math.max(usual, 2 * totalBytes / LONGEST_PERIOD.dividedBy(TICK));
    ticksPerRound = Math.clamp(all.size() / FILES_PER_TICK, 1, MOST_TICKS_PER_ROUND);
    long perRound = perTick * ticksPerRound;
    allowanceBytes = Math.min(perRound, allowanceBytes + perRound);
    var due = new ArrayList<Held>();
    all.sort(Comparator.comparingLong(Held::unreadNanos).reversed());
    for (Held held : all) {
      RangeFiles files = held.history.rangeFiles();
      if (!files.has(held.file)) {
        continue;
      }
      if (!files.wasReadBackWithin(LONGEST_PERIOD, held.file) && retiring.test(held.history)) {
        due.add(held);
      } else if (held.unreadNanos >= SHORTEST_PERIOD.toNanos() && allowanceBytes > 0) {
        allowanceBytes -= held.file.bytes();
        due.add(held);
      }
    }
    Workers bulk = env.threads().bulk();
    return Repeat.forEach(bulk, READS_AT_ONCE, due, held -> bulk.run(() -> check(held)));
  }

  /** Since it was listed, the file may have been deleted, or read in another round. */
  private static void check(Held held) {
    RangeFiles files = held.history.rangeFiles();
    try {
      if (files.has(held.file) && !files.wasReadBackWithin(SHORTEST_PERIOD, held.file)) {
        files.readBack(held.file);
      }
    } catch (Refusal e) {
      LOG.warn("{} of {} is damaged or missing", held.file.fileName(), held.history.group());
    }
  }

  private List<Held> held() {
    var held = new ArrayList<Held>();
    for (History history : histories.all()) {
      history
          .namedFiles()
          .forEach(f -> held.add(new Held(history, f, history.rangeFiles().nanosSinceCheck(f))));
    }
    return held;
  }
}
