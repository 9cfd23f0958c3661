package io.shredlog.env;

import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Supplier;

/**
 * Bounds the memory of the tasks under way. One {@link Share}'s start in call order, and one that
 * is larger than the whole budget runs alone. Thread-safe.
 */
public final class ByteBudget {
  /** One client of one budget. While several wait, each starts the same number of bytes. */
  public static final class Share {
    private long lastTurn;
  }

  private record Waiting(long turn, long number, long bytes, CompletableFuture<Void> admitted) {}

  private final Workers workers;
  private final Room room;
  private final long mostBytes;
  private final Queue<Waiting> waiting =
      new PriorityQueue<>(
          Comparator.comparingLong(Waiting::turn).thenComparingLong(Waiting::number));
  private final Share common = new Share();

  /** The turn of the last task to start. Turns count the bytes that a busy share has had. */
  private long turn;

  private long tasks;

  public ByteBudget(Workers workers, long budgetBytes) {
    this(workers, Room.of(budgetBytes));
  }

  /** Nothing else may use the room. */
  public ByteBudget(Workers workers, Room room) {
    this(workers, room, Long.MAX_VALUE);
  }

  /** The same, but it takes no more than so many bytes of it. */
  public ByteBudget(Workers workers, Room room, long mostBytes) {
    this.mostBytes = mostBytes;
    this.workers = workers;
    this.room = room;
  }

  /** Starts the task on the workers once there is room, and holds the room until it has ended. */
  public <T> CompletableFuture<T> run(long bytes, Supplier<CompletableFuture<T>> task) {
    return run(bytes, workers, task);
  }

  /** The same, but a task that needn't wait starts on other workers. */
  public <T> CompletableFuture<T> run(
      long bytes, Workers atOnce, Supplier<CompletableFuture<T>> task) {
    return run(common, bytes, atOnce, task);
  }

  /** The same, for one of several clients. */
  public <T> CompletableFuture<T> run(
      Share share, long bytes, Workers atOnce, Supplier<CompletableFuture<T>> task) {
    var admitted = new CompletableFuture<Void>();
    enqueue(share, bytes, admitted);
    return admitted
        .thenComposeAsync(_ -> task.get(), admitted.isDone() ? atOnce : workers)
        .whenComplete((_, _) -> release(bytes));
  }

  /** For a task that learns its size as it goes. It may change its room, until it has ended. */
  public <T> CompletableFuture<T> runResizing(
      long bytes, Function<LongConsumer, CompletableFuture<T>> task) {
    var admitted = new CompletableFuture<Void>();
    enqueue(common, bytes, admitted);
    var held = new AtomicLong(bytes);
    LongConsumer resize = now -> release(held.getAndSet(now) - now);
    return admitted
        .thenComposeAsync(_ -> task.apply(resize), workers)
        .whenComplete((_, _) -> resize.accept(0));
  }

  /** Whether any task is waiting for room. */
  public synchronized boolean isWanted() {
    return !waiting.isEmpty();
  }

  private synchronized void enqueue(Share share, long bytes, CompletableFuture<Void> admitted) {
    share.lastTurn = Math.max(share.lastTurn, turn) + bytes;
    waiting.add(new Waiting(share.lastTurn, tasks++, bytes, admitted));
    admit();
  }

  private synchronized void release(long bytes) {
    room.giveBack(bytes);
    admit();
  }

  private void admit() {
    while (!waiting.isEmpty() && take(waiting.element().bytes())) {
      Waiting next = waiting.remove();
      turn = next.turn();

      next.admitted().complete(null);
    }
  }

  private boolean take(long bytes) {
    long used = room.usedBytes();
    return (used == 0 || used + bytes <= mostBytes) && room.take(bytes);
  }
}
