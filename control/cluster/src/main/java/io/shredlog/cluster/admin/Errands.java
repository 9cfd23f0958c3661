package io.shredlog.cluster.admin;

import io.shredlog.cluster.Metadata;
import io.shredlog.cluster.NodeContext;
import io.shredlog.env.Clock;
import io.shredlog.env.Errand;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Runs requests that change something, each as an {@link Errand} that ends when its sender may have
 * given up. A closed connection shows that. But the closing may never be heard of, so a request
 * also ends if this node has been paused or cut off since it was sent. Thread-safe.
 */
public final class Errands {
  private static final Duration LOOK_EVERY = Duration.ofMillis(100);

  /** Half of what the command waits for a silent node. */
  private static final long SHORTEST_PAUSE_NANOS = Duration.ofSeconds(2).toNanos();

  /** For so long after a pause, what the node reads may have been waiting in its sockets. */
  private static final long BACKLOG_NANOS = Duration.ofSeconds(2).toNanos();

  /**
   * Where a request has come from.
   *
   * @param waited how long ago the node may first have had its bytes
   * @param gone whether its connection has closed; for any thread
   */
  public record Sender(Duration waited, BooleanSupplier gone) {
    /** The node itself. */
    public static final Sender LOCAL = new Sender(Duration.ZERO, () -> false);
  }

  private final Clock clock;
  private final Metadata metadata;
  private long lookedAtNanos;
  private long wokeAtNanos;
  private long cutOffAtNanos;
  private boolean informed;

  public Errands(NodeContext node) {
    clock = node.env().clock();
    metadata = node.metadata();
    lookedAtNanos = clock.nanos();
    wokeAtNanos = lookedAtNanos - Duration.ofDays(1).toNanos();
    cutOffAtNanos = wokeAtNanos;
    informed = metadata.isInformed();
    node.env().threads().controlLoop().every(LOOK_EVERY, this::look);
  }

  /** Notes that a request has arrived. What it gives refuses once the sender may have given up. */
  public Runnable watch(Sender sender) {
    long arrivedNanos = clock.nanos() - sender.waited().toNanos();
    return () -> {
      if (sender.gone().getAsBoolean()) {
        throw Errand.tooLate("The request's connection is closed, or half closed");
      }
      requirePresentSince(arrivedNanos);
    };
  }

  /** Does the work of a request that has arrived whole, or throws if it is too late for that. */
  public <T> CompletableFuture<T> run(Sender sender, Supplier<CompletableFuture<T>> work) {
    return Errand.run(watch(sender), work);
  }

  private synchronized void requirePresentSince(long arrivedNanos) {
    look();
    if (arrivedNanos - wokeAtNanos < BACKLOG_NANOS) {
      throw Errand.tooLate("The request may have waited while this node was paused");
    }
    if (arrivedNanos - cutOffAtNanos < 0) {
      throw Errand.tooLate("This node has been cut off from its cluster since the request came");
    }
  }

  private synchronized void look() {
    long now = clock.nanos();
    if (now - lookedAtNanos > SHORTEST_PAUSE_NANOS) {
      wokeAtNanos = now;
    }
    lookedAtNanos = now;
    boolean before = informed;
    informed = metadata.isInformed();
    if (before && !informed) {
      cutOffAtNanos = now;
    }
  }
}
