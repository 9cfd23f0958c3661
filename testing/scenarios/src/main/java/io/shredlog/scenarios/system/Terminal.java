package io.shredlog.scenarios.system;

import io.shredlog.backup.client.AdminCalls;
import io.shredlog.backup.client.JobHost;
import io.shredlog.cluster.admin.Route;
import io.shredlog.env.Refusal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** The command line's part: it blocks by running the world, and retries until a deadline. */
record Terminal(Site site, long deadlineNanos) implements AdminCalls, JobHost {
  private static final Duration PAUSE = Duration.ofMillis(250);

  Terminal(Site site, Duration patience) {
    this(site, site.world().nanos() + patience.toNanos());
  }

  /** One that waits a minute. */
  Terminal(Site site) {
    this(site, Duration.ofMinutes(1));
  }

  @Override
  public <Q, R> R call(Route<Q, R> route, Q request) {
    return persist(() -> site.admin(route, request));
  }

  /** Repeats an order for as long as it comes too early. */
  <Q> void insist(Route<Q, ?> route, Q request) {
    var refusals = new ArrayList<Refusal>();
    site.demand(
        route.path() + " succeeds",
        () -> {
          try {
            call(route, request);
            return true;
          } catch (Refusal refusal) {
            refusals.add(refusal);
            return false;
          }
        },
        () -> refusals.getLast().getMessage());
  }

  /** Makes a request again and again, while it may yet succeed. */
  <R> R persist(Supplier<CompletableFuture<R>> request) {
    while (true) {
      try {
        return site.world().await(request.get());
      } catch (Refusal refusal) {
        if (!refusal.retriable() || site.world().nanos() > deadlineNanos) {
          throw refusal;
        }
        site.world().runFor(PAUSE);
      }
    }
  }

  @Override
  public <T> List<T> all(List<Supplier<T>> tasks) {
    return tasks.stream().map(Supplier::get).toList();
  }

  @Override
  public void sleep(Duration time) {
    if (site.world().nanos() > deadlineNanos) {
      throw Refusal.timedOut("The operator has given up.");
    }
    site.world().runFor(time);
  }

  @Override
  public void stage(String name, long units) {}

  @Override
  public void advance(long units) {}
}
