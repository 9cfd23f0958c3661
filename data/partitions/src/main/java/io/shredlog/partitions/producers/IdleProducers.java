package io.shredlog.partitions.producers;

import io.shredlog.partitions.replica.PartitionMachine;
import io.shredlog.partitions.replica.Sequencer;
import io.shredlog.partitions.replica.StateChange;
import io.shredlog.partitions.retention.OffsetAge;
import org.jspecify.annotations.Nullable;

/**
 * Shelves or forgets idle producers during one term, on the replica's loop. Only time under a
 * leader counts: a client can't retry while the partition has none.
 */
public final class IdleProducers {
  private final PartitionMachine machine;
  private final Sequencer sequencer;
  private final ProducerBudget room;
  private final OffsetAge leastIdle = new OffsetAge();
  private final OffsetAge usualIdle = new OffsetAge();
  private @Nullable Long shelfAgedAtNanos;

  public IdleProducers(PartitionMachine machine, Sequencer sequencer, ProducerBudget room) {
    this.machine = machine;
    this.sequencer = sequencer;
    this.room = room;
  }

  public void tick(long nowNanos) {
    long end = machine.applied().state().appendedEnd();
    long early = leastIdle.olderThan(room.leastIdle, nowNanos, end);
    long usual = usualIdle.olderThan(room.usualIdle, nowNanos, end);
    Producers producers = machine.producers();
    long passed = producers.anyShelved() ? takeShelfTime(nowNanos) : 0;
    if (producers.anyIdleSince(usual) || passed > 0) {
      sequencer.propose(new StateChange.Forget(usual, 0, passed));
    }
    if (room.wantsShelving() && producers.anyIdleSince(early)) {
      // The next ageing counts time from before they were shelved, for which they had been idle.
      sequencer.propose(new StateChange.Forget(early, room.usualIdle.toMillis(), 0));
    }
    if (!producers.anyShelved()) {
      shelfAgedAtNanos = null;
    }
  }

  /** The milliseconds by which the shelf is due to age, if any. */
  private long takeShelfTime(long nowNanos) {
    if (shelfAgedAtNanos != null && nowNanos - shelfAgedAtNanos < room.leastIdle.toNanos()) {
      return 0;
    }
    long millis = shelfAgedAtNanos == null ? 0 : room.leastIdle.toMillis();
    shelfAgedAtNanos = nowNanos;
    return millis;
  }
}
