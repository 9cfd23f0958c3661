package io.shredlog.cluster.time;

import io.shredlog.env.Env;
import io.shredlog.env.Method;
import io.shredlog.env.NodeId;
import io.shredlog.env.Nothing;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * What a node has heard of the others' clocks. In a large cluster they pass that on, so that each
 * hears of all without a connection to all. Thread-safe.
 */
final class HeardClocks {
  static final long TRUSTED_NANOS = Duration.ofSeconds(15).toNanos();

  private static final Method<Nothing, Report> HEARD =
      Method.of("clock.heard", Method.Lane.CONTROL, Nothing.class, Report.class);
  private static final Method<Nothing, Long> NOW =
      Method.of("clock.now", Method.Lane.CONTROL, Nothing.class, Long.class);
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  /** Another node's clock, and this one's steady time when it showed that. */
  record Reading(long epochMillis, long atNanos) {
    long at(long nanos) {
      return epochMillis + Duration.ofNanos(nanos - atNanos).toMillis();
    }

    boolean isAfter(long nanos) {
      return atNanos - nanos > 0;
    }
  }

  record Told(int node, long epochMillis, long ageNanos) {}

  record Report(List<Told> clocks) {}

  private final Env env;
  private final Map<NodeId, Reading> direct = new ConcurrentHashMap<>();
  private final Map<NodeId, Reading> hearsay = new ConcurrentHashMap<>();

  HeardClocks(Env env) {
    this.env = env;
    env.rpc().serve(NOW, (_, _) -> CompletableFuture.completedFuture(env.clock().epochMillis()));
    env.rpc().serve(HEARD, (_, _) -> CompletableFuture.completedFuture(report()));
  }

  /** Null unless that node's clock was read after that steady time. */
  @Nullable Reading since(NodeId node, long nanos) {
    Reading reading = direct.get(node);
    if (reading == null || !reading.isAfter(nanos)) {
      reading = hearsay.get(node);
    }
    return reading != null && reading.isAfter(nanos) ? reading : null;
  }

  void forgetAllBut(Set<NodeId> nodes) {
    direct.keySet().retainAll(nodes);
    hearsay.keySet().retainAll(nodes);
  }

  CompletableFuture<Void> askTime(NodeId other) {
    return env.rpc()
        .call(other, NOW, Nothing.NOTHING, TIMEOUT)
        .thenAccept(millis -> direct.put(other, new Reading(millis, env.clock().nanos())));
  }

  CompletableFuture<Void> askHearsay(NodeId other) {
    long askedAtNanos = env.clock().nanos();
    return env.rpc()
        .call(other, HEARD, Nothing.NOTHING, TIMEOUT)
        .thenAccept(report -> take(report, askedAtNanos));
  }

  /**
   * A reading ages by the whole call, so that passing it round can't keep it young. But its clock
   * is taken to have stood during the call, so that a slow one puts no clock ahead.
   */
  private void take(Report report, long askedAtNanos) {
    long tookMillis = Duration.ofNanos(env.clock().nanos() - askedAtNanos).toMillis();
    for (Told told : report.clocks) {
      var reading = new Reading(told.epochMillis - tookMillis, askedAtNanos - told.ageNanos);
      hearsay.merge(new NodeId(told.node), reading, this::better);
    }
  }

  /**
   * The newer, unless it is far behind the other. A machine whose clocks were stopped passes old
   * readings on as new, and would otherwise put many seats back.
   */
  private Reading better(Reading kept, Reading told) {
    long lead = told.epochMillis - kept.at(told.atNanos);
    boolean isDisputed = isTrusted(kept) && Math.abs(lead) > TIMEOUT.toMillis();
    return (isDisputed ? lead > 0 : told.isAfter(kept.atNanos)) ? told : kept;
  }

  private boolean isTrusted(Reading reading) {
    return reading.isAfter(env.clock().nanos() - TRUSTED_NANOS);
  }

  private Report report() {
    long now = env.clock().nanos();
    var clocks = new TreeMap<NodeId, Told>();
    for (Map<NodeId, Reading> heard : List.of(hearsay, direct)) {
      heard.forEach(
          (node, reading) -> {
            if (isTrusted(reading)) {
              clocks.put(node, new Told(node.value(), reading.epochMillis, now - reading.atNanos));
            }
          });
    }
    return new Report(List.copyOf(clocks.values()));
  }
}
