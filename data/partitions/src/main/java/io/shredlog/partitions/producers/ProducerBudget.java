package io.shredlog.partitions.producers;

import io.shredlog.env.Budget;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;

/** Bounds the idempotent producers that all of a node's replicas remember. Thread-safe. */
public final class ProducerBudget {
  /** About what one producer's window on one partition takes. */
  private static final int WINDOW_BYTES = 256;

  /** However crowded the node is, no producer is shelved sooner. */
  final Duration leastIdle;

  /** No producer is forgotten sooner, however crowded the node is. It is Kafka's default. */
  final Duration usualIdle;

  private final long limit;
  private final AtomicLong windows = new AtomicLong();
  private final AtomicLong shelvedRows = new AtomicLong();

  public ProducerBudget(long limit, Duration leastIdle, Duration usualIdle) {
    this.limit = limit;
    this.leastIdle = leastIdle;
    this.usualIdle = usualIdle;
  }

  /** The room on a node with that much memory. */
  public static ProducerBudget within(long memoryBytes) {
    long limit = Math.max(1000, Budget.PRODUCERS.ceilingBytes(memoryBytes) / 2 / WINDOW_BYTES);
    return new ProducerBudget(limit, Duration.ofMinutes(15), Duration.ofDays(1));
  }

  public Duration leastIdle() {
    return leastIdle;
  }

  /** About how much memory the producers take. */
  public long heapBytes() {
    return windows.get() * WINDOW_BYTES + shelvedRows.get() * ProducerShelf.ROW_BYTES;
  }

  void add(long more) {
    windows.addAndGet(more);
  }

  void addShelved(long moreRows) {
    shelvedRows.addAndGet(moreRows);
  }

  /**
   * Whether idle producers should be shelved, so that the room is not full when a new one comes.
   * The shelves may take as much memory as the windows.
   */
  boolean wantsShelving() {
    return windows.get() >= limit / 2
        && shelvedRows.get() < limit * (WINDOW_BYTES / ProducerShelf.ROW_BYTES);
  }

  /** No window grows past its ordinary size meanwhile. */
  boolean isFull() {
    return windows.get() >= limit;
  }

  /** A partition always has its share, so a crowd on one stream shuts nobody out of another. */
  boolean admitsTo(int partitionWindows, int replicas) {
    return !isFull() || partitionWindows <= limit / Math.max(1, replicas);
  }
}
