package io.shredlog.envsim;

import io.shredlog.env.Clock;
import io.shredlog.env.Entropy;
import io.shredlog.env.Env;
import io.shredlog.env.Loop;
import io.shredlog.env.RecentTimes;
import io.shredlog.env.RequestScope;
import io.shredlog.env.RpcEndpoint;
import io.shredlog.env.Threads;
import io.shredlog.env.Timer;
import io.shredlog.env.Workers;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** One life of a machine's process: its threads, its clock and its end of the network. */
final class SimProcess implements Threads, Clock, Entropy {
  private static final long GATHER_NANOS = 2_000_000;
  private static final long LOOP_JITTER_NANOS = 50_000;
  private static final long LIVE_JITTER_NANOS = 300_000;
  private static final long BULK_JITTER_NANOS = 5_000_000;
  private static final long SLOW_DISK_NANOS = 12_000_000;

  /** Unwinds the task that was running when its process ended. */
  static final class Ended extends Error {
    Ended() {
      super("the process has ended", null, false, false);
    }
  }

  private final SimWorld world;
  private final SimMachine machine;
  private final RecentTimes syncTimes = new RecentTimes(this);
  private final SplittableRandom entropy;
  private final Loop control = new SimLoop();
  private final List<Loop> shared = List.of(new SimLoop(), new SimLoop());
  private final Map<String, SimLoop> own = new HashMap<>();
  private final Deque<Task> frozen = new ArrayDeque<>();
  private final RpcEndpoint endpoint;
  private int loopsHandedOut;
  private long bulkHeldUntil;
  private boolean paused;
  private boolean ended;

  SimProcess(SimWorld world, SimMachine machine) {
    this.world = world;
    this.machine = machine;
    this.entropy = new SplittableRandom(world.random().nextLong());
    this.endpoint =
        new RpcEndpoint(
            (to, lane, frame) -> world.network().carry(this, to, lane, frame),
            control,
            this,
            this,
            this::fault);
  }

  Env env() {
    return new Env(
        machine.id(),
        this,
        this,
        this,
        new MountedDisk(machine, this),
        endpoint,
        (reason, cause) -> {
          if (!ended) {
            machine.halted(reason, cause);
          }
          throw new Ended();
        });
  }

  SimMachine machine() {
    return machine;
  }

  RpcEndpoint endpoint() {
    return endpoint;
  }

  boolean ended() {
    return ended;
  }

  void end() {
    ended = true;
    frozen.clear();
  }

  void pause() {
    paused = true;
  }

  void resume() {
    paused = false;
    world.at(world.nanos(), this::thaw);
  }

  /** Runs a task of this process at a true time, or once it is resumed. */
  Timer at(long time, Runnable task) {
    var due = new Task(RequestScope.carry(task));
    world.at(machine.nextOnCore(time), due);
    return due;
  }

  private void thaw() {
    while (!paused && !frozen.isEmpty()) {
      frozen.remove().perform();
    }
  }

  private void fault(Throwable cause) {
    if (!ended) {
      machine.halted("a task failed", cause);
    }
  }

  private long soon(long nanos) {
    return world.nanos() + 1 + world.random().nextLong(nanos);
  }

  @Override
  public Loop raftLoop() {
    return shared.getFirst();
  }

  @Override
  public Loop sharedLoop() {
    return shared.get(loopsHandedOut++ % shared.size());
  }

  @Override
  public Loop controlLoop() {
    return control;
  }

  @Override
  public Loop ownLoop(String name) {
    return own.computeIfAbsent(name, _ -> new SimLoop());
  }

  void occupy(String ownLoop, Duration time) {
    SimLoop loop =
        ownLoop.equals("raft") ? (SimLoop) raftLoop() : Objects.requireNonNull(own.get(ownLoop));
    loop.lastStart = Math.max(loop.lastStart, world.nanos() + time.toNanos());
  }

  @Override
  public Workers live() {
    return task -> at(soon(LIVE_JITTER_NANOS), task);
  }

  @Override
  public Workers nearby() {
    return world.random().nextBoolean() ? Runnable::run : live();
  }

  @Override
  public Workers bulk() {
    return task -> at(Math.max(bulkHeldUntil, soon(BULK_JITTER_NANOS)), task);
  }

  void holdBulkWork(Duration time) {
    bulkHeldUntil = world.nanos() + time.toNanos();
  }

  @Override
  public Workers disk() {
    return task -> at(soon(machine.slowestDiskNanos()), task);
  }

  @Override
  public RecentTimes syncTimes() {
    return syncTimes;
  }

  @Override
  public boolean isDiskBound() {
    return machine.slowestDiskNanos() > SLOW_DISK_NANOS;
  }

  @Override
  public int cores() {
    return 2;
  }

  @Override
  public long nanos() {
    return machine.nanos();
  }

  @Override
  public long epochMillis() {
    return machine.epochMillis();
  }

  @Override
  public long nextLong() {
    return entropy.nextLong();
  }

  @Override
  public void nextBytes(byte[] into) {
    entropy.nextBytes(into);
  }

  private final class SimLoop implements Loop {
    private long lastStart;
    private long lastGathered;
    private long lastHeld;

    @Override
    public void execute(Runnable task) {
      lastStart = Math.max(lastStart, soon(LOOP_JITTER_NANOS));
      at(lastStart, task);
    }

    /** The loop is crowded for one second in every three. */
    @Override
    public void executeGathered(Runnable task) {
      boolean crowded = world.nanos() / 1_000_000_000 % 3 == 0;
      lastHeld = Math.max(lastHeld, soon(crowded ? GATHER_NANOS : LOOP_JITTER_NANOS));
      at(lastHeld, () -> execute(task));
    }

    @Override
    public void executeTogether(Runnable task) {
      lastGathered = Math.max(lastGathered, soon(LOOP_JITTER_NANOS));
      at(lastGathered, () -> execute(task));
    }

    @Override
    public Timer after(Duration delay, Runnable task) {
      return at(world.nanos() + machine.trueNanos(delay), task);
    }
  }

  private final class Task implements Runnable, Timer {
    private @Nullable Runnable work;

    Task(Runnable work) {
      this.work = work;
    }

    /** Its time has come. */
    @Override
    public void run() {
      if (ended || work == null) {
        return;
      }
      if (paused || !frozen.isEmpty()) {
        frozen.add(this);
        thaw();
      } else {
        perform();
      }
    }

    void perform() {
      try {
        if (work != null) {
          work.run();
        }
      } catch (RuntimeException | Error e) {
        fault(e);
      }
    }

    @Override
    public void cancel() {
      work = null;
    }
  }
}
