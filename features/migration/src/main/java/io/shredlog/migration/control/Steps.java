package io.shredlog.migration.control;

import io.shredlog.cluster.Grant;
import io.shredlog.cluster.MetadataEdit;
import io.shredlog.cluster.PlaintextCopy;
import io.shredlog.cluster.PurposeNames;
import io.shredlog.cluster.RestoreGuard;
import io.shredlog.cluster.RestoredPartition;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.marks.KeptInPlace;
import io.shredlog.cluster.marks.ScrubTurn;
import io.shredlog.cluster.placement.Placements;
import io.shredlog.cluster.readers.ConsumerInfo;
import io.shredlog.cluster.readers.Recipients;
import io.shredlog.cluster.streams.ConsumerRoutes;
import io.shredlog.env.Refusal;
import io.shredlog.keyshards.Restoring;
import io.shredlog.migration.api.Step;
import io.shredlog.migration.model.Deed;
import io.shredlog.migration.model.Hosts;
import io.shredlog.migration.model.Migration;
import io.shredlog.migration.model.MisplacedValues;
import io.shredlog.migration.model.OrderedPolicy;
import io.shredlog.migration.model.PolicyMoves;
import io.shredlog.migration.model.Reassignments;
import io.shredlog.migration.model.ScheduledRun;
import io.shredlog.migration.model.ScrubFloor;
import io.shredlog.migration.model.ScrubReach;
import io.shredlog.migration.model.Stage;
import io.shredlog.partitions.GuessedKeys;
import io.shredlog.partitions.PartitionState.AttachedPolicy;
import io.shredlog.partitions.quarantine.OldDisks;
import io.shredlog.partitions.quarantine.Quarantines;
import io.shredlog.sealing.Policy;
import io.shredlog.sealing.policy.Amendment;
import java.util.List;
import java.util.Objects;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Every change to one stream's migration, with the rule that guards it. Each works inside a
 * transaction, and does nothing if it finds itself already done.
 */
final class Steps {
  private static final int NAMES_SHOWN = 5;

  private final MetadataEdit tx;
  private final StreamInfo stream;
  private final String by;
  private final long epochMillis;

  Steps(MetadataEdit tx, String streamName, String by, long epochMillis) {
    StreamInfo.requireUsers(streamName);
    this.tx = tx;
    this.stream = StreamInfo.require(tx, streamName);
    this.by = by;
    this.epochMillis = epochMillis;
  }

  /** {@code undeclared} says what undeclared consumers read; {@code strict} forbids any. */
  void readers(
      Policy policy,
      boolean again,
      ConsumerInfo.@Nullable Reads undeclared,
      boolean strict,
      RestoreGuard guard) {
    if (Restoring.find(tx) != null) {
      throw keptAsRestored();
    }
    boolean attached = isAttached(tx, stream, policy, again);
    if (stream.migrating() && !attached) {
      throw conflict(
          "is already being migrated under another policy. Give the same one, or amend it with `shredlog policy apply`.");
    }

    if (attached && Migration.find(tx, stream.id()) == null) {
      throw conflict(
          "is already sealed under this policy, so there is nothing to migrate. To seal every event afresh, add --again.");
    }
    consumers(null).forEach(consumer -> ConsumerRoutes.requireTypes(consumer, policy.types()));
    declare(undeclared, strict);
    if (attached) {
      return;
    }
    Migration last = Migration.find(tx, stream.id());
    if (last != null && last.stage() != Stage.RETIRED) {
      throw conflict("is still retiring its old stream. Finish `shredlog migrate retire` first.");
    }
    guard.requireMigratable(tx, stream);
    // The present policy is how a stream is sealed afresh, and shares nothing that it did not.
    if (!policy.text().equals(stream.policy())) {
      policy.requireSafeDefaults();
      if (policy.compiled().knownIds()) {
        throw Refusal.invalid(
            "A migration doesn't check history against known_ids. See with `shredlog policy check` that the policy reads the right ids, and take that line out.");
      }
    }
    OrderedPolicy present = OrderedPolicy.inForce(tx, stream);
    if (present != null) {
      policy.checkKeepsIdentities(parsed(present.lineage()));
      policy.checkSucceeds(Policy.parse(present.policy().text()));
    }
    begin(policy);
  }

  /**
   * Masks a drill's stream by the policy that the original now has, whatever came between. A drill
   * has sealed nothing under the one that it replaces.
   */
  void mask(Policy policy) {
    if (Restoring.find(tx) == null) {
      throw conflict("is not in a drill. Use `shredlog policy apply` or `shredlog migrate run`.");
    }
    requireOwnerOrRestore();
    declare(ConsumerInfo.Reads.OPEN, false);
    // The original's were declared anew. As the backup has them, they would pass over their events.
    consumers(null).stream()
        .filter(consumer -> !policy.types().containsAll(consumer.types()))
        .forEach(consumer -> consumer.undeclared().saveIn(tx));
    if (stream.migrating() && policy.text().equals(stream.policy())) {
      return;
    }
    Migration migration = Migration.find(tx, stream.id());
    if (migration == null) {
      begin(policy);
    } else if (migration.stage().isBefore(Stage.MARKING)) {
      OrderedPolicy present = Objects.requireNonNull(OrderedPolicy.find(tx, stream.id()));
      PolicyMoves.noteAmendment(tx, stream, policy);
      order(stream.amended(policy.text()), present.replacedBy(policy.text()));
    } else {
      amend(policy);
    }
  }

  /** A takeover would put in force whatever had been tried on its drill. */
  private void requireOwnerOrRestore() {
    if (Restoring.find(tx) != null && !Restoring.isLoading(tx)) {
      throw keptAsRestored();
    }
  }

  private Refusal keptAsRestored() {
    return conflict(
        "is in a drill, which keeps the real policy. Try a draft with `shredlog policy check`, or take over first.");
  }

  private void begin(Policy policy) {
    RestoredPartition.requireNoneLoading(tx, stream);
    PolicyMoves.noteMigration(tx, stream, policy);
    StreamInfo migrating = stream.migratingTo(policy.text());
    OrderedPolicy present = OrderedPolicy.inForce(tx, stream);
    if (present == null) {
      order(migrating, OrderedPolicy.first(stream.id(), policy.text()));
    } else {
      order(migrating, present.succeededBy(migrating.newestGeneration(), policy.text()));
      Recipients.countOnceSealed(tx, stream.id());
      Quarantines.noteReattribution(tx, stream.id());
    }
    if (MisplacedValues.isInherited(tx, stream.id()) || GuessedKeys.areListed(tx, stream.id())) {
      Recipients.awaitPurgesOfOldGeneration(tx, stream);
    }
    OldDisks.noteMigration(tx, stream.id());
    // The disks' own rows now stand for whatever the old generation has.
    MisplacedValues.unlist(tx, stream.id());
    MisplacedValues.endWait(tx, stream.id());
    MisplacedValues.remove(tx, stream.id());
    Placements.listCopies(tx, migrating, Hosts.withLeaving(tx, migrating));
    save(Migration.begin(stream.id(), migrating.newestGeneration()), "began the readers step");
  }

  void writers() {
    Restoring restoring = Restoring.find(tx);
    if (restoring != null && !restoring.takingOver()) {
      throw conflict("is in a drill, which seals nothing. Take over first.");
    }
    Migration migration = after(Stage.ATTACHED);
    if (migration.stage() == Stage.ATTACHED) {
      save(migration.at(Stage.MARKING), "began the writers step");
    }
  }

  /** {@code redoRound}, if given, is the round that redoes whatever has a mismatch. */
  void backfill(@Nullable Long maxRate, @Nullable Integer redoRound) {
    Migration migration = after(Stage.MARKED);
    Migration.Orders orders = migration.orders();
    orders = maxRate == null ? orders : orders.limitedTo(maxRate);
    if (migration.stage() == Stage.MARKED && migration.generation() > 1) {
      // The old generation may have quarantined its first event since the migration began.
      Quarantines.noteReattribution(tx, stream.id());
    }
    if (redoRound != null && redoRound > orders.redoBefore()) {
      requireUndeleted(migration);
      save(
          migration.at(Stage.BACKFILLING).under(orders.redoing(orders.round() + 1)),
          "had the mismatched ranges redone");
    } else if (migration.stage() == Stage.MARKED) {
      save(migration.at(Stage.BACKFILLING).under(orders), "began the backfill");
    } else if (migration.stage() == Stage.BACKFILLING && !orders.equals(migration.orders())) {
      save(migration.under(orders), "set the backfill's rate to " + orders.maxRate());
    }
  }

  /**
   * Moves the named consumers, or all, to a stream that was seen verified in that round.
   *
   * @param quarantines whether the policy could not wholly attribute some of the history
   * @param holds whether a consumer has a grant on the stream
   */
  void cutover(
      @Nullable List<String> names,
      int round,
      boolean quarantines,
      BiPredicate<String, Grant> holds) {
    Migration migration = verifiedIn(round);
    requireRunning(migration);
    // A sealed stream's new events are hidden from the old stream's readers too.
    boolean hidesParts =
        (quarantines || stream.contents() != StreamInfo.Contents.SEALED)
            && Quarantines.listed(tx).stream().anyMatch(key -> stream.id().equals(key.streamId()));
    for (ConsumerInfo consumer : consumers(names)) {
      if (consumer.moved(stream)) {
        continue;
      }
      boolean open = consumer.reads() == ConsumerInfo.Reads.OPEN;
      if (open && !holds.test(consumer.name(), Grant.OPEN)) {
        throw Refusal.conflict(
            "Consumer '%s' reads open but lacks the open grant, so the new stream would refuse it. See `shredlog grant`."
                .formatted(consumer.name()));
      }
      if (open && hidesParts && !holds.test(consumer.name(), Grant.QUARANTINE)) {
        throw Refusal.conflict(
            "Consumer '%s' reads open but lacks the quarantine grant, so quarantined values that it gets now may become null. See `shredlog grant`. If that is what you want, revoke the grant after the cutover."
                .formatted(consumer.name()));
      }
      consumer.movedTo(migration.generation()).saveIn(tx);
    }
    if (migration.stage() == Stage.VERIFIED) {
      save(migration.at(Stage.MOVING), "began the cutover");
    }
  }

  void retire(int round) {
    Migration migration = verifiedIn(round);
    if (migration.stage().isBefore(Stage.CHECKING)) {
      after(Stage.MOVING);
      requireRunning(migration);
      List<String> left = unmoved(tx, stream);
      if (!left.isEmpty()) {
        throw conflict(
            "still has consumers on the old stream: %s. Run `shredlog migrate cutover` for them first."
                .formatted(some(left)));
      }
      save(migration.at(Stage.CHECKING), "began the retirement");
    }
  }

  void pause(boolean paused) {
    Migration migration = after(Stage.BACKFILLING);
    requireUndeleted(migration);
    if (paused != migration.orders().paused()) {
      Migration changed = migration.under(migration.orders().pausing(paused));
      save(changed.givingUpPausedTasks(), paused ? "paused" : "resumed");
    }
  }

  /** Moves the named consumers, or all, back to the old stream. */
  void rollBackCutover(@Nullable List<String> names) {
    Migration migration = reversible();
    // The job would take the step again.
    ScheduledRun.remove(tx, stream.id());
    List<ConsumerInfo> moved = consumers(names).stream().filter(c -> c.moved(stream)).toList();
    moved.forEach(c -> c.movedTo(stream.oldestGeneration()).saveIn(tx));
    Stage furthest = names == null ? Stage.VERIFIED : Stage.MOVING;
    Stage stage = furthest.isBefore(migration.stage()) ? furthest : migration.stage();
    if (!moved.isEmpty() || stage != migration.stage()) {
      save(migration.at(stage), Deed.CUTOVER_ROLLED_BACK.line(moved.size() + " consumers"));
    }
  }

  /**
   * Whether a request to discard the backfill only repeats the last order, which was a rollback.
   */
  static boolean repeatsRollback(Migration migration, boolean namesBackfill) {
    return migration.journal().reversed().stream()
        .map(Deed::of)
        .filter(deed -> deed != Deed.STEP_FINISHED)
        .limit(1)
        .anyMatch(
            deed ->
                deed == Deed.BACKFILL_ROLLED_BACK
                    || (!namesBackfill && deed == Deed.CUTOVER_ROLLED_BACK));
  }

  /** Moves every consumer back, and voids every range from before that round. */
  void rollBackBackfill(int newRound) {
    if (after(Stage.ATTACHING).orders().discardBefore() >= newRound) {
      return;
    }
    rollBackCutover(null);
    Migration migration = reversible();
    save(
        migration
            .at(Stage.MARKED)
            .under(migration.orders().discarding().pausing(false).limitedTo(0)),
        Deed.BACKFILL_ROLLED_BACK.line(""));
  }

  /** Gives the stream a policy that attributes more than its present one, and nothing otherwise. */
  void amend(Policy amended) {
    requireOwnerOrRestore();
    OrderedPolicy last = OrderedPolicy.inForce(tx, stream);
    if (last == null) {
      throw conflict("has no policy to amend. Attach one with `shredlog migrate readers`.");
    }
    if (last.policy().text().equals(amended.text())) {
      return;
    }
    Policy present = Policy.parse(last.policy().text());
    amended.checkAmends(present);
    if (Restoring.find(tx) == null) {
      amended.requireSafeDefaultsAfter(present);
    }
    amended.checkKeepsIdentities(parsed(last.earlier()));
    boolean quarantined = last.mayHaveQuarantined(stream);
    Amendment.Effect effect = amended.effectOn(present, quarantined);
    if (!stream.migrating() && effect.reattribution() != null) {
      throw Refusal.conflict(
          "This amendment would leave sealed events where an erasure can't reach them: %s. Run `shredlog migrate run %s --policy FILE` with it instead, which seals every event afresh."
              .formatted(effect.reattribution(), stream.name()));
    }
    if (effect.changesReads()) {
      RestoredPartition.requireNoneLoading(tx, stream);
    }
    OrderedPolicy next =
        last.amendedTo(
            amended.text(), stream.migrating(), quarantined, ScrubReach.of(tx, stream.id()));
    PolicyMoves.noteAmendment(tx, stream, amended);
    if (!stream.migrating()) {
      Reassignments.searchAgain(tx, stream);
    }
    order(stream.amended(amended.text()), next);
    if (effect.changesReads()) {
      Quarantines.noteReattribution(tx, stream.id());
    }
    Migration migration = Migration.find(tx, stream.id());
    if (migration != null) {
      String what = "amended the policy to version " + next.policy().version();
      Migration after = stream.migrating() ? voidSealed(migration, effect) : migration;
      if (effect.reattribution() != null && !migration.stage().isBefore(Stage.MARKING)) {
        Reassignments.noteAmendment(tx, stream, present, amended);
      }
      save(after, after.equals(migration) ? what : what + ", and had the history sealed again");
    }
  }

  /** What was scrubbed or sealed under a policy is trusted only for that version of it. */
  private Migration voidSealed(Migration migration, Amendment.Effect effect) {
    if (migration.stage().isBefore(Stage.MARKING)) {
      return migration;
    }
    for (PlaintextCopy copy : undeleted(tx, stream)) {
      if (copy.cleanThrough() > 0) {
        ScrubFloor.move(tx, stream.id(), copy, 0);
      }
    }
    boolean cutOver = consumers(null).stream().anyMatch(consumer -> consumer.moved(stream));
    if (effect.reattribution() != null) {
      if (cutOver) {
        throw conflict(
            "must have its history sealed again for this amendment, since %s. Run `shredlog migrate rollback %s` first, which moves its consumers back."
                .formatted(effect.reattribution(), stream.name()));
      }
      MisplacedValues.list(tx, stream);
    }
    // Consumers can't wait for a new backfill, and they are served by the amended policy anyway.
    if (cutOver
        || effect.equals(Amendment.Effect.NONE)
        || migration.stage().isBefore(Stage.BACKFILLING)) {
      return migration;
    }
    return migration.at(Stage.BACKFILLING).under(migration.orders().discarding());
  }

  private static List<Policy> parsed(List<AttachedPolicy> policies) {
    return policies.stream().map(policy -> Policy.parse(policy.text())).toList();
  }

  void acceptLoss() {
    Reassignments.acceptLoss(tx, stream);
  }

  /** Ends the stage that the migration was seen at, if nothing has changed since. */
  void complete(Migration seen) {
    Migration migration = Migration.find(tx, seen.streamId());
    if (migration == null
        || !stream.id().equals(seen.streamId())
        || migration.generation() != seen.generation()
        || migration.stage() != seen.stage()
        || !migration.orders().equals(seen.orders())) {
      return;
    }
    if (migration.stage() == Stage.CHECKING) {
      if (unmoved(tx, stream).isEmpty()) {
        stream.retired().saveIn(tx);
        save(migration.deleting(copies(tx, stream)), "passed every check, and began deleting");
      }
    } else if (migration.stage() != Stage.DELETING || undeleted(tx, stream).isEmpty()) {
      String step = migration.stage().step().word();
      save(migration.at(migration.stage().next()), Deed.STEP_FINISHED.line(step + " step"));
    }
  }

  /** The known consumers that the old stream still answers. */
  static List<String> unmoved(Rows rows, StreamInfo stream) {
    return ConsumerInfo.of(rows, stream).stream()
        .filter(consumer -> !consumer.moved(stream))
        .map(ConsumerInfo::name)
        .toList();
  }

  /** The disks that hold or held the old stream, and have not confirmed its deletion. */
  static List<PlaintextCopy> copies(Rows rows, StreamInfo stream) {
    return rows.withPrefix(PlaintextCopy.TABLE, PlaintextCopy.prefixOf(stream.id())).stream()
        .filter(copy -> copy.disk() != null)
        .toList();
  }

  /** Those that nobody has written off. */
  static List<PlaintextCopy> undeleted(Rows rows, StreamInfo stream) {
    return copies(rows, stream).stream().filter(copy -> copy.writtenOff() == null).toList();
  }

  /** The first few names, and a count of the rest. */
  static String some(List<String> names) {
    String first = String.join(", ", names.subList(0, Math.min(NAMES_SHOWN, names.size())));
    int rest = names.size() - NAMES_SHOWN;
    return rest > 0 ? first + " and " + rest + " more" : first;
  }

  /** The stream's migration, or a refusal that names the step that must come first. */
  static Migration after(Rows rows, StreamInfo stream, Stage needed) {
    Migration migration = Migration.find(rows, stream.id());
    if (migration != null && !migration.stage().isBefore(needed)) {
      return migration;
    }
    Stage stage = migration == null ? null : migration.stage();
    if (stage != null && stage.underWay()) {
      throw Refusal.conflict(
          "The %1$s step of stream '%2$s' has not finished. Run `shredlog migrate %1$s %2$s` to wait for it."
              .formatted(stage.step().word(), stream.name()));
    }
    Step next = stage == null ? Step.READERS : stage.next().step();
    throw Refusal.conflict(
        "The %1$s step comes first. Run `shredlog migrate %1$s %2$s`."
            .formatted(next.word(), stream.name()));
  }

  private Migration after(Stage needed) {
    return after(tx, stream, needed);
  }

  /**
   * Whether giving that policy asks for nothing new. The one that the migration began with goes on
   * meaning that migration, so that a script which is run again does not undo the amendments. Once
   * it has ended, an amended policy asks for another, since some events were sealed before the
   * amendment. So does any policy, if the operator asks for that {@code again}.
   */
  static boolean isAttached(Rows rows, StreamInfo stream, Policy policy, boolean again) {
    OrderedPolicy ordered = OrderedPolicy.find(rows, stream.id());
    boolean first = ordered != null && policy.text().equals(ordered.beganWith());
    if (policy.text().equals(stream.policy())) {
      Migration last = Migration.find(rows, stream.id());
      boolean stale =
          again
              || (ordered != null && ordered.amended())
              || MisplacedValues.copyOf(rows, stream.id()) != null;
      return !stale || (last != null && last.stage() != Stage.RETIRED);
    }
    if (first && stream.migrating()) {
      return true;
    }
    if (first && !again) {
      throw conflict(
          stream,
          "was migrated with this policy, which has since been amended. Give the amended one or, to migrate back to this one, add --again.");
    }
    return false;
  }

  private Migration verifiedIn(int round) {
    Migration migration = after(Stage.VERIFIED);
    if (migration.orders().round() != round) {
      throw conflict("has had ranges redone meanwhile. Try again.");
    }
    return migration;
  }

  private Migration reversible() {
    Migration migration = after(Stage.ATTACHING);
    if (migration.stage().isBefore(Stage.BACKFILLING)) {
      throw conflict(
          "has nothing to roll back. The readers and writers steps are final, since undoing them would store and serve erased people's data again.");
    }
    requireUndeleted(migration);
    return migration;
  }

  private void requireRunning(Migration migration) {
    if (migration.orders().paused()) {
      throw conflict("has its migration paused. Run `shredlog migrate resume` first.");
    }
  }

  private void requireUndeleted(Migration migration) {
    if (!migration.stage().isBefore(Stage.DELETING)) {
      throw conflict("has had its old stream retired, which is final.");
    }
  }

  private void declare(ConsumerInfo.@Nullable Reads reads, boolean strict) {
    List<ConsumerInfo> undeclared = consumers(null).stream().filter(c -> !c.declared()).toList();
    if (reads != null) {
      for (ConsumerInfo consumer : undeclared) {
        consumer.declaredAs(reads).saveIn(tx);
        Recipients.awaitPurgeIfSuspect(tx, stream, consumer.declaredAs(reads));
      }
    } else if (strict && !undeclared.isEmpty()) {
      throw conflict(
          "has consumers that a policy would lock out, since nobody declared them: %s. Use `shredlog consumer set`, or add --all open."
              .formatted(some(undeclared.stream().map(ConsumerInfo::name).toList())));
    }
  }

  private List<ConsumerInfo> consumers(@Nullable List<String> names) {
    return names == null
        ? ConsumerInfo.of(tx, stream)
        : names.stream().map(this::consumer).toList();
  }

  private ConsumerInfo consumer(String name) {
    ConsumerInfo consumer = tx.get(ConsumerInfo.TABLE, ConsumerInfo.keyOf(stream.id(), name));
    if (consumer == null) {
      throw Refusal.notFound(
          "Stream '%s' has no consumer '%s'. See `shredlog consumer list`."
              .formatted(stream.name(), name));
    }
    return consumer;
  }

  private void order(StreamInfo changed, OrderedPolicy ordered) {
    Policy policy = Policy.parse(ordered.policy().text());

    // A restore has its policies before it has the purposes' names.
    if (Restoring.find(tx) == null) {
      PurposeNames.require(tx, policy.purposeNames());
    }
    // A drill masks by whatever its original has, which may be compacted no longer.
    if (changed.compacted() && Restoring.find(tx) == null) {
      policy.requireCompactable();
    }
    ordered.saveIn(tx);
    changed.saveIn(tx);
  }

  private void save(Migration migration, String what) {
    // Added nodes do more for a backfill by sealing its ranges than by copying its plaintext.
    KeptInPlace.set(tx, stream.id(), migration.backfilling() && migration.orders().maxRate() == 0);
    boolean scrubbed =
        migration.generation() == 1 && migration.stage().isWithin(Stage.MARKED, Stage.DELETING);
    ScrubTurn.set(tx, stream.id(), scrubbed ? new ScrubTurn(migration.backfilling()) : null);
    migration.noting(new Migration.Entry(epochMillis, by, what)).saveIn(tx);
  }

  private Refusal conflict(String rest) {
    return conflict(stream, rest);
  }

  private static Refusal conflict(StreamInfo stream, String rest) {
    return Refusal.conflict("Stream '" + stream.name() + "' " + rest);
  }
}
