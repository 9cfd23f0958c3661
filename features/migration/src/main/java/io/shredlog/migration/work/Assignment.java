package io.shredlog.migration.work;

import io.shredlog.env.NodeId;
import io.shredlog.migration.history.BackfillState;
import io.shredlog.migration.history.History;
import io.shredlog.migration.history.Range;
import io.shredlog.migration.history.RangeRef;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** This node's part in one partition's migration. Belongs to the loop. */
final class Assignment {
  final History history;
  final String streamId;
  final List<Task> tasks = new ArrayList<>();

  /**
   * The tasks whose files have been offered in vain. They leave their slots to other partitions,
   * and this one gets no more files meanwhile.
   */
  final List<Task> stalled = new ArrayList<>();

  final OverdueAudits overdue = new OverdueAudits();

  /** The ranges whose audits it has already asked for out of turn. */
  final BitSet auditsSought = new BitSet();

  boolean asking;
  boolean askingToSeal;

  /** Whether something has happened that may have made work, since it last asked. */
  boolean stirred;

  /** Whether the leader last said that it had nothing to be sealed. */
  boolean dry;

  /** The offsets that are still to be sealed. */
  long unsealed;

  /** The offsets that are still to be audited, those included. */
  long unverified;

  long restUntilNanos;
  long failedUntilNanos;

  Assignment(History history, String streamId, long nanos) {
    this.history = history;
    this.streamId = streamId;
    this.restUntilNanos = nanos;
    this.failedUntilNanos = nanos;
    stir();
  }

  @Nullable NodeId leader() {
    return history.partition().replica().status().leader();
  }

  boolean mayAsk(long nanos) {
    return !asking && nanos - failedUntilNanos >= 0 && leader() != null;
  }

  boolean offersSealing(long nanos) {
    return unsealed > 0 && !dry && stalled.isEmpty() && mayAsk(nanos);
  }

  /** While it has ranges to give out, a note makes no other work but audits, which are sought. */
  boolean isDue(long nanos) {
    return (nanos - restUntilNanos >= 0 || (stirred && (dry || unsealed == 0))) && mayAsk(nanos);
  }

  /** The offsets that are left to seal, as far as this node knows. */
  long unclaimed() {
    return unsealed
        - tasks.stream()
            .filter(task -> task.kind() == Task.Kind.SEAL)
            .mapToLong(task -> task.to() - task.from())
            .sum();
  }

  List<Integer> atHand() {
    BackfillState build = history.build(history.partition().state().generation());
    return build == null
        ? List.of()
        : build.ranges().stream()
            .filter(Range::awaitsAudit)
            .map(range -> Objects.requireNonNull(range.file()))
            .filter(history.rangeFiles()::has)
            .map(RangeRef::index)
            .toList();
  }

  /** Whether a file is here that this node may audit, and has not yet asked for. Notes it. */
  boolean takeFreshAudit(NodeId self) {
    BackfillState build = history.build(history.partition().state().generation());
    for (int index = 0; build != null && index < build.ranges().size(); index++) {
      Range range = build.ranges().get(index);
      if (!range.awaitsAudit()) {
        auditsSought.clear(index);
      } else if (!auditsSought.get(index)
          && !self.equals(range.sealedBy())
          && history.rangeFiles().has(Objects.requireNonNull(range.file()))) {
        auditsSought.set(index);
        return true;
      }
    }
    return false;
  }

  boolean awaitsAudits() {
    BackfillState build = history.build(history.partition().state().generation());
    return build != null && build.ranges().stream().anyMatch(Range::awaitsAudit);
  }

  void reorder() {
    dry = false;
    stir();
  }

  void stir() {
    stirred = true;
    BackfillState build = history.build(history.partition().state().generation());
    unsealed = build == null ? 0 : build.unsealedOffsets();
    unverified = build == null ? 0 : build.unverifiedOffsets();
  }
}
