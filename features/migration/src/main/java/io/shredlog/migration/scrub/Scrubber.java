package io.shredlog.migration.scrub;

import io.shredlog.cluster.Alarm;
import io.shredlog.cluster.Image;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.PlaintextCopy;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.readers.ConsumerInfo;
import io.shredlog.env.Loop;
import io.shredlog.env.Refusal;
import io.shredlog.keyshards.Keys;
import io.shredlog.migration.history.Histories;
import io.shredlog.migration.history.Range;
import io.shredlog.migration.model.Migration;
import io.shredlog.migration.model.OrderedPolicy;
import io.shredlog.migration.model.ScrubFloor;
import io.shredlog.migration.model.Stage;
import io.shredlog.migration.retire.LocalCopy;
import io.shredlog.partitions.ScrubStamp;
import io.shredlog.schemas.StoredSchema;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Scrubs this disk's copy of each plaintext stream after erasures, so that they need not wait for
 * retirement, and keeps the disk's row of the copies true. Runs on the loop.
 */
public final class Scrubber {
  private static final Logger LOG = LoggerFactory.getLogger(Scrubber.class);
  private static final Duration TICK = Duration.ofMillis(500);

  /** A pass that findings kept from making the disk clean. */
  private record Held(long position, int policyVersion, int schemas) {}

  /** What the scrubber remembers of one stream. Forgetting it costs only time. */
  private static final class Watch {
    final Schedule schedule;
    final AuditedSeals seals = new AuditedSeals();
    boolean busy;
    volatile boolean yielding;
    @Nullable Held held;

    Watch(long now) {
      schedule = new Schedule(now);
    }
  }

  private final NodeContext node;
  private final Loop loop;
  private final Keys keys;
  private final Histories histories;
  private final RewriteTurns turns;
  private final Map<String, Watch> watches = new HashMap<>();

  public Scrubber(NodeContext node, Loop loop, Keys keys, Histories histories) {
    this.node = node;
    this.loop = loop;
    this.keys = keys;
    this.turns = new RewriteTurns(node.env());
    this.histories = histories;
  }

  public void start() {
    loop.every(TICK, this::tick);
  }

  private void tick() {
    Image image = node.metadata().image();
    watches.forEach((id, watch) -> watch.yielding |= !isScrubbable(Migration.find(image, id)));
    watches.keySet().removeIf(id -> !isScrubbable(Migration.find(image, id)));
    var replicas = histories.byStream();
    for (StreamInfo stream : image.all(StreamInfo.TABLE)) {
      Migration migration = Migration.find(image, stream.id());
      if (migration == null) {
        continue;
      }
      if (isScrubbable(migration)) {
        consider(image, migration, new LocalCopy(node, stream, replicas.apply(stream.id())));
      } else if (!migration.stage().underWay() && migration.stage() != Stage.RETIRED) {
        warnIfErasuresWait(image, migration);
      }
    }
  }

  /** No scrub will clean these disks, and the migration goes on only when it is told to. */
  private void warnIfErasuresWait(Image image, Migration migration) {
    for (PlaintextCopy copy :
        image.withPrefix(PlaintextCopy.TABLE, PlaintextCopy.prefixOf(migration.streamId()))) {
      if (node.self().id().equals(copy.node()) && copy.holdsUp(keys.ledgerPosition())) {
        String message =
            "Erasures are held at key-destroyed until `shredlog migrate %s %s`."
                .formatted(migration.generation() == 1 ? "writers" : "retire", copy.stream());
        node.alarms()
            .raise(
                new Alarm("erasure-blocked", copy.stream(), message, null, null, null),
                TICK.multipliedBy(4));
      }
    }
  }

  /**
   * Before the boundaries, plaintext is still being appended. Only the first generation has any.
   */
  private static boolean isScrubbable(@Nullable Migration migration) {
    return migration != null && migration.auditable() && migration.generation() == 1;
  }

  private void consider(Image image, Migration migration, LocalCopy copy) {
    long now = now();
    StreamInfo stream = copy.stream();
    Watch watch = watches.computeIfAbsent(stream.id(), _ -> new Watch(now));
    long unmoved = ConsumerInfo.of(image, stream).stream().filter(c -> !c.moved(stream)).count();
    watch.schedule.observe(migration, (int) unmoved, now);
    // Below the floor, the disk may hold people who have been reported erased. That cannot wait.
    int stampVersion = OrderedPolicy.versionOf(image, stream);
    long truth = copy.cleanThrough(stampVersion);
    boolean urgent = truth < ScrubFloor.of(image, stream.id());
    watch.yielding = !urgent && watch.schedule.givesWay(isAdvancing(migration, copy), now);
    var wanted =
        new Held(
            keys.ledgerPosition(),
            OrderedPolicy.versionOf(image, stream),
            image.sizeOf(StoredSchema.TABLE));
    if (watch.held != null && watch.held.policyVersion == wanted.policyVersion) {
      raiseHeld(stream);
    }
    PlaintextCopy row = copy.row(image);
    watch.seals.observe(copy, wanted.position);
    if (row != null && row.cleanThrough() < wanted.position && AuditedSeals.hasMismatch(copy)) {
      raiseHeldByMismatch(stream);
    }
    if (row == null || watch.busy) {
      return;
    }
    if (row.cleanThrough() > truth) {
      retract(watch, copy, truth);
    } else if (row.cleanThrough() >= wanted.position) {
      // Just after a restart this node's ledger may be short of the floor, and a pass would do
      // nothing.
      watch.schedule.covered(now);
    } else if (!watch.yielding
        && !watch.schedule.isResting(urgent, now)
        && !wanted.equals(watch.held)) {
      run(
          watch,
          copy,
          wanted,
          new ScrubStamp(stampVersion, wanted.position),
          Enrolment.isNeeded(image, migration, keys, urgent));
    }
  }

  /**
   * Whether the backfill is running, and not merely waiting for an operator in all that is left.
   */
  private static boolean isAdvancing(Migration migration, LocalCopy copy) {
    if (!migration.backfilling()) {
      return false;
    }
    List<Range> unfinished = AuditedSeals.ranges(copy).filter(range -> !range.verified()).toList();
    return unfinished.isEmpty()
        || unfinished.stream().anyMatch(r -> r.blockedAtVersion() == 0 && r.mismatches().isEmpty());
  }

  /** The disk has gone back to an older image, or has been sent plaintext, since it was clean. */
  private void retract(Watch watch, LocalCopy copy, long truth) {
    watch.busy = true;
    node.alarms()
        .watch(
            "report that its copy of stream " + copy.stream().name() + " needs a scrub",
            node.metadata()
                .update(
                    tx -> {
                      PlaintextCopy row = copy.row(tx);
                      if (row != null && row.cleanThrough() > truth) {
                        ScrubFloor.move(tx, copy.stream().id(), row, truth);
                      }
                    }))
        .whenCompleteAsync((_, _) -> watch.busy = false, loop);
  }

  private void run(Watch watch, LocalCopy copy, Held pass, ScrubStamp stamp, boolean enrolling) {
    long began = now();
    watch.busy = true;
    var scrub =
        new ScrubPass(
            copy, keys, turns, watch.seals, stamp, pass.policyVersion, () -> watch.yielding);
    loop.when(
        node.alarms()
            .watch("scrub stream " + copy.stream().name(), scrub.run(enrolling), scrub::filesDone),
        clean -> {
          watch.busy = false;
          watch.schedule.passed(began, now());
          watch.held = clean ? null : pass;
        },
        error -> {
          watch.busy = false;
          watch.schedule.failed(now());
          if (!(error instanceof Refusal)) {
            LOG.warn("A scrub of stream {} failed", copy.stream().name(), error);
            String name = node.self().name();
            Alarm alarm =
                Alarm.of("scrub-failed", name + " cannot scrub its plaintext. See its log.");
            node.alarms().raise(alarm.onStream(copy.stream().name()).about(name));
          }
        });
  }

  private void raiseHeld(StreamInfo stream) {
    String message =
        "Erasures wait at key-destroyed, because the policy cannot say whose some events of %s are. See `shredlog policy check`, then amend it with `shredlog policy apply`, or add the schemas that it names."
            .formatted(stream.name());
    Alarm alarm = Alarm.of("erasure-held-by-finding", message).onStream(stream.name());
    node.alarms().raise(alarm, TICK.multipliedBy(10));
  }

  private void raiseHeldByMismatch(StreamInfo stream) {
    String message =
        "Erasures wait at key-destroyed, because a range with a mismatch may hold values that no erasure reaches. Find the cause, then run `shredlog migrate backfill %s --redo-mismatched`."
            .formatted(stream.name());
    Alarm alarm = Alarm.of("erasure-held-by-mismatch", message).onStream(stream.name());
    node.alarms().raise(alarm, TICK.multipliedBy(10));
  }

  private long now() {
    return node.env().clock().nanos();
  }
}
