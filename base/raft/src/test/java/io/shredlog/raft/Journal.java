package io.shredlog.raft;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.shredlog.env.Futures;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A state machine that lists its commands. */
final class Journal implements StateMachine<Integer> {
  final List<Succession> successions = new ArrayList<>();
  final List<String> lines = new ArrayList<>();
  long keepFrom = Long.MAX_VALUE;
  int restores;

  /** Stands for work that it has left to another thread. */
  CompletableFuture<Void> backlog = Futures.done();

  @Override
  public CompletableFuture<Void> caughtUp() {
    return backlog;
  }

  @Override
  public Integer apply(Entry command) {
    lines.add(new String(command.payload(), UTF_8));
    return lines.size();
  }

  @Override
  public Snapshot snapshot() {
    byte[] text = String.join("\n", lines).getBytes(UTF_8);
    return out -> out.write(text);
  }

  @Override
  public Runnable restore(long index, InputStream in) throws IOException {
    List<String> restored = new String(in.readAllBytes(), UTF_8).lines().toList();
    return () -> {
      restores++;
      lines.clear();
      lines.addAll(restored);
    };
  }

  @Override
  public long keepFrom() {
    return keepFrom;
  }

  @Override
  public CompletableFuture<List<Succession>> successions() {
    return CompletableFuture.completedFuture(successions);
  }
}
