package io.shredlog.cli.backup;

import io.shredlog.backup.client.AdminCalls;
import io.shredlog.backup.client.JobHost;
import io.shredlog.cli.AdminClient;
import io.shredlog.cli.Profile;
import io.shredlog.cli.Text;
import io.shredlog.cli.Waiting;
import io.shredlog.cluster.admin.Route;
import io.shredlog.env.Futures;
import io.shredlog.env.Refusal;
import io.shredlog.node.Documents.Encoding;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** The threads, connections and progress line that a backup or restore runs with. */
final class JobResources implements JobHost {
  private final int threads;
  private final Consumer<String> progress;
  private final AtomicReference<Throwable> failure = new AtomicReference<>();
  private String stage = "";
  private long total;
  private long done;

  JobResources(int threads, Consumer<String> progress) {
    if (threads < 1) {
      throw Refusal.invalid("--parallel must be 1 or more.");
    }
    this.threads = threads;
    this.progress = progress;
  }

  /** Calls a cluster patiently. Each thread starts at another node, to spread the chunks. */
  static AdminCalls adminOf(Profile profile) {
    var next = new AtomicInteger();
    ThreadLocal<AdminClient> clients =
        ThreadLocal.withInitial(
            () -> new AdminClient(profile, Encoding.CBOR, next.getAndIncrement()));
    return new AdminCalls() {
      @Override
      public <Q, R> R call(Route<Q, R> route, Q request) {
        return clients.get().callPatiently(route, request);
      }
    };
  }

  @Override
  public <T> List<T> all(List<Supplier<T>> tasks) {
    try (var pool = Executors.newFixedThreadPool(threads)) {
      var results =
          tasks.stream()
              .map(task -> CompletableFuture.supplyAsync(() -> attempt(task), pool))
              .toList();
      return Futures.all(results).join();
    } catch (CompletionException e) {
      throw failure.get() instanceof RuntimeException first ? first : e;
    } finally {
      failure.set(null);
    }
  }

  @Override
  public void sleep(Duration time) {
    Waiting.pause(time);
  }

  @Override
  public synchronized void stage(String name, long units) {
    stage = name;
    total = units;
    done = 0;
    progress.accept(name + "...");
  }

  @Override
  public synchronized void advance(long units) {
    stopIfFailed();
    done += units;
    progress.accept("%s: %s of %s".formatted(stage, Text.word(done), Text.word(total)));
  }

  private <T> T attempt(Supplier<T> task) {
    stopIfFailed();
    try {
      return task.get();
    } catch (RuntimeException e) {
      failure.compareAndSet(null, e);
      throw e;
    }
  }

  /** After one task fails, the others stop at their next chunk. */
  private void stopIfFailed() {
    if (failure.get() instanceof RuntimeException first) {
      throw first;
    }
  }
}
