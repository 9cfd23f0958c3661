package io.shredlog.cluster.health;

import io.shredlog.cluster.Alarm;
import io.shredlog.cluster.Alarms;
import io.shredlog.cluster.Metadata;
import io.shredlog.cluster.NodeInfo;
import io.shredlog.env.Env;
import io.shredlog.raft.Fitness;
import io.shredlog.raft.GroupHost;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Judges whether this node is fit to lead, from its speed and the troubles that its services look
 * out for. An unfit node gives up what it leads to fit ones, and says why in an alarm. Thread-safe.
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

    /** When a trouble is first reported, how long it is known to have lasted already. */
    default long provenNanos() {
      return 0;
    }
  }

  private static final Logger LOG = LoggerFactory.getLogger(FitnessWatch.class);
  private static final Duration LOOK_EVERY = Duration.ofMillis(100);

  /** By then the other nodes have said whether they have the same trouble. */
  static final long UNFIT_AFTER_NANOS = Duration.ofMillis(1500).toNanos();

  /** By then the other nodes have recovered too, if the trouble was everyone's. */
  private static final long FIT_AFTER_NANOS = Duration.ofSeconds(3).toNanos();

  private static final long ALARM_AFTER_NANOS = Duration.ofSeconds(5).toNanos();

  private static final Duration ALARM_LASTS = Duration.ofSeconds(1);

  private final Env env;
  private final String name;
  private final GroupHost groups;
  private final Alarms alarms;
  private final Troubles disabling;
  private final Troubles slowing;
  private final Slowness slowness;
  private final Metadata metadata;
  private boolean wasUnfitAlone;

  /**
   * A front's answers to a crowd can overflow its own link. The crowd would follow its partitions
   * to a store, which serves it worse, and the front would seem well until it had them back.
   */
  private volatile boolean sparesStores;

  public FitnessWatch(Env env, String name, GroupHost groups, Metadata metadata, Alarms alarms) {
    this.env = env;
    this.name = name;
    this.groups = groups;
    this.alarms = alarms;
    this.metadata = metadata;
    disabling = new Troubles(Fitness.UNFIT);
    slowing = new Troubles(Fitness.SLOW);
    slowness = new Slowness(env, groups, metadata);
    slowing.watched.add(slowness);
    watchFor(() -> Optional.of("Its disk blocks reads.").filter(_ -> env.disk().blocksReads()));
    watchFor(
        () ->
            Optional.of("Its replicas are stuck, as when a disk blocks writes.")
                .filter(_ -> groups.isStuck()));
    groups.giveWayTo(node -> !sparesStores || !NodeInfo.isStore(metadata.image(), node));
    env.threads().controlLoop().every(LOOK_EVERY, this::look);
  }

  /** Looks out from now on for a trouble that keeps a leader from its work. */
  public void watchFor(Trouble trouble) {
    disabling.watched.add(trouble);
  }

  private void look() {
    Fitness able = disabling.look();
    Fitness quick = slowing.look();
    boolean crowded = slowness.isCrowded();
    sparesStores =
        able != Fitness.UNFIT && quick != Fitness.FIT && slowness.isMerelyLossy() && isFront();
    Fitness fitness = able == Fitness.FIT ? quick : able;
    groups.declare(fitness == Fitness.FIT && crowded ? Fitness.CROWDED : fitness);
    boolean unfitAlone = able == Fitness.UNFIT && groups.isUnfitAlone();
    if (unfitAlone && !wasUnfitAlone) {
      LOG.info("This node is unfit to lead. {}", String.join(" ", disabling.reasons));
    }
    wasUnfitAlone = unfitAlone;
    List<String> reasons = Stream.concat(disabling.lasting(), slowing.lasting()).toList();
    // A trouble that every node has is not this one's fault.
    if (!reasons.isEmpty() && groups.isUnfitAlone()) {
      alarms.raise(alarm(reasons), ALARM_LASTS);
    }
  }

  private boolean isFront() {
    return !NodeInfo.isStore(metadata.image(), env.self())
        && groups.peers().stream().anyMatch(peer -> NodeInfo.isStore(metadata.image(), peer));
  }

  private Alarm alarm(List<String> reasons) {
    String message =
        "%s leads only what no fit %s can. %s"
            .formatted(name, sparesStores ? "front" : "node", String.join(" ", reasons));
    return Alarm.of("node-unfit", message).about(name);
  }

  /** Troubles that are equally grave, and how long the node has had one of them, or none. */
  private final class Troubles {
    final List<Trouble> watched = new CopyOnWriteArrayList<>();
    private final Fitness verdict;
    private List<String> reasons = List.of();
    private long sinceNanos = env.clock().nanos() - FIT_AFTER_NANOS;

    Troubles(Fitness verdict) {
      this.verdict = verdict;
    }

    Fitness look() {
      boolean wasWell = reasons.isEmpty();
      reasons = watched.stream().flatMap(one -> one.reason().stream()).toList();
      if (wasWell != reasons.isEmpty()) {
        long proven = watched.stream().mapToLong(Trouble::provenNanos).max().orElse(0);
        sinceNanos = env.clock().nanos() - proven;
      }
      if (reasons.isEmpty()) {
        return lasted() >= FIT_AFTER_NANOS ? Fitness.FIT : Fitness.DOUBTFUL;
      }
      return lasted() >= UNFIT_AFTER_NANOS ? verdict : Fitness.DOUBTFUL;
    }

    Stream<String> lasting() {
      return lasted() >= ALARM_AFTER_NANOS ? reasons.stream() : Stream.empty();
    }

    private long lasted() {
      return env.clock().nanos() - sinceNanos;
    }
  }
}
