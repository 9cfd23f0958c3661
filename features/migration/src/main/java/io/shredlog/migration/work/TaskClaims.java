package io.shredlog.migration.work;

import io.shredlog.env.NodeId;
import io.shredlog.migration.history.BackfillState;
import io.shredlog.migration.history.Range;
import io.shredlog.migration.model.Migration;
import io.shredlog.migration.model.Stage;
import java.time.Duration;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Decides which replica does what next, for one round of one partition, while this node leads. */
final class TaskClaims {
  static final Duration CLAIM_LASTS = Duration.ofSeconds(4);

  /** Sealing waits while the audit is further behind, so a mismatch is never old when found. */
  static final Duration MAX_AUDIT_LAG = Duration.ofSeconds(30);

  private static final Duration TAIL_PERIOD = Duration.ofSeconds(10);
  private static final Duration SEALER_PATIENCE = Duration.ofSeconds(2);
  private static final Duration OVERDUE = Duration.ofSeconds(5);

  /** An audit takes a fraction of this on a node with room to spare, and writes nothing. */
  private static final Duration AUDIT_OVERDUE = Duration.ofSeconds(2);

  /** A busy store asks about each of its partitions whenever a task ends. */
  private static final Duration STORE_PATIENCE = Duration.ofSeconds(10);

  /** What the leader's replica has applied, and when. */
  record Facts(
      Migration migration,
      BackfillState build,
      int policyVersion,
      Predicate<String> heldSchemas,
      long endOffset,
      int voters,
      long nanos) {}

  private record Slot(Task.Kind kind, int index) {}

  private record Attempt(Slot slot, @Nullable NodeId worker) {}

  private record Hold(long sinceNanos, long untilNanos) {}

  private final int generation;
  private final int round;
  private final int keyEpoch;
  private final long openedAtNanos;
  private final Map<Slot, Map<NodeId, Hold>> holds = new LinkedHashMap<>();
  private final Map<Attempt, Long> shunnedUntil = new HashMap<>();
  private final Map<Integer, Long> unauditedSince = new HashMap<>();
  private final Map<NodeId, Long> lastHeard = new HashMap<>();
  private final Map<NodeId, Long> lastAsked = new HashMap<>();
  private final BitSet keysConfirmed = new BitSet();
  private long tailDueAtNanos;
  private @Nullable Long checkingSince;
  private RecentProof proof = new RecentProof();

  TaskClaims(BackfillState build, int keyEpoch, long nanos) {
    this.keyEpoch = keyEpoch;
    this.generation = build.generation();
    this.round = build.round();
    this.openedAtNanos = nanos;
    this.tailDueAtNanos = nanos + TAIL_PERIOD.toNanos();
  }

  /** A new epoch gives up keys that may have been confirmed. */
  boolean serves(BackfillState build, int epoch) {
    return build.generation() == generation && build.round() == round && epoch == keyEpoch;
  }

  /** Claims the next task for a replica. Audits come first. */
  @Nullable Task claim(NodeId worker, boolean maySeal, List<Integer> atHand, Facts facts) {
    lastHeard.put(worker, facts.nanos);
    lastAsked.put(worker, facts.nanos);
    holds.values().forEach(by -> by.values().removeIf(hold -> hold.untilNanos - facts.nanos < 0));
    holds.values().removeIf(Map::isEmpty);
    shunnedUntil.values().removeIf(until -> until - facts.nanos < 0);
    Task task = audit(worker, atHand, facts);
    if (task == null) {
      task = confirmation(worker, facts);
    }
    if (task == null) {
      task = tail(worker, facts);
    }
    if (task == null && maySeal) {
      task = sealing(worker, facts);
    }
    return task == null ? null : give(worker, task, facts);
  }

  /**
   * Whether these replicas can do without the front, which then gets only what is overdue. It takes
   * two, since one seals a range and another audits it. A rate limit is shared among all hosts.
   */
  boolean isLeftTo(List<NodeId> stores, Facts facts) {
    long oldest = facts.nanos - STORE_PATIENCE.toNanos();
    return stores.size() > 1
        && facts.migration.orders().maxRate() == 0
        && stores.stream()
            .filter(store -> lastAsked.getOrDefault(store, openedAtNanos) - oldest > 0)
            .anyMatch(
                store ->
                    shunnedUntil.keySet().stream()
                        .noneMatch(failed -> store.equals(failed.worker)));
  }

  /**
   * For a replica with little to do: a task that others have been at for too long, so that one
   * starved node doesn't keep the whole migration waiting. The first to finish counts.
   *
   * @param idle whether it has nothing at all to do. Otherwise it repeats only audits.
   */
  @Nullable Task relieve(NodeId worker, boolean idle, Facts facts) {
    return holds.entrySet().stream()
        .filter(
            held ->
                held.getValue().values().stream()
                    .allMatch(
                        hold ->
                            facts.nanos - hold.sinceNanos > overdue(held.getKey().kind).toNanos()))
        .filter(held -> !held.getValue().containsKey(worker))
        .map(Map.Entry::getKey)
        .filter(slot -> (idle || slot.kind == Task.Kind.AUDIT) && mayRepeat(worker, slot, facts))
        .findFirst()
        .map(slot -> give(worker, task(slot.kind, slot.index, facts), facts))
        .orElse(null);
  }

  private static Duration overdue(Task.Kind kind) {
    return kind == Task.Kind.AUDIT ? AUDIT_OVERDUE : OVERDUE;
  }

  private boolean mayRepeat(NodeId worker, Slot slot, Facts facts) {
    if (slot.index < 0 || shunnedUntil.containsKey(new Attempt(slot, worker))) {
      return false;
    }
    Range range = facts.build.ranges().get(slot.index);
    return switch (slot.kind) {
      // Under a limit, sealing is slow on purpose.
      case SEAL ->
          maySeal(facts)
              && facts.migration.orders().maxRate() == 0
              && range.awaitsSealing(facts.policyVersion, facts.heldSchemas);
      case AUDIT -> range.awaitsAudit() && !worker.equals(range.sealedBy());
      case CONFIRM_KEYS -> checkingSince != null && !isConfirmed(slot.index);
      case AUDIT_TAIL -> false;
    };
  }

  private Task give(NodeId worker, Task task, Facts facts) {
    renew(worker, task, facts.nanos);
    return task;
  }

  /** This is also how a new leader learns of the tasks that the last one gave out. */
  void renew(NodeId worker, Task task, long nanos) {
    lastHeard.put(worker, nanos);
    if (isCurrent(task)) {
      holds
          .computeIfAbsent(new Slot(task.kind(), task.index()), _ -> new HashMap<>())
          .merge(
              worker,
              new Hold(nanos, nanos + CLAIM_LASTS.toNanos()),
              (first, last) -> new Hold(first.sinceNanos, last.untilNanos));
    }
  }

  /**
   * Frees a task that failed. The others get the first chance, or one sick replica could keep it.
   */
  void abandon(NodeId worker, Task task, long nanos) {
    if (isCurrent(task)) {
      var slot = new Slot(task.kind(), task.index());
      holds.computeIfPresent(
          slot, (_, by) -> by.remove(worker) != null && by.isEmpty() ? null : by);
      shunnedUntil.put(new Attempt(slot, worker), nanos + CLAIM_LASTS.toNanos());
      if (task.kind() == Task.Kind.AUDIT_TAIL) {
        tailDueAtNanos = nanos;
      }
    }
  }

  /** The task's note, if it has one, is applied. */
  void finished(Task task) {
    if (isCurrent(task)) {
      holds.remove(new Slot(task.kind(), task.index()));
      if (task.kind() == Task.Kind.CONFIRM_KEYS) {
        keysConfirmed.set(task.index());
      }
    }
  }

  /** Confirmations hold for one attempt at retirement, so they are forgotten outside one. */
  void observe(Migration migration, long nanos) {
    if (migration.stage() != Stage.CHECKING) {
      keysConfirmed.clear();
      checkingSince = null;
      proof = new RecentProof();
    } else if (checkingSince == null) {
      checkingSince = nanos;
    }
  }

  /** Keeps a proof of the keys recent, during an attempt. */
  void prove(Supplier<CompletableFuture<BitSet>> prover, LongSupplier nanos) {
    if (checkingSince != null) {
      proof.renew(prover, nanos);
    }
  }

  /** Only a range that the proof has left out is asked about person by person. */
  private boolean isLeftOutOfProof(Range range, int index) {
    return !range.traced() || proof.leavesOut(index);
  }

  int rangesUnconfirmed(BackfillState build, long nanos) {
    int ranges = build.ranges().size();
    return proof.hasLapsed(nanos)
        ? ranges
        : (int) IntStream.range(0, ranges).filter(index -> !isConfirmed(index)).count();
  }

  private boolean isConfirmed(int index) {
    return keysConfirmed.get(index) || proof.covers(index);
  }

  /** A replica that is behind in fetching files would only wait for this one, so it seals. */
  private @Nullable Task audit(NodeId worker, List<Integer> atHand, Facts facts) {
    unauditedSince.keySet().removeIf(index -> !facts.build.ranges().get(index).awaitsAudit());
    Task found = null;
    for (int index = 0; index < facts.build.ranges().size(); index++) {
      Range range = facts.build.ranges().get(index);
      if (range.awaitsAudit()) {
        long since = unauditedSince.computeIfAbsent(index, _ -> facts.nanos);
        boolean ready = atHand.contains(index) || facts.nanos - since > OVERDUE.toNanos();
        boolean independent = !worker.equals(range.sealedBy()) || facts.voters == 1;
        if (found == null && ready && independent && isFree(worker, Task.Kind.AUDIT, index)) {
          found = task(Task.Kind.AUDIT, index, facts);
        }
      }
    }
    return found;
  }

  private boolean maySeal(Facts facts) {
    long oldest = facts.nanos - MAX_AUDIT_LAG.toNanos();
    return facts.migration.backfilling()
        && unauditedSince.values().stream().noneMatch(since -> since - oldest < 0);
  }

  private @Nullable Task sealing(NodeId worker, Facts facts) {
    if (!maySeal(facts)) {
      return null;
    }
    for (int index = 0; index < facts.build.ranges().size(); index++) {
      if (facts.build.ranges().get(index).awaitsSealing(facts.policyVersion, facts.heldSchemas)
          && isFree(worker, Task.Kind.SEAL, index)) {
        return task(Task.Kind.SEAL, index, facts);
      }
    }
    return null;
  }

  /** A range's sealer has its key ids at hand, so it is preferred while it is about. */
  private @Nullable Task confirmation(NodeId worker, Facts facts) {
    observe(facts.migration, facts.nanos);
    if (checkingSince == null) {
      return null;
    }
    for (int index = 0; index < facts.build.ranges().size(); index++) {
      Range range = facts.build.ranges().get(index);
      long heard = Math.max(checkingSince, lastHeard.getOrDefault(range.sealedBy(), openedAtNanos));
      if (range.verified()
          && !isConfirmed(index)
          && isLeftOutOfProof(range, index)
          && isFree(worker, Task.Kind.CONFIRM_KEYS, index)
          && (worker.equals(range.sealedBy())
              || facts.nanos - heard > SEALER_PATIENCE.toNanos()
              || !isFree(range.sealedBy(), Task.Kind.CONFIRM_KEYS, index))) {
        return task(Task.Kind.CONFIRM_KEYS, index, facts);
      }
    }
    return null;
  }

  private @Nullable Task tail(NodeId worker, Facts facts) {
    BackfillState.Tail tail = facts.build.tail();
    if (facts.nanos - tailDueAtNanos < 0
        || tail.verifiedTo() >= facts.endOffset
        || !isFree(worker, Task.Kind.AUDIT_TAIL, -1)) {
      return null;
    }
    tailDueAtNanos = facts.nanos + TAIL_PERIOD.toNanos();
    return new Task(
        Task.Kind.AUDIT_TAIL,
        generation,
        round,
        -1,
        tail.verifiedTo(),
        facts.endOffset,
        facts.policyVersion);
  }

  private Task task(Task.Kind kind, int index, Facts facts) {
    BackfillState build = facts.build;
    return new Task(
        kind, generation, round, index, build.from(index), build.to(index), facts.policyVersion);
  }

  private boolean isFree(@Nullable NodeId worker, Task.Kind kind, int index) {
    var slot = new Slot(kind, index);
    return !holds.containsKey(slot) && !shunnedUntil.containsKey(new Attempt(slot, worker));
  }

  private boolean isCurrent(Task task) {
    return task.generation() == generation && task.round() == round;
  }
}
