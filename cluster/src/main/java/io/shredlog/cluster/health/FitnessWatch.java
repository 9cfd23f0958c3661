package io.shredlog.cluster.health;

import io.shredlog.cluster.Alarm;
import io.shredlog.cluster.Alarms;
import io.shredlog.consensus.Fitness;
import io.shredlog.consensus.GroupHost;
import io.shredlog.runtime.Env;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;

/**
 * Judges whether this node is fit to lead, from the troubles that its services look out for. An
 * unfit node gives up what it leads to fit ones, and says why in an alarm. Thread-safe.
 */
public final class FitnessWatch {
  /** Something that would make a node a bad leader. */
  @FunctionalInterface
  public interface Trouble {
    /**
     * While the trouble lasts, a sentence about this node for its operator. It is asked ten times a
     * second, on the control loop.
     */
    Optional<String> reason();
  }

  private static final Duration LOOK_EVERY = Duration.ofMillis(100);

  /** By then the other nodes have said whether they have the same trouble. */
  private static final long UNFIT_AFTER_NANOS = Duration.ofMillis(1500).toNanos();

  /** By then the other nodes have recovered too, if the trouble was everyone's. */
  private static final long FIT_AFTER_NANOS = Duration.ofSeconds(3).toNanos();

  private static final long ALARM_AFTER_NANOS = Duration.ofSeconds(5).toNanos();

  private static final Duration ALARM_LASTS = Duration.ofSeconds(1);

  private final Env env;
  private final String name;
  private final GroupHost groups;
  private final Alarms alarms;
  private final List<Trouble> troubles = new CopyOnWriteArrayList<>();
  private boolean troubled;
  private long sinceNanos;

  public FitnessWatch(Env env, String name, GroupHost groups, Alarms alarms) {
    this.env = env;
    this.name = name;
    this.groups = groups;
    this.alarms = alarms;
    sinceNanos = env.clock().nanos() - FIT_AFTER_NANOS;
    env.threads().controlLoop().every(LOOK_EVERY, this::look);
  }

  /** Looks out for a trouble from now on. */
  public void watchFor(Trouble trouble) {
    troubles.add(trouble);
  }

  private void look() {
    List<String> reasons = troubles.stream().flatMap(one -> one.reason().stream()).toList();
    long now = env.clock().nanos();
    if (troubled == reasons.isEmpty()) {
      troubled = !troubled;
      sinceNanos = now;
    }
    long lasted = now - sinceNanos;
    if (troubled) {
      groups.declare(lasted >= UNFIT_AFTER_NANOS ? Fitness.UNFIT : Fitness.DOUBTFUL);
    } else {
      groups.declare(lasted >= FIT_AFTER_NANOS ? Fitness.FIT : Fitness.DOUBTFUL);
    }
    // A trouble that every node has is not this one's fault.
    if (lasted >= ALARM_AFTER_NANOS && groups.isUnfitAlone()) {
      alarms.raise(alarm(reasons), ALARM_LASTS);
    }
  }

  private Alarm alarm(List<String> reasons) {
    String message = name + " leads only what no fit node can. " + String.join(" ", reasons);
    return Alarm.of("node-unfit", message).about(name);
  }
}
