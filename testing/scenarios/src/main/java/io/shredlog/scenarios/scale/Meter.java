package io.shredlog.scenarios.scale;

import io.shredlog.env.Codec;
import io.shredlog.env.Env;
import io.shredlog.env.Loop;
import io.shredlog.env.Method;
import io.shredlog.env.NodeId;
import io.shredlog.env.RecentTimes;
import io.shredlog.env.Rpc;
import io.shredlog.env.Threads;
import io.shredlog.env.Timer;
import io.shredlog.env.Workers;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Counts what one machine does, by standing between its process and its threads and network. */
final class Meter {
  private static final ThreadMXBean PROCESSOR = ManagementFactory.getThreadMXBean();

  /** What was done since the last reading. Messages are those sent and those received. */
  static final class Usage {
    final Map<String, Long> messagesByMethod = new HashMap<>();
    long bytesSent;
    long cpuNanos;

    long messages() {
      return messagesByMethod.values().stream().mapToLong(Long::longValue).sum();
    }
  }

  private record Connection(NodeId peer, Method.Lane lane, boolean dialled) {}

  private final Set<Connection> connections = new HashSet<>();
  private Usage usage = new Usage();
  private boolean timing;

  /** The same environment, with its use counted here. */
  Env around(Env env) {
    return new Env(
        env.self(),
        env.clock(),
        env.entropy(),
        new TimedThreads(env.threads()),
        env.disk(),
        new CountedRpc(env.rpc()),
        env.halt());
  }

  Usage take() {
    Usage taken = usage;
    usage = new Usage();
    return taken;
  }

  /** How many connections a real node would have made or accepted by now. */
  int connections() {
    return connections.size();
  }

  private <T> T timed(Supplier<T> work) {
    if (timing) {
      return work.get();
    }
    timing = true;
    long start = PROCESSOR.getCurrentThreadCpuTime();
    try {
      return work.get();
    } finally {
      usage.cpuNanos += PROCESSOR.getCurrentThreadCpuTime() - start;
      timing = false;
    }
  }

  private Runnable timedTask(Runnable task) {
    return () ->
        timed(
            () -> {
              task.run();
              return true;
            });
  }

  private Workers timedWorkers(Workers workers) {
    return task -> workers.execute(timedTask(task));
  }

  private final class TimedThreads implements Threads {
    private final Threads real;
    private final Map<Loop, Loop> loops = new HashMap<>();

    TimedThreads(Threads real) {
      this.real = real;
    }

    @Override
    public Loop sharedLoop() {
      return loops.computeIfAbsent(real.sharedLoop(), TimedLoop::new);
    }

    @Override
    public Loop raftLoop() {
      return loops.computeIfAbsent(real.raftLoop(), TimedLoop::new);
    }

    @Override
    public Loop controlLoop() {
      return loops.computeIfAbsent(real.controlLoop(), TimedLoop::new);
    }

    @Override
    public Workers live() {
      return timedWorkers(real.live());
    }

    @Override
    public Workers bulk() {
      return timedWorkers(real.bulk());
    }

    @Override
    public Workers disk() {
      return timedWorkers(real.disk());
    }

    @Override
    public RecentTimes syncTimes() {
      return real.syncTimes();
    }

    @Override
    public int cores() {
      return real.cores();
    }
  }

  private final class TimedLoop implements Loop {
    private final Loop real;

    TimedLoop(Loop real) {
      this.real = real;
    }

    @Override
    public void execute(Runnable task) {
      real.execute(timedTask(task));
    }

    @Override
    public Timer after(Duration delay, Runnable task) {
      return real.after(delay, timedTask(task));
    }
  }

  private final class CountedRpc implements Rpc {
    private final Rpc real;

    CountedRpc(Rpc real) {
      this.real = real;
    }

    @Override
    public <Q, R> CompletableFuture<R> call(
        NodeId to, Method<Q, R> method, Q request, Duration timeout) {
      connections.add(new Connection(to, method.lane(), true));
      return real.call(to, counted(method), request, timeout);
    }

    @Override
    public <Q> void send(NodeId to, Method<Q, ?> method, Q message) {
      connections.add(new Connection(to, method.lane(), true));
      real.send(to, counted(method), message);
    }

    @Override
    public <Q, R> void serve(Method<Q, R> method, Handler<Q, R> handler) {
      real.serve(
          counted(method),
          (from, request) -> {
            connections.add(new Connection(from, method.lane(), false));
            return timed(() -> handler.handle(from, request));
          });
    }

    private <Q, R> Method<Q, R> counted(Method<Q, R> method) {
      String name = method.name();
      return new Method<>(
          name, method.lane(), counted(name, method.request()), counted(name, method.reply()));
    }

    private <T> Codec<T> counted(String method, Codec<T> codec) {
      return Codec.of(
          value -> {
            byte[] bytes = timed(() -> codec.encode(value));
            usage.messagesByMethod.merge(method, 1L, Long::sum);
            usage.bytesSent += bytes.length;
            return bytes;
          },
          bytes -> {
            usage.messagesByMethod.merge(method, 1L, Long::sum);
            return timed(() -> codec.decode(bytes));
          });
    }
  }
}
