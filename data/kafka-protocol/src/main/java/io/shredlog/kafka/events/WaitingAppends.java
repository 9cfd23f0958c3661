package io.shredlog.kafka.events;

import io.shredlog.cluster.Image;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.env.Budget;
import io.shredlog.env.Futures;
import io.shredlog.env.Loop;
import io.shredlog.env.RequestScope;
import io.shredlog.env.Room;
import io.shredlog.kafka.Topics;
import io.shredlog.partitions.Appender;
import io.shredlog.partitions.Appender.Result;
import io.shredlog.partitions.Outcome;
import io.shredlog.partitions.PartitionId;
import io.shredlog.partitions.Unanswered;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/**
 * Repeats for producers with {@code acks=0} what others repeat themselves: a batch that was refused
 * for now. A partition's batches keep their order. They are only in memory, and outlast their
 * connections. Thread-safe.
 */
public final class WaitingAppends {
  private static final Duration TRY_EVERY = Duration.ofMillis(250);
  private static final Duration ALARM_LASTS = Duration.ofSeconds(10);

  /** A schema may never come, and other producers' batches wait behind the one that names it. */
  private static final Duration WAIT_FOR_SCHEMA = Duration.ofSeconds(15);

  private static final int AT_ONCE = 64;
  private static final int BYTES_BESIDE_BATCH = 256;

  /**
   * @param tried completes once it has left, or has been found to wait. Its argument says whether
   *     the client needs new metadata.
   */
  private record Waiting(
      String streamId,
      ByteBuffer bytes,
      int roomBytes,
      long cameAtNanos,
      DroppedAppends drops,
      CompletableFuture<Boolean> tried) {}

  private final NodeContext node;
  private final Loop loop;
  private final BatchChecks checks;
  private final Room room;
  private final Supplier<Appender> appenders;

  /** Each is guarded by this, and has one series of tries until it is empty. */
  private final Map<PartitionId, Deque<Waiting>> queues = new ConcurrentHashMap<>();

  public WaitingAppends(NodeContext node, Supplier<Appender> appenders) {
    this.node = node;
    this.appenders = appenders;
    loop = node.env().threads().sharedLoop();
    checks = new BatchChecks(node);
    room = node.memory().room(Budget.WAITING_APPENDS);
  }

  /** Whether any batches wait for that partition, so that a later one must go behind them. */
  boolean waitFor(PartitionId id) {
    return queues.containsKey(id);
  }

  /** Completes as {@link Waiting#tried} does. */
  CompletableFuture<Boolean> add(Appender.Batch batch, DroppedAppends drops) {
    PartitionId id = batch.partition();
    Image image = node.metadata().image();
    int bytes = batch.bytes().remaining() + BYTES_BESIDE_BATCH;
    if (!Topics.hasPartition(image, id.stream(), id.index())) {
      drops.report(id.stream(), BatchChecks.UNKNOWN);
      return CompletableFuture.completedFuture(true);
    }
    if (!room.takeIfFree(bytes)) {
      drops.report(id.stream(), "They had to wait, and the node had no room for more that do.");
      return CompletableFuture.completedFuture(false);
    }
    // A slice would keep its whole request in memory.
    ByteBuffer copy = BatchChecks.copyOf(batch.bytes());
    var waiting =
        new Waiting(
            StreamInfo.require(image, id.stream()).id(),
            copy,
            bytes,
            node.env().clock().nanos(),
            drops,
            new CompletableFuture<>());
    synchronized (this) {
      if (!queues.containsKey(id)) {
        RequestScope.apart(() -> loop.execute(() -> tryFirst(id, appenders.get(), 1)));
      }
      queues.computeIfAbsent(id, _ -> new ArrayDeque<>()).add(waiting);
    }
    return waiting.tried;
  }

  private void tryFirst(PartitionId id, Appender appender, int most) {
    List<Waiting> some = takeFirst(id, most);
    if (some.isEmpty()) {
      return;
    }
    var line = new Unanswered.Line();
    List<CompletableFuture<Result>> results =
        some.stream().map(one -> append(id, one, line, appender)).toList();
    loop.when(
        Futures.all(results),
        all -> goOn(id, appender, leftOf(id, some, all), all.getFirst()),
        failure -> {
          throw new IllegalStateException(failure);
        });
  }

  private synchronized List<Waiting> takeFirst(PartitionId id, int most) {
    Deque<Waiting> queue = Objects.requireNonNull(queues.get(id));
    var some = new ArrayList<Waiting>();
    while (some.size() < most && !queue.isEmpty()) {
      some.add(queue.removeFirst());
    }
    if (some.isEmpty()) {
      queues.remove(id);
    }
    return some;
  }

  private CompletableFuture<Result> append(
      PartitionId id, Waiting one, Unanswered.Line line, Appender appender) {
    if (StreamInfo.withId(node.metadata().image(), one.streamId) == null) {
      return CompletableFuture.completedFuture(BatchChecks.UNKNOWN);
    }
    boolean patient = node.env().clock().nanos() - one.cameAtNanos <= WAIT_FOR_SCHEMA.toNanos();
    var unanswered = new Unanswered(line, patient, why -> one.drops.report(id.stream(), why));
    Appender.Batch batch = checks.oneTryOf(new Appender.Batch(id, one.bytes), unanswered);
    Result refusal = batch.refusal();
    if (refusal == null) {
      return appender.append(List.of(batch)).thenApply(List::getFirst);
    }
    if (refusal.outcome() == Outcome.TRY_AGAIN) {
      line.stop();
    }
    return CompletableFuture.completedFuture(refusal);
  }

  /** What is to be tried again. The rest is stored or dropped, and gives its room back. */
  private List<Waiting> leftOf(PartitionId id, List<Waiting> some, List<Result> results) {
    var left = new ArrayList<Waiting>();
    for (int n = 0; n < some.size(); n++) {
      Waiting one = some.get(n);
      Result result = results.get(n);
      if (result.outcome() == Outcome.TRY_AGAIN) {
        left.add(one);
      } else {
        room.giveBack(one.roomBytes);
        one.tried.complete(one.drops.settle(id.stream(), result));
      }
    }
    return left;
  }

  private void goOn(PartitionId id, Appender appender, List<Waiting> left, Result first) {
    boolean waits = first.outcome() == Outcome.TRY_AGAIN;
    List<Waiting> released = new ArrayList<>();
    synchronized (this) {
      Deque<Waiting> queue = Objects.requireNonNull(queues.get(id));
      left.reversed().forEach(queue::addFirst);
      if (waits) {
        queue.reversed().stream().takeWhile(one -> !one.tried.isDone()).forEach(released::add);
      }
    }
    if (waits) {
      node.alarms().raise(left.getFirst().drops.held(id.stream(), first), ALARM_LASTS);
      // Their connections go on meanwhile, since they may serve other streams.
      released.forEach(one -> one.tried.complete(false));
      loop.after(TRY_EVERY, () -> tryFirst(id, appender, 1));
    } else {
      tryFirst(id, appender, left.isEmpty() ? AT_ONCE : 1);
    }
  }
}
