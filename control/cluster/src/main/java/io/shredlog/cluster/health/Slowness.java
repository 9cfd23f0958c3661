package io.shredlog.cluster.health;

import io.shredlog.cluster.Metadata;
import io.shredlog.env.Clock;
import io.shredlog.env.Env;
import io.shredlog.env.RecentTimes;
import io.shredlog.raft.GroupHost;
import java.time.Duration;
import java.util.Arrays;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The trouble of a node whose network, disk or cores are far slower than its peers'. A needless
 * handover makes producers retry, so its best recent figure is held against their usual one.
 */
final class Slowness implements FitnessWatch.Trouble {
  private static final Logger LOG = LoggerFactory.getLogger(Slowness.class);

  /** A node that leads nothing may only seem well, so each relapse doubles its rest. */
  private static final long FIRST_REST_NANOS = Duration.ofSeconds(10).toNanos();

  private static final long LONGEST_REST_NANOS = Duration.ofSeconds(320).toNanos();
  private static final long FORGIVEN_NANOS = Duration.ofMinutes(10).toNanos();
  private static final long WORTH_LOGGING_NANOS = Duration.ofMillis(300).toNanos();

  /** Enough losses to rule out chance take at least this long to gather. */
  private static final long PROVING_LOSS_NANOS = Duration.ofMillis(500).toNanos();

  /** A machine that is this share of the way to being slow would be so with more to lead. */
  private static final double CROWDED_FROM = 0.5;

  /** Its figure wavers, and one good moment must not bring it leaders. */
  private static final long CROWDED_FOR_NANOS = Duration.ofSeconds(5).toNanos();

  /** A link that loses more is broken or full, whatever the rhythm of what is sent. */
  private static final double MOST_LOST_IN_BURSTS = 0.25;

  private final Clock clock;
  private final GroupHost groups;
  private final RecentTimes cores;
  private final PeerProbes probes;
  private volatile PeerProbes.Figures usual = figures(_ -> OptionalDouble.empty());
  private String symptoms = "";
  private boolean slow;
  private boolean merelyLossy;
  private boolean resting;
  private long slowSinceNanos;
  private long lastSlowNanos;
  private long restNanos;
  private long restEndedNanos;
  private long crowdedUntilNanos;

  Slowness(Env env, GroupHost groups, Metadata metadata) {
    clock = env.clock();
    this.groups = groups;
    cores = CoreWaits.start(env);
    probes = new PeerProbes(env, groups, metadata, () -> usual);
    restEndedNanos = clock.nanos() - FORGIVEN_NANOS;
    crowdedUntilNanos = clock.nanos();
  }

  /** Whether its cores have lately had no room for more leaders. Ask ten times a second. */
  boolean isCrowded() {
    long now = clock.nanos();
    OptionalDouble own = cores.best();
    OptionalDouble peers = probes.ofPeers(Symptom.CPU);
    if (own.isPresent()
        && peers.isPresent()
        && Symptom.CPU.shows(own.getAsDouble() / CROWDED_FROM, peers.getAsDouble())) {
      crowdedUntilNanos = now + CROWDED_FOR_NANOS;
    }
    return now - crowdedUntilNanos < 0;
  }

  /** Whether all that it last showed is a loss of packets that its own bursts could cause. */
  boolean isMerelyLossy() {
    return merelyLossy;
  }

  @Override
  public Optional<String> reason() {
    usual = figures(this::usual);
    String found =
        Arrays.stream(Symptom.values())
            .flatMap(symptom -> judge(symptom).stream())
            .collect(Collectors.joining(" "));
    long now = clock.nanos();
    if (found.isEmpty()) {
      return seemsWell(now);
    }
    symptoms = found;
    merelyLossy =
        judge(Symptom.LOSS).equals(Optional.of(found))
            && best(Symptom.LOSS).orElse(0) <= MOST_LOST_IN_BURSTS;
    slowSinceNanos = slow ? slowSinceNanos : now - provenNanos();
    slow = true;
    lastSlowNanos = now;
    if (!resting && now - slowSinceNanos >= FitnessWatch.UNFIT_AFTER_NANOS) {
      LOG.warn("This node is much slower than its peers. {}", symptoms);
      resting = true;
      boolean relapse = now - restEndedNanos < FORGIVEN_NANOS;
      restNanos = relapse ? Math.min(2 * restNanos, LONGEST_REST_NANOS) : FIRST_REST_NANOS;
    }
    return Optional.of(symptoms);
  }

  @Override
  public long provenNanos() {
    return judge(Symptom.LOSS).isPresent() ? PROVING_LOSS_NANOS : 0;
  }

  private Optional<String> seemsWell(long now) {
    if (slow && !resting && now - slowSinceNanos >= WORTH_LOGGING_NANOS) {
      LOG.info("This node was slow for {} ms. {}", (now - slowSinceNanos) / 1_000_000, symptoms);
    }
    slow = false;
    if (resting && now - lastSlowNanos >= restNanos) {
      resting = false;
      restEndedNanos = now;
    }
    return resting
        ? Optional.of(
            "It was slow, and must stay well for %d s. When last slow: %s"
                .formatted(restNanos / 1_000_000_000, symptoms))
        : Optional.empty();
  }

  private Optional<String> judge(Symptom symptom) {
    OptionalDouble own = best(symptom);
    OptionalDouble peers = probes.ofPeers(symptom);
    return own.isPresent()
            && peers.isPresent()
            && symptom.shows(own.getAsDouble(), peers.getAsDouble())
        ? Optional.of(symptom.describe(own.getAsDouble(), peers.getAsDouble()))
        : Optional.empty();
  }

  private OptionalDouble best(Symptom symptom) {
    return switch (symptom) {
      case DELAY -> probes.bestDelay();
      case LOSS -> probes.provenLoss();
      case DISK -> OptionalDouble.of(groups.syncTimes().best().orElse(idleSync()));
      case CPU -> cores.best();
    };
  }

  private OptionalDouble usual(Symptom symptom) {
    return switch (symptom) {
      case DELAY -> probes.usualDelay();
      case LOSS -> probes.usualLoss();
      case DISK -> OptionalDouble.of(Math.max(groups.syncTimes().usual().orElse(0), idleSync()));
      case CPU -> cores.usual();
    };
  }

  private double idleSync() {
    return (double) groups.idleSyncNanos();
  }

  private static PeerProbes.Figures figures(Function<Symptom, OptionalDouble> figure) {
    return new PeerProbes.Figures(
        Arrays.stream(Symptom.values())
            .mapToDouble(symptom -> figure.apply(symptom).orElse(Double.NaN))
            .toArray());
  }
}
