package io.shredlog.envos;

import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.shredlog.env.Loop;
import io.shredlog.env.Workers;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class IntakeLoopTest {
  private final SystemThreads threads =
      new SystemThreads(2, (reason, cause) -> new AssertionError(reason, cause));
  private final Loop raft = threads.raftLoop();
  private final EventLoopGroup group = IntakeLoop.group(1);
  private final EventLoop intake = group.next();
  private final List<String> order = new CopyOnWriteArrayList<>();
  private final CompletableFuture<Boolean> done = new CompletableFuture<>();

  @AfterEach
  void stop() {
    group.shutdownGracefully(0, 1, SECONDS).awaitUninterruptibly();
  }

  private static String threadName() {
    return Thread.currentThread().getName();
  }

  @Test
  void shortWorkStaysOnTheThread() throws Exception {
    Workers nearby = intake.submit(threads::nearby).get(1, MINUTES);
    assertThat(nearby.submit(IntakeLoopTest::threadName).get(1, MINUTES)).startsWith("produce");
  }

  @Test
  void workLeavesTheThreadOnceThatHasDoneItsShareOfATurn() throws Exception {
    Workers nearby = intake.submit(threads::nearby).get(1, MINUTES);

    var afterLongWork =
        nearby.compose(
            () -> {
              nearby.submit(
                  () -> {
                    Thread.sleep(Duration.ofMillis(10));
                    return true;
                  });
              return nearby.submit(IntakeLoopTest::threadName);
            });
    assertThat(afterLongWork.get(1, MINUTES)).startsWith("live");
    assertThat(threads.nearby().submit(IntakeLoopTest::threadName).get(1, MINUTES))
        .startsWith("live");
  }

  @Test
  void aTurnsTasksReachTheRaftLoopTogetherAndItsLastTaskFollowsAllThatTheyMake() throws Exception {
    intake.execute(
        () -> {
          raft.executeTogether(
              () -> {
                raft.executeLast(() -> done.complete(order.add("flush")));
                raft.execute(() -> order.add("made"));
              });
          raft.executeTogether(() -> order.add("second"));
        });
    done.get(1, MINUTES);

    assertThat(order).containsExactly("second", "made", "flush");
  }

  @Test
  void tasksThatNeverStopComingDoNotHoldBackTheEndOfATurn() throws Exception {
    raft.execute(
        new Runnable() {
          @Override
          public void run() {
            if (!done.isDone()) {
              raft.execute(this);
            }
          }
        });
    raft.executeLast(() -> intake.execute(() -> done.complete(true)));

    assertThat(done.get(1, MINUTES)).isTrue();
  }

  @Test
  void theRaftLoopOutlivesAThreadThatItHasAnswersFor() throws Exception {
    stop();
    raft.run(() -> intake.execute(() -> {})).get(1, MINUTES);
    raft.after(Duration.ofMillis(20), () -> done.complete(true));

    assertThat(done.get(1, MINUTES)).isTrue();
  }
}
