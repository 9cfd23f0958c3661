package io.shredlog.kafka.quotas;

import io.shredlog.env.Clock;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.ToLongFunction;

/** What each principal has lately used of one rate on this node. Thread-safe. */
final class Allowances {
  private record Use(double bytes, long atNanos) {
    double bytesAt(long now, long rate) {
      return rate == 0 ? 0 : Math.max(0, bytes - (now - atNanos) / 1e9 * rate);
    }
  }

  private final Clock clock;
  private final ToLongFunction<String> rates;
  private final Map<String, Use> uses = new ConcurrentHashMap<>();

  /** {@code rates} gives a principal's bytes a second, or 0 for no limit. */
  Allowances(Clock clock, ToLongFunction<String> rates) {
    this.clock = clock;
    this.rates = rates;
  }

  long rateOf(String principal) {
    return rates.applyAsLong(principal);
  }

  void charge(String principal, long bytes) {
    long rate = rateOf(principal);
    uses.merge(
        principal,
        new Use((double) bytes, clock.nanos()),
        (before, more) -> new Use(before.bytesAt(more.atNanos, rate) + more.bytes, more.atNanos));
  }

  /** How long until it is within its rate again. It may be one second's bytes ahead. */
  long waitNanos(String principal) {
    Use use = uses.get(principal);
    long rate = use == null ? 0 : rateOf(principal);
    return use == null || rate == 0
        ? 0
        : (long) Math.max(0, (use.bytesAt(clock.nanos(), rate) / rate - 1) * 1e9);
  }

  /** The same, as Kafka's throttle time. */
  int waitMillis(String principal) {
    return Math.clamp(Math.ceilDiv(waitNanos(principal), 1_000_000), 0, Integer.MAX_VALUE);
  }

  void forgetIdle() {
    long now = clock.nanos();
    uses.entrySet().removeIf(each -> each.getValue().bytesAt(now, rateOf(each.getKey())) == 0);
  }
}
