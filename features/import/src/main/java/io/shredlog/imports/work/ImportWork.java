package io.shredlog.imports.work;

import io.shredlog.cluster.Alarm;
import io.shredlog.cluster.NodeContext;
import io.shredlog.env.Budget;
import io.shredlog.env.Refusal;
import io.shredlog.env.Room;
import io.shredlog.imports.Credentials;
import io.shredlog.imports.Import;
import io.shredlog.imports.ImportStopped;
import io.shredlog.imports.Setbacks;
import io.shredlog.imports.source.Source;
import io.shredlog.imports.work.GroupFollower.Pass;
import io.shredlog.kafka.groups.CommittedOffsets;
import io.shredlog.keyshards.Keys;
import io.shredlog.migration.audit.ImportLosses;
import io.shredlog.partitions.Partitions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.InterruptException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This node's threads for the imports that share a link, however many they are. A task that fails
 * starts again a second later, and raises an alarm if it keeps failing.
 */
public final class ImportWork {
  private static final Logger LOG = LoggerFactory.getLogger(ImportWork.class);
  private static final Duration RETRY = Duration.ofSeconds(1);
  private static final Duration PATIENCE = Duration.ofSeconds(10);

  /** About what one lane holds. */
  private static final long LANE_BYTES = 32 << 20;

  private static final int MAX_LANES = 4;

  // A copier only reads. Sealing and replicating what it reads keeps this many cores busy.
  private static final int CORES_PER_COPIER = 5;

  private final NodeContext node;
  private final Keys keys;
  private final Import.Link link;
  private final ConcurrentMap<String, CopyPace.Debt> debts;
  private volatile List<Import> rows;
  private final ExecutorService threads =
      Executors.newThreadPerTaskExecutor(Thread.ofPlatform().daemon().name("import-", 1).factory());
  private final CompletableFuture<Void> triedToConnect = new CompletableFuture<>();
  private volatile @Nullable GroupFollower groups;
  private volatile @Nullable Source connected;
  private volatile boolean ended;

  public ImportWork(
      NodeContext node,
      Keys keys,
      Partitions partitions,
      CommittedOffsets book,
      ConcurrentMap<String, CopyPace.Debt> debts,
      List<Import> rows) {
    this.node = node;
    this.keys = keys;
    this.debts = debts;
    this.link = rows.getFirst().link();
    this.rows = rows;
    threads.execute(
        () -> repeat(null, _ -> runTasks(partitions, book), () -> triedToConnect.complete(null)));
  }

  /** Each task's next step is for these imports. */
  public void follow(List<Import> now) {
    rows = now;
  }

  /** As {@link GroupFollower#refresh}. */
  public CompletableFuture<Pass> refreshGroups(Import row, Collection<String> wanted) {
    return triedToConnect.thenCompose(
        _ -> {
          GroupFollower follower = groups;
          if (follower == null) {
            throw Refusal.unavailable("The source's settings can't be opened yet. Try again.");
          }
          return follower.refresh(row, wanted);
        });
  }

  /** Nothing until its settings have been opened. */
  public Optional<Source> source() {
    return Optional.ofNullable(connected);
  }

  /** Returns at once. */
  public void end() {
    ended = true;
    threads.shutdownNow();
  }

  private void runTasks(Partitions partitions, CommittedOffsets book) throws InterruptedException {
    Room room = node.memory().room(Budget.IMPORTS);
    long counted = room.take(room.ceilingBytes()) ? room.ceilingBytes() : 0;
    try (var source = new Credentials(node).connect(link)) {
      var led = new LedPartitions(partitions, () -> rows);
      var follower = new GroupFollower(node, source, led.imports(), book);
      groups = follower;
      connected = source;
      triedToConnect.complete(null);
      List<ImportTask> tasks = new ArrayList<>(List.of(follower));
      tasks.add(new SourceStartWatch(source, led, node.metadata()));
      tasks.add(new SourceMembersWatch(node, source, led));
      tasks.add(new NewPartitionsWatch(node, source, led));
      tasks.add(new LateWriteWatch(source, led, node.alarms()));
      tasks.add(new TableChecker(node, source, led));
      var pace = new CopyPace(node.metadata(), led.imports(), debts);
      int cores = node.env().threads().cores();
      List<Copier> copiers =
          lanes(led, cores / CORES_PER_COPIER)
              .map(
                  shares ->
                      new Copier(
                          source,
                          shares,
                          node.metadata(),
                          pace,
                          new ImportLosses(node, keys, partitions)))
              .toList();
      tasks.addAll(copiers);
      BooleanSupplier copying = () -> copiers.stream().anyMatch(Copier::isCatchingUp);
      lanes(led, cores)
          .forEach(
              shares -> tasks.add(new SourceChecker(source, shares, node.metadata(), copying)));
      tasks.forEach(task -> threads.execute(() -> repeat(source, task, task::reset)));
      Thread.sleep(Long.MAX_VALUE);
    } finally {
      room.giveBack(counted);
    }
  }

  /** This node's partitions in about so many shares, each for a thread. */
  private Stream<Shares> lanes(LedPartitions led, int wanted) {
    int lanes =
        Math.clamp(
            Math.min(wanted, Budget.IMPORTS.ceilingBytes(node.memoryBytes()) / LANE_BYTES),
            1,
            MAX_LANES);
    return IntStream.range(0, lanes).mapToObj(lane -> new Shares(led, lane, lanes));
  }

  /** Failures that keep coming. Steps may succeed between them, since loads fail a step later. */
  private static final class Streak {
    private long firstNanos;
    private long lastNanos;
    private int failures;

    boolean lastsAfterAnother() {
      long now = System.nanoTime();
      if (failures == 0 || now - lastNanos > 2 * PATIENCE.toNanos()) {
        firstNanos = now;
        failures = 0;
      }
      lastNanos = now;
      return ++failures >= 3 && now - firstNanos > PATIENCE.toNanos();
    }
  }

  private void repeat(@Nullable Source source, ImportTask task, Runnable reset) {
    Map<String, Streak> streaks = new HashMap<>();
    BiConsumer<Import, RuntimeException> failed =
        (row, failure) -> {
          if (!ended && !(failure instanceof Setbacks.StartAgain)) {
            report(
                row,
                source != null && failure instanceof KafkaException
                    ? source.explain(row.topic(), failure)
                    : failure,
                streaks.computeIfAbsent(row.stream(), _ -> new Streak()).lastsAfterAnother());
          }
        };
    try {
      while (!ended) {
        var setbacks = new Setbacks(failed);
        try {
          task.step(setbacks);
        } catch (RuntimeException e) {
          if (!ended) {
            rows.stream().filter(row -> !setbacks.has(row)).forEach(row -> failed.accept(row, e));
            reset.run();
            Thread.sleep(RETRY);
          }
        }
      }
    } catch (InterruptedException | InterruptException e) {
      LOG.debug("An import task of {} has ended", link.servers());
    } finally {
      // Kafka's client can't be closed on an interrupted thread.
      Thread.interrupted();
      reset.run();
    }
  }

  private void report(Import row, RuntimeException failure, boolean lasting) {
    // After promotion, the source is expected to go away.
    if (row.finalOffsets() != null) {
      return;
    }
    if (failure instanceof ImportStopped stopped) {
      // At once, in case the controller is away. From then on the row keeps them up.
      row.stoppedBy(stopped).alarms().forEach(node.alarms()::raise);
      node.metadata()
          .update(
              tx -> {
                if (row.equals(tx.get(Import.TABLE, row.stream()))) {
                  row.stoppedBy(stopped).saveIn(tx);
                }
              });
    } else if (lasting) {
      String cause = Refusal.of(failure).getMessage();
      LOG.warn("The import of {} is stalled: {}", row.stream(), cause);
      node.alarms()
          .raise(Alarm.of("import-stalled", cause).onStream(row.stream()), Duration.ofSeconds(20));
    }
  }
}
