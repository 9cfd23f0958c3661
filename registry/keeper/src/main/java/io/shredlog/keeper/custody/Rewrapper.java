package io.shredlog.keeper.custody;

import io.shredlog.cluster.Alarm;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.NodeInfo;
import io.shredlog.env.DiskFullException;
import io.shredlog.env.Futures;
import io.shredlog.env.Loop;
import io.shredlog.env.Method;
import io.shredlog.env.Nothing;
import io.shredlog.env.Refusal;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives a keeper's share file a new key at the start, every hour and when asked. So the file
 * follows its wrappers' rotations, and a failing wrapper is found while the shares are still in
 * memory. A failure leaves the file as it was.
 */
public final class Rewrapper {
  private static final Logger LOG = LoggerFactory.getLogger(Rewrapper.class);
  private static final Duration EVERY = Duration.ofHours(1);
  private static final Duration RETRY_EVERY = Duration.ofMinutes(1);
  private static final Duration ALARM_EVERY = Duration.ofSeconds(5);
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(25);
  private static final Method<Nothing, Reply> REWRAP =
      Method.of("keeper.rewrap", Method.Lane.CONTROL, Nothing.class, Reply.class);

  record Reply(@Nullable Wrapping wrapping) {}

  /** What became of one keeper's file. With neither member, the keeper has no wrapper. */
  public record Rewrapped(String keeper, @Nullable Wrapping wrapping, @Nullable String failure) {}

  private final NodeContext node;
  private final ShareWrappers wrappers;
  private final ShareFile file;
  private final Loop loop;

  // Only the loop touches these. One try runs at a time, and whoever asks meanwhile shares the
  // next.
  private CompletableFuture<Void> running = Futures.done();
  private @Nullable CompletableFuture<Void> next;
  private @Nullable Alarm failing;

  private Rewrapper(NodeContext node, ShareWrappers wrappers, ShareFile file) {
    this.node = node;
    this.wrappers = wrappers;
    this.file = file;
    this.loop = node.env().threads().controlLoop();
  }

  public static void start(NodeContext node, ShareWrappers wrappers, ShareFile file) {
    new Rewrapper(node, wrappers, file).start();
  }

  /** Has every keeper, spares included, wrap now. */
  public static CompletableFuture<List<Rewrapped>> askAll(NodeContext node) {
    return Futures.all(node.leaders().keepers().all().stream().map(one -> ask(node, one)).toList());
  }

  private static CompletableFuture<Rewrapped> ask(NodeContext node, NodeInfo keeper) {
    return node.env()
        .rpc()
        .call(keeper.id(), REWRAP, Nothing.NOTHING, CALL_TIMEOUT)
        .thenApply(reply -> new Rewrapped(keeper.name(), reply.wrapping, null))
        .exceptionally(error -> new Rewrapped(keeper.name(), null, Refusal.of(error).getMessage()));
  }

  private void start() {
    node.env()
        .rpc()
        .serve(
            REWRAP,
            (_, _) -> loop.compose(this::rewrap).thenApply(_ -> new Reply(file.wrapping())));
    if (wrappers.isEmpty()) {
      return;
    }
    loop.execute(this::rewrap);
    loop.every(EVERY, this::rewrap);
    loop.every(
        RETRY_EVERY,
        () -> {
          if (failing != null) {
            rewrap();
          }
        });
    loop.every(
        ALARM_EVERY,
        () -> {
          if (failing != null) {
            node.alarms().raise(failing);
          }
        });
  }

  private CompletableFuture<Void> rewrap() {
    if (next == null) {
      next = running.handle((_, _) -> true).thenComposeAsync(_ -> begin(), loop);
    }
    return next;
  }

  private CompletableFuture<Void> begin() {
    next = null;
    running =
        wrappers
            .draw()
            .thenAcceptAsync(key -> write(key.orElse(null)), node.env().threads().disk())
            .whenCompleteAsync((_, error) -> report(error), loop);
    return running;
  }

  private void write(@Nullable FileKey key) {
    try {
      file.changeKey(key);
    } catch (DiskFullException _) {
      throw Refusal.unavailable("Its disk is full. Add space.");
    }
  }

  private void report(@Nullable Throwable error) {
    if (failing != null) {
      node.alarms().clear(failing);
      failing = null;
    }
    if (error != null) {
      String name = node.self().name();
      String message =
          "%s can't wrap its shares again, and may not be able to restart. %s Leave the keepers running, mend that, and run `shredlog keeper rewrap`."
              .formatted(name, Refusal.of(error).getMessage());
      LOG.warn(message);
      failing = Alarm.of("kms-failing", message).about(name);
      node.alarms().raise(failing);
    }
  }
}
