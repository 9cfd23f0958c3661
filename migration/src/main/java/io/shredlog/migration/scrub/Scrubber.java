package io.shredlog.migration.scrub;

import io.shredlog.cluster.Alarm;
import io.shredlog.cluster.Image;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.PlaintextCopy;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.keys.Keys;
import io.shredlog.migration.history.Histories;
import io.shredlog.migration.model.Migration;
import io.shredlog.migration.model.OrderedPolicy;
import io.shredlog.migration.model.Stage;
import io.shredlog.migration.retire.LocalCopy;
import io.shredlog.runtime.Loop;
import io.shredlog.runtime.Refusal;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when this disk's copy of each plaintext stream is scrubbed, so that an erasure need not
 * wait for retirement. Runs on the loop.
 */
public final class Scrubber {
  private static final Logger LOG = LoggerFactory.getLogger(Scrubber.class);
  private static final Duration TICK = Duration.ofMillis(500);

  /** A backfill is the quicker way to be rid of plaintext, so it goes first, within reason. */
  private static final Duration LONGEST_WAIT_FOR_BACKFILL = Duration.ofHours(1);

  /** After the backfill, retirement often follows at once and would make a pass pointless. */
  private static final Duration WAIT_AFTER_STEP = Duration.ofSeconds(8);

  /** A pass is followed by a rest this many times as long. */
  private static final int REST_FACTOR = 3;

  private static final Duration REST_AFTER_FAILURE = Duration.ofSeconds(2);

  /** What the scrubber remembers of one stream. Forgetting it costs only time. */
  private static final class Watch {
    Stage stage = Stage.ATTACHING;
    long stageSinceNanos;
    long cleanAtNanos;
    long restUntilNanos;
    boolean running;

    /** Set while a pass should stop at its next segment. */
    volatile boolean yielding;

    /** The ledger position and policy version at which findings last held a pass back. */
    long heldAtPosition = -1;

    int heldAtVersion;
  }

  private final NodeContext node;
  private final Loop loop;
  private final Keys keys;
  private final Histories histories;
  private final Map<String, Watch> watches = new HashMap<>();

  public Scrubber(NodeContext node, Loop loop, Keys keys, Histories histories) {
    this.node = node;
    this.loop = loop;
    this.keys = keys;
    this.histories = histories;
  }

  public void start() {
    loop.every(TICK, this::tick);
  }

  private void tick() {
    Image image = node.metadata().image();
    watches.forEach((id, watch) -> watch.yielding |= !isScrubbable(Migration.find(image, id)));
    watches.keySet().removeIf(id -> !isScrubbable(Migration.find(image, id)));
    for (Migration migration : image.all(Migration.TABLE)) {
      StreamInfo stream =
          isScrubbable(migration) ? StreamInfo.withId(image, migration.streamId()) : null;
      if (stream != null) {
        consider(image, migration, new LocalCopy(node, stream, histories.of(stream.id())));
      }
    }
  }

  /** Before the markers, plaintext is still being appended. Only the first generation has any. */
  private static boolean isScrubbable(@Nullable Migration migration) {
    return migration != null && migration.auditable() && migration.generation() == 1;
  }

  private void consider(Image image, Migration migration, LocalCopy copy) {
    long now = node.env().clock().nanos();
    Watch watch = watches.computeIfAbsent(migration.streamId(), _ -> newWatch(now));
    if (watch.stage != migration.stage()) {
      watch.stage = migration.stage();
      watch.stageSinceNanos = now;
    }
    PlaintextCopy row = copy.row(image);
    long position = keys.ledgerPosition();
    if (row != null && row.cleanThrough() > copy.cleanThrough()) {
      retract(watch, copy);
      return;
    }
    if (row == null || row.cleanThrough() >= position) {
      watch.cleanAtNanos = now;
      return;
    }
    boolean backfillFirst =
        migration.backfilling()
            && !isStuck(copy, migration)
            && now - watch.cleanAtNanos < LONGEST_WAIT_FOR_BACKFILL.toNanos();
    watch.yielding = backfillFirst;
    int version = OrderedPolicy.versionOf(image, copy.stream());
    if (watch.heldAtVersion == version) {
      raiseHeld(copy.stream());
    }
    boolean pointless = watch.heldAtVersion == version && watch.heldAtPosition == position;
    boolean justStepped =
        Stage.BACKFILLING.isBefore(watch.stage)
            && now - watch.stageSinceNanos < WAIT_AFTER_STEP.toNanos();
    if (!watch.running
        && !backfillFirst
        && !pointless
        && !justStepped
        && now - watch.restUntilNanos >= 0) {
      run(watch, copy, position, version);
    }
  }

  /**
   * Whether the backfill waits for an operator in every partition here that it has not finished.
   */
  private static boolean isStuck(LocalCopy copy, Migration migration) {
    var unfinished =
        copy.replicas().stream()
            .flatMap(replica -> Stream.ofNullable(replica.build(migration.generation())))
            .flatMap(build -> build.ranges().stream())
            .filter(range -> !range.verified())
            .toList();
    return !unfinished.isEmpty()
        && unfinished.stream().allMatch(r -> r.blockedAtVersion() > 0 || !r.mismatches().isEmpty());
  }

  /** The disk has gone back to an older image, or has been sent plaintext, since it was clean. */
  private void retract(Watch watch, LocalCopy copy) {
    if (watch.running) {
      return;
    }
    watch.running = true;
    long truth = copy.cleanThrough();
    node.metadata()
        .update(
            tx -> {
              PlaintextCopy row = copy.row(tx);
              if (row != null && row.cleanThrough() > truth) {
                tx.put(PlaintextCopy.TABLE, row.id(), row.cleanedThrough(truth));
              }
            })
        .whenCompleteAsync((_, _) -> watch.running = false, loop);
  }

  private void run(Watch watch, LocalCopy copy, long position, int version) {
    long began = node.env().clock().nanos();
    watch.running = true;
    loop.when(
        new ScrubPass(copy, keys, position, version, () -> watch.yielding).run(),
        clean -> {
          long now = node.env().clock().nanos();
          watch.running = false;
          watch.cleanAtNanos = began;
          watch.restUntilNanos = now + REST_FACTOR * (now - began);
          watch.heldAtPosition = clean ? -1 : position;
          watch.heldAtVersion = clean ? 0 : version;
        },
        error -> {
          watch.running = false;
          watch.restUntilNanos = node.env().clock().nanos() + REST_AFTER_FAILURE.toNanos();
          if (!(error instanceof Refusal)) {
            LOG.warn("A scrub of stream {} failed", copy.stream().name(), error);
            String message = node.self().name() + " cannot scrub its plaintext. See its log.";
            node.alarms()
                .raise(alarm("scrub-failed", message, copy.stream()).about(node.self().name()));
          }
        });
  }

  private void raiseHeld(StreamInfo stream) {
    String message =
        "Erasures wait at key-destroyed, because the policy cannot say whose some events are. See `shredlog policy check`, then amend it with `shredlog policy apply`.";
    node.alarms().raise(alarm("erasure-held-by-finding", message, stream), TICK.multipliedBy(10));
  }

  private static Alarm alarm(String kind, String message, StreamInfo stream) {
    return Alarm.of(kind, message).onStream(stream.name());
  }

  private static Watch newWatch(long now) {
    var watch = new Watch();
    watch.cleanAtNanos = now;
    watch.restUntilNanos = now;
    return watch;
  }
}
