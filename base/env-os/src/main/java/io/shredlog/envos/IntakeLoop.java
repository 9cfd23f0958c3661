package io.shredlog.envos;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * A thread that serves producers' sockets, and seals their small requests itself. Only reading
 * waits for the {@link Rounds}: keys and commits are taken up as soon as they come.
 */
public final class IntakeLoop extends TurnLoop {
  /** Later in a turn, work goes to other threads, so that this one's speed is no limit. */
  private static final long OWN_WORK_NANOS = Rounds.PERIOD_NANOS;

  private final Rounds rounds = new Rounds();
  private volatile @Nullable Thread thread;
  private long readAtNanos = System.nanoTime();
  private long workedNanos;
  private int patientRequests;
  private int otherRequests;

  private IntakeLoop() {
    super("produce");
  }

  /** Starts so many. */
  public static EventLoopGroup group(int count) {
    var group =
        new MultiThreadIoEventLoopGroup(count, NioIoHandler.newFactory()) {
          @Override
          protected IoEventLoop newChild(Executor unused, IoHandlerFactory same, Object... none) {
            return new IntakeLoop();
          }
        };
    group.forEach(loop -> loop.execute(() -> {}));
    return group;
  }

  /** Counts a request toward the pace of the caller's thread. */
  public static void requestBegins() {
    if (current() instanceof IntakeLoop intake) {
      intake.rounds.countRequest();
    }
  }

  /**
   * An append is being answered.
   *
   * @param pipelined whether it came before its connection's last was answered
   */
  public static void requestEnds(int largestBatchBytes, boolean pipelined) {
    if (current() instanceof IntakeLoop intake) {
      intake.rounds.countAnswer(largestBatchBytes);
      if (pipelined && largestBatchBytes <= Rounds.SMALL_BYTES) {
        intake.patientRequests++;
      } else {
        intake.otherRequests++;
      }
    }
  }

  /** Runs short work on this thread, at once if called there, unless it has done its share. */
  void work(Runnable task, Executor otherwise) {
    if (!inEventLoop()) {
      execute(() -> work(task, otherwise));
    } else if (workedNanos >= OWN_WORK_NANOS) {
      otherwise.execute(task);
    } else {
      long before = workedNanos;
      long start = System.nanoTime();
      task.run();
      workedNanos = before + System.nanoTime() - start;
    }
  }

  @Override
  public void execute(Runnable task) {
    executeTogether(task);
  }

  @Override
  void enqueue(Runnable task) {
    super.enqueue(task);
    if (!inEventLoop()) {
      LockSupport.unpark(thread);
    }
  }

  @Override
  void pass(TurnLoop other, List<Runnable> tasks) {
    if (other instanceof RaftLoop raft) {
      rounds.lastAtLeast(raft.crowding().roundNanos());
      raft.crowding().countRequests(patientRequests, otherRequests);
      patientRequests = 0;
      otherRequests = 0;
    }
    super.pass(other, tasks);
  }

  @Override
  int beginTurn() {
    thread = Thread.currentThread();
    workedNanos = 0;
    long early = readAtNanos - System.nanoTime();
    if (early > 0) {
      if (!hasTasks()) {
        LockSupport.parkNanos(early);
      }
      return 0;
    }
    int handled = super.beginTurn();
    if (handled > 0) {
      long epochNanos = ChronoUnit.NANOS.between(Instant.EPOCH, Instant.now());
      readAtNanos = System.nanoTime() + rounds.waitNanos(epochNanos);
    }
    return handled;
  }
}
