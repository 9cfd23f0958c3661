package io.shredlog.raft.host;

import io.shredlog.env.Env;
import java.time.Duration;
import java.util.Map;
import java.util.NavigableMap;

/** Reads every replica's files in turn, slowly, so that damage is found while it can be mended. */
final class Patrol {
  private static final int STEP_BYTES = 1 << 20;
  private static final Duration PAUSE = Duration.ofMillis(250);

  /** A long log is read over several turns, so that it keeps no other waiting. */
  private static final int STEPS_PER_TURN = 32;

  private final Env env;
  private final NavigableMap<String, HostedReplica<?>> replicas;
  private String turn = "";
  private int stepsLeft;

  Patrol(Env env, NavigableMap<String, HostedReplica<?>> replicas) {
    this.env = env;
    this.replicas = replicas;
  }

  void start() {
    restAfter(0);
  }

  private void restAfter(long bytes) {
    env.threads()
        .sharedLoop()
        .after(
            PAUSE.multipliedBy(Math.max(1, bytes / STEP_BYTES)),
            () ->
                env.threads()
                    .bulk()
                    .submit(this::step)
                    .whenComplete((read, error) -> restAfter(error == null ? read : 0)));
  }

  private long step() {
    HostedReplica<?> replica = stepsLeft-- > 0 ? replicas.get(turn) : null;
    if (replica == null) {
      Map.Entry<String, HostedReplica<?>> next = replicas.higherEntry(turn);
      next = next != null ? next : replicas.firstEntry();
      if (next == null) {
        return 0;
      }
      turn = next.getKey();
      replica = next.getValue();
      stepsLeft = STEPS_PER_TURN - 1;
    }
    long bytes = replica.upkeep().readBackLog(STEP_BYTES);
    if (bytes > 0) {
      return bytes;
    }
    stepsLeft = 0;
    return replica.upkeep().readBackRest();
  }
}
