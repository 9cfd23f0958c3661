package io.shredlog.cli;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Finds the nodes to try for one call, without waiting on any that is silent or slow. Those that
 * hold a lease come first, since one that doesn't may be cut off from its cluster.
 */
final class NodeSearch {
  /** The next node is asked too if the last has not answered by then. */
  private static final Duration HEAD_START = Duration.ofMillis(300);

  /** What a node said of itself. Release 0.1.0 names no release, and 0.2.0 no time. */
  record Answer(String node, boolean ready, @Nullable String release, @Nullable String time) {}

  /** Asks one node, and gives up after a short time. */
  interface Probe {
    Answer ask(String node) throws IOException;
  }

  private record Outcome(@Nullable Answer answer, @Nullable IOException failure) {}

  private final ArrayDeque<String> unasked;
  private final Probe probe;
  private final Executor threads;
  private final BlockingQueue<Outcome> outcomes = new LinkedBlockingQueue<>();
  private final ArrayDeque<Answer> unready = new ArrayDeque<>();
  private final List<IOException> failures = new ArrayList<>();
  private int awaited;

  NodeSearch(List<String> nodes, Probe probe, Executor threads) {
    this.unasked = new ArrayDeque<>(nodes);
    this.probe = probe;
    this.threads = threads;
  }

  /** Another node that answers, if there is one. */
  Optional<Answer> next() {
    while (!unasked.isEmpty() || awaited > 0) {
      if (!unasked.isEmpty()) {
        ask(unasked.remove());
      }
      Outcome outcome = poll();
      if (outcome == null) {
        if (unasked.isEmpty() && !unready.isEmpty()) {
          break;
        }
        continue;
      }
      awaited--;
      Answer answer = outcome.answer();
      if (answer != null && answer.ready()) {
        return Optional.of(answer);
      }
      Optional.ofNullable(answer).ifPresent(unready::add);
      Optional.ofNullable(outcome.failure()).ifPresent(failures::add);
    }
    return Optional.ofNullable(unready.poll());
  }

  /** Why nodes have not answered. */
  List<IOException> failures() {
    return failures;
  }

  private void ask(String node) {
    awaited++;
    threads.execute(
        () -> {
          try {
            outcomes.add(new Outcome(probe.ask(node), null));
          } catch (IOException | RuntimeException e) {
            outcomes.add(new Outcome(null, e instanceof IOException io ? io : new IOException(e)));
          }
        });
  }

  private @Nullable Outcome poll() {
    try {
      return outcomes.poll(HEAD_START.toMillis(), TimeUnit.MILLISECONDS);
    } catch (InterruptedException _) {
      throw Waiting.interrupted();
    }
  }
}
