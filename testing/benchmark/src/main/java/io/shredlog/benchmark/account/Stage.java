package io.shredlog.benchmark.account;

import io.shredlog.benchmark.operator.Counts;
import java.util.Arrays;
import java.util.Locale;
import java.util.regex.Pattern;

/** A part of the servers' work, known by the names of the threads that do it. */
public enum Stage {
  /** Sealing, auditing and the replay. */
  BULK("idle|bulk|modest"),
  SHIPPING("peer-bulk|chores?|history.*"),
  DISK("disk|journal.*|read-again"),
  APPENDS("raft|produce|live"),
  FETCHES("kafka|serving|fetch"),
  /** Keepers, and key shards that have processes of their own. */
  KEYS("keeper|key-shard"),
  CONTROL("loop|control|controller|peer|handshake|admin"),
  COMPILING("C[12] Compiler.*"),
  COLLECTING("GC Thread|G1 .*|Z[A-Z].*|Shenandoah.*|VM Thread"),
  OTHER(".*");

  @SuppressWarnings("ImmutableEnumChecker") // A pattern is immutable.
  private final Pattern threads;

  Stage(String threads) {
    this.threads = Pattern.compile(threads);
  }

  static Stage of(String threadKind) {
    return Arrays.stream(values())
        .filter(stage -> stage.threads.matcher(threadKind).matches())
        .findFirst()
        .orElse(OTHER);
  }

  /** The stages' seconds add up to the servers' CPU, since the last has threads that ended. */
  public double cpuSeconds(Counts counts) {
    return this == OTHER
        ? Math.max(
            0,
            counts.get(Counts.Of.SERVER_CPU)
                - counts.ofThreads(kind -> of(kind) != OTHER).running())
        : counts.ofThreads(kind -> of(kind) == this).running();
  }

  /** How long its threads were ready to run, but had no core. */
  public double queuedSeconds(Counts counts) {
    return counts.ofThreads(kind -> of(kind) == this).queued();
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
